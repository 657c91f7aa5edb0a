// Calls without a fence that meet the truncation of a rerun.
#include <gmock/gmock.h>

#include "client/sessions/lapse_guard.h"
#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// The parameter is the job's call on "job/out". The job has written and closed that file.
class TruncationGuardTest : public testing::TestWithParam<std::string_view> {
 protected:
  TruncationGuardTest() {
    simulation_.run_for(5s);
    directory_ =
        run_task(other_->create_directory({}, kRootId, "job", {.partition = 1})).value().id;
    file_ = run_task(other_->create_file({}, directory_, "out", {})).value().attributes;
    EXPECT_TRUE(run_task(other_->create_file({}, kRootId, "old", {})));
    // The file is in another partition than this name.
    EXPECT_TRUE(run_task(other_->create_link({}, file_.id, kRootId, "alias")));
    EXPECT_TRUE(run_task(job_->set_xattr({}, file_.id, "user.old", "", {}, Via::kHandle)));
    EXPECT_TRUE(run_task(job_->open_file(file_, std::nullopt)->append({}, "first")));
    simulation_.run_for(5s);
  }

  template <typename T>
  T run_task(Task<T> task) {
    return simulation_.run_task(std::move(task));
  }

  template <typename T>
  Task<void> record_status(Task<Result<T>> call) {
    const Result<T> result = co_await call;
    status_ = result ? Result<void>() : result.error();
  }

  Task<void> make_call() {
    const std::string_view call = GetParam();
    const ObjectId id = file_.id;
    if (call == "write") return record_status(job_->write(context_, id, 0, "old", Via::kHandle));
    if (call == "truncate")
      return record_status(job_->set_attributes(context_, id, {.size = 0}, Via::kHandle));
    if (call == "chmod")
      return record_status(job_->set_attributes(context_, id, {.mode = 0444}, Via::kDescriptor));
    if (call == "set_xattr")
      return record_status(job_->set_xattr(context_, id, "user.sum", "old", {}, Via::kHandle));
    if (call == "remove_xattr")
      return record_status(job_->remove_xattr(context_, id, "user.old", Via::kHandle));
    if (call == "unlink") return record_status(job_->unlink(context_, directory_, "out"));
    if (call == "remote_unlink") return record_status(job_->unlink(context_, kRootId, "alias"));
    if (call == "exchange") {
      return record_status(
          job_->rename(context_, kRootId, "old", directory_, "out", RenameMode::kExchange));
    }
    if (call == "link") return record_status(job_->create_link(context_, id, kRootId, "done"));
    return record_status(
        call == "rename"
            ? job_->rename(context_, directory_, "out", kRootId, "done", RenameMode::kReplace)
            : job_->rename(context_, kRootId, "job", kRootId, "done", RenameMode::kReplace));
  }

  void disconnect_job() {
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      simulation_.get_network().block_direction(job_.get_process().get_address(),
                                                SimulatedCluster::get_address(server));
    }
  }

  void reconnect_job() {
    simulation_.get_network().heal_partitions();
    simulation_.run_for(10s);
  }

  void rerun_job() {
    ASSERT_TRUE(run_task(other_->set_attributes(context_, file_.id, {.size = 0}, Via::kHandle)));
    file_ = run_task(other_->write(context_, file_.id, 0, "rerun", Via::kHandle)).value();
  }

  void expect_untouched_rerun() {
    EXPECT_EQ(run_task(other_->get_attributes({}, file_.id, Via::kHandle)).value().change_time,
              file_.change_time);
    EXPECT_TRUE(run_task(other_->lookup({}, kRootId, "done")).has_error(Error::kNotFound));
  }

  const Context context_{.timeout = std::nullopt};
  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  std::unique_ptr<Client> other_ = cluster_.create_client();
  RemoteClient job_{cluster_};
  ObjectId directory_{};
  Attributes file_;
  Result<void> status_ = Error::kOutcomeUnknown;
  runtime::TaskScope scope_;
};
INSTANTIATE_TEST_SUITE_P(Calls, TruncationGuardTest,
                         testing::Values("write", "truncate", "chmod", "set_xattr", "remove_xattr",
                                         "link", "rename", "directory_rename", "unlink",
                                         "remote_unlink", "exchange"));

TEST_P(TruncationGuardTest, CallThatWaitsThroughARerunFails) {
  disconnect_job();
  scope_.spawn(make_call());
  simulation_.run_for(5s);
  rerun_job();
  reconnect_job();
  EXPECT_TRUE(status_.has_error(Error::kWriterRevoked));
  expect_untouched_rerun();
}

TEST_P(TruncationGuardTest, RerunAtTheStartOfALongOutageFailsTheCall) {
  disconnect_job();
  scope_.spawn(make_call());
  simulation_.run_for(5s);
  rerun_job();
  simulation_.run_for(2min);
  reconnect_job();
  EXPECT_TRUE(status_.has_error(Error::kWriterRevoked));
  expect_untouched_rerun();
}

TEST_P(TruncationGuardTest, LateRequestOfADeadProcessMissesTheRerun) {
  disconnect_job();
  scope_.spawn(make_call());
  simulation_.run_for(10ms);
  job_.get_process().pause();
  simulation_.run_for(10ms);
  rerun_job();
  reconnect_job();
  expect_untouched_rerun();
}

TEST_P(TruncationGuardTest, CallThatFollowsAnUnseenTruncationSurvivesAnOutage) {
  disconnect_job();
  rerun_job();
  scope_.spawn(make_call());
  simulation_.run_for(1min);
  reconnect_job();
  EXPECT_TRUE(status_);
}

TEST_P(TruncationGuardTest, LoopOfTruncationsFailsNoCallWithoutAnOutage) {
  const auto truncate_repeatedly = [](Client& client, ObjectId file) -> Task<void> {
    while (true) EXPECT_TRUE(co_await client.set_attributes({}, file, {.size = 0}, Via::kHandle));
  };
  for (int count = 0; count < 4; ++count) scope_.spawn(truncate_repeatedly(*other_, file_.id));
  simulation_.run_for(100ms);
  run_task(make_call());
  EXPECT_TRUE(status_);
}

// After a lapse, the rename of "job" waits for a third client, which has buffered a write to
// "job/log".
class SlowBarrierTest : public TruncationGuardTest {
 protected:
  SlowBarrierTest() {
    // The job holds no fence on an output that another process has written.
    file_ = run_task(other_->create_file({}, directory_, "part", {})).value().attributes;
    client::get_lapse_guard(*job_).start_heartbeats();
    simulation_.run_for(2s);
    job_.get_process().pause();
    simulation_.run_for(5s);
    job_.get_process().resume();
    const auto log = run_task(writer_->create_file({}, directory_, "log", {}));
    log_ = writer_->open_file(log.value().attributes, std::nullopt);
    EXPECT_TRUE(run_task(log_->write({}, 0, "line")));
    writer_process_.pause();
    scope_.spawn(make_call());
  }

  void resume_writer() {
    writer_process_.resume();
    simulation_.run_for(10s);
  }

  // The barrier ends after 4.5 s. Its refusal reaches the job once the writer is paused again.
  void delay_next_request() {
    simulation_.run_for(4500ms);
    job_.get_process().pause();
    writer_process_.resume();
    simulation_.run_for(200ms);
    EXPECT_TRUE(run_task(log_->write({}, 0, "next")));
    writer_process_.pause();
    job_.get_process().resume();
  }

  simulation::Process writer_process_{simulation_, "client:2"};
  std::unique_ptr<Client> writer_ =
      client::create_client(writer_process_.get_loop(), writer_process_.get_network(),
                            {.servers = {{ServerId{1}, SimulatedCluster::get_address(1)}}});
  std::unique_ptr<File> log_;
};
INSTANTIATE_TEST_SUITE_P(Calls, SlowBarrierTest, testing::Values("directory_rename"));

TEST_P(SlowBarrierTest, RerunLateInTheWaitFailsTheRename) {
  simulation_.run_for(8s);
  rerun_job();
  resume_writer();
  EXPECT_TRUE(status_.has_error(Error::kWriterRevoked));
  expect_untouched_rerun();
}

TEST_P(SlowBarrierTest, RenameSucceedsWithoutARerun) {
  simulation_.run_for(8s);
  resume_writer();
  EXPECT_TRUE(status_);
}

TEST_P(SlowBarrierTest, RerunDuringTheRepetitionFailsTheRename) {
  delay_next_request();
  simulation_.run_for(6s);
  rerun_job();
  resume_writer();
  EXPECT_TRUE(status_.has_error(Error::kWriterRevoked));
  expect_untouched_rerun();
}

using KnownIssueSlowBarrierTest = SlowBarrierTest;
INSTANTIATE_TEST_SUITE_P(Calls, KnownIssueSlowBarrierTest, testing::Values("directory_rename"));

TEST_P(KnownIssueSlowBarrierTest, RerunDuringTheThirdWaitIsPublished) {
  delay_next_request();
  delay_next_request();
  simulation_.run_for(6s);
  rerun_job();
  ASSERT_TRUE(status_.has_error(Error::kOutcomeUnknown));
  resume_writer();
  EXPECT_TRUE(status_);
}

}  // namespace
}  // namespace tetherfs::server

// Changes by a mount with an idle descriptor that begin around the truncation of a rerun.
#include <gmock/gmock.h>

#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

class LateChangeTest : public testing::Test {
 protected:
  LateChangeTest() {
    simulation_.run_for(5s);
    directory_ = run_task(other_->create_directory({}, kRootId, "job", {})).value().id;
    file_ = run_task(other_->create_file({}, directory_, "out", {})).value().attributes;
    run_task(open_descriptor());
  }

  // The fence is released if the event loop continues between these two calls.
  Task<void> open_descriptor() {
    const auto file = co_await mount_->prepare_writable_open({}, file_, {});
    descriptor_ = mount_->open_descriptor(file.value(), {.is_writable = true});
  }

  template <typename T>
  T run_task(Task<T> task) {
    return simulation_.run_task(std::move(task));
  }

  Task<void> truncate_file() {
    EXPECT_TRUE(co_await other_->set_attributes({}, file_.id, {.size = 0}, Via::kHandle));
  }

  void truncate_during_outage() {
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      simulation_.get_network().block_direction(mount_.get_process().get_address(),
                                                SimulatedCluster::get_address(server));
    }
    run_task(truncate_file());
    simulation_.get_network().heal_partitions();
    simulation_.run_for(10s);
  }

  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  std::unique_ptr<Client> other_ = cluster_.create_client();
  RemoteClient mount_{cluster_};
  ObjectId directory_{};
  Attributes file_;
  std::unique_ptr<client::ExtendedFile> descriptor_;
  runtime::TaskScope scope_;
};

TEST_F(LateChangeTest, ExtendedAttributeChangeNamesTheRevokedFence) {
  truncate_during_outage();
  EXPECT_TRUE(run_task(mount_->set_xattr({}, file_.id, "user.sum", "old", {}, Via::kDescriptor))
                  .has_error(Error::kWriterRevoked));
  EXPECT_THAT(run_task(other_->list_xattrs({}, file_.id, Via::kHandle)).value(),
              testing::IsEmpty());
}

TEST_F(LateChangeTest, TruncationByNameThatHasWaitedIsStaleBesideAHeldFence) {
  const runtime::MonotonicTime start_time = mount_.get_process().get_loop().get_monotonic_time();
  run_task(truncate_file());
  simulation_.run_for(4s);
  EXPECT_TRUE(
      run_task(mount_->prepare_truncation({}, file_.id, start_time)).has_error(Error::kStale));
}

class OpenRetryTest : public LateChangeTest {
 protected:
  // An open has waited through a rerun. Its retry has another start time, as in another PID
  // namespace.
  OpenRetryTest() {
    descriptor_.reset();
    const runtime::MonotonicTime start_time = get_time();
    simulation_.run_for(2s);
    run_task(truncate_file());
    simulation_.run_for(4s);
    EXPECT_TRUE(run_task(mount_->prepare_writable_open({}, file_, {.start_time = start_time}))
                    .has_error(Error::kStale));
  }

  runtime::MonotonicTime get_time() { return mount_.get_process().get_loop().get_monotonic_time(); }

  Task<void> open_file(Attributes file, Result<Attributes>& result) {
    result = co_await mount_->prepare_writable_open({}, file, {.start_time = get_time()});
  }

  Result<Attributes> retry_result_ = Error::kOutcomeUnknown;
  Result<Attributes> other_result_ = Error::kOutcomeUnknown;
};
using KnownIssueOpenRetryTest = OpenRetryTest;

TEST_F(OpenRetryTest, LaterOpenThatOvertakesTheRetryDoesNotTakeItsWait) {
  // Only the retry runs a barrier.
  Attributes written_file = file_;
  written_file.has_writers = true;
  scope_.spawn(open_file(written_file, retry_result_));
  scope_.spawn(open_file(file_, other_result_));
  simulation_.run_for(1s);
  EXPECT_TRUE(retry_result_.has_error(Error::kWriterRevoked));
  EXPECT_TRUE(other_result_);
}

TEST_F(KnownIssueOpenRetryTest, OpenThatPrecedesTheRetryTakesItsWait) {
  run_task(open_file(file_, other_result_));
  run_task(open_file(file_, retry_result_));
  EXPECT_TRUE(other_result_.has_error(Error::kWriterRevoked));
  EXPECT_TRUE(retry_result_);
}

// The kernel repeats an open only once, so the second Error::kStale reaches the application.
TEST_F(KnownIssueOpenRetryTest, SecondOfTwoSlowRetriesIsStaleAgain) {
  const auto open_since = [&](runtime::MonotonicTime start_time) {
    return run_task(mount_->prepare_writable_open({}, file_, {.start_time = start_time}));
  };
  // The first attempt of a second open. Unlike that of the fixture, it began after the truncation.
  ASSERT_TRUE(open_since(get_time() - 3500ms).has_error(Error::kStale));
  const runtime::MonotonicTime retry_time = get_time();
  simulation_.run_for(4s);
  ASSERT_TRUE(open_since(retry_time));
  EXPECT_TRUE(open_since(retry_time + 1ms).has_error(Error::kStale));
}

TEST_F(LateChangeTest, ChangeThatHasYetToReachASuccessorPrecedesATruncation) {
  mount_->set_pending_changes(true);
  scope_.spawn(truncate_file());
  simulation_.run_for(1s);
  ASSERT_EQ(scope_.get_task_count(), 1);
  ASSERT_TRUE(run_task(descriptor_->append({}, "old")));
  // The change never counts as finished, which must not block the truncation for good.
  simulation_.run_for(10s);
  EXPECT_EQ(scope_.get_task_count(), 0);
  EXPECT_EQ(run_task(other_->read({}, file_.id, 0, 10, Via::kHandle)).value().data, "");
}

// The parameter is a call of the mount that has waited for 4 s in its path walk.
class OwnTruncationTest : public LateChangeTest,
                          public testing::WithParamInterface<std::string_view> {
 protected:
  static constexpr std::uint64_t kOperationId = 1;

  void truncate_during_wait() {
    mount_->set_start_time(kOperationId, mount_.get_process().get_loop().get_monotonic_time());
    simulation_.run_for(4s);
    ASSERT_TRUE(run_task(mount_->set_attributes({}, file_.id, {.size = 0}, Via::kDescriptor)));
    descriptor_.reset();
    simulation_.run_for(1s);
  }

  template <typename T>
  Result<void> get_status(Task<Result<T>> call) {
    const Result<T> result = run_task(std::move(call));
    return result ? Result<void>() : result.error();
  }

  Result<void> make_call() {
    const Context context{.operation_id = kOperationId};
    const std::string_view call = GetParam();
    if (call == "link") return get_status(mount_->create_link(context, file_.id, kRootId, "done"));
    if (call == "unlink") return get_status(mount_->unlink(context, directory_, "out"));
    if (call == "chmod")
      return get_status(
          mount_->set_attributes(context, file_.id, {.mode = 0444}, Via::kDescriptor));
    return get_status(
        call == "rename"
            ? mount_->rename(context, directory_, "out", kRootId, "done", RenameMode::kReplace)
            : mount_->rename(context, kRootId, "job", kRootId, "done", RenameMode::kReplace));
  }
};
using OwnTruncationUnlinkTest = OwnTruncationTest;
using KnownIssueOwnTruncationTest = OwnTruncationTest;
INSTANTIATE_TEST_SUITE_P(Calls, OwnTruncationUnlinkTest, testing::Values("unlink"));
INSTANTIATE_TEST_SUITE_P(Calls, KnownIssueOwnTruncationTest,
                         testing::Values("link", "chmod", "rename", "directory_rename"));

TEST_P(OwnTruncationUnlinkTest, DoesNotFailTheCall) {
  truncate_during_wait();
  EXPECT_TRUE(make_call());
}

TEST_P(OwnTruncationUnlinkTest, DoesNotHideALaterRerun) {
  truncate_during_wait();
  run_task(truncate_file());
  EXPECT_TRUE(make_call().has_error(Error::kWriterRevoked));
}

// The client cannot tell this truncation from that of a rerun on the same mount.
TEST_P(KnownIssueOwnTruncationTest, FailsTheCall) {
  truncate_during_wait();
  EXPECT_TRUE(make_call().has_error(Error::kWriterRevoked));
}

class KnownIssueStandingClockTest : public LateChangeTest {
 protected:
  // The servers' time then stands still for 20 s.
  KnownIssueStandingClockTest() {
    for (const std::uint32_t server : cluster_.list_running_servers())
      cluster_.step_wall_clock(server, 20s);
    run_task(truncate_file());
    for (const std::uint32_t server : cluster_.list_running_servers())
      cluster_.step_wall_clock(server, 0s);
    descriptor_.reset();
    simulation_.run_for(1s);
  }
};

TEST_F(KnownIssueStandingClockTest, RenameWhoseLookupsHaveWaitedFailsForAnEarlierTruncation) {
  constexpr std::uint64_t kOperationId = 1;
  mount_->set_start_time(kOperationId, mount_.get_process().get_loop().get_monotonic_time());
  simulation_.run_for(5s);
  ASSERT_TRUE(run_task(mount_->create_file({}, directory_, "log", {})));
  EXPECT_TRUE(run_task(mount_->rename({.operation_id = kOperationId}, directory_, "out", kRootId,
                                      "done", RenameMode::kReplace))
                  .has_error(Error::kWriterRevoked));
}

// Each of these ends by expecting the wrong result of a known issue.
using KnownIssueLateChangeTest = LateChangeTest;

TEST_F(KnownIssueLateChangeTest, AppendThatBeginsJustBeforeTheTruncationFollowsIt) {
  // The append begins one step later in each round, until the truncation has returned by then.
  bool has_followed = false;
  for (int step_count = 0; !has_followed; ++step_count) {
    scope_.spawn(truncate_file());
    simulation_.run_for(step_count * 20us);
    ASSERT_EQ(scope_.get_task_count(), 1);
    ASSERT_TRUE(run_task(descriptor_->append({}, "old")));
    simulation_.run_for(1s);
    has_followed = run_task(other_->read({}, file_.id, 0, 10, Via::kHandle)).value().data == "old";
  }
}

TEST_F(KnownIssueLateChangeTest, ClosedIdleDescriptorBlocksTheRenameOfItsDirectory) {
  truncate_during_outage();
  descriptor_.reset();
  simulation_.run_for(1min);
  EXPECT_TRUE(run_task(mount_->rename({}, kRootId, "job", kRootId, "done", RenameMode::kReplace))
                  .has_error(Error::kWriterRevoked));
}

}  // namespace
}  // namespace tetherfs::server

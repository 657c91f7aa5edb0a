// The calls of a mount that follow a lapse, or a wait that is none.
#include "client/sessions/lapse_guard.h"

#include <gmock/gmock.h>

#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// The parameter is the mount's call on "job/out". It has no state on the servers.
class LapseGuardTest : public testing::TestWithParam<std::string_view> {
 protected:
  LapseGuardTest() {
    simulation_.run_for(5s);
    directory_ =
        run_task(other_->create_directory({}, kRootId, "job", {.partition = 1})).value().id;
    file_ = run_task(other_->create_file({}, directory_, "out", {})).value().attributes;
    EXPECT_TRUE(run_task(mount_->lookup({}, directory_, "out")));
    guard_.start_heartbeats();
    guard_.set_listener([this](runtime::MonotonicTime /*contact_time*/) { ++lapse_count_; });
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

  Task<void> start_call() {
    const std::string_view call = GetParam();
    const ObjectId id = file_.id;
    if (call == "link") return record_status(mount_->create_link(context_, id, kRootId, "done"));
    if (call == "unlink") return record_status(mount_->unlink(context_, directory_, "out"));
    if (call == "open") return record_status(mount_->prepare_writable_open(context_, file_, {}));
    if (call == "accept") return record_status(mount_->accept_file(context_, id));
    if (call == "chmod")
      return record_status(mount_->set_attributes(context_, id, {.mode = 0644}, Via::kHandle));
    return record_status(
        call == "rename"
            ? mount_->rename(context_, directory_, "out", kRootId, "done", RenameMode::kReplace)
            : mount_->rename(context_, kRootId, "job", kRootId, "done", RenameMode::kReplace));
  }

  Result<void> make_call() {
    run_task(start_call());
    return status_;
  }

  void rewrite_file(Client& client) {
    ASSERT_TRUE(run_task(client.set_attributes(context_, file_.id, {.size = 0}, Via::kHandle)));
    ASSERT_TRUE(run_task(client.write(context_, file_.id, 0, "rerun", Via::kHandle)));
  }

  void disconnect_mount() {
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      simulation_.get_network().block_direction(mount_.get_process().get_address(),
                                                SimulatedCluster::get_address(server));
    }
    simulation_.run_for(3s);
  }

  void reconnect_mount() {
    simulation_.run_for(3s);
    simulation_.get_network().heal_partitions();
  }

  void reconnect_mount_to_first_server() {
    simulation_.get_network().heal_partitions();
    for (const std::uint32_t server : {2, 3}) {
      simulation_.get_network().block_direction(mount_.get_process().get_address(),
                                                SimulatedCluster::get_address(server));
    }
  }

  void rerun_during_lapse() {
    disconnect_mount();
    rewrite_file(*other_);
    reconnect_mount();
  }

  void set_servers_paused(std::initializer_list<std::uint32_t> servers, bool is_paused) {
    for (const std::uint32_t server : servers) {
      simulation::Process& process = cluster_.get_process(server);
      is_paused ? process.pause() : process.resume();
    }
  }

  void restart_all_servers(runtime::Duration downtime) {
    const std::vector<std::uint32_t> servers = cluster_.list_running_servers();
    for (const std::uint32_t server : servers) {
      cluster_.record_run_time(server);
      cluster_.stop_server(server);
    }
    simulation_.run_for(downtime);
    for (const std::uint32_t server : servers) cluster_.restart_server(server);
  }

  // Another client's truncation follows the outage at once, and the mount makes two calls.
  void expect_no_lapse_after_pause(std::initializer_list<std::uint32_t> servers) {
    set_servers_paused(servers, true);
    scope_.spawn(record_status(mount_->create_file(context_, directory_, "log", {})));
    simulation_.run_for(6s);
    set_servers_paused(servers, false);
    rewrite_file(*other_);
    simulation_.run_for(4s);
    ASSERT_TRUE(status_);
    EXPECT_TRUE(make_call());
    EXPECT_EQ(lapse_count_, 0);
  }

  const Context context_{.timeout = std::nullopt, .operation_id = 1};
  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  std::unique_ptr<Client> other_ = cluster_.create_client();
  RemoteClient mount_{cluster_};
  client::LapseGuard& guard_ = client::get_lapse_guard(*mount_);
  int lapse_count_ = 0;
  ObjectId directory_{};
  Attributes file_;
  Result<void> status_ = Error::kOutcomeUnknown;
  runtime::TaskScope scope_;
};
INSTANTIATE_TEST_SUITE_P(Calls, LapseGuardTest,
                         testing::Values("rename", "directory_rename", "link", "unlink", "chmod",
                                         "open", "accept"));

TEST_P(LapseGuardTest, CallThatFollowsTheLapseFailsUntilTheGuardEnds) {
  rerun_during_lapse();
  EXPECT_TRUE(make_call().has_error(Error::kWriterRevoked));
  simulation_.run_for(9s);
  EXPECT_TRUE(make_call().has_error(Error::kWriterRevoked));
  simulation_.run_for(2s);
  EXPECT_TRUE(make_call());
}

TEST_P(LapseGuardTest, PauseOfTheMountIsALapse) {
  mount_.get_process().pause();
  simulation_.run_for(3s);
  rewrite_file(*other_);
  simulation_.run_for(3s);
  mount_.get_process().resume();
  EXPECT_TRUE(make_call().has_error(Error::kWriterRevoked));
}

TEST_P(LapseGuardTest, CallFailsIfAllServersRestartAtTheEndOfTheLapse) {
  disconnect_mount();
  rewrite_file(*other_);
  simulation_.run_for(3s);
  restart_all_servers(90s);
  simulation_.get_network().heal_partitions();
  EXPECT_TRUE(make_call().has_error(Error::kWriterRevoked));
}

TEST_P(LapseGuardTest, RestartOfAllServersIsNoLapse) {
  restart_all_servers(6s);
  rewrite_file(*other_);
  simulation_.run_for(4s);
  EXPECT_TRUE(make_call());
  EXPECT_EQ(lapse_count_, 0);
}

TEST_P(LapseGuardTest, SecondLapseKeepsTheLimitOfTheFirst) {
  rerun_during_lapse();
  simulation_.run_for(8s);
  disconnect_mount();
  reconnect_mount();
  EXPECT_TRUE(make_call().has_error(Error::kWriterRevoked));
}

TEST_P(LapseGuardTest, TruncationBeforeTheLastContactFailsNoCall) {
  rewrite_file(*other_);
  simulation_.run_for(2s);
  disconnect_mount();
  reconnect_mount();
  simulation_.run_for(3s);
  ASSERT_GT(lapse_count_, 0);
  EXPECT_TRUE(make_call());
}

TEST_P(LapseGuardTest, OwnTruncationFailsNoCall) {
  disconnect_mount();
  reconnect_mount();
  rewrite_file(*mount_);
  EXPECT_TRUE(make_call());
  EXPECT_GT(lapse_count_, 0);
}

TEST_P(LapseGuardTest, OwnTruncationDoesNotHideALaterRerun) {
  disconnect_mount();
  reconnect_mount();
  rewrite_file(*mount_);
  rewrite_file(*other_);
  EXPECT_TRUE(make_call().has_error(Error::kWriterRevoked));
}

TEST_P(LapseGuardTest, PauseOfAllServersIsNoLapse) { expect_no_lapse_after_pause({1, 2, 3}); }

// The relay may answer heartbeats meanwhile.
TEST_P(LapseGuardTest, PartitionWithoutALeaderIsNoLapse) { expect_no_lapse_after_pause({1, 2}); }

// The mount first reaches only the server that has counted no tick.
TEST_P(LapseGuardTest, PauseOfOneServerHidesNoLapse) {
  set_servers_paused({1}, true);
  disconnect_mount();
  rewrite_file(*other_);
  simulation_.run_for(3s);
  reconnect_mount_to_first_server();
  set_servers_paused({1}, false);
  simulation_.run_for(2s);
  simulation_.get_network().heal_partitions();
  simulation_.run_for(2s);
  EXPECT_TRUE(make_call().has_error(Error::kWriterRevoked));
}

TEST_P(LapseGuardTest, RestartOfOneServerHidesNoLapse) {
  cluster_.stop_server(1);
  disconnect_mount();
  rewrite_file(*other_);
  simulation_.run_for(3s);
  reconnect_mount_to_first_server();
  cluster_.restart_server(1);
  simulation_.run_for(2s);
  simulation_.get_network().heal_partitions();
  simulation_.run_for(2s);
  EXPECT_TRUE(make_call().has_error(Error::kWriterRevoked));
}

TEST_P(LapseGuardTest, PauseOfTheRemainingServersIsNoLapse) {
  cluster_.stop_server(3);
  simulation_.run_for(2s);
  expect_no_lapse_after_pause({1, 2});
}

// The servers' time stands still for 20 s after that truncation.
TEST_P(LapseGuardTest, TruncationUnderAClockThatWasAheadFailsNoCall) {
  for (const std::uint32_t server : cluster_.list_running_servers())
    cluster_.step_wall_clock(server, 20s);
  rewrite_file(*other_);
  for (const std::uint32_t server : cluster_.list_running_servers())
    cluster_.step_wall_clock(server, 0s);
  simulation_.run_for(2s);
  disconnect_mount();
  reconnect_mount();
  EXPECT_TRUE(make_call());
}

// The rerun removes the output, creates it again and writes to it.
class ReplacedOutputTest : public LapseGuardTest {
 protected:
  void replace_file() {
    ASSERT_TRUE(run_task(other_->unlink({}, directory_, "out")));
    file_ = run_task(other_->create_file({}, directory_, "out", {})).value().attributes;
    rerun_file_ = other_->open_file(file_, std::nullopt);
    ASSERT_TRUE(run_task(rerun_file_->append({}, "half")));
  }

  std::unique_ptr<File> rerun_file_;
};
INSTANTIATE_TEST_SUITE_P(Calls, ReplacedOutputTest, testing::Values("rename", "link"));

TEST_P(ReplacedOutputTest, FenceSinceTheLastContactFailsThePublicationWhileItIsHeld) {
  disconnect_mount();
  replace_file();
  reconnect_mount();
  EXPECT_TRUE(make_call().has_error(Error::kWriterRevoked));
  rerun_file_.reset();
  simulation_.run_for(1s);
  EXPECT_TRUE(make_call());
}

TEST_P(ReplacedOutputTest, EarlierFenceFailsNoPublication) {
  replace_file();
  simulation_.run_for(2s);
  disconnect_mount();
  reconnect_mount();
  EXPECT_TRUE(make_call());
}

TEST_P(ReplacedOutputTest, WaitForAPausedWriterIsNoLapse) {
  simulation::Process process(simulation_, "writer:1");
  const auto writer =
      client::create_client(process.get_loop(), process.get_network(),
                            {.servers = {{ServerId{1}, SimulatedCluster::get_address(1)}}});
  const auto file = writer->open_file(file_, std::nullopt);
  ASSERT_TRUE(run_task(file->write({}, 0, "line")));
  process.pause();
  scope_.spawn(start_call());
  simulation_.run_for(8s);
  ASSERT_TRUE(status_.has_error(Error::kOutcomeUnknown));
  process.resume();
  simulation_.run_for(3s);
  EXPECT_TRUE(status_);
  EXPECT_EQ(lapse_count_, 0);
}

}  // namespace
}  // namespace tetherfs::server

// A cancelled rename takes effect before the requests that follow its caller's exit, or never.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// Server 1 leads partition 0, which has `source_` and `target_`.
class LateMutationTest : public testing::Test {
 protected:
  ObjectId create_directory(ObjectId parent, const std::string& name, std::uint32_t partition) {
    return simulation_
        .run_task(caller_->create_directory({}, parent, name, {.partition = partition}))
        .value()
        .id;
  }

  // Mounts and the C API set an operation id.
  void start_and_cancel_rename() {
    EXPECT_FALSE(simulation_.try_run_task(
        caller_->rename({.timeout = std::nullopt, .operation_id = 1}, source_, "out.tmp", target_,
                        "out", RenameMode::kReplace),
        10ms));
  }

  Result<Attributes> lookup_target() {
    return simulation_.run_task(caller_->lookup({}, target_, "out"));
  }

  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  simulation::SimulatedNetwork& network_ = simulation_.get_network();
  std::vector<std::string> servers_ = {SimulatedCluster::get_address(1),
                                       SimulatedCluster::get_address(2),
                                       SimulatedCluster::get_address(3)};
  simulation::Process process_{simulation_, "client:1"};
  std::unique_ptr<client::ExtendedClient> caller_ = client::create_client(
      process_.get_loop(), process_.get_network(), {.servers = {{ServerId{1}, servers_[0]}}});
  ObjectId source_ = create_directory(kRootId, "source", 0);
  ObjectId target_ = create_directory(create_directory(kRootId, "parent", 1), "target", 0);
};

TEST_F(LateMutationTest, LoggedRenamePrecedesTheFirstReadAfterAnOutage) {
  ASSERT_TRUE(simulation_.run_task(caller_->create_file({}, source_, "out.tmp", {})));
  simulation_.run_for(5s);
  // The leader logs the rename, but no quorum exists until the caller has exited.
  network_.partition_hosts({servers_[0], servers_[1]}, {servers_[2]});
  network_.partition_hosts({servers_[0]}, {servers_[1]});
  start_and_cancel_rename();
  simulation_.run_task(caller_->wait_for_cancelled_mutations());

  // Server 1 has the longer log, so it wins the election against server 2.
  network_.heal_partitions();
  network_.partition_hosts({servers_[0], servers_[1]}, {servers_[2]});
  EXPECT_TRUE(lookup_target());
}

TEST_F(LateMutationTest, LateRenameOfALibraryJobDoesNotPublishItsRerun) {
  const Attributes output =
      simulation_.run_task(caller_->create_file({}, source_, "out.tmp", {})).value().attributes;
  ASSERT_TRUE(simulation_.run_task(caller_->open_file(output, std::nullopt)->append({}, "first")));
  simulation_.run_for(5s);
  const auto rerun = cluster_.create_client();
  network_.partition_hosts({process_.get_address()}, servers_);
  start_and_cancel_rename();
  ASSERT_TRUE(
      simulation_.run_task(rerun->set_attributes({}, output.id, {.size = 0}, Via::kHandle)));
  network_.heal_partitions();
  simulation_.run_for(5s);
  EXPECT_TRUE(lookup_target().has_error(Error::kNotFound));
}

class LateDirectoryRenameTest : public LateMutationTest {
 protected:
  // Another process has written the output. Returns whether the rename has followed the rerun.
  bool is_rerun_published(bool has_concurrent_mutation = false) {
    const auto rerun = cluster_.create_client();
    const ObjectId directory = create_directory(source_, "out.tmp", 0);
    const ObjectId output =
        simulation_.run_task(rerun->create_file({}, directory, "part", {})).value().attributes.id;
    simulation_.run_for(5s);
    // The source is then cached, so the first request is the rename.
    for (int count = 0; count < 10; ++count)
      EXPECT_TRUE(simulation_.run_task(caller_->lookup({}, source_, "out.tmp")));
    network_.partition_hosts({process_.get_address()}, servers_);
    runtime::TaskScope scope;
    const auto create_log = [](Client& client, ObjectId parent) -> Task<void> {
      std::ignore = co_await client.create_file({}, parent, "log", {});
    };
    if (has_concurrent_mutation) scope.spawn(create_log(*caller_, source_));
    start_and_cancel_rename();
    simulation_.run_for(200ms);
    EXPECT_TRUE(simulation_.run_task(rerun->set_attributes({}, output, {.size = 0}, Via::kHandle)));
    EXPECT_FALSE(simulation_.run_task(rerun->lookup({}, target_, "out")));
    network_.heal_partitions();
    simulation_.run_for(5s);
    return lookup_target().has_value();
  }
};
using KnownIssueLateDirectoryRenameTest = LateDirectoryRenameTest;

TEST_F(LateDirectoryRenameTest, LibraryJobDoesNotPublishTheRerunOfAFileThatItHasNotWritten) {
  const auto log = simulation_.run_task(caller_->create_file({}, kRootId, "log", {}));
  ASSERT_TRUE(
      simulation_.run_task(caller_->open_file(log.value().attributes, std::nullopt)->flush({})));
  EXPECT_FALSE(is_rerun_published());
}

TEST_F(LateDirectoryRenameTest, ClientThatHasOpenedNoFileDoesNotPublishTheRerun) {
  EXPECT_FALSE(is_rerun_published());
}

TEST_F(KnownIssueLateDirectoryRenameTest, ConcurrentClientThatHasOpenedNoFilePublishesTheRerun) {
  EXPECT_TRUE(is_rerun_published(/*has_concurrent_mutation=*/true));
}

// The parameter is the call that publishes "out.tmp/part".
class LatePublicationTest : public LateMutationTest,
                            public testing::WithParamInterface<std::string_view> {
 protected:
  Task<void> publish_output(Client& job, ObjectId parent, ObjectId output) {
    const Context context{.timeout = std::nullopt};
    if (GetParam() == "link") {
      std::ignore = co_await job.create_link(context, output, parent, "out");
    } else {
      std::ignore =
          co_await job.rename(context, parent, "out.tmp", parent, "out", RenameMode::kReplace);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Calls, LatePublicationTest, testing::Values("link", "directory_rename"));

TEST_P(LatePublicationTest, KilledLibraryJobDoesNotPublishItsRerun) {
  const auto rerun = cluster_.create_client();
  // The outage begins one step later in each round, until the publication precedes it.
  for (int step_count = 0;; ++step_count) {
    const std::string name = fmt::format("job-{}", step_count);
    const ObjectId parent = create_directory(source_, name, 0);
    const ObjectId directory = create_directory(parent, "out.tmp", 0);
    const Attributes output =
        simulation_.run_task(caller_->create_file({}, directory, "part", {})).value().attributes;
    simulation::Process process(simulation_, name);
    const auto job = client::create_client(process.get_loop(), process.get_network(),
                                           {.servers = {{ServerId{1}, servers_[0]}}});
    ASSERT_TRUE(simulation_.run_task(job->open_file(output, std::nullopt)->append({}, "first")));
    simulation_.run_for(5s);
    runtime::TaskScope scope;
    scope.spawn(publish_output(*job, parent, output.id));
    simulation_.run_for(step_count * 100us);
    for (const std::string& server : servers_) network_.block_direction(name, server);
    simulation_.run_for(10ms);
    // The requests in flight arrive after the outage, but the process sends no further one.
    process.pause();
    if (simulation_.run_task(caller_->lookup({}, parent, "out"))) break;
    runtime::Timer outage(cluster_.get_client_loop());
    outage.start_after(1200ms, [this] { network_.heal_partitions(); });
    ASSERT_TRUE(
        simulation_.run_task(rerun->set_attributes({}, output.id, {.size = 0}, Via::kHandle)));
    const bool is_published = simulation_.run_task(caller_->lookup({}, parent, "out")).has_value();
    simulation_.run_for(5s);
    ASSERT_EQ(simulation_.run_task(caller_->lookup({}, parent, "out")).has_value(), is_published)
        << step_count;
  }
}

TEST_F(LateMutationTest, DirectoryMoveIsNotAppliedAfterTheExitOfItsCaller) {
  create_directory(source_, "out.tmp", 0);
  // This makes the caller a mount, whose renames have the usual lifetime.
  const auto log = simulation_.run_task(caller_->create_file({}, kRootId, "log", {}));
  ASSERT_TRUE(caller_->open_descriptor(log.value().attributes, {}));
  simulation_.run_for(5s);
  // The request arrives shortly before its expiry. After the validation of its ancestors, it waits
  // for a disconnected reader's lease on the target name.
  network_.partition_hosts({process_.get_address()}, servers_);
  start_and_cancel_rename();
  simulation_.run_for(1700ms);
  const auto reader = cluster_.create_client();
  for (int count = 0; count < 10; ++count) {
    ASSERT_TRUE(
        simulation_.run_task(reader->lookup({}, target_, "out")).has_error(Error::kNotFound));
  }
  network_.heal_partitions();
  network_.partition_hosts({"admin:1"}, servers_);
  simulation_.run_task(caller_->wait_for_cancelled_mutations());
  ASSERT_TRUE(lookup_target().has_error(Error::kNotFound));
  simulation_.run_for(10s);
  EXPECT_TRUE(lookup_target().has_error(Error::kNotFound));
}

}  // namespace
}  // namespace tetherfs::server

// A cancelled rename takes effect before the requests that follow its caller's exit, or never.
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

  void start_and_cancel_rename() {
    EXPECT_FALSE(
        simulation_.try_run_task(caller_->rename({.timeout = std::nullopt}, source_, "out.tmp",
                                                 target_, "out", RenameMode::kReplace),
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

// It ends by expecting the wrong result of a known issue.
using KnownIssueLateMutationTest = LateMutationTest;

TEST_F(KnownIssueLateMutationTest, LateLinkOfALibraryJobPublishesItsRerun) {
  const ObjectId output =
      simulation_.run_task(caller_->create_file({}, source_, "out.tmp", {})).value().attributes.id;
  simulation_.run_for(5s);
  const auto rerun = cluster_.create_client();
  network_.partition_hosts({process_.get_address()}, servers_);
  ASSERT_FALSE(simulation_.try_run_task(
      caller_->create_link({.timeout = std::nullopt}, output, target_, "out"), 10ms));
  ASSERT_TRUE(simulation_.run_task(rerun->set_attributes({}, output, {.size = 0}, Via::kHandle)));
  network_.heal_partitions();
  simulation_.run_for(5s);
  EXPECT_TRUE(lookup_target());
}

TEST_F(LateMutationTest, DirectoryMoveIsNotAppliedAfterTheExitOfItsCaller) {
  create_directory(source_, "out.tmp", 0);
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

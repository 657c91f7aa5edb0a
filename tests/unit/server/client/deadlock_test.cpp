// Error::kDeadlock through the library, on whole simulated servers.
#include <array>

#include <gmock/gmock.h>

#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

class DeadlockTest : public testing::Test {
 protected:
  struct Owner {
    std::unique_ptr<Client> client;
    std::optional<Result<void>> result;
    std::optional<runtime::TaskScope> wait;
  };

  DeadlockTest() {
    simulation_.run_for(5s);
    for (Owner& owner : owners_) owner.client = cluster_.create_client();
    file_ = simulation_.run_task(owners_[0].client->create_file({}, kRootId, "file", {}))
                .value()
                .attributes.id;
  }

  void set_lock(std::size_t owner, std::uint64_t byte, LockMode mode = LockMode::kExclusive) {
    ASSERT_TRUE(simulation_.run_task(owners_.at(owner).client->set_lock(
        {}, file_, {}, {mode, byte, byte}, OnLockConflict::kFail)));
  }

  Task<void> wait_for_lock(Owner& owner, std::uint64_t byte, OnLockConflict on_conflict) {
    owner.result = co_await owner.client->set_lock({.timeout = std::nullopt}, file_, {},
                                                   {LockMode::kExclusive, byte, byte}, on_conflict);
  }

  void start_wait(std::size_t index, std::uint64_t byte,
                  OnLockConflict on_conflict = OnLockConflict::kWait) {
    Owner& owner = owners_.at(index);
    owner.wait.emplace().spawn(wait_for_lock(owner, byte, on_conflict));
    simulation_.run_for(100ms);
  }

  // Returns one letter per owner: D for a deadlock, G for a grant, and - without a result.
  std::string format_results() const {
    std::string letters;
    for (const Owner& owner : owners_) {
      if (!owner.result) {
        letters += '-';
      } else if (*owner.result) {
        letters += 'G';
      } else {
        letters +=
            owner.result->error() == Error::kDeadlock ? "D" : get_message(owner.result->error());
      }
    }
    return letters;
  }

  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  std::array<Owner, 4> owners_;
  ObjectId file_{};
};

TEST_F(DeadlockTest, OnlyTheWaitThatClosesACycleFailsAndItKeepsItsLocks) {
  for (const std::size_t owner : {0, 1, 2, 3}) set_lock(owner, owner);
  start_wait(3, 0);
  start_wait(0, 1);
  start_wait(1, 2);
  simulation_.run_for(5s);
  ASSERT_EQ(format_results(), "----");
  start_wait(2, 0);
  simulation_.run_for(5s);
  ASSERT_EQ(format_results(), "--D-");
  set_lock(2, 2, LockMode::kUnlocked);
  simulation_.run_for(1s);
  EXPECT_EQ(format_results(), "-GD-");
}

TEST_F(DeadlockTest, TwoUpgradesDeadlockBesideOtherSharedHolders) {
  for (const std::size_t owner : {0, 1, 2, 3}) set_lock(owner, 0, LockMode::kShared);
  start_wait(1, 0);
  start_wait(2, 0);
  EXPECT_EQ(format_results(), "--D-");
}

TEST_F(DeadlockTest, PollOfACancelledWaitCausesNoReport) {
  for (const std::size_t owner : {0, 1, 2}) set_lock(owner, owner);
  start_wait(0, 1);
  start_wait(0, 2);  // Cancels the first wait.
  start_wait(1, 0);
  simulation_.run_for(5s);
  EXPECT_EQ(format_results(), "----");
}

TEST_F(DeadlockTest, WaitWithoutDetectionIsInNoCycle) {
  for (const std::size_t owner : {0, 1}) set_lock(owner, owner);
  start_wait(0, 1, OnLockConflict::kWaitWithoutDetection);
  start_wait(1, 0);
  simulation_.run_for(5s);
  EXPECT_EQ(format_results(), "----");
}

TEST_F(DeadlockTest, NewLeaderKnowsAWaitThatPrecedesARestartOfAllServers) {
  for (const std::size_t owner : {0, 1}) set_lock(owner, owner);
  start_wait(0, 1);
  for (const std::uint32_t server : cluster_.list_running_servers()) {
    cluster_.stop_server(server);
    cluster_.restart_server(server);
  }
  start_wait(1, 0);
  simulation_.run_for(10s);
  EXPECT_THAT(format_results(), testing::AnyOf("D---", "-D--"));
}

}  // namespace
}  // namespace tetherfs::server

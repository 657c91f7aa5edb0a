// Mutations whose reply is lost while their client holds a lock.
#include <gmock/gmock.h>

#include "base/error_table.h"
#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

Task<void> create_output(const RemoteClient& client, bool& has_returned) {
  EXPECT_TRUE(co_await client->create_file({.timeout = std::nullopt}, kRootId, "output", {}));
  has_returned = true;
}

Task<void> poll_listing(RemoteClient& client, const bool& is_stopped) {
  while (!is_stopped) {
    EXPECT_TRUE(co_await client->open_directory({}, kRootId, {})->read_page());
    co_await runtime::sleep_for(client.get_process().get_loop(), 50ms);
  }
}

TEST(ResentMutationTest, StoredReplyDoesNotRaiseTheVersionOfACachedListing) {
  // Server 1 has the root, and server 2 the lock.
  SimulatedCluster cluster{1, {}, /*server_count=*/3, {.replica_count = 1}};
  simulation::Simulation& simulation = cluster.get_simulation();
  simulation.run_for(5s);
  RemoteClient holder(cluster);
  const ObjectId locks =
      simulation.run_task(holder->create_directory({}, kRootId, "locks", {.partition = 1}))
          .value()
          .id;
  const ObjectId lock =
      simulation.run_task(holder->create_file({}, locks, "lock", {})).value().attributes.id;
  ASSERT_TRUE(simulation.run_task(
      holder->set_lock({}, lock, {}, {.mode = LockMode::kExclusive}, OnLockConflict::kFail)));
  const auto other = cluster.create_client();
  ASSERT_TRUE(simulation.run_task(other->lookup({}, kRootId, "locks")));

  // The reply is lost, and the next attempt waits for a renewal.
  for (const std::uint32_t server : cluster.list_running_servers()) {
    simulation.get_network().block_direction(SimulatedCluster::get_address(server),
                                             holder.get_process().get_address());
  }
  bool has_returned = false;
  runtime::TaskScope scope;
  scope.spawn(create_output(holder, has_returned));
  simulation.run_for(3s);
  ASSERT_TRUE(simulation.run_task(other->lookup({}, kRootId, "output")));
  cluster.stop_server(2);
  cluster.stop_server(3);
  simulation.run_for(20s);
  simulation.get_network().heal_partitions();
  scope.spawn(poll_listing(holder, has_returned));
  simulation.run_for(10s);
  const auto count_entries = [&] {
    return simulation.run_task(holder->open_directory({}, kRootId, {})->read_page())
        .value()
        .entries.size();
  };
  ASSERT_EQ(count_entries(), 2);
  ASSERT_FALSE(has_returned);
  cluster.restart_server(2);
  cluster.restart_server(3);
  for (int count = 0; !has_returned && count < 30'000; ++count) simulation.run_for(1ms);
  ASSERT_TRUE(has_returned);

  // With a higher version, the listing would be unusable now, and match after another's change.
  const std::uint64_t request_count = holder->get_counters().request_count;
  EXPECT_EQ(count_entries(), 2);
  EXPECT_EQ(holder->get_counters().request_count, request_count);
}

Task<void> rename_output(const RemoteClient& client, std::optional<Result<void>>& result) {
  result = co_await client->rename({.timeout = std::nullopt}, kRootId, "output.tmp", kRootId,
                                   "output", RenameMode::kNoReplace);
}

// The parameter is whether the servers receive the rename.
using LockExpiryDuringMutationTest = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(, LockExpiryDuringMutationTest, testing::Bool());

TEST_P(LockExpiryDuringMutationTest, RenameWithoutATimeoutReturnsItsOutcome) {
  SimulatedCluster cluster;
  simulation::Simulation& simulation = cluster.get_simulation();
  simulation.run_for(5s);
  RemoteClient holder(cluster);
  const ObjectId lock =
      simulation.run_task(holder->create_file({}, kRootId, "lock", {})).value().attributes.id;
  ASSERT_TRUE(simulation.run_task(holder->create_file({}, kRootId, "output.tmp", {})));
  ASSERT_TRUE(simulation.run_task(
      holder->set_lock({}, lock, {}, {.mode = LockMode::kExclusive}, OnLockConflict::kFail)));

  const std::string address = holder.get_process().get_address();
  for (const std::uint32_t server : cluster.list_running_servers()) {
    simulation.get_network().block_direction(SimulatedCluster::get_address(server), address);
    if (GetParam()) continue;
    simulation.get_network().block_direction(address, SimulatedCluster::get_address(server));
  }
  std::optional<Result<void>> result;
  runtime::TaskScope scope;
  scope.spawn(rename_output(holder, result));
  const auto other = cluster.create_client();
  ASSERT_TRUE(simulation.run_task(other->set_lock(
      {.timeout = std::nullopt}, lock, {}, {.mode = LockMode::kExclusive}, OnLockConflict::kWait)));
  simulation.get_network().heal_partitions();
  simulation.run_for(30s);

  ASSERT_TRUE(result.has_value());
  EXPECT_EQ(encode_status(*result), GetParam() ? 0 : to_underlying(Error::kLockLost));
  EXPECT_EQ(simulation.run_task(other->lookup({}, kRootId, "output")).has_value(), GetParam());
  EXPECT_EQ(simulation.run_task(holder->lookup({}, kRootId, "output")).has_value(), GetParam());
}

}  // namespace
}  // namespace tetherfs::server

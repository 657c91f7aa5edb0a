#include <algorithm>
#include <chrono>

#include <gtest/gtest.h>

#include "unit/rpc/simulated_rpc.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// Such a peer answers exchange_state without a state, and reports a rollback only by Raft.
TEST(EarlierReleasePeerTest, StartWaitsForItsReportOfARollback) {
  SimulatedCluster cluster;
  for (const std::uint32_t server : {1, 2, 3}) cluster.stop_server(server);
  rpc::TestServer peer(cluster.get_simulation(), 3, {.file_system_id = 0});
  for (const std::uint32_t server : {1, 2}) cluster.restart_server(server);
  const auto has_leader = [&] {
    return std::ranges::any_of(cluster.get_replicas(1), &proto::ReplicaStatus::leader);
  };

  cluster.get_simulation().run_for(1400ms);
  ASSERT_TRUE(
      std::ranges::any_of(peer.handlers.front().requests, &proto::Request::has_exchange_state));
  EXPECT_FALSE(has_leader());
  cluster.get_simulation().run_for(3s);
  EXPECT_TRUE(has_leader());
  peer.process.crash();
}

}  // namespace
}  // namespace tetherfs::server

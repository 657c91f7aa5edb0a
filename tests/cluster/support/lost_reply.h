#pragma once

#include <atomic>
#include <chrono>
#include <future>

#include <gtest/gtest.h>

#include "cluster/support/cluster_proxy.h"
#include "cluster/support/test_cluster.h"

namespace tetherfs::cluster_test {

// Returns the result of `operation`. The leader commits its first mutation, the reply is discarded,
// and the leader is killed. It is running again when this function returns.
template <typename Operation>
auto run_with_lost_reply(const TestCluster& cluster, ClusterProxy& proxy, Operation operation) {
  std::atomic<int> leader = 0;
  std::atomic<bool> is_leader_killed = false;
  proxy.discard_frames([&](const ClusterProxy::Frame& frame) {
    const proto::Response& response = frame.envelope.response();
    if (frame.opener != 0 || !response.has_mutation()) return false;
    if (is_leader_killed) return frame.server == leader;
    leader = response.leader_hint() != 0 ? static_cast<int>(response.leader_hint()) : frame.server;
    return true;
  });
  auto result = std::async(std::launch::async, operation);
  EXPECT_TRUE(wait_until([&] { return leader != 0; }));
  EXPECT_EQ(result.wait_for(std::chrono::seconds(0)), std::future_status::timeout);
  cluster.kill_server(leader);
  is_leader_killed = true;
  result.wait();
  proxy.heal();
  cluster.start();
  return result.get();
}

}  // namespace tetherfs::cluster_test

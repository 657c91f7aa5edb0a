#include <gtest/gtest.h>

#include "base/units.h"
#include "protocol/cluster_map.h"
#include "unit/control/model_cluster.h"

namespace tetherfs::control {
namespace {

class FullTargetTest : public testing::Test {
 protected:
  FullTargetTest() {
    for (const proto::GroupPlacement* group : protocol::list_groups(cluster.get_map()))
      cluster.stored_bytes[group->group()] = 100 * kMebibyte;
  }

  ModelCluster cluster{6};
};

TEST_F(FullTargetTest, NoReplicaMovesToAServerWithoutSpaceForIt) {
  cluster.available_bytes[5] = 50 * kMebibyte;
  const int replica_count = cluster.count_replicas(5);
  cluster.stop_server(4);
  cluster.run_until_steady();
  EXPECT_EQ(cluster.count_replicas(4), 0);
  EXPECT_LE(cluster.count_replicas(5), replica_count);
}

TEST_F(FullTargetTest, NoPartitionMovesToAServerWithoutSpaceForItsCompaction) {
  cluster.available_bytes[5] = 160 * kMebibyte;
  cluster.available_bytes[6] = 160 * kMebibyte;
  cluster.are_moves_stalled = true;
  cluster.stop_server(4);
  ASSERT_EQ(cluster.remove_server(4), "");
  cluster.run_round();
  int move_count = 0;
  for (const proto::GroupPlacement& partition : cluster.get_map().partitions()) {
    if (partition.has_move()) ++move_count;
    EXPECT_LT(partition.move().add_server(), 5);
  }
  EXPECT_GT(move_count, 0);
}

TEST_F(FullTargetTest, MoveGetsAnotherTargetIfItsTargetBecomesFull) {
  cluster.are_moves_stalled = true;
  cluster.stop_server(4);
  ASSERT_EQ(cluster.remove_server(4), "");
  cluster.run_round();
  const std::uint32_t group = cluster.list_moving_groups().at(0)->group();
  const auto get_target = [&] {
    return protocol::find_group(cluster.get_map(), GroupId{group})->move().add_server();
  };
  const std::uint32_t full_server = get_target();
  cluster.available_bytes[full_server] = 0;
  cluster.options.max_incoming_moves = cluster.options.max_outgoing_moves = 100;
  cluster.run_round();
  EXPECT_NE(get_target(), full_server);
  EXPECT_NE(get_target(), 0);
}

}  // namespace
}  // namespace tetherfs::control

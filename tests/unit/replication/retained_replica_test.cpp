#include <chrono>

#include "cluster_fixture.h"

namespace tetherfs::replication {
namespace {

using namespace std::chrono_literals;

using RetainedReplicaTest = ClusterTest;

TEST_F(RetainedReplicaTest, OldDiskStartsAfterACrashDuringADeletion) {
  start_cluster(make_tiny_options());
  ASSERT_TRUE(cluster->commit_commands(100));
  cluster->start_move(kGroup, ServerId{}, kServer3);
  cluster->deliver_map_to_all();
  ASSERT_TRUE(cluster->wait_until([&] { return cluster->is_move_complete(kGroup); }));
  ASSERT_TRUE(cluster->has_cells(kServer3));
  cluster->finish_move(kGroup);
  cluster->get_store_executor(kServer3).set_paused(true);
  cluster->deliver_map_to_all();
  run_for(100ms);
  cluster->get_log_executor(kServer3).set_paused(true);
  cluster->get_store_executor(kServer3).set_paused(false);
  run_for(100ms);
  ASSERT_FALSE(cluster->has_cells(kServer3));

  cluster->crash_server(kServer3);
  cluster->mark_disk_old(kServer3);
  ASSERT_NO_THROW(cluster->start_server(kServer3));
  EXPECT_TRUE(cluster->wait_until([&] { return cluster->count_old_disks() == 0; }));
  EXPECT_FALSE(cluster->has_replica(kServer3));
}

}  // namespace
}  // namespace tetherfs::replication

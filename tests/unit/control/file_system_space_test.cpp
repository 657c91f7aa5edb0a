#include "control/file_system_space.h"

#include <memory>

#include <gtest/gtest.h>

#include "protocol/space.h"

namespace tetherfs::control {
namespace {

constexpr std::uint64_t kDiskBytes = 1 << 20;

class FileSystemSpaceTest : public testing::Test {
 protected:
  // Each server is a failure domain, and has a quarter of both kinds of space in use.
  void add_servers(std::uint32_t server_count, bool has_data_disks = false) {
    map_->mutable_policy()->set_replica_count(3);
    for (std::uint32_t id = 1; id <= server_count; ++id) {
      proto::ServerInfo& info = *map_->add_servers();
      info.set_id(id);
      map_->add_ring(id);
      map_->set_last_server_id(id);
      if (has_data_disks) {
        info.add_disks()->set_id(id);
        info.mutable_disks(0)->set_capacity_bytes(kDiskBytes);
      }
      proto::ShardStatus& status = health_.servers.emplace_back(info).status;
      for (proto::Space* space : {status.mutable_disk_space(), status.mutable_chunk_space()}) {
        space->set_volume_id(id);
        space->set_total_bytes(kDiskBytes);
        space->set_available_bytes(kDiskBytes / 4 * 3);
      }
      if (!has_data_disks) continue;
      *status.add_disks()->mutable_record() = info.disks(0);
      *status.mutable_disks(0)->mutable_space() = status.chunk_space();
    }
  }
  proto::Space& get_chunk_space(int index) {
    return *health_.servers[index].status.mutable_chunk_space();
  }
  void enable_code(std::uint32_t data_count) {
    map_->mutable_coding()->set_is_conversion_enabled(true);
    map_->mutable_coding()->mutable_code()->set_data_count(data_count);
    map_->mutable_coding()->mutable_code()->set_parity_count(2);
  }

  std::shared_ptr<proto::ClusterMap> map_ = std::make_shared<proto::ClusterMap>();
  ClusterHealth health_{.map = map_};
};

TEST_F(FileSystemSpaceTest, FullestKindOfDiskOfAServerThatEveryGroupNeedsCounts) {
  add_servers(3);
  EXPECT_EQ(compute_fill_percent(health_), 25);
  get_chunk_space(0).set_available_bytes(kDiskBytes / 2);
  EXPECT_EQ(compute_fill_percent(health_), 50);
  health_.servers[1].status.mutable_disk_space()->set_available_bytes(kDiskBytes / 4);
  EXPECT_EQ(compute_fill_percent(health_), 75);

  // The failure of a server's last data disk must not evict the trash.
  health_.servers[1].status.mutable_disk_space()->set_available_bytes(kDiskBytes / 4 * 3);
  get_chunk_space(0).Clear();
  get_chunk_space(0).set_total_bytes(protocol::kNoDiskTotalBytes);
  EXPECT_EQ(compute_fill_percent(health_), 25);
}

TEST_F(FileSystemSpaceTest, ServerThatIsSilentOrNotActivePreventsAMeasurement) {
  add_servers(4, /*has_data_disks=*/true);
  ServerHealth& server = health_.servers[1];
  EXPECT_NEAR(compute_fill_percent(health_), 25, 0.01);
  for (const auto state : {proto::ServerInfo::DRAINED, proto::ServerInfo::REMOVING,
                           proto::ServerInfo::LOST, proto::ServerInfo::JOINING}) {
    server.info.set_state(state);
    EXPECT_EQ(compute_fill_percent(health_), 0) << state;
  }
  server.info.set_state(proto::ServerInfo::ACTIVE);
  server.error = Error::kUnavailable;
  EXPECT_EQ(compute_fill_percent(health_), 0);
}

TEST_F(FileSystemSpaceTest, MissingOrFailedDataDiskPreventsAMeasurementUntilItIsRemoved) {
  add_servers(4, /*has_data_disks=*/true);
  ServerHealth& server = health_.servers[1];
  server.info.add_disks()->set_id(9);
  EXPECT_EQ(compute_fill_percent(health_), 0);
  server.info.mutable_disks(1)->set_state(proto::DiskRecord::FAILED);
  EXPECT_EQ(compute_fill_percent(health_), 0);
  server.info.mutable_disks()->RemoveLast();
  EXPECT_NEAR(compute_fill_percent(health_), 25, 0.01);
}

TEST_F(FileSystemSpaceTest, MoveOrUnfinishedRecoveryPreventsAMeasurement) {
  add_servers(3);
  for (proto::GroupPlacement* group : {map_->add_partitions(), map_->add_chunk_groups()}) {
    group->mutable_move();
    EXPECT_EQ(compute_fill_percent(health_), 0);
    group->clear_move();
    group->set_recovery_term(map_->coding().collectable_recovery_term() + 1);
    EXPECT_EQ(compute_fill_percent(health_), 0);
    map_->mutable_coding()->set_collectable_recovery_term(group->recovery_term());
    EXPECT_EQ(compute_fill_percent(health_), 25);
  }
}

TEST_F(FileSystemSpaceTest, OnlyChunksCountAsBalancedByCapacity) {
  add_servers(4, /*has_data_disks=*/true);
  for (const int index : {0, 1, 2}) get_chunk_space(index).set_available_bytes(0);
  get_chunk_space(3).set_available_bytes(kDiskBytes);
  EXPECT_NEAR(compute_fill_percent(health_), 75, 0.01);
  for (const int index : {0, 1})
    health_.servers[index].status.mutable_disk_space()->set_available_bytes(0);
  EXPECT_EQ(compute_fill_percent(health_), 100);
}

TEST_F(FileSystemSpaceTest, SpaceThatNoDistributionCanUseIsNotAvailable) {
  add_servers(4, /*has_data_disks=*/true);
  for (const int index : {0, 1, 2}) get_chunk_space(index).set_available_bytes(0);
  // It can hold one replica of each file, which is half of what the others hold.
  get_chunk_space(3).set_total_bytes(10 * kDiskBytes);
  get_chunk_space(3).set_available_bytes(10 * kDiskBytes - kDiskBytes / 2 * 3);
  EXPECT_NEAR(compute_fill_percent(health_), 100, 0.01);
}

TEST_F(FileSystemSpaceTest, QuarantinedStoreCountsAsAvailable) {
  add_servers(3);
  proto::Space& space = *health_.servers[0].status.mutable_disk_space();
  space.set_available_bytes(0);
  get_chunk_space(0).set_available_bytes(0);
  space.set_quarantined_bytes(kDiskBytes / 2);
  EXPECT_EQ(compute_fill_percent(health_), 50);
}

TEST_F(FileSystemSpaceTest, FilesThatAServerHasYetToRemovePreventAMeasurement) {
  add_servers(3, /*has_data_disks=*/true);
  proto::ShardStatus& status = health_.servers[0].status;
  proto::ReplicaStatus& replica = *status.add_replicas();
  EXPECT_EQ(compute_fill_percent(health_), 25);
  replica.set_is_reconciling_chunks(true);
  EXPECT_EQ(compute_fill_percent(health_), 0);
  replica.Clear();
  replica.set_has_duplicate_chunks(true);
  EXPECT_EQ(compute_fill_percent(health_), 0);
  replica.Clear();
  status.set_is_recovering(true);
  EXPECT_EQ(compute_fill_percent(health_), 0);
}

TEST_F(FileSystemSpaceTest, GarbageCountsAsAvailableAndAnAbsentVoterPreventsAMeasurement) {
  add_servers(4, /*has_data_disks=*/true);
  enable_code(2);
  for (int index = 0; index < 4; ++index) get_chunk_space(index).set_available_bytes(0);
  GroupHealth& group = health_.groups.emplace_back(GroupHealth{.caught_up_servers = {1, 2, 3}});
  group.placement.set_group(to_underlying(kFirstChunkGroup));
  proto::ReplicaStatus& leader = group.leader.emplace();
  for (const std::uint32_t voter : {1, 2, 3}) leader.mutable_membership()->add_voters(voter);
  leader.mutable_coding()->mutable_totals()->set_data_bytes(kDiskBytes);
  EXPECT_EQ(compute_fill_percent(health_), 50);
  group.caught_up_servers.pop_back();
  EXPECT_EQ(compute_fill_percent(health_), 0);
}

TEST_F(FileSystemSpaceTest, ServerHoldsOneFragmentOfEachStripe) {
  add_servers(6);
  enable_code(4);
  get_chunk_space(0).set_total_bytes(kDiskBytes / 4);
  const proto::Space space = sum_file_system_space(
      *map_, [&](ServerId id) { return health_.find_server(id)->get_chunk_space(); });
  // The other five servers have three quarters of their space left for replicas.
  EXPECT_EQ(space.total_bytes(), kDiskBytes + 5 * (kDiskBytes / 4 * 3) / 3);
}

}  // namespace
}  // namespace tetherfs::control

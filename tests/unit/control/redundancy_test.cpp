// The checks of `disk fail` and `drain`.
#include <string>

#include <gmock/gmock.h>

#include "control/membership_change.h"
#include "protocol/cluster_map.h"
#include "unit/control/model_cluster.h"

namespace tetherfs::control {
namespace {

using proto::DiskStatus;
using testing::HasSubstr;

// Each server has one data disk, whose id is that of the server.
class RedundancyTest : public testing::Test {
 protected:
  void create_cluster(std::uint32_t server_count) {
    map_ = ModelCluster(server_count).get_map();
    observation_.map_version = map_.version();
    for (proto::ServerInfo& info : *map_.mutable_servers()) {
      info.add_disks()->set_id(info.id());
      ServerObservation& server = observation_.servers[info.id()];
      server.is_reachable = true;
      server.map_version = map_.version();
      *server.disks.emplace_back().mutable_record() = info.disks(0);
      server.disks.back().mutable_space();
    }
    for (const proto::GroupPlacement* placement : protocol::list_groups(map_)) {
      GroupObservation& group = observation_.groups[placement->group()];
      group.leader = placement->servers(0);
      group.voters.assign(placement->servers().begin(), placement->servers().end());
      group.in_sync_servers = group.caught_up_servers = group.voters;
      for (const std::uint32_t voter : group.voters) group.missing_chunks[voter] = {0, 0};
    }
  }
  // Returns the report of the first chunk group.
  proto::CodingStatus& create_coded_cluster() {
    create_cluster(6);
    map_.mutable_coding()->mutable_code()->set_data_count(4);
    map_.mutable_coding()->mutable_code()->set_parity_count(2);
    for (const proto::GroupPlacement& group : map_.chunk_groups())
      observation_.groups[group.group()].coding.emplace().mutable_totals()->set_stripe_count(1);
    return *get_chunk_group().coding;  // NOLINT(bugprone-unchecked-optional-access)
  }
  GroupObservation& get_chunk_group() { return observation_.groups[map_.chunk_groups(0).group()]; }
  void set_condition(std::uint32_t server, DiskStatus::Condition condition) {
    DiskStatus& disk = observation_.servers[server].disks.front();
    disk.set_condition(condition);
    if (condition == DiskStatus::DETACHED) disk.clear_space();
  }

  // These leave the map unchanged.
  [[nodiscard]] std::string get_refusal(const proto::MembershipRequest& request) const {
    proto::ClusterMap map = map_;
    return apply_membership_change(map, observation_, request).value_or(Refusal()).reason;
  }
  [[nodiscard]] std::string get_failure_refusal(std::uint64_t disk) const {
    proto::MembershipRequest request;
    request.set_fail_disk(disk);
    return get_refusal(request);
  }
  [[nodiscard]] std::string get_drain_refusal(std::uint32_t server) const {
    proto::MembershipRequest request;
    request.set_drain_server(server);
    return get_refusal(request);
  }

  proto::ClusterMap map_;
  ClusterObservation observation_;
};

TEST_F(RedundancyTest, CopyOnAStalledDiskDoesNotCount) {
  create_cluster(3);
  set_condition(2, DiskStatus::STALLED);
  EXPECT_EQ(get_failure_refusal(1), "");
  observation_.servers[3].stall_duration.emplace();
  EXPECT_THAT(get_failure_refusal(1), HasSubstr("only copy"));
  EXPECT_EQ(get_failure_refusal(2), "");
}

TEST_F(RedundancyTest, LostChunkPreventsAFailureUnlessTheServerLacksItToo) {
  create_cluster(3);
  MissingChunksByServer& missing = get_chunk_group().missing_chunks;
  missing[2] = missing[3] = {1, 77};
  EXPECT_THAT(get_failure_refusal(1), HasSubstr("only copy"));
  missing[1] = {1, 78};
  EXPECT_THAT(get_failure_refusal(1), HasSubstr("only copy"));
  missing[1] = missing[2];
  EXPECT_EQ(get_failure_refusal(1), "");
}

TEST_F(RedundancyTest, FragmentsCountAsAbsentUntilTheirLeaderReportsTheRepair) {
  proto::CodingStatus& coding = create_coded_cluster();
  coding.set_missing_fragment_count(1);
  EXPECT_THAT(get_failure_refusal(3), HasSubstr("stripes lack"));  // An earlier release.
  coding.add_degraded_servers(1);
  EXPECT_EQ(get_failure_refusal(3), "");
  coding.add_degraded_servers(2);
  EXPECT_THAT(get_failure_refusal(3), HasSubstr("stripes lack"));
  EXPECT_EQ(get_failure_refusal(2), "");
  set_condition(3, DiskStatus::DETACHED);
  EXPECT_EQ(get_failure_refusal(3), "");
}

TEST_F(RedundancyTest, FaultThatNoLeaderHasReportedCounts) {
  create_coded_cluster();
  set_condition(1, DiskStatus::DETACHED);
  set_condition(2, DiskStatus::DETACHED);
  EXPECT_THAT(get_failure_refusal(3), HasSubstr("stripes lack"));
  observation_.servers[1].mapped_failed_disks = {1};
  EXPECT_EQ(get_failure_refusal(3), "");
  ++observation_.map_version;
  EXPECT_THAT(get_failure_refusal(3), HasSubstr("no leader that has reported"));
}

TEST_F(RedundancyTest, DrainCountsAMissingDiskOfAnotherDomain) {
  create_coded_cluster();
  EXPECT_EQ(get_drain_refusal(1), "");
  observation_.servers[6].disks.emplace_back().set_condition(DiskStatus::DETACHED);
  EXPECT_THAT(get_drain_refusal(1), HasSubstr("server 6 of another failure domain has a missing"));
  EXPECT_EQ(get_drain_refusal(6), "");
}

TEST_F(RedundancyTest, DrainKeepsAMajorityThatCanStoreChunks) {
  create_cluster(3);
  set_condition(3, DiskStatus::DETACHED);
  EXPECT_THAT(get_drain_refusal(1), HasSubstr("server 3 has no working disk"));
  EXPECT_EQ(get_drain_refusal(3), "");
}

}  // namespace
}  // namespace tetherfs::control

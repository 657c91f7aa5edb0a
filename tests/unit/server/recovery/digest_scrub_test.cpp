#include <chrono>

#include <gtest/gtest.h>

#include "protocol/cluster_map.h"
#include "protocol/group_placement.h"
#include "raft/membership.h"
#include "storage/store/store_keys.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::seconds kPeriod = 20s;

ServerOptions make_options() {
  ServerOptions options;
  options.replication.scrub_period = kPeriod;
  return options;
}

class DigestScrubTest : public testing::TestWithParam<GroupId> {
 protected:
  // Adds a cell that no state machine reads.
  void add_cell(std::uint32_t server, const std::string& value) {
    const auto keys = storage::read_last_generation(cluster_.get_store(server), GetParam());
    cluster_.get_store(server).write({{.key = keys.encode_key({{200, 1}, "x"}), .operand = value}});
  }

  std::uint64_t compute_digest(std::uint32_t server) {
    return cluster_.get_server(server).compute_store_digest(GetParam());
  }

  proto::GroupPlacement get_placement() {
    const proto::ClusterMap map = cluster_.get_map();
    return *protocol::find_group(map, GetParam());
  }

  void expect_rebuild(std::uint32_t server) {
    add_cell(server, "diverged");
    cluster_.get_simulation().run_for(3 * kPeriod);
    EXPECT_EQ(get_placement().divergence().replica_count(), 1);
    EXPECT_EQ(get_placement().divergence().last_server(), server);
    EXPECT_FALSE(get_placement().has_move());
    EXPECT_EQ(compute_digest(1), compute_digest(2));
    EXPECT_EQ(compute_digest(1), compute_digest(3));
  }

  SimulatedCluster cluster_{1, make_options()};
};

TEST_P(DigestScrubTest, RebuildsADivergedFollower) { expect_rebuild(get_placement().servers(1)); }

TEST_P(DigestScrubTest, RebuildsADivergedLeader) { expect_rebuild(get_placement().servers(0)); }

// A voter that is deleted earlier takes its acknowledged entries with it.
TEST_P(DigestScrubTest, KeepsADivergedReplicaUntilItsRemovalIsCommitted) {
  const std::uint32_t server = get_placement().servers(1);
  add_cell(server, "diverged");
  ASSERT_TRUE(cluster_.get_simulation().run_until(
      [&] { return protocol::find_replica_id(get_placement(), ServerId{server}) != 0; },
      3 * kPeriod));
  for (const proto::ReplicaStatus& replica : cluster_.get_replicas(get_placement().servers(0))) {
    if (GroupId{replica.group()} != GetParam()) continue;
    EXPECT_FALSE(raft::is_voter(replica.membership(), ServerId{server}));
    return;
  }
  FAIL() << "the preferred leader has no replica of the group";
}

TEST_P(DigestScrubTest, ChangesNothingWithoutAMajority) {
  add_cell(1, "first");
  add_cell(2, "second");
  cluster_.get_simulation().run_for(3 * kPeriod);
  EXPECT_GT(cluster_.get_counter(1, "digests_computed"), 0);
  EXPECT_EQ(get_placement().divergence().replica_count(), 0);
  EXPECT_NE(compute_digest(1), compute_digest(2));
}

INSTANTIATE_TEST_SUITE_P(GroupKinds, DigestScrubTest,
                         testing::Values(kRootPartition, kFirstChunkGroup, kControlGroup),
                         [](const auto& parameter) {
                           return std::to_string(to_underlying(parameter.param));
                         });

}  // namespace
}  // namespace tetherfs::server

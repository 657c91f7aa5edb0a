// New clusters cannot have two replicas, and existing ones grow to three while they serve.
#include <cstdint>
#include <filesystem>
#include <vector>

#include <gmock/gmock.h>

#include "cli/loopback_ports.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "protocol/cluster_map.h"
#include "protocol/group_placement.h"

namespace tetherfs::cluster_test {
namespace {

void expect_group_size(const TestCluster& cluster, int expected_size) {
  const proto::ClusterMap map = read_stored_map(cluster, 1);
  for (const proto::GroupPlacement* group : protocol::list_groups(map)) {
    EXPECT_EQ(protocol::get_target_servers(*group).size(), expected_size) << group->group();
  }
}

TEST(ReplicaCountTest, FormatWithTwoReplicasIsRefused) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "cluster";
  EXPECT_THAT(run_tetherfs({"cluster", "start", path, "--replicas=2"}),
              has_failure(1, "--replicas is 2; expected 1 or 3 to 5"));
  EXPECT_TRUE(std::filesystem::is_empty(path));
}

TEST(ReplicaCountTest, ClusterWithTwoReplicasRestartsAndGrowsToThreeUnderLoad) {
  const RestorableCluster cluster(3, {"--partitions=3", "--replicas=1"});
  ASSERT_NO_FATAL_FAILURE(cluster.convert_to_two_replicas());
  const SavedFiles files(cluster);
  cluster.stop();
  cluster.start({"--replicas=2"});
  expect_group_size(cluster, 2);
  {
    const MixLoad load(cluster);
    cluster.expect_success({"configure", "--replicas=3"});
    cluster.wait_until_settled();
  }
  expect_group_size(cluster, 3);
  cluster.kill_server(1);
  files.expect_intact();
}

TEST(ReplicaCountTest, CountOnlyRisesAndAShortageOfFailureDomainsIsReported) {
  const RestorableCluster cluster(1, {"--partitions=1"});
  EXPECT_THAT(run_admin_command(cluster, {"configure", "--replicas=2"}), has_exit_status(2));
  EXPECT_THAT(run_admin_command(cluster, {"configure", "--replicas=5"}),
              has_failure(0, "5 replicas need 5 failure domains"));
  EXPECT_THAT(run_admin_command(cluster, {"configure", "--replicas=3"}),
              has_failure(1, "it can only rise"));
}

TEST(ReplicaCountTest, StatusHasTheMapOfACommandThatHasReturned) {
  const RestorableCluster cluster(1, {"--partitions=1"});
  cluster.kill_server(1);
  Arguments command = make_server_command(cluster, 1);
  command.insert(command.begin(), {"env", make_preload_variable("slow_map_store")});
  const Process server(command);
  const cli::PortReservation port(1);
  for (const Arguments& change :
       std::vector<Arguments>{{"configure", "--replicas=5"},
                              {"configure", "--encode-after-seconds=7"},
                              {"configure", "--lost-server-seconds=600"},
                              {"configure", "--leases=off"},
                              {"add-server", "--address=" + port.get_addresses()[0],
                               cluster.get_scratch_directory() / "added"}}) {
    cluster.wait_until_replicated();
    const std::uint64_t previous_version = get_status(cluster)["map_version"];
    cluster.expect_success(change);
    EXPECT_GT(get_status(cluster)["map_version"], previous_version) << change[1];
  }
}

}  // namespace
}  // namespace tetherfs::cluster_test

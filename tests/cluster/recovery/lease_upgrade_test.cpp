#include <algorithm>
#include <vector>

#include <gmock/gmock.h>

#include "cluster/recovery/restore_fixture.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/cluster_access.h"
#include "protocol/features.h"
#include "runtime/disk/posix_disk.h"
#include "server/message_file.h"

namespace tetherfs::cluster_test {
namespace {

TEST(LeaseUpgradeTest, LeasesStayOffAfterAnEarlierReleaseHasErasedTheField) {
  const std::vector<int> servers = {1, 2, 3};
  const RestorableCluster cluster(3, {"--partitions=3"});
  cluster.reformat_cluster(servers, {"--partitions=3"});
  cluster.set_feature_version(servers, 2);
  cluster.expect_success({"configure", "--leases", "off"});
  for (const int server : servers) {
    ASSERT_TRUE(wait_until([&] { return read_stored_map(cluster, server).are_leases_disabled(); }));
  }
  cluster.stop();
  // A later map from a control leader of release 0.1.0. The control group continues from it.
  proto::ClusterMap map = read_stored_map(cluster, 1);
  map.set_version(map.version() + 1000);
  map.clear_are_leases_disabled();
  for (const int server : servers) {
    server::write_message_file(*runtime::open_posix_disk(cluster.get_data_path(server)),
                               server::kClusterMapFileName, map);
  }
  cluster.set_feature_version(servers, protocol::kMaxFeatureVersion);

  const auto has_lease_reads = [&] {
    for (int round = 0; round < 10; ++round)
      get_value(create_client(cluster)->get_attributes(kRootId));
    const nlohmann::json status = get_status(cluster);
    return std::ranges::any_of(status["servers"], [](const nlohmann::json& server) {
      return server.at("counters").at("lease_reads") > 0;
    });
  };
  EXPECT_FALSE(has_lease_reads());
  cluster.expect_success({"configure", "--leases", "on"});
  EXPECT_TRUE(wait_until(has_lease_reads));
}

}  // namespace
}  // namespace tetherfs::cluster_test

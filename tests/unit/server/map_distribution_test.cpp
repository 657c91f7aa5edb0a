#include "server/map_distribution.h"

#include <vector>

#include <gtest/gtest.h>

#include "control/placement/placement.h"
#include "protocol/map_update.h"
#include "simulation/runtime/process.h"
#include "simulation/runtime/simulation.h"

namespace tetherfs::server {
namespace {

proto::ClusterMap make_large_map() {
  std::vector<proto::ServerInfo> servers(60);
  for (std::uint32_t index = 0; index < servers.size(); ++index) servers[index].set_id(index + 1);
  return control::make_initial_map(servers, 3, 480, {});
}

class MapPublisherTest : public testing::Test {
 protected:
  void change_leader(int partition, std::uint64_t version_step = 1) {
    proto::ClusterMap next = map_;
    next.set_version(map_.version() + version_step);
    next.mutable_partitions(partition)->mutable_servers()->SwapElements(0, 1);
    publisher_.publish_map(next);
  }

  proto::Response request_map(const proto::ClusterMap& known_map, bool sends_checksum = true) {
    proto::GetClusterMapRequest request;
    request.set_known_version(known_map.version());
    if (sends_checksum) request.set_known_checksum(protocol::compute_map_checksum(known_map));
    proto::Response response;
    simulation_.run_task(publisher_.answer_request(request, response));
    return response;
  }

  simulation::Simulation simulation_{1};
  simulation::Process process_{simulation_, "server:1"};
  proto::ClusterMap map_ = make_large_map();
  proto::ClusterMap first_map_ = map_;
  MapPublisher publisher_{process_.get_loop(), map_};
};

TEST_F(MapPublisherTest, UpdateLeadsFromEveryRecentMapToTheCurrentOne) {
  std::vector<proto::ClusterMap> known_maps;
  for (const int partition : {7, 300, 7, 2}) {
    known_maps.push_back(map_);
    change_leader(partition, known_maps.size());
  }

  for (proto::ClusterMap& known_map : known_maps) {
    const proto::Response response = request_map(known_map);
    EXPECT_LT(20 * response.ByteSizeLong(), map_.ByteSizeLong());
    ASSERT_TRUE(protocol::apply_map_update(response.map_update(), known_map));
    EXPECT_TRUE(known_map.SerializeAsString() == map_.SerializeAsString());
  }
  EXPECT_EQ(request_map(map_).body_case(), proto::Response::BODY_NOT_SET);
}

TEST_F(MapPublisherTest, SenderWithoutAChecksumGetsTheWholeMap) {
  change_leader(7);

  EXPECT_TRUE(request_map(first_map_, /*sends_checksum=*/false).has_cluster_map());
}

TEST_F(MapPublisherTest, SenderWithAnotherMapOfTheSameVersionGetsTheWholeMap) {
  change_leader(7);
  first_map_.mutable_partitions(9)->mutable_servers()->SwapElements(0, 1);

  EXPECT_TRUE(request_map(first_map_).has_cluster_map());
}

TEST_F(MapPublisherTest, HistoryIsBounded) {
  for (int partition = 0; partition < 65; ++partition) change_leader(partition);

  EXPECT_TRUE(request_map(first_map_).has_cluster_map());
}

TEST_F(MapPublisherTest, MapThatLostGroupsIsSentWhole) {
  proto::ClusterMap next = map_;
  next.set_version(2);
  next.mutable_partitions()->RemoveLast();
  publisher_.publish_map(next);

  EXPECT_EQ(request_map(first_map_).cluster_map().partitions_size(), 479);
}

}  // namespace
}  // namespace tetherfs::server

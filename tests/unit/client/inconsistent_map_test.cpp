// A client does not use an inconsistent cluster map.
#include <string>
#include <vector>

#include "base/units.h"
#include "client/factory.h"
#include "unit/rpc/consistent_map.h"
#include "unit/rpc/simulated_rpc.h"

namespace tetherfs::client {
namespace {

// Scripted servers 1 and 2. Each answers every request with its map.
class ClientMapValidationTest : public testing::Test {
 protected:
  ClientMapValidationTest() {
    valid_map_.set_version(1);
    for (const std::uint32_t id : {1, 2}) {
      proto::ServerInfo& server = *valid_map_.add_servers();
      server.set_id(id);
      server.set_address(rpc::get_address(id));
      config_.servers.push_back({ServerId{id}, server.address()});
    }
    valid_map_.add_partitions()->add_servers(2);
    rpc::complete_cluster_map(valid_map_);
  }

  static void set_map(rpc::TestServer& server, const proto::ClusterMap& map) {
    *server.handlers.front().response.mutable_cluster_map() = map;
  }

  std::unique_ptr<ExtendedClient> create_test_client() {
    return create_client(process_.get_loop(), process_.get_network(), config_);
  }

  simulation::Simulation simulation_;
  rpc::TestServer first_server_{simulation_, 1, {.file_system_id = 0}};
  rpc::TestServer second_server_{simulation_, 2, {.file_system_id = 0}};
  simulation::Process process_{simulation_, "client:1"};
  ClientConfig config_;
  proto::ClusterMap valid_map_;
};

TEST_F(ClientMapValidationTest, WriteFailsIfNoServerHasAConsistentMap) {
  std::vector<proto::ClusterMap> maps(5, valid_map_);
  maps[0].clear_chunk_groups();
  maps[1].mutable_chunk_groups(0)->Clear();
  maps[2].mutable_chunk_groups(0)->set_group(to_underlying(kFirstChunkGroup) + 9);
  maps[3].mutable_chunk_groups(0)->clear_servers();
  maps[4].mutable_partitions(0)->set_servers(0, 1 << 30);
  const std::string content(kMebibyte, 'x');
  for (const proto::ClusterMap& map : maps) {
    set_map(first_server_, map);
    set_map(second_server_, map);
    const auto client = create_test_client();
    EXPECT_TRUE(simulation_.run_task(client->write({}, ObjectId{2}, 0, content, Via::kHandle))
                    .has_error(Error::kIncompatible));
  }
}

TEST_F(ClientMapValidationTest, ClusterBelowTheMinimumFeatureVersionIsRefused) {
  valid_map_.set_feature_version(protocol::kMinFeatureVersion - 1);
  set_map(first_server_, valid_map_);
  set_map(second_server_, valid_map_);
  const auto client = create_test_client();
  EXPECT_TRUE(simulation_.run_task(client->get_attributes({}, kRootId, Via::kHandle))
                  .has_error(Error::kIncompatible));
}

TEST_F(ClientMapValidationTest, ClientStartsWithTheMapOfAnotherServer) {
  set_map(second_server_, valid_map_);
  proto::ClusterMap map = valid_map_;
  map.clear_partitions();
  set_map(first_server_, map);
  // Each client chooses its first server at random.
  for (int index = 0; index < 16; ++index) {
    const auto client = create_test_client();
    EXPECT_TRUE(simulation_.run_task(client->unlink({}, kRootId, "file")));
  }
}

}  // namespace
}  // namespace tetherfs::client

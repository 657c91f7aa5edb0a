// A forced recovery of the control group can remove a group from the map during a request.
#include <array>
#include <chrono>
#include <memory>

#include "protocol/map_update.h"
#include "rpc/routing/cluster_chunk_client.h"
#include "server/dispatcher.h"
#include "unit/rpc/simulated_rpc.h"

namespace tetherfs::rpc {
namespace {

using namespace std::chrono_literals;

proto::ClusterMap make_map_without_chunk_groups(std::uint64_t version) {
  proto::ClusterMap map;
  map.set_version(version);
  proto::ServerInfo& server = *map.add_servers();
  server.set_id(1);
  server.set_address(get_address(1));
  map.add_partitions()->add_servers(1);
  return map;
}

SharedClusterMap make_initial_map() {
  auto map = std::make_shared<proto::ClusterMap>(make_map_without_chunk_groups(1));
  proto::GroupPlacement& group = *map->add_chunk_groups();
  group.set_group(to_underlying(kFirstChunkGroup));
  group.add_servers(1);
  return map;
}

class LostGroupTest : public SimulatedRpcTest {
 protected:
  LostGroupTest() {
    handler_.set_error(Error::kNotLeader);
    handler_.delay = 200ms;
    simulation.schedule_after(100ms, [this] {
      EXPECT_EQ(handler_.requests.size(), 1);
      router_.set_cluster_map(
          std::make_shared<const proto::ClusterMap>(make_map_without_chunk_groups(2)));
    });
  }

  ScriptedHandler& handler_ = start_server(1);
  Router router_{loop, *pool, make_initial_map()};
};

TEST_F(LostGroupTest, RetriedChunkReadFailsAsUnavailable) {
  ClusterChunkClient chunk_client(loop, client.get_network(), {kFileSystemId, {}}, router_, {});
  proto::ChunkReference chunk;
  chunk.mutable_id()->set_group(to_underlying(kFirstChunkGroup));
  chunk.set_length(1);
  EXPECT_THAT(simulation.run_task(chunk_client.read_chunk(chunk, 0, 1, make_deadline())),
              fails_with(Error::kUnavailable));
}

TEST_F(LostGroupTest, ForwardedRequestReturnsTheErrorOfItsTarget) {
  std::array<server::ShardRequestCount, 1> request_counts;
  const ServerIdentity identity{kFileSystemId, {ServerId{2}, 0}, 1};
  server::Dispatcher dispatcher(loop, *pool, router_, identity, 1s,
                                server::OffloadPolicy(loop, request_counts, 0, 80), std::nullopt);
  proto::Request request;
  request.set_group(to_underlying(kFirstChunkGroup));
  request.mutable_lookup_chunks();
  EXPECT_EQ(simulation.run_task(dispatcher.dispatch_request(request)).error(),
            to_underlying(Error::kNotLeader));
  EXPECT_EQ(router_.get_cluster_map()->version(), 2);
}

TEST(MalformedMapUpdateTest, GapInGroupNumbersIsRefusedWithoutEffect) {
  const SharedClusterMap initial_map = make_initial_map();
  proto::MapUpdate update;
  update.mutable_header()->set_version(2);
  for (const std::uint32_t group : {0, 1, 3}) update.add_groups()->set_group(group);
  proto::ClusterMap map = *initial_map;
  EXPECT_THAT(protocol::apply_map_update(update, map), fails_with(Error::kInvalidArgument));
  EXPECT_EQ(map.SerializeAsString(), initial_map->SerializeAsString());
}

}  // namespace
}  // namespace tetherfs::rpc

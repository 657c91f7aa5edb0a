#include "server/server.h"

#include <chrono>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "base/error_table.h"
#include "base/namespace_limits.h"
#include "control/placement/placement.h"
#include "protocol/cluster_map.h"
#include "protocol/conversions.h"
#include "rpc/connections/connection_pool.h"
#include "server/message_file.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kServerCount = 4;
constexpr std::uint32_t kShardCount = 2;
constexpr std::uint32_t kPartitionCount = 8;
constexpr std::uint64_t kFileSystemId = 77;

// The roles of the servers in the root partition.
constexpr ServerId kLeader{1};
constexpr ServerId kFollower{2};
constexpr ServerId kNonMember{4};
// The server that has no replica of the control group.
constexpr ServerId kOutsideControlGroup{3};

std::string get_address(ServerId server) {
  return "server-" + std::to_string(to_underlying(server)) + ":1";
}

proto::ClusterMap make_map(std::uint64_t version) {
  std::vector<proto::ServerInfo> servers(kServerCount);
  for (std::uint32_t id = 1; id <= kServerCount; ++id) {
    servers[id - 1].set_id(id);
    servers[id - 1].set_address(get_address(ServerId{id}));
  }
  proto::FileSystemParameters parameters;
  parameters.set_file_system_id(kFileSystemId);
  parameters.set_object_number_bits(kDefaultObjectNumberBits);
  parameters.set_orphan_grace_milliseconds(60'000);
  proto::ClusterMap map = control::make_initial_map(servers, 3, kPartitionCount, parameters);
  map.set_version(version);
  return map;
}

proto::Request make_lookup(const std::string& name) {
  proto::Request request;
  request.mutable_query()->mutable_lookup()->set_directory(to_underlying(kRootId));
  request.mutable_query()->mutable_lookup()->set_name(name);
  return request;
}

proto::Request make_map_request(bool from_control_group) {
  proto::Request request;
  request.set_group(to_underlying(kControlGroup));
  request.mutable_get_cluster_map()->set_from_control_group(from_control_group);
  return request;
}

Error get_error(const proto::Response& response) { return Error{response.error()}; }

class ServerTest : public testing::Test {
 protected:
  ServerTest() {
    for (std::uint32_t id = 1; id <= kServerCount; ++id) {
      machines_.emplace_back(simulation_.get_random());
      pool_.set_address(ServerId{id}, get_address(ServerId{id}));
    }
    restart_all_servers(make_map(2));
  }

  Machine& get_machine(ServerId server) { return machines_[to_underlying(server) - 1]; }

  void kill_server(ServerId server) {
    Machine& machine = get_machine(server);
    if (machine.process) machine.process->crash();
    machine.server.reset();
    machine.process.reset();
  }

  void restart_server(ServerId server, const proto::ClusterMap& map) {
    kill_server(server);
    Machine& machine = get_machine(server);
    simulation::Process& process = machine.process.emplace(
        simulation_, get_address(server), simulation::ProcessOptions{.loop_count = kShardCount});
    runtime::Executor& executor = process.create_executor();
    ServerRuntime runtime{.disk = machine.disk,
                          .store = machine.store,
                          .log_executor = executor,
                          .store_write_executor = executor,
                          .store_sync_executor = executor,
                          .chunk_executors = {{&executor}, {&executor}}};
    for (ShardIndex shard = 0; shard < kShardCount; ++shard) {
      runtime.shards.push_back({process.get_loop(shard), process.get_network(shard)});
    }
    machine.server.emplace(std::move(runtime), server, map, ServerOptions{});
  }

  // Also waits for the preferred leaders and for a refresh of the map.
  void restart_all_servers(const proto::ClusterMap& map) {
    for (std::uint32_t id = 1; id <= kServerCount; ++id) restart_server(ServerId{id}, map);
    simulation_.run_for(20s);
  }

  // Makes one attempt.
  proto::Response call(rpc::Endpoint endpoint, proto::Request request) {
    return simulation_.run_task(pool_.call(endpoint, request, runtime::kNoDeadline)).value();
  }

  proto::Request make_create(const std::string& name) {
    proto::Request request;
    proto::Mutation& mutation = *request.mutable_mutation();
    mutation.mutable_id()->set_client(1);
    mutation.mutable_id()->set_sequence(++last_sequence_);
    mutation.mutable_id()->set_first_send_time(
        protocol::encode_time(client_.get_loop().get_wall_time()));
    mutation.mutable_create()->set_directory(to_underlying(kRootId));
    mutation.mutable_create()->set_name(name);
    mutation.mutable_create()->set_type(to_underlying(ObjectType::kFile));
    return request;
  }

  simulation::Simulation simulation_;
  std::deque<Machine> machines_;
  simulation::Process client_{simulation_, "client:1"};
  rpc::ConnectionPool pool_{
      client_.get_loop(), client_.get_network(), {.file_system_id = kFileSystemId}};
  std::uint64_t last_sequence_ = 0;
};

TEST_F(ServerTest, EveryShardAnswersAndNamesTheLeader) {
  for (std::uint32_t id = 1; id <= kServerCount; ++id) {
    for (ShardIndex shard = 0; shard < kShardCount; ++shard) {
      const proto::Response response =
          call({ServerId{id}, shard}, make_create(std::to_string(id * kShardCount + shard)));
      EXPECT_EQ(response.error(), 0);
      EXPECT_EQ(ServerId{response.leader_hint()}, ServerId{id} == kLeader ? ServerId{} : kLeader);
    }
  }
  const Server& non_member = *get_machine(kNonMember).server;
  EXPECT_EQ(non_member.get_shard_status(0).counters().at("requests_forwarded"), kShardCount);
  EXPECT_EQ(non_member.get_shard_status(1).counters().at("requests_forwarded"), 0);
  EXPECT_EQ(non_member.get_shard_status(1).counters().at("requests_relayed"), 1);
}

TEST_F(ServerTest, NoForwardRequestStaysWithinTheServer) {
  proto::Request request = make_lookup("missing");
  request.set_no_forward(true);
  for (ShardIndex shard = 0; shard < kShardCount; ++shard) {
    EXPECT_EQ(get_error(call({kLeader, shard}, request)), Error::kNotFound);
    EXPECT_EQ(get_error(call({kNonMember, shard}, request)), Error::kNotLeader);
    const proto::Response response = call({kFollower, shard}, request);
    EXPECT_EQ(get_error(response), Error::kNotLeader);
    EXPECT_EQ(ServerId{response.leader_hint()}, kLeader);
  }
}

TEST_F(ServerTest, GroupThatIsNoPartitionIsStale) {
  proto::Request request = make_lookup("name");
  for (const std::uint32_t group : {kPartitionCount, to_underlying(kControlGroup), ~0U}) {
    request.set_group(group);
    for (std::uint32_t id = 1; id <= kServerCount; ++id) {
      EXPECT_EQ(get_error(call({ServerId{id}, 0}, request)), Error::kStale);
    }
  }
}

TEST_F(ServerTest, ForwardedMutationWithALostReplyIsInterrupted) {
  ASSERT_EQ(get_error(call({kNonMember, 0}, make_lookup("file"))), Error::kNotFound);
  simulation_.get_network().block_direction(get_address(kLeader), get_address(kNonMember));
  EXPECT_EQ(get_error(call({kNonMember, 0}, make_create("file"))), Error::kInterrupted);
  EXPECT_EQ(call({kLeader, 0}, make_lookup("file")).error(), 0);
}

TEST_F(ServerTest, NonMemberFindsTheNewLeaderWithinAFewRetries) {
  kill_server(kLeader);
  simulation_.run_for(5s);
  const proto::Request request = make_create("file");
  const proto::Response first = call({kNonMember, 1}, request);
  EXPECT_EQ(get_retry_class(get_error(first)), RetryClass::kNotApplied);
  EXPECT_EQ(first.leader_hint(), 0);
  (void)call({kNonMember, 1}, request);  // May reach the follower, which names the leader.
  EXPECT_EQ(call({kNonMember, 1}, request).error(), 0);
}

TEST_F(ServerTest, ReplicasOfAPartitionHaveEqualDigests) {
  const std::uint64_t empty_digest =
      get_machine(kLeader).server->compute_store_digest(kRootPartition);
  ASSERT_EQ(call({kLeader, 0}, make_create("file")).error(), 0);
  simulation_.run_for(1s);
  const std::uint64_t digest = get_machine(kLeader).server->compute_store_digest(kRootPartition);
  EXPECT_NE(digest, empty_digest);
  EXPECT_EQ(get_machine(kFollower).server->compute_store_digest(kRootPartition), digest);
  EXPECT_TRUE(get_machine(kLeader).server->get_replica_statuses().front().is_serving());
  EXPECT_FALSE(get_machine(kFollower).server->get_replica_statuses().front().is_serving());
}

TEST_F(ServerTest, ControlGroupKeepsItsSeedAcrossRestarts) {
  proto::Request request = make_map_request(true);
  ASSERT_EQ(call({kOutsideControlGroup, 1}, request).error(), 0);
  restart_all_servers(make_map(1));
  EXPECT_EQ(call({kOutsideControlGroup, 1}, request).cluster_map().SerializeAsString(),
            make_map(2).SerializeAsString());

  request.mutable_get_cluster_map()->set_known_version(2);
  const proto::Response response = call({kOutsideControlGroup, 1}, request);
  EXPECT_EQ(response.error(), 0);
  EXPECT_FALSE(response.has_cluster_map());
}

TEST_F(ServerTest, ServerAdoptsAndStoresANewerMap) {
  ASSERT_FALSE(protocol::has_replica_on(make_map(1).control_group(), kOutsideControlGroup));
  restart_server(kOutsideControlGroup, make_map(1));
  simulation_.run_for(20s);
  for (ShardIndex shard = 0; shard < kShardCount; ++shard) {
    EXPECT_EQ(call({kOutsideControlGroup, shard}, make_map_request(false)).cluster_map().version(),
              2);
  }

  kill_server(kOutsideControlGroup);
  get_machine(kOutsideControlGroup).disk.crash();
  proto::ClusterMap stored;
  read_message_file(get_machine(kOutsideControlGroup).disk, kClusterMapFileName, stored);
  EXPECT_EQ(stored.version(), 2);
}

TEST_F(ServerTest, RequestsDoNotDependOnTheControlGroup) {
  kill_server(ServerId{4});
  kill_server(ServerId{2});
  simulation_.run_for(20s);
  EXPECT_EQ(get_error(call({kLeader, 0}, make_map_request(true))), Error::kNotLeader);
  EXPECT_EQ(call({kLeader, 0}, make_map_request(false)).cluster_map().version(), 2);
  EXPECT_EQ(call({kLeader, 0}, make_create("file")).error(), 0);
}

}  // namespace
}  // namespace tetherfs::server

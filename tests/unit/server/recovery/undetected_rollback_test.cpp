// A rolled-back disk that no reachable server can detect loses entries, but reuses no identifier.
#include <algorithm>
#include <chrono>
#include <string>
#include <utility>

#include <gtest/gtest.h>

#include "protocol/chunk_checksum.h"
#include "protocol/cluster_map.h"
#include "protocol/conversions.h"
#include "server/message_file.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// True if a counter at either value would have to issue a million more to reach the other.
template <typename Id>
bool are_distant(Id first, Id second) {
  const auto [low, high] = std::minmax(first, second);
  return static_cast<std::uint64_t>(high) - static_cast<std::uint64_t>(low) > 1'000'000;
}

// Server 3 is down, so servers 1 and 2 alone acknowledge what a test does before roll_back.
class UndetectedRollbackTest : public testing::Test {
 protected:
  UndetectedRollbackTest() {
    file_ = create_file("file");
    run_for(1s);
    cluster_.stop_server(3);
    images_ = {{1, cluster_.capture_image(1)}, {2, cluster_.capture_image(2)}};
    // The lost history has terms of its own.
    cluster_.restart_server(1);
    run_for(5s);
  }

  void roll_back() {
    cluster_.stop_server(1);
    restart_without_server_1();
  }

  void restart_without_server_1() {
    cluster_.restore_image(2, images_.at(2));
    for (const std::uint32_t server : {2, 3}) cluster_.restart_server(server);
    run_for(5s);
  }

  void run_for(runtime::Duration duration) { cluster_.get_simulation().run_for(duration); }

  ObjectId create_file(const std::string& name) {
    return cluster_.get_simulation()
        .run_task(client_->create_file({}, kRootId, name, {}))
        .value()
        .attributes.id;
  }

  bool is_stale(ObjectId object) {
    return cluster_.get_simulation()
        .run_task(client_->get_attributes({}, object, Via::kHandle))
        .has_error(Error::kStale);
  }

  // Returns the number of the lease.
  std::uint64_t lock_file() {
    proto::Request request;
    proto::RequestId& id = *request.mutable_mutation()->mutable_id();
    id.set_client(1);
    id.set_sequence(1);
    id.set_first_send_time(protocol::encode_time(cluster_.get_client_loop().get_wall_time()));
    proto::SetFileLockRequest& lock = *request.mutable_mutation()->mutable_set_file_lock();
    lock.set_object(to_underlying(file_));
    lock.mutable_owner()->set_client(id.client());
    lock.mutable_range()->set_mode(proto::FileLockRange::EXCLUSIVE);
    return cluster_.call_leader(kRootPartition, request).value().mutation().lease();
  }

  proto::ChunkId write_chunk() {
    proto::Request request;
    proto::WriteChunkRequest& write = *request.mutable_write_chunk();
    write.set_owner(to_underlying(file_));
    write.set_data("data");
    write.set_checksum(protocol::compute_data_checksum(write.data()));
    return cluster_.call_leader(kFirstChunkGroup, request).value().write_chunk().id();
  }

  SimulatedCluster cluster_;
  std::unique_ptr<Client> client_ = cluster_.create_client();
  std::map<std::uint32_t, MachineImage> images_;
  ObjectId file_{};
};

TEST_F(UndetectedRollbackTest, HandleOfALostFileStaysStale) {
  const ObjectId lost_file = create_file("lost");
  roll_back();
  EXPECT_TRUE(are_distant(create_file("new"), lost_file));
  EXPECT_TRUE(is_stale(lost_file));
}

TEST_F(UndetectedRollbackTest, RepeatedRollbackOfEveryServerReusesNoObjectId) {
  ObjectId lost_file = create_file("file-0");
  for (const char* name : {"file-1", "file-2"}) {
    images_.try_emplace(3, cluster_.capture_image(3));
    for (const auto& [server, image] : images_) cluster_.restore_image(server, image);
    for (const auto& [server, image] : images_) cluster_.restart_server(server);
    run_for(5s);
    const ObjectId file = create_file(name);
    EXPECT_TRUE(are_distant(file, lost_file));
    EXPECT_TRUE(is_stale(lost_file));
    lost_file = file;
  }
}

// The rollback takes 5 s, so the clocks then show a time before that of the lost file.
constexpr auto kClockRollback = -8s;

TEST_F(UndetectedRollbackTest, ServerClocksThatAreRolledBackRepeatNoId) {
  const ObjectId lost_file = create_file("lost");
  for (const std::uint32_t server : {2, 3}) cluster_.set_wall_offset(server, kClockRollback);
  roll_back();
  client_ = cluster_.create_client();
  EXPECT_TRUE(are_distant(create_file("new"), lost_file));
}

TEST_F(UndetectedRollbackTest, LeaderAndClientClocksThatAreRolledBackRepeatNoId) {
  ObjectId lost_file = create_file("lost");
  runtime::Duration offset{};
  for (const std::uint32_t server : {2, 3}) {
    offset += kClockRollback;
    images_.try_emplace(3, cluster_.capture_image(3));
    cluster_.restore_image(3, images_.at(3));
    cluster_.set_wall_offset(2, {});
    cluster_.set_wall_offset(server, offset);
    cluster_.set_client_wall_offset(offset);
    roll_back();
    client_ = cluster_.create_client();
    const ObjectId file = create_file("new");
    EXPECT_TRUE(are_distant(file, std::exchange(lost_file, file)));
  }
}

TEST_F(UndetectedRollbackTest, LeaseNumberIsNotReused) {
  const std::uint64_t lost_lease = lock_file();
  roll_back();
  EXPECT_TRUE(are_distant(lock_file(), lost_lease));
}

// A partition may have fenced the lost chunk, and then refuses every lower id.
TEST_F(UndetectedRollbackTest, ChunkIdsContinueInALaterTerm) {
  for (int election_count = 0; election_count < 5; ++election_count) {
    for (const std::uint32_t server : {1, 2}) cluster_.restart_server(server);
    run_for(2s);
  }
  const proto::ChunkId lost_chunk = write_chunk();
  roll_back();
  EXPECT_GT(write_chunk().term(), lost_chunk.term());
}

TEST_F(UndetectedRollbackTest, MapVersionIsNotReused) {
  proto::Request request;
  request.mutable_change_membership()->mutable_add_server()->set_address("server-4:1");
  const auto change_map = [&] {
    return cluster_.call_leader(kControlGroup, request).value().change_membership().map().version();
  };
  const std::uint64_t lost_version = change_map();
  roll_back();
  EXPECT_GT(change_map(), lost_version);
}

TEST_F(UndetectedRollbackTest, ControlGroupContinuesFromALostMapThatAServerHasStored) {
  const std::uint32_t added_server = cluster_.add_server();
  cluster_.stop_server(added_server);
  run_for(1s);
  write_message_file(cluster_.get_disk(3), kClusterMapFileName, cluster_.get_map());
  roll_back();
  cluster_.add_server();
  EXPECT_EQ(cluster_.get_map().last_server_id(), added_server + 1);
}

TEST_F(UndetectedRollbackTest, ReplicaThatAppliedLostEntriesIsRebuilt) {
  const ObjectId lost_file = create_file("lost");
  for (int index = 0; index < 10; ++index) create_file(std::to_string(index));
  simulation::SimulatedNetwork& network = cluster_.get_simulation().get_network();
  network.partition_hosts({SimulatedCluster::get_address(1)},
                          {SimulatedCluster::get_address(2), SimulatedCluster::get_address(3)});
  restart_without_server_1();
  const ObjectId file = create_file("new");
  network.heal_partitions();
  run_for(60s);
  EXPECT_EQ(cluster_.get_map().partitions(0).divergence().last_server(), 1);
  EXPECT_EQ(cluster_.get_server(1).compute_store_digest(kRootPartition),
            cluster_.get_server(3).compute_store_digest(kRootPartition));
  EXPECT_TRUE(is_stale(lost_file));
  EXPECT_FALSE(is_stale(file));
}

}  // namespace
}  // namespace tetherfs::server

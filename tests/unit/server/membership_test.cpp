#include "raft/membership.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <set>
#include <string>
#include <vector>

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/units.h"
#include "protocol/cluster_map.h"
#include "runtime/timer.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

constexpr std::size_t kFileBytes = 70 * kKibibyte;

std::string make_content(ObjectId file) {
  std::string content = std::to_string(to_underlying(file));
  content.resize(kFileBytes, content.back());
  return content;
}

class MembershipTest : public testing::Test {
 protected:
  void start_cluster(std::uint64_t seed = 1, const ServerOptions& options = {}) {
    cluster_.emplace(seed, options);
    client_ = cluster_->create_client();
    for (std::uint32_t partition = 0; partition < 3; ++partition) {
      directories_.push_back(create_directory(partition));
    }
  }

  template <typename T>
  T run_task(Task<T> task) {
    return cluster_->get_simulation().run_task(std::move(task));
  }

  void run_for(runtime::Duration duration) { cluster_->get_simulation().run_for(duration); }

  // Calls `is_done` every `interval`, for up to five minutes.
  void wait_until(absl::FunctionRef<bool()> is_done, runtime::Duration interval = 100ms) {
    for (runtime::Duration waited{}; !is_done(); waited += interval) {
      ASSERT_LT(waited, 5min) << cluster_->get_map().DebugString();
      run_for(interval);
    }
  }

  bool is_removed(std::uint32_t server) {
    return protocol::find_server(cluster_->get_map(), ServerId{server}) == nullptr;
  }

  ObjectId create_directory(std::uint32_t partition) {
    return run_task(client_->create_directory({}, kRootId, make_name(), {.partition = partition}))
        .value()
        .id;
  }

  std::string make_name() { return std::to_string(++name_count_); }

  // Moves one directory from partition to partition.
  Task<void> rename_until_stopped(runtime::Duration pause) {
    runtime::EventLoop& loop = cluster_->get_client_loop();
    const std::string name = make_name();
    EXPECT_TRUE(co_await client_->create_directory({}, directories_[0], name, {}));
    for (std::size_t index = 0; !is_load_stopped_; ++index) {
      const runtime::MonotonicTime start_time = loop.get_monotonic_time();
      const Result<void> status = co_await client_->rename(
          {}, directories_[index % 3], name, directories_[(index + 1) % 3], name, RenameMode{});
      EXPECT_TRUE(status) << to_underlying(status.error());
      max_latency_ = std::max(max_latency_, loop.get_monotonic_time() - start_time);
      co_await runtime::sleep_for(loop, pause);
    }
  }

  Task<void> write_file() {
    const ObjectId file =
        (co_await client_->create_file({}, directories_[files_.size() % 3], make_name(), {}))
            .value()
            .attributes.id;
    EXPECT_TRUE(co_await client_->write({}, file, 0, make_content(file), Via::kHandle));
    files_.push_back(file);
  }

  Task<void> write_until_stopped(runtime::Duration pause) {
    while (!is_load_stopped_) {
      co_await write_file();
      co_await runtime::sleep_for(cluster_->get_client_loop(), pause);
    }
  }

  void stop_load() {
    is_load_stopped_ = true;
    wait_until([&] { return load_.get_task_count() == 0; });
  }

  void expect_files_intact(Client& client) {
    for (const ObjectId file : files_) {
      const Result<FileContent> content =
          run_task(client.read({}, file, 0, kFileBytes, Via::kHandle));
      ASSERT_TRUE(content) << to_underlying(content.error());
      EXPECT_TRUE(content->data == make_content(file));
    }
  }

  void expect_no_replica(std::uint32_t server) {
    wait_until([&] { return cluster_->get_replicas(server).empty(); });
    run_for(2s);
    const proto::ClusterMap map = cluster_->get_map();
    for (const proto::GroupPlacement& group : map.chunk_groups()) {
      EXPECT_THAT(cluster_->list_chunk_files(server, GroupId{group.group()}), IsEmpty());
    }
  }

  void replace_initial_servers() {
    for (int count = 0; count < 3; ++count) cluster_->add_server();
    for (const std::uint32_t server : {1, 2, 3}) {
      cluster_->remove_server(server);
      wait_until([&] { return is_removed(server); });
      expect_no_replica(server);
      cluster_->stop_server(server);
      run_for(15s);
    }
  }

  std::optional<SimulatedCluster> cluster_;
  std::unique_ptr<Client> client_;
  std::vector<ObjectId> directories_;
  std::vector<ObjectId> files_;
  int name_count_ = 0;
  bool is_load_stopped_ = false;
  runtime::Duration max_latency_{};
  runtime::TaskScope load_;
};

TEST_F(MembershipTest, BusyAndIdleClientsSurviveTheReplacementOfAllServers) {
  start_cluster();
  const std::unique_ptr<Client> idle_client = cluster_->create_client();
  ASSERT_TRUE(run_task(idle_client->get_attributes({}, kRootId, Via::kHandle)));
  load_.spawn(rename_until_stopped(100ms));
  load_.spawn(write_until_stopped(1s));
  replace_initial_servers();
  stop_load();
  expect_files_intact(*client_);
  expect_files_intact(*idle_client);
}

TEST_F(MembershipTest, NewGroupsServeAClientWithAnOlderMap) {
  start_cluster();
  const std::unique_ptr<Client> old_client = cluster_->create_client();
  ASSERT_TRUE(run_task(old_client->get_attributes({}, kRootId, Via::kHandle)));
  const std::uint32_t server = cluster_->add_server();
  wait_until([&] { return cluster_->get_map().chunk_groups_size() > 3; });
  run_for(1s);

  std::set<GroupId> partitions;
  for (int count = 0; count < 8; ++count) {
    const ObjectId directory =
        run_task(client_->create_directory({}, kRootId, make_name(), {})).value().id;
    partitions.insert(get_partition(directory));
  }
  EXPECT_TRUE(partitions.contains(GroupId{3}));
  directories_.assign(3, create_directory(3));
  for (int count = 0; count < 8; ++count) run_task(write_file());
  EXPECT_THAT(cluster_->list_chunk_files(server, GroupId{to_underlying(kFirstChunkGroup) + 3}),
              testing::Not(IsEmpty()));
  expect_files_intact(*old_client);
}

TEST_F(MembershipTest, RecoveryFinishesADeletionWhoseLogWasLost) {
  start_cluster();
  cluster_->add_server();
  run_for(30s);
  std::uint32_t server = 1;
  while (protocol::has_replica_on(cluster_->get_map().chunk_groups(0), ServerId{server})) ++server;
  {
    const auto chunks = cluster_->get_disk(server).open_subdirectory(kChunkDirectoryName);
    const auto group = chunks->open_subdirectory(std::to_string(to_underlying(kFirstChunkGroup)));
    group->open_file("1-8")->sync();
    group->sync_directory();
  }
  cluster_->restart_server(server, "the log is corrupt");
  ASSERT_EQ(cluster_->list_chunk_files(server, kFirstChunkGroup).size(), 1);
  run_for(5s);
  EXPECT_THAT(cluster_->list_chunk_files(server, kFirstChunkGroup), IsEmpty());
}

TEST_F(MembershipTest, DrainAndStopDoNotStallTransactions) {
  start_cluster();
  for (int count = 0; count < 16; ++count) load_.spawn(rename_until_stopped(0ms));
  run_for(200ms);
  max_latency_ = {};
  cluster_->drain_server(1);
  wait_until([&] {
    return absl::c_none_of(cluster_->get_replicas(1),
                           std::mem_fn(&proto::ReplicaStatus::is_serving));
  });
  run_for(300ms);
  cluster_->stop_server(1);
  run_for(300ms);
  stop_load();
  EXPECT_LT(max_latency_, 50ms);
  for (const std::uint32_t server : {2, 3}) {
    EXPECT_EQ(cluster_->get_counter(server, "intent_inquiries"), 0);
  }
}

TEST_F(MembershipTest, NewMapReachesEveryServerPromptly) {
  start_cluster();
  for (int count = 0; count < 4; ++count) cluster_->add_server();
  run_for(10s);
  cluster_->drain_server(7);
  run_for(100ms);
  const std::uint64_t version = cluster_->get_map().version();
  EXPECT_FALSE(protocol::is_active(cluster_->get_map(), ServerId{7}));
  for (const std::uint32_t server : cluster_->list_running_servers()) {
    EXPECT_EQ(cluster_->get_map_version(server), version);
  }
}

TEST_F(MembershipTest, VotersOfAChunkGroupHoldItsChunksAtEveryStepOfAMove) {
  ServerOptions options;
  options.chunk.builtin_disk_rates.repair_bytes_per_second = 10 * kFileBytes;
  start_cluster(1, options);
  for (int count = 0; count < 30; ++count) run_task(write_file());
  run_for(1s);
  const std::vector<std::string> chunks = cluster_->list_chunk_files(1, kFirstChunkGroup);
  ASSERT_EQ(chunks.size(), 10);

  const std::uint32_t added_server = cluster_->add_server();
  load_.spawn(write_until_stopped(200ms));
  cluster_->remove_server(1);
  bool is_promoted = false;
  wait_until(
      [&] {
        for (const proto::ReplicaStatus& replica : cluster_->get_replicas(2)) {
          is_promoted |= GroupId{replica.group()} == kFirstChunkGroup &&
                         raft::is_voter(replica.membership(), ServerId{added_server});
        }
        return is_promoted;
      },
      10ms);
  EXPECT_THAT(cluster_->list_chunk_files(added_server, kFirstChunkGroup),
              testing::IsSupersetOf(chunks));
  stop_load();
}

TEST_F(MembershipTest, ServerThatWasDownWhileItWasRemovedCleansUpWhenItReturns) {
  start_cluster();
  for (int count = 0; count < 6; ++count) run_task(write_file());
  cluster_->add_server();
  cluster_->stop_server(3);
  cluster_->remove_server(3);
  wait_until([&] { return is_removed(3); });
  cluster_->restart_server(3);
  expect_no_replica(3);
  expect_files_intact(*client_);
}

class MembershipCrashTest : public MembershipTest, public testing::WithParamInterface<int> {};

TEST_P(MembershipCrashTest, ServersAreReplacedDespitePowerLosses) {
  ServerOptions options;
  options.replication.retained_entry_count = 4;
  options.replication.snapshot_chunk_bytes = 200;
  start_cluster(GetParam(), options);
  load_.spawn(rename_until_stopped(50ms));
  load_.spawn(write_until_stopped(300ms));
  run_for(2s);

  simulation::Random& random = cluster_->get_simulation().get_random();
  for (const std::uint32_t server : {1, 2}) {
    cluster_->add_server();
    cluster_->remove_server(server);
    wait_until([&] {
      run_for(random.generate_duration({0ms, 800ms}));
      const std::vector<std::uint32_t> running_servers = cluster_->list_running_servers();
      const std::uint32_t crashed_server = random.choose_element(running_servers);
      cluster_->stop_server(crashed_server);
      run_for(random.generate_duration({0ms, 300ms}));
      cluster_->restart_server(crashed_server);
      return is_removed(server);
    });
    expect_no_replica(server);
  }
  stop_load();
  for (const std::uint32_t server : {1, 2, 3}) cluster_->stop_server(server);
  expect_files_intact(*client_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MembershipCrashTest, testing::Range(0, 8));

}  // namespace
}  // namespace tetherfs::server

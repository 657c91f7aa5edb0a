// Erasure coding under faults, on whole simulated servers, by default without data disks.
#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "base/content_limits.h"
#include "base/units.h"
#include "control/cluster_health.h"
#include "unit/server/client/tree_check.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

class StripeFaultTest : public testing::Test {
 protected:
  template <typename T>
  T run_task(Task<T> task) {
    return cluster_->get_simulation().run_task(std::move(task));
  }
  void run_for(runtime::Duration duration) { cluster_->get_simulation().run_for(duration); }

  void start_cluster(std::uint32_t server_count, const GroupLayout& layout = {.replica_count = 3},
                     const ServerOptions& options = {}) {
    cluster_ = std::make_unique<SimulatedCluster>(1, options, server_count, layout);
    client_ = cluster_->create_client();
  }
  // The disks are not attached again after a restart.
  void attach_data_disks(std::uint32_t disks_per_server = 1) {
    for (std::uint32_t index = 0; index < disks_per_server; ++index) {
      const std::string name = fmt::format("data-disk-{}", index);
      chunk_directory_names_.push_back(name);
      for (const std::uint32_t server : cluster_->list_running_servers()) {
        simulation::Process& process = cluster_->get_process(server);
        ASSERT_TRUE(cluster_->get_server(server).get_disks().attach_disk(
            {.id = (server * disks_per_server) + index,
             .path = name,
             .directory = cluster_->get_disk(server).open_subdirectory(name),
             .executors = {.writers = {&process.create_executor()},
                           .readers = {&process.create_executor()},
                           .background = &process.create_executor()},
             .measure_space =
                 [this, server] {
                   proto::Space space;
                   if (server == full_server_) space.set_total_bytes(kMebibyte);
                   return space;
                 },
             .is_empty = true}));
      }
    }
    run_for(10s);
  }
  void change_membership(const proto::MembershipRequest& change) {
    proto::Request request;
    *request.mutable_change_membership() = change;
    ASSERT_EQ(cluster_->call_leader(kControlGroup, request).value().change_membership().refusal(),
              "");
  }
  void set_lost_server_seconds(std::uint32_t seconds) {
    proto::MembershipRequest change;
    change.set_lost_server_seconds(seconds);
    change_membership(change);
  }
  // Takes effect at once for the chunks that are older than 5 s.
  void enable_coding(std::uint32_t data_and_parity_count = 2) {
    proto::MembershipRequest change;
    change.mutable_coding()->mutable_code()->set_data_count(data_and_parity_count);
    change.mutable_coding()->mutable_code()->set_parity_count(data_and_parity_count);
    change.mutable_coding()->set_encode_after_seconds(0);
    change_membership(change);
    run_for(10s);
  }
  void write_files(int file_count, std::size_t byte_count = 64 * kKibibyte) {
    for (int count = 0; count < file_count; ++count) {
      const std::string name = std::to_string(files_.size());
      const ObjectId file =
          run_task(client_->create_file({}, kRootId, name, {})).value().attributes.id;
      files_[name] = {file, name + std::string(byte_count - name.size(), 'x')};
      ASSERT_TRUE(run_task(client_->write({}, file, 0, files_[name].content, Via::kHandle)));
    }
    run_for(10s);
  }
  [[nodiscard]] bool is_readable(const std::string& name) {
    const TestFile& file = files_.at(name);
    const auto read =
        run_task(client_->read({.timeout = 10s}, file.id, 0, file.content.size(), Via::kHandle));
    return read && read->data == file.content;
  }
  void expect_readable_files() {
    for (const auto& [name, file] : files_) EXPECT_TRUE(is_readable(name)) << name;
  }

  template <typename Function>
  void visit_fragment_directories(std::uint32_t server, Function visit) {
    for (const std::string& chunk_directory_name : chunk_directory_names_) {
      const auto chunks = cluster_->get_disk(server).open_subdirectory(chunk_directory_name);
      for (const proto::ClusterMap map = cluster_->get_map();
           const auto& group : map.chunk_groups()) {
        const std::string name = fmt::format("{}.fragments", group.group());
        if (!chunks->has_subdirectory(name)) continue;
        const auto directory = chunks->open_subdirectory(name);
        visit(*directory);
        directory->sync_directory();
      }
    }
  }
  // Returns their number.
  std::uint64_t visit_fragment_files(std::uint32_t server, bool removes_files = false) {
    std::uint64_t file_count = 0;
    visit_fragment_directories(server, [&](runtime::Disk& directory) {
      for (const std::string& file : directory.list_files()) {
        ++file_count;
        if (removes_files) directory.remove_file(file);
      }
    });
    return file_count;
  }
  // Exchanges the fragment files of `server` with those that the previous call has hidden.
  void swap_fragment_files(std::uint32_t server) {
    const std::string prefix = "hidden-";
    visit_fragment_directories(server, [&](runtime::Disk& directory) {
      for (const std::string& file : directory.list_files()) {
        directory.rename_file(
            file, file.starts_with(prefix) ? file.substr(prefix.size()) : prefix + file);
      }
    });
  }
  // Servers 1 to 3 complete a recovery, and their fragments then vanish.
  void replace_three_data_directories() {
    for (const std::uint32_t server : {1, 2, 3}) {
      cluster_->restart_server(server, "the test has replaced it");
      run_for(10s);
      ASSERT_FALSE(cluster_->get_server(server).get_shard_status(0).is_recovering());
    }
    hide_fragments_of_three_servers();
  }
  void hide_fragments_of_three_servers() {
    for (const std::uint32_t server : {1, 2, 3}) swap_fragment_files(server);
    start_scrub();
    run_for(30s);
    ASSERT_GT(
        sum_replicas([](const auto& replica) { return replica.coding().lost_stripe_count(); }), 0);
  }
  void restart_without_fragments(std::uint32_t server) {
    cluster_->stop_server(server);
    ASSERT_GT(visit_fragment_files(server, /*removes_files=*/true), 0);
    cluster_->restart_server(server);
    run_for(10s);
  }
  // Sums `get_count` over the replicas of the running servers.
  template <typename Function>
  std::uint64_t sum_replicas(Function get_count) {
    std::uint64_t sum = 0;
    for (const std::uint32_t server : cluster_->list_running_servers()) {
      for (const proto::ReplicaStatus& replica : cluster_->get_replicas(server))
        sum += get_count(replica);
    }
    return sum;
  }
  std::uint64_t sum_counters(const std::string& name) {
    std::uint64_t sum = 0;
    for (const std::uint32_t server : cluster_->list_running_servers())
      sum += cluster_->get_counter(server, name);
    return sum;
  }
  std::uint64_t count_listed_fragments() {
    return sum_replicas(
        [](const auto& replica) { return replica.coding().totals().fragment_count(); });
  }
  std::uint64_t count_absent_fragments() {
    return sum_replicas([](const auto& replica) {
      return replica.coding().missing_fragment_count() + replica.coding().offline_fragment_count();
    });
  }
  void expect_complete_stripes() {
    std::uint64_t file_count = 0;
    for (const std::uint32_t server : cluster_->list_running_servers())
      file_count += visit_fragment_files(server);
    EXPECT_GT(file_count, 0);
    EXPECT_EQ(file_count, count_listed_fragments());
    EXPECT_EQ(count_absent_fragments(), 0);
    expect_readable_files();
  }
  void start_scrub() {
    proto::Request request;
    request.mutable_scrub();
    for (const proto::ClusterMap map = cluster_->get_map(); const auto& group : map.chunk_groups())
      ASSERT_TRUE(cluster_->call_leader(GroupId{group.group()}, request));
  }

  struct TestFile {
    ObjectId id{};
    std::string content;
  };

  std::uint32_t full_server_ = 0;  // Its data disks report no available space.
  std::unique_ptr<SimulatedCluster> cluster_;
  std::unique_ptr<Client> client_;
  std::map<std::string, TestFile> files_;
  std::vector<std::string> chunk_directory_names_{kChunkDirectoryName};
};

TEST_F(StripeFaultTest, StalledConversionLogsNoFragmentThatHasVanishedSince) {
  start_cluster(4);
  write_files(32);
  cluster_->set_chunk_executors_paused(4, true);
  enable_coding();
  ASSERT_EQ(count_listed_fragments(), 0);
  restart_without_fragments(1);
  cluster_->set_chunk_executors_paused(4, false);
  run_for(60s);
  EXPECT_EQ(sum_counters("fragments_damaged"), 0);
  expect_complete_stripes();
}

TEST_F(StripeFaultTest, VanishedFragmentIsRebuiltAlthoughAnEarlierWriteIsUndecided) {
  start_cluster(8);
  write_files(40, kMaxChunkBytes);
  cluster_->set_chunk_executors_paused(8, true);
  enable_coding();
  for (const std::uint32_t server : {1, 2}) restart_without_fragments(server);
  cluster_->set_chunk_executors_paused(8, false);
  run_for(60s);
  expect_complete_stripes();
}

TEST_F(StripeFaultTest, ScrubWaitsForABriefOutageAndCountsWhatItSkips) {
  start_cluster(4);
  write_files(32);
  enable_coding();
  for (const runtime::Duration outage : {5s, 40s}) {
    cluster_->stop_server(4);
    run_for(3s);
    start_scrub();
    run_for(outage);
    const std::uint64_t skipped_count =
        sum_replicas([](const auto& replica) { return replica.scrub().skipped_fragment_count(); });
    EXPECT_EQ(skipped_count, outage == 5s ? 0 : count_listed_fragments() / 4);
    cluster_->restart_server(4);
    run_for(30s);
    EXPECT_EQ(
        sum_replicas([](const auto& replica) { return replica.scrub().verified_fragment_count(); }),
        count_listed_fragments() - skipped_count);
  }
}

TEST_F(StripeFaultTest, PeriodicScrubRepeatsWhatAnOutageMadeItSkip) {
  constexpr runtime::Duration kScrubPeriod = 20min;
  ServerOptions options;
  options.chunk.scrub_period = kScrubPeriod;
  start_cluster(4, {.replica_count = 3}, options);
  set_lost_server_seconds(24h / 1s);
  write_files(32);
  enable_coding();
  // No leadership returns to a drained server.
  cluster_->drain_server(4);
  run_for(10s);
  simulation::SimulatedNetwork& network = cluster_->get_simulation().get_network();
  network.partition_hosts({SimulatedCluster::get_address(4)},
                          {SimulatedCluster::get_address(1), SimulatedCluster::get_address(2),
                           SimulatedCluster::get_address(3)});
  run_for(kScrubPeriod + 1min);
  const std::uint64_t initial_count = sum_counters("fragments_scrubbed");
  network.heal_partitions();
  run_for(1min);
  EXPECT_GE(sum_counters("fragments_scrubbed") - initial_count, count_listed_fragments());
}

TEST_F(StripeFaultTest, HealthAwaitsTheListingOfARestartedServer) {
  start_cluster(4);
  write_files(32);
  enable_coding();
  simulation::Process admin(cluster_->get_simulation(), "admin:2");
  rpc::ConnectionPool pool(admin.get_loop(), admin.get_network(), {});
  const auto is_complete = [&] {
    const control::ClusterHealth health = run_task(control::query_cluster_health(
        admin.get_loop(), pool, std::make_shared<const proto::ClusterMap>(cluster_->get_map()),
        admin.get_loop().get_monotonic_time() + 1s));
    return health.is_fully_replicated() &&
           std::ranges::none_of(health.groups, [&](const control::GroupHealth& group) {
             return health.awaits_fragment_listing(group);
           });
  };
  for (const std::uint32_t server : cluster_->list_running_servers()) {
    cluster_->stop_server(server);
    const std::uint64_t file_count = visit_fragment_files(server, /*removes_files=*/true);
    cluster_->restart_server(server);
    for (int poll_count = 0; !is_complete(); run_for(10ms)) ASSERT_LT(++poll_count, 6000);
    ASSERT_EQ(visit_fragment_files(server), file_count) << server;
  }
}

TEST_F(StripeFaultTest, LostStripeIsDroppedWithItsUnreadableFiles) {
  start_cluster(4);
  write_files(64);
  enable_coding();
  for (const std::uint32_t server : {1, 2, 3}) visit_fragment_files(server, /*removes_files=*/true);
  start_scrub();
  run_for(20s);
  EXPECT_GT(sum_counters("stripe_bytes_repacked"), 0);
  std::erase_if(files_, [&](const auto& file) {
    return !is_readable(file.first) && run_task(client_->unlink({}, kRootId, file.first));
  });
  ASSERT_FALSE(files_.empty());
  run_for(4min);
  expect_complete_stripes();
  check_tree(*cluster_);
}

TEST_F(StripeFaultTest, LostStripesAreCompleteOnceTheReplacedDataDirectoriesReturn) {
  start_cluster(4);
  write_files(64);
  enable_coding();
  ASSERT_NO_FATAL_FAILURE(replace_three_data_directories());
  write_files(64);
  for (const std::uint32_t server : {1, 2, 3}) swap_fragment_files(server);
  start_scrub();
  run_for(2min);
  expect_readable_files();
  EXPECT_EQ(count_absent_fragments(), 0);
}

TEST_F(StripeFaultTest, ReplacedDataDirectoriesGetStripesOnceTheUnreadableFilesAreDeleted) {
  start_cluster(4);
  write_files(64);
  enable_coding();
  ASSERT_NO_FATAL_FAILURE(replace_three_data_directories());
  std::erase_if(files_, [&](const auto& file) {
    return !is_readable(file.first) && run_task(client_->unlink({}, kRootId, file.first));
  });
  ASSERT_FALSE(files_.empty());
  run_for(4min);
  EXPECT_EQ(count_absent_fragments(), 0);
  expect_readable_files();
}

// An earlier copy of a data disk has its id, so it differs only by the absent fragments.
class StripeDataDiskTest : public StripeFaultTest,
                           public testing::WithParamInterface<std::uint32_t> {};

TEST_P(StripeDataDiskTest, LostStripesAreCompleteOnceTheOriginalDataDisksReturn) {
  start_cluster(4);
  attach_data_disks(GetParam());
  write_files(64);
  enable_coding();
  ASSERT_NO_FATAL_FAILURE(hide_fragments_of_three_servers());
  write_files(64);
  for (const std::uint32_t server : {1, 2, 3}) swap_fragment_files(server);
  start_scrub();
  run_for(2min);
  expect_readable_files();
  EXPECT_EQ(count_absent_fragments(), 0);
}

INSTANTIATE_TEST_SUITE_P(DisksPerServer, StripeDataDiskTest, testing::Values(1, 2, 4));

TEST_F(StripeFaultTest, DataDisksGetStripesOnceTheUnreadableFilesAreDeleted) {
  start_cluster(4);
  attach_data_disks();
  enable_coding();
  // With several stripes per group, the fourth server has data fragments too.
  for (int round = 0; round < 8; ++round) write_files(8);
  ASSERT_NO_FATAL_FAILURE(hide_fragments_of_three_servers());
  std::erase_if(files_, [&](const auto& file) {
    return !is_readable(file.first) && run_task(client_->unlink({}, kRootId, file.first));
  });
  ASSERT_FALSE(files_.empty());
  run_for(4min);
  EXPECT_EQ(count_absent_fragments(), 0);
  expect_readable_files();
}

TEST_F(StripeFaultTest, ConversionUsesEveryDiskOfTwoServersThatHaveLostFragments) {
  start_cluster(5);
  attach_data_disks(/*disks_per_server=*/2);
  enable_coding();
  // Each round adds a stripe to a group, so that every disk gets fragments.
  for (int round = 0; round < 8; ++round) write_files(8);
  ASSERT_NO_FATAL_FAILURE(hide_fragments_of_three_servers());
  const std::uint64_t initial_bytes = sum_counters("stripe_bytes_converted");
  write_files(32, 64 * kKibibyte);
  run_for(30s);
  EXPECT_EQ(sum_counters("stripe_bytes_converted") - initial_bytes, 2 * kMebibyte);
}

TEST_F(StripeFaultTest, FullServerDoesNotCountTowardTheLimitOnReplacements) {
  start_cluster(5);
  attach_data_disks();
  enable_coding();
  for (int round = 0; round < 8; ++round) write_files(8);
  ASSERT_NO_FATAL_FAILURE(hide_fragments_of_three_servers());
  full_server_ = 1;
  run_for(30s);
  const std::uint64_t initial_bytes = sum_counters("stripe_bytes_converted");
  write_files(32, 64 * kKibibyte);
  run_for(30s);
  EXPECT_EQ(sum_counters("stripe_bytes_converted") - initial_bytes, 2 * kMebibyte);
}

using KnownIssueStripeTest = StripeFaultTest;

// No stripe exists while the earlier copies are in use, so no fragment is absent from them.
TEST_F(KnownIssueStripeTest, ConversionUsesEarlierCopiesOfThreeDataDisks) {
  start_cluster(4);
  attach_data_disks();
  write_files(16);
  enable_coding();
  ASSERT_NO_FATAL_FAILURE(expect_complete_stripes());
  for (const std::uint32_t server : {1, 2, 3}) swap_fragment_files(server);
  EXPECT_FALSE(std::ranges::all_of(files_, [&](const auto& file) {
    return is_readable(file.first);
  })) << "the known issue is fixed: replace this test";
}

// The absent data fragments hold only deleted chunks, as after the operator has accepted a loss.
TEST_F(KnownIssueStripeTest, StripesWithoutALostChunkMoveToEarlierCopiesOfThreeDataDisks) {
  start_cluster(4);
  attach_data_disks();
  enable_coding();
  // With several stripes per group, the fourth server has data fragments too.
  for (int round = 0; round < 8; ++round) write_files(8);
  ASSERT_NO_FATAL_FAILURE(hide_fragments_of_three_servers());
  std::erase_if(files_, [&](const auto& file) {
    return !is_readable(file.first) && run_task(client_->unlink({}, kRootId, file.first));
  });
  run_for(4min);
  ASSERT_FALSE(files_.empty());
  ASSERT_EQ(count_absent_fragments(), 0);
  for (const std::uint32_t server : {1, 2, 3}) swap_fragment_files(server);
  EXPECT_FALSE(std::ranges::all_of(files_, [&](const auto& file) {
    return is_readable(file.first);
  })) << "the known issue is fixed: replace this test";
}

// No stripe exists when the directories are replaced, so none shows that they may be swapped back.
TEST_F(KnownIssueStripeTest, ConversionUsesThreeReplacedDataDirectories) {
  start_cluster(4);
  write_files(16);
  for (const std::uint32_t server : {1, 2, 3}) {
    cluster_->restart_server(server, "the test has replaced it");
    run_for(10s);
  }
  enable_coding();
  ASSERT_TRUE(is_readable("0"));
  for (const std::uint32_t server : {1, 2, 3}) swap_fragment_files(server);
  EXPECT_FALSE(std::ranges::all_of(files_, [&](const auto& file) {
    return is_readable(file.first);
  })) << "the known issue is fixed: replace this test";
}

// PeriodicScrubRepeatsWhatAnOutageMadeItSkip, with a new leader in each group.
TEST_F(KnownIssueStripeTest, PeriodicScrubForgetsSkippedFragmentsAfterALeaderChange) {
  constexpr runtime::Duration kScrubPeriod = 20min;
  ServerOptions options;
  options.chunk.scrub_period = kScrubPeriod;
  start_cluster(4, {.replica_count = 4}, options);
  set_lost_server_seconds(24h / 1s);
  write_files(32);
  enable_coding();
  cluster_->stop_server(4);
  run_for(kScrubPeriod + 1min);
  for (const std::uint32_t server : {1, 2, 3}) {
    cluster_->stop_server(server);
    cluster_->restart_server(server);
    run_for(10s);
  }
  cluster_->restart_server(4);
  run_for(1min);
  ASSERT_NO_FATAL_FAILURE(expect_complete_stripes());
  EXPECT_LT(sum_counters("fragments_scrubbed"), count_listed_fragments() / 4)
      << "the known issue is fixed: replace this test";
  run_for(kScrubPeriod);
  EXPECT_GE(sum_counters("fragments_scrubbed"), count_listed_fragments());
}

// Without a majority of the control group, servers 1 and 2 cannot finish their recovery.
TEST_F(StripeFaultTest, RecoveringServersGetNoFragments) {
  start_cluster(6, {.replica_count = 3, .partition_count = 6});
  write_files(64);
  enable_coding();
  ASSERT_GT(visit_fragment_files(1), 0);
  for (const std::uint32_t server : {1, 2}) {
    cluster_->stop_server(server);
    visit_fragment_files(server, /*removes_files=*/true);
  }
  for (const std::uint32_t server : {1, 2}) cluster_->restart_server(server, "it is empty");
  run_for(1min);
  ASSERT_GT(sum_counters("fragments_replaced"), 0);
  for (const std::uint32_t server : {1, 2}) {
    ASSERT_TRUE(cluster_->get_server(server).get_shard_status(0).is_recovering());
    EXPECT_EQ(visit_fragment_files(server), 0);
  }
}

TEST_F(StripeFaultTest, FragmentsOfAServerWhoseReplicasHaveNoReplacementAreRebuilt) {
  start_cluster(5, {.replica_count = 5});
  write_files(32);
  enable_coding();
  set_lost_server_seconds(20);
  cluster_->stop_server(5);
  run_for(10s);
  ASSERT_GT(count_absent_fragments(), 0);
  run_for(40s);
  EXPECT_EQ(count_absent_fragments(), 0);
}

TEST_F(StripeFaultTest, StalledDataDirectoryIsBypassedAndThenReplaced) {
  start_cluster(5);
  write_files(32);
  enable_coding();
  set_lost_server_seconds(60);
  cluster_->set_chunk_executors_paused(5, true);
  write_files(8);
  ASSERT_TRUE(cluster_->get_server(5).get_shard_status(0).is_disk_stalled());
  expect_readable_files();
  run_for(3min);
  EXPECT_EQ(cluster_->get_map().servers(4).state(), proto::ServerInfo::LOST);
  EXPECT_EQ(count_absent_fragments(), 0);
  cluster_->set_chunk_executors_paused(5, false);
  run_for(2min);
  EXPECT_EQ(cluster_->get_map().servers(4).state(), proto::ServerInfo::ACTIVE);
  expect_complete_stripes();
}

TEST_F(StripeFaultTest, ReadThatFindsAStalledDataDirectoryContinuesOnAnotherServer) {
  start_cluster(3);
  write_files(8);
  cluster_->set_chunk_executors_paused(3, true);
  expect_readable_files();
  EXPECT_TRUE(cluster_->get_server(3).get_shard_status(0).is_disk_stalled());
  cluster_->set_chunk_executors_paused(3, false);
}

TEST_F(StripeFaultTest, LostStripeDoesNotKeepOtherFragmentsOnALeavingServer) {
  start_cluster(5);
  write_files(16);
  enable_coding();
  for (const std::uint32_t server : {1, 2, 3, 4})
    visit_fragment_files(server, /*removes_files=*/true);
  start_scrub();
  run_for(20s);
  const std::uint64_t lost_file_count = visit_fragment_files(5);
  write_files(16);
  ASSERT_GT(visit_fragment_files(5), lost_file_count);
  cluster_->remove_server(5);
  run_for(2min);
  EXPECT_EQ(
      sum_replicas([](const auto& replica) { return replica.coding().moving_fragment_count(); }),
      0);
}

TEST_F(StripeFaultTest, OneScrubSpreadsTheFragmentsOverAReturnedDomain) {
  start_cluster(12, {.replica_count = 3, .domain_count = 3});
  write_files(16);
  for (const std::uint32_t server : {3, 6, 9, 12}) cluster_->stop_server(server);
  enable_coding(4);
  run_for(20s);
  for (const std::uint32_t server : {3, 6, 9, 12}) cluster_->restart_server(server);
  run_for(30s);
  start_scrub();
  run_for(30s);
  std::uint64_t file_count = 0;
  for (const std::uint32_t server : {3, 6, 9, 12}) file_count += visit_fragment_files(server);
  EXPECT_EQ(file_count, count_listed_fragments() / 4);
  expect_complete_stripes();
}

TEST_F(StripeFaultTest, ConversionLeavesHalfOfTheRepairReserve) {
  start_cluster(4);
  write_files(16);
  cluster_->set_space(4, 10000 * kMebibyte, 240 * kMebibyte);
  enable_coding();
  EXPECT_EQ(count_listed_fragments(), 0);
  cluster_->set_space(4, 10000 * kMebibyte, 300 * kMebibyte);
  run_for(20s);
  expect_complete_stripes();
}

TEST_F(StripeFaultTest, NothingIsRepackedWhileNoFragmentCanBeDeleted) {
  start_cluster(5, {.replica_count = 5});
  write_files(64);
  enable_coding();
  cluster_->stop_server(5);
  std::erase_if(files_, [&](const auto& file) {
    return std::stoi(file.first) % 3 == 0 && run_task(client_->unlink({}, kRootId, file.first));
  });
  run_for(4min);
  EXPECT_EQ(sum_counters("stripe_bytes_repacked"), 0);
  cluster_->restart_server(5);
  run_for(1min);
  EXPECT_GT(sum_counters("stripe_bytes_repacked"), 0);
  expect_complete_stripes();
}

}  // namespace
}  // namespace tetherfs::server

// The requests for opening files and for holding them open, with whole simulated servers.
#include <deque>
#include <memory>

#include "unit/server/relay/relay_fixture.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

class OpenFileCostTest : public RelayFixture {
 protected:
  static constexpr std::uint32_t kPartitionCount = 12;

  // As a mount holds it.
  struct OpenFile {
    Attributes file;  // Its size is that of the last refresh.
    std::unique_ptr<client::SizeWatch> watch{};
  };

  explicit OpenFileCostTest(const ServerOptions& options = {})
      : RelayFixture(options, {.replica_count = 3, .partition_count = kPartitionCount}) {
    for (std::uint32_t partition = 0; partition < kPartitionCount; ++partition) {
      const ObjectId project = run(writer_->create_directory({}, kRootId, std::to_string(partition),
                                                             {.partition = partition}))
                                   .value()
                                   .id;
      directories_.push_back(
          run(writer_->create_directory({}, project, "output", {.partition = partition}))
              .value()
              .id);
    }
  }

  std::string create_file(std::uint32_t partition) {
    std::string name = std::to_string(++file_count_);
    EXPECT_TRUE(run(writer_->create_file({}, directories_.at(partition), name, {})));
    return name;
  }

  static Task<bool> record_size(OpenFile& opened, std::uint64_t size) {
    opened.file.size = size;
    co_return true;
  }

  // Makes the calls of the mount's LOOKUPs.
  Attributes lookup_file(RelayClient& mount, std::uint32_t partition, const std::string& name) {
    run(mount.client->prefetch_path({}, kRootId, fmt::format("{}/output/{}", partition, name)));
    Attributes object{.id = kRootId};
    for (const std::string& component : {std::to_string(partition), std::string("output"), name})
      object = run(mount.client->lookup({}, object.id, component)).value();
    return object;
  }

  OpenFile& open_file(RelayClient& mount, const Attributes& file) {
    OpenFile& opened = open_files_.emplace_back(OpenFile{file});
    mount.client->retain(file.id);
    opened.watch = mount.client->watch_size(
        file.id, [&opened](Attributes changed, bool) { return record_size(opened, changed.size); });
    opened.watch->start({.content_version = file.content_version, .may_use_grant = true});
    run(opened.watch->wait_for_start(runtime::kNoDeadline));
    return opened;
  }

  OpenFile& open_new_file(std::uint32_t partition) {
    return open_file(mount_, lookup_file(mount_, partition, create_file(partition)));
  }

  // Later lookups of `mount_` then start watches.
  void hold_files_open(std::uint32_t partition = 0) {
    for (int count = 0; count < 3; ++count) open_new_file(partition);
    run_for(100ms);
  }

  // Returns the duration of the call.
  runtime::Duration resize_file(ObjectId file, std::uint64_t size) {
    const runtime::Duration start_time = get_time();
    EXPECT_TRUE(run(writer_->set_attributes({}, file, {.size = size}, Via::kHandle)));
    return get_time() - start_time;
  }

  void unlink_last_file(std::uint32_t partition) {
    ASSERT_TRUE(run(writer_->unlink({}, directories_.at(partition), std::to_string(file_count_))));
  }

  bool is_stored(const OpenFile& opened) {
    return run(writer_->get_attributes({}, opened.file.id, Via::kDescriptor)).has_value();
  }

  [[nodiscard]] std::uint64_t count_requests() const {
    std::uint64_t count = 0;
    for (const RelayClient& mount : clients_) count += mount.client->get_counters().request_count;
    return count;
  }

  void stop_leader(std::uint32_t partition) {
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      for (const proto::ReplicaStatus& replica : cluster_.get_replicas(server)) {
        if (replica.group() == partition && replica.leader() == server)
          return cluster_.stop_server(server);
      }
    }
    FAIL() << "partition " << partition << " has no leader";
  }

  const std::chrono::seconds grace_period_{
      cluster_.get_map().parameters().orphan_grace_milliseconds() / 1000};
  RelayClient& mount_ = add_client();
  std::vector<ObjectId> directories_;
  std::deque<OpenFile> open_files_;
  int file_count_ = 0;
};

TEST_F(OpenFileCostTest, OpenInAnUncachedDirectoryOrAfterALapseIsOneRequestInItsPartition) {
  hold_files_open();
  for (const std::uint64_t root_request_count : {1, 0}) {
    for (std::uint32_t partition = 1; partition < kPartitionCount; ++partition) {
      const std::string name = create_file(partition);
      run_for(1s);
      ASSERT_TRUE(run(mount_.client->lookup({}, kRootId, "0")));
      const std::uint64_t count = count_requests();
      open_file(mount_, lookup_file(mount_, partition, name));
      run_for(900ms);
      // The other one is a heartbeat.
      EXPECT_LE(count_requests() - count, root_request_count + 2) << partition;
      run_for(100ms);
    }
  }
}

TEST_F(OpenFileCostTest, ManyMountsOpenFilesOfAllPartitionsWithAboutOneRequestEach) {
  constexpr std::size_t kMountCount = 20;
  constexpr std::uint32_t kFileCount = 20 * kPartitionCount;
  for (std::uint32_t index = 0; index < kFileCount; ++index) create_file(index % kPartitionCount);
  while (clients_.size() < kMountCount) add_client();
  for (std::uint32_t index = 0; index < kFileCount; ++index) {
    for (RelayClient& mount : clients_)
      open_file(mount, lookup_file(mount, index % kPartitionCount, std::to_string(index + 1)));
  }
  run_for(100ms);
  EXPECT_LE(count_requests(), kMountCount * kFileCount * 13 / 10);
}

TEST_F(OpenFileCostTest, ChangeWaitsForAWatchThatTheLookupHasStarted) {
  hold_files_open();
  const OpenFile& opened = open_new_file(1);
  run_for(10s);
  EXPECT_LT(resize_file(opened.file.id, 1), 100ms);
  EXPECT_EQ(opened.file.size, 1);
}

TEST_F(OpenFileCostTest, WatchThatHasEndedAtAChangeIsNotAdopted) {
  hold_files_open();
  const std::string name = create_file(1);
  const ObjectId file = lookup_file(mount_, 1, name).id;
  EXPECT_LT(resize_file(file, 1), 100ms);
  const OpenFile& opened =
      open_file(mount_, run(mount_.client->get_attributes({}, file, Via::kHandle)).value());
  run_for(1s);
  resize_file(file, 2);
  EXPECT_EQ(opened.file.size, 2);
}

TEST_F(OpenFileCostTest, FileThatIsUnlinkedBetweenItsLookupAndItsOpenIsKept) {
  hold_files_open(1);
  const ObjectId unnamed = lookup_file(mount_, 1, create_file(1)).id;
  ASSERT_TRUE(run(writer_->unlink({}, directories_.at(1), std::to_string(file_count_))));
  const OpenFile& opened =
      open_file(mount_, run(mount_.client->get_attributes({}, unnamed, Via::kDescriptor)).value());
  run_for(3 * grace_period_);
  EXPECT_TRUE(is_stored(opened));
}

TEST_F(OpenFileCostTest, LookupsWithoutAnOpenStopStartingWatches) {
  hold_files_open();
  const ObjectId unopened = lookup_file(mount_, 1, create_file(1)).id;
  run_for(1s);
  const ObjectId later = lookup_file(mount_, 1, create_file(1)).id;
  mount_.process.pause();
  // Only the lease delays them.
  EXPECT_LT(resize_file(later, 1), 500ms);
  EXPECT_LT(resize_file(unopened, 1), 500ms);
  mount_.process.resume();
}

TEST_F(OpenFileCostTest, IdleOpenFilesCostOnlyHeartbeatsAlsoThroughAFailover) {
  for (std::uint32_t index = 0; index < 10 * kPartitionCount; ++index)
    open_new_file(index % kPartitionCount);
  run_for(15s);
  const std::uint64_t count = count_requests();
  run_for(grace_period_);
  stop_leader(1);
  run_for(grace_period_);
  EXPECT_LE(count_requests() - count, 2 * grace_period_.count());
}

TEST_F(OpenFileCostTest, UnlinkedFileIsKeptWhileItsWatchIsActiveIdleOrInherited) {
  hold_files_open();
  const OpenFile& active = open_new_file(2);
  run_for(grace_period_);
  unlink_last_file(2);
  const OpenFile& idle = open_new_file(2);
  run_for(1s);
  for (const std::uint64_t size : {1, 2, 3}) resize_file(idle.file.id, size);
  unlink_last_file(2);
  const OpenFile& before_failover = open_new_file(1);
  const std::string name = std::to_string(file_count_);
  const OpenFile& after_failover = open_new_file(1);
  run_for(15s);
  mount_.process.pause();
  ASSERT_TRUE(run(writer_->unlink({}, directories_.at(1), name)));
  stop_leader(1);
  mount_.process.resume();
  run_for(15s);
  unlink_last_file(1);
  run_for(4 * grace_period_);
  for (const OpenFile* opened : {&active, &idle, &before_failover, &after_failover})
    EXPECT_TRUE(is_stored(*opened));
}

TEST_F(OpenFileCostTest, FileThatARenameOfAnotherPartitionReplacesIsKeptUntilItIsClosed) {
  OpenFile& opened = open_new_file(1);
  const std::string name = std::to_string(file_count_);
  run_for(grace_period_);
  ASSERT_TRUE(run(writer_->rename({}, directories_.at(2), create_file(2), directories_.at(1), name,
                                  RenameMode::kReplace)));
  run_for(3 * grace_period_);
  EXPECT_TRUE(is_stored(opened));
  opened.watch.reset();
  mount_.client->release(opened.file.id);
  run_for(4 * grace_period_);
  EXPECT_FALSE(is_stored(opened));
}

TEST_F(OpenFileCostTest, FileThatIsUnlinkedDuringAnOutageOfAGracePeriodIsKept) {
  const OpenFile& opened = open_new_file(1);
  run_for(grace_period_ - 10s);
  unlink_last_file(1);
  mount_.process.pause();
  run_for(grace_period_);
  mount_.process.resume();
  run_for(3 * grace_period_);
  EXPECT_TRUE(is_stored(opened));
}

class ManyMountsOpenFileCostTest : public OpenFileCostTest {
 protected:
  static constexpr std::size_t kMountCount = 60;

  static ServerOptions make_options() {
    ServerOptions options;
    options.metadata.hot_session_count = kMountCount / 6;
    return options;
  }

  ManyMountsOpenFileCostTest() : OpenFileCostTest(make_options()) {
    while (clients_.size() < kMountCount) add_client();
  }

  void open_in_directory(RelayClient& mount, std::uint32_t partition, const std::string& name) {
    open_file(mount, run(mount.client->lookup({}, directories_.at(partition), name)).value());
  }

  // All mounts open each of `file_count` new files of partition 1.
  std::uint64_t count_queries_of_same_files(std::size_t file_count, bool rotates_mounts) {
    std::vector<std::string> names;
    while (names.size() < file_count) names.push_back(create_file(1));
    const std::uint64_t query_count = sum_server_counter("queries");
    for (std::size_t first_index = 0; const std::string& name : names) {
      for (std::size_t index = first_index; index < first_index + kMountCount; ++index)
        open_in_directory(clients_.at(index % kMountCount), 1, name);
      if (rotates_mounts) first_index += kMountCount / 10;
    }
    return sum_server_counter("queries") - query_count;
  }
};

TEST_F(ManyMountsOpenFileCostTest, DifferentFilesMakeNoPartitionHot) {
  for (RelayClient& mount : clients_) {
    for (const std::uint32_t partition : {2, 3, 4})
      open_in_directory(mount, partition, create_file(partition));
  }
  run_for(5s);
  const std::uint64_t update_count = sum_server_counter("relay_updates");
  for (int round = 0; round < 4; ++round) {
    for (RelayClient& mount : clients_) open_in_directory(mount, 1, create_file(1));
  }
  EXPECT_EQ(sum_server_counter("relay_updates"), update_count);
}

// Each mount's first query goes to the leader, and so does the second of the earliest mounts.
TEST_F(ManyMountsOpenFileCostTest, SameFilesCostOneQueryPerServerAndFileAndOnePerMount) {
  constexpr std::uint64_t kFileCount = 30;
  EXPECT_LE(count_queries_of_same_files(kFileCount, /*rotates_mounts=*/true),
            kFileCount * kServerCount + kMountCount * 3 / 2);
}

TEST_F(ManyMountsOpenFileCostTest, FewMountsThatAlwaysOpenTheSameFilesFirstBypassTheirRelays) {
  constexpr std::uint64_t kFileCount = 60;
  const std::uint64_t max_direct_count = make_options().metadata.hot_session_count;
  EXPECT_LE(count_queries_of_same_files(kFileCount, /*rotates_mounts=*/false),
            kFileCount * (kServerCount + max_direct_count) + kMountCount * 3 / 2);
}

TEST_F(ManyMountsOpenFileCostTest, MountThatOpensManyUnsharedFilesBypassesItsRelayMeanwhile) {
  constexpr std::uint64_t kFileCount = 100;
  std::vector<std::string> names;
  while (names.size() < kFileCount) names.push_back(create_file(1));
  count_queries_of_same_files(5, /*rotates_mounts=*/true);
  ASSERT_GT(sum_server_counter("relay_subleases"), 0);
  hold_files_open();
  const std::uint64_t sublease_count = sum_server_counter("relay_subleases");
  for (const std::string& name : names) open_in_directory(mount_, 1, name);
  EXPECT_LE(sum_server_counter("relay_subleases") - sublease_count, kFileCount / 5);
  EXPECT_LT(resize_file(open_files_.back().file.id, 1), 100ms);
  EXPECT_EQ(open_files_.back().file.size, 1);

  run_for(4s);
  ASSERT_TRUE(run(mount_.client->lookup_entry({}, directories_.at(1), create_file(1))));
  const std::uint64_t later_count = sum_server_counter("relay_subleases");
  EXPECT_FALSE(run(mount_.client->lookup_entry({}, directories_.at(1), "absent")));
  EXPECT_GT(sum_server_counter("relay_subleases"), later_count);
}

class HotOpenFileCostTest : public OpenFileCostTest {
 protected:
  static ServerOptions make_options() {
    ServerOptions options;
    options.metadata.hot_session_count = 2;
    return options;
  }

  HotOpenFileCostTest() : OpenFileCostTest(make_options()) {
    while (clients_.size() < 3 * kServerCount) add_client();
    for (std::uint32_t partition = 0; partition < kPartitionCount; ++partition)
      create_file(partition);
    for (int round = 0; round < 4; ++round, run_for(500ms)) {
      for (RelayClient& mount : clients_) visit_partitions(mount);
    }
    EXPECT_GT(sum_server_counter("relay_subleases"), 0);
  }

  void visit_partitions(RelayClient& mount) {
    for (std::uint32_t partition = 0; partition < kPartitionCount; ++partition)
      lookup_file(mount, partition, std::to_string(partition + 1));
  }
};

TEST_F(HotOpenFileCostTest, MountsThatOpenTheSameFilesShareTheirQueriesAndAllWatchThem) {
  constexpr std::uint64_t kFileCount = 40;
  std::vector<std::string> names;
  while (names.size() < kFileCount) names.push_back(create_file(1));
  const std::uint64_t query_count = sum_server_counter("queries");
  for (const std::string& name : names) {
    for (RelayClient& mount : clients_) open_file(mount, lookup_file(mount, 1, name));
    run_for(500ms);
  }
  EXPECT_LE(sum_server_counter("queries") - query_count, kFileCount * kServerCount * 5 / 4);
  const ObjectId file = open_files_.back().file.id;
  EXPECT_LT(resize_file(file, 1), 100ms);
  for (const OpenFile& opened : open_files_) EXPECT_EQ(opened.file.size, opened.file.id == file);
}

TEST_F(HotOpenFileCostTest, RelayDoesNotKeepRenewingEachRarelyUsedPartition) {
  constexpr std::uint64_t kRenewalsInFiveSeconds = 100;
  run_for(6s);
  const std::uint64_t update_count = sum_server_counter("relay_updates");
  visit_partitions(mount_);
  run_for(6s);
  EXPECT_LE(sum_server_counter("relay_updates") - update_count,
            kPartitionCount * kRenewalsInFiveSeconds * 3 / 4);
}

}  // namespace
}  // namespace tetherfs::server

// Heartbeats, pushed callbacks and watches, with the client library and whole simulated servers.
#include "client/session.h"

#include <deque>

#include <gmock/gmock.h>

#include "simulation/session_frames.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class SessionTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kPartitionCount = 12;
  static constexpr std::uint32_t kServerCount = 5;
  static constexpr const char* kAddress = "mount:1";
  static constexpr LockRange kExclusiveRange{.mode = LockMode::kExclusive};

  struct WatchedFile {
    Attributes file;
    std::unique_ptr<client::SizeWatch> watch{};
    std::uint64_t size = 0;  // That of the last refresh.
  };

  SessionTest() {
    run_for(5s);
    for (std::uint32_t partition = 0; partition < kPartitionCount; ++partition) {
      directories_.push_back(
          run(other_client_->create_directory({}, kRootId, std::to_string(partition),
                                              {.partition = partition}))
              .value()
              .id);
    }
    EXPECT_TRUE(run(client_->get_attributes({}, kRootId, Via::kHandle)));
  }

  template <typename T>
  T run(Task<T> task) {
    return simulation_.run_task(std::move(task));
  }
  void run_for(runtime::Duration duration) { simulation_.run_for(duration); }

  std::unique_ptr<client::ExtendedClient> create_client() {
    client::ClientConfig config;
    config.servers.push_back({ServerId{1}, SimulatedCluster::get_address(1)});
    return client::create_client(process_.get_loop(), process_.get_network(), config,
                                 {.cache_bytes = 0});
  }

  Attributes create_file(std::uint32_t partition) {
    return run(other_client_->create_file({}, directories_.at(partition),
                                          std::to_string(++file_count_), {}))
        .value()
        .attributes;
  }

  static Task<bool> record_size(WatchedFile& watched, std::uint64_t size) {
    watched.size = size;
    co_return true;
  }

  WatchedFile& watch_new_file(std::uint32_t partition) {
    WatchedFile& watched = watched_files_.emplace_back(WatchedFile{create_file(partition)});
    watched.watch = client_->watch_size(watched.file.id, [&watched](Attributes file, bool) {
      return record_size(watched, file.size);
    });
    watched.watch->start({.content_version = watched.file.content_version});
    run(watched.watch->wait_for_start(runtime::kNoDeadline));
    return watched;
  }

  // Returns the duration of the other client's call.
  runtime::Duration resize_file(const WatchedFile& watched, std::uint64_t size) {
    const runtime::Duration start_time = simulation_.get_time();
    EXPECT_TRUE(
        run(other_client_->set_attributes({}, watched.file.id, {.size = size}, Via::kHandle)));
    return simulation_.get_time() - start_time;
  }

  // Returns a file with a buffered write that no timer stores, because the cache may have more.
  std::unique_ptr<File> open_writer(const Attributes& file) {
    ExternalCache cache{.evict = [this] { return count_callback(); }, .is_writable = true};
    std::unique_ptr<File> writer = client_->open_file(file, std::move(cache));
    EXPECT_TRUE(run(writer->write({}, 0, "x")));
    EXPECT_TRUE(run(writer->flush({})));
    return writer;
  }

  Task<void> count_callback() {
    ++callback_count_;
    co_return;
  }

  // Returns the duration of the other client's call, which must call the file's writer back.
  runtime::Duration link_file(const Attributes& file) {
    const runtime::Duration start_time = simulation_.get_time();
    const int callback_count = callback_count_;
    EXPECT_TRUE(run(other_client_->create_link(
        {}, file.id, directories_.at(to_underlying(get_partition(file.id))),
        std::to_string(++file_count_))));
    EXPECT_GT(callback_count_, callback_count);
    return simulation_.get_time() - start_time;
  }

  [[nodiscard]] std::uint64_t count_requests() const {
    return client_->get_counters().request_count;
  }

  std::uint64_t count_requests_during(runtime::Duration duration) {
    const std::uint64_t count = count_requests();
    run_for(duration);
    return count_requests() - count;
  }

  std::uint32_t find_relay() {
    std::map<std::uint32_t, std::uint64_t> counts;
    for (const std::uint32_t server : cluster_.list_running_servers())
      counts[server] = cluster_.get_counter(server, "heartbeats");
    run_for(2s);
    std::erase_if(counts, [&](const auto& entry) {
      return cluster_.get_counter(entry.first, "heartbeats") == entry.second;
    });
    EXPECT_EQ(counts.size(), 1);
    return counts.empty() ? 0 : counts.begin()->first;
  }

  std::uint32_t find_leader(std::uint32_t partition) {
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      for (const proto::ReplicaStatus& replica : cluster_.get_replicas(server)) {
        if (replica.group() == partition && replica.leader() == server) return server;
      }
    }
    ADD_FAILURE() << "partition " << partition << " has no leader";
    return 0;
  }

  void drop_notifications() { network_.set_loss_filter(simulation::is_session_notification); }

  SimulatedCluster cluster_{
      /*seed=*/1, {}, kServerCount, {.replica_count = 3, .partition_count = kPartitionCount}};
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  simulation::SimulatedNetwork& network_ = simulation_.get_network();
  const std::unique_ptr<Client> other_client_ = cluster_.create_client();
  simulation::Process process_{simulation_, kAddress};
  const std::unique_ptr<client::ExtendedClient> client_ = create_client();
  std::vector<ObjectId> directories_;
  std::deque<WatchedFile> watched_files_;
  int file_count_ = 0;
  int callback_count_ = 0;
};

TEST_F(SessionTest, IdleClientSendsOneRequestASecondForAllItsState) {
  std::vector<std::unique_ptr<File>> writers;
  for (std::uint32_t partition = 0; partition < kPartitionCount; ++partition) {
    const Attributes file = watch_new_file(partition).file;
    client_->retain(file.id);
    EXPECT_TRUE(run(client_->set_lock({}, file.id, {}, kExclusiveRange, OnLockConflict::kFail)));
    writers.push_back(open_writer(create_file(partition)));
  }
  run_for(60s);
  EXPECT_THAT(count_requests_during(100s), testing::AllOf(testing::Ge(99), testing::Le(110)));
  for (const WatchedFile& watched : watched_files_) {
    EXPECT_EQ(run(other_client_->set_lock({}, watched.file.id, {}, kExclusiveRange,
                                          OnLockConflict::kFail))
                  .error(),
              Error::kWouldBlock);
  }
}

TEST_F(SessionTest, ClientLeavesAPausedRelayWithinTwoSeconds) {
  watch_new_file(1);
  const std::uint32_t relay = find_relay();
  const auto count_other_heartbeats = [&] {
    std::uint64_t count = 0;
    for (const std::uint32_t server : cluster_.list_running_servers())
      count += server != relay ? cluster_.get_counter(server, "heartbeats") : 0;
    return count;
  };
  const std::uint64_t count = count_other_heartbeats();
  cluster_.get_process(relay).pause();
  run_for(2s);
  EXPECT_GT(count_other_heartbeats(), count);
  cluster_.get_process(relay).resume();
}

TEST_F(SessionTest, ClientWithoutStateSendsNoHeartbeat) {
  watch_new_file(1);
  run_for(3s);
  watched_files_.clear();
  run_for(3s);
  EXPECT_EQ(count_requests_during(10s), 0);
}

TEST_F(SessionTest, RequestsOfALeaderDoNotGrowWithTheClients) {
  const Attributes file = create_file(1);
  std::vector<std::unique_ptr<client::ExtendedClient>> clients;
  for (int index = 0; index < 100; ++index) {
    EXPECT_TRUE(
        run(clients.emplace_back(create_client())
                ->set_lock({}, file.id, {}, {.mode = LockMode::kShared}, OnLockConflict::kFail)));
    run_for(10ms);
  }
  const auto count_leader_requests = [&, leader = find_leader(1)] {
    const auto replicas = cluster_.get_replicas(leader);
    return std::ranges::find(replicas, 1U, &proto::ReplicaStatus::group)->request_count();
  };
  const std::uint64_t count = count_leader_requests();
  run_for(10s);
  EXPECT_LE(count_leader_requests() - count, 10 * 3 * kServerCount);
}

TEST_F(SessionTest, CallbackIsPushedBeforeTheFirstHeartbeatAndAfterIt) {
  const Attributes file = create_file(1);
  const auto writer = open_writer(file);
  EXPECT_LT(link_file(file), 100ms);
  run_for(20s);
  EXPECT_LT(link_file(file), 100ms);
}

TEST_F(SessionTest, LostCallbackIsFetchedAfterTheNextHeartbeat) {
  const Attributes file = create_file(1);
  const auto writer = open_writer(file);
  drop_notifications();
  EXPECT_LT(link_file(file), 2s);
}

TEST_F(SessionTest, ChangeWaitsForAWatchWhoseNotificationIsLost) {
  const WatchedFile& watched = watch_new_file(1);
  drop_notifications();
  EXPECT_LT(resize_file(watched, 1), 2s);
  EXPECT_EQ(watched.size, 1);
}

TEST_F(SessionTest, StateOutlastsTheDeathOfTheRelay) {
  const Attributes file = create_file(1);
  const auto writer = open_writer(file);
  const std::uint32_t relay = find_relay();
  cluster_.stop_server(relay);
  run_for(30s);
  EXPECT_NE(find_relay(), relay);
  EXPECT_LE(count_requests_during(10s), 11);
  EXPECT_LT(link_file(file), 100ms);
}

TEST_F(SessionTest, ClientPollsWhileItsRelayReachesNoLeader) {
  watch_new_file(0);
  const std::uint32_t relay = find_relay();
  std::uint32_t partition = 0;
  while (find_leader(partition) == relay) ++partition;
  const Attributes file = create_file(partition);
  const auto writer = open_writer(file);
  const WatchedFile& watched = watch_new_file(partition);
  EXPECT_TRUE(
      run(client_->set_lock({}, watched.file.id, {}, kExclusiveRange, OnLockConflict::kFail)));
  for (const std::uint32_t server : cluster_.list_running_servers()) {
    if (server == relay) continue;
    network_.partition_hosts({SimulatedCluster::get_address(relay)},
                             {SimulatedCluster::get_address(server)});
  }
  run_for(40s);
  link_file(file);
  EXPECT_TRUE(run(writer->write({}, 0, "y")));
  EXPECT_TRUE(run(writer->flush({})));
  resize_file(watched, 1);
  EXPECT_EQ(watched.size, 1);
  EXPECT_FALSE(run(
      other_client_->set_lock({}, watched.file.id, {}, kExclusiveRange, OnLockConflict::kFail)));
}

TEST_F(SessionTest, UnusedWatchDelaysTwoChangesAndThenCostsOnePollASecond) {
  WatchedFile& watched = watch_new_file(1);
  for (const std::uint64_t size : {1, 2}) {
    resize_file(watched, size);
    EXPECT_EQ(watched.size, size);
  }
  const std::uint64_t count = count_requests();
  std::uint64_t size = 2;
  for (const auto end_time = simulation_.get_time() + 10s; simulation_.get_time() < end_time;) {
    resize_file(watched, ++size);
    run_for(10ms);
  }
  EXPECT_LE(count_requests() - count, 2 * 11);
  process_.pause();
  EXPECT_LT(resize_file(watched, ++size), 100ms);
  process_.resume();
  run_for(2s);
  EXPECT_EQ(watched.size, size);
}

TEST_F(SessionTest, UseRefreshesAndActivatesAnIdleWatch) {
  WatchedFile& watched = watch_new_file(1);
  for (const std::uint64_t size : {1, 2, 3}) resize_file(watched, size);
  ASSERT_EQ(watched.size, 2);
  EXPECT_FALSE(watched.watch->record_use());
  run(watched.watch->wait_for_start(runtime::kNoDeadline));
  EXPECT_EQ(watched.size, 3);
  resize_file(watched, 4);
  EXPECT_EQ(watched.size, 4);
}

TEST_F(SessionTest, FailoverCostsNoRequestForUnusedUnchangedFiles) {
  for (std::uint32_t index = 0; index < 20 * kPartitionCount; ++index)
    watch_new_file(index % kPartitionCount);
  run_for(15s);
  cluster_.stop_server(find_leader(1));
  EXPECT_LE(count_requests_during(30s), 31);
}

TEST_F(SessionTest, NewLeaderAnnouncesTheChangesFromBeforeAndInItsTerm) {
  WatchedFile& early = watch_new_file(1);
  const WatchedFile& late = watch_new_file(1);
  for (const std::uint64_t size : {1, 2}) resize_file(early, size);
  run_for(15s);
  resize_file(early, 3);
  ASSERT_EQ(early.size, 2);
  cluster_.stop_server(find_leader(1));
  run_for(5s);
  EXPECT_EQ(early.size, 3);
  resize_file(late, 1);
  ASSERT_EQ(late.size, 0);
  run_for(2s);
  EXPECT_EQ(late.size, 1);
}

TEST_F(SessionTest, WatchesAreRegisteredAgainIfTheNewLeaderLacksTheChanges) {
  const WatchedFile& watched = watch_new_file(1);
  run_for(15s);
  process_.pause();
  resize_file(watched, 1);
  for (const std::uint32_t server : cluster_.list_running_servers())
    cluster_.restart_server(server);
  run_for(5s);
  network_.reset_connections(kAddress);
  process_.resume();
  run_for(5s);
  EXPECT_EQ(watched.size, 1);
}

TEST_F(SessionTest, ConfirmationOfAllWatchesIsOneRequestAndDeliversIdleChanges) {
  for (std::uint32_t partition = 0; partition < kPartitionCount; ++partition)
    watch_new_file(partition);
  std::uint64_t count = count_requests();
  EXPECT_THAT(run(client_->confirm_size_watches(runtime::kNoDeadline)), IsEmpty());
  EXPECT_EQ(count_requests() - count, 1);
  const WatchedFile& watched = watched_files_.back();
  for (const std::uint64_t size : {1, 2, 3}) resize_file(watched, size);
  ASSERT_EQ(watched.size, 2);
  count = count_requests();
  EXPECT_THAT(run(client_->confirm_size_watches(runtime::kNoDeadline)), IsEmpty());
  EXPECT_EQ(count_requests() - count, 2);
  EXPECT_EQ(watched.size, 3);
}

TEST_F(SessionTest, ConfirmationReturnsTheFilesOfAnUnreachablePartition) {
  const ObjectId file = watch_new_file(1).file.id;
  for (const std::uint32_t server : cluster_.list_running_servers()) cluster_.stop_server(server);
  EXPECT_THAT(run(client_->confirm_size_watches(process_.get_loop().get_monotonic_time() + 2s)),
              UnorderedElementsAre(file));
}

TEST_F(SessionTest, PauseOfTheClientIsALapseAndAPauseOfTheServersIsNone) {
  client::Session session(process_.get_loop(), process_.get_network(),
                          {.servers = {{ServerId{1}, SimulatedCluster::get_address(1)}}}, {});
  ASSERT_TRUE(run(session.load_cluster_map(runtime::kNoDeadline)));
  client::HeartbeatClient& heartbeats = session.get_heartbeats();
  int lapse_count = 0;
  heartbeats.set_lapse_handler([&](runtime::MonotonicTime /*contact_time*/) { ++lapse_count; });
  heartbeats.start_permanently();
  run_for(10s);
  for (const std::uint32_t server : cluster_.list_running_servers())
    cluster_.get_process(server).pause();
  run_for(6s);
  EXPECT_TRUE(heartbeats.may_have_lapsed());
  for (const std::uint32_t server : cluster_.list_running_servers())
    cluster_.get_process(server).resume();
  EXPECT_TRUE(run(heartbeats.wait_for_contact(runtime::kNoDeadline)));
  EXPECT_EQ(lapse_count, 0);
  run_for(5s);
  process_.pause();
  run_for(6s);
  process_.resume();
  EXPECT_TRUE(run(heartbeats.wait_for_contact(runtime::kNoDeadline)));
  EXPECT_EQ(lapse_count, 1);
}

TEST_F(SessionTest, MalformedHeartbeatIsRefused) {
  proto::Request request;
  for (const std::uint32_t partition : {1, 1})
    request.mutable_heartbeat()->add_writer_partitions(partition);
  EXPECT_EQ(cluster_.call_leader(kRootPartition, request).error(), Error::kInvalidArgument);
  request.mutable_heartbeat()->Clear();
  request.mutable_heartbeat()->add_watch_partitions(1);
  EXPECT_EQ(cluster_.call_leader(kRootPartition, request).error(), Error::kInvalidArgument);
}

}  // namespace
}  // namespace tetherfs::server

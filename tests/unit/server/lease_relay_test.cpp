// Hot partitions, with many clients and whole simulated servers.
#include <deque>
#include <map>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "runtime/timer.h"
#include "simulation/discard_result.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kServerCount = 6;
constexpr std::uint32_t kRootServer = 1;
constexpr std::uint32_t kSeedServer = 2;
constexpr std::size_t kReaderCount = 200;

struct Reader {
  Reader(SimulatedCluster& cluster, std::size_t index)
      : process(cluster.get_simulation(), fmt::format("reader-{}:1", index)),
        client(client::create_client(process.get_loop(), process.get_network(),
                                     {.servers = {{ServerId{2}, SimulatedCluster::get_address(2)}}},
                                     {})) {}

  simulation::Process process;
  std::unique_ptr<client::ExtendedClient> client;
  runtime::TaskScope tasks;
};

// Each reader polls /top, which is in the root's partition. Its mode rises with each change.
class LeaseRelayTest : public testing::Test {
 protected:
  LeaseRelayTest() {
    run_for(5s);
    top_ = run(writer_->create_directory({}, kRootId, "top", {.partition = 0})).value().id;
    project_ = run(writer_->create_directory({}, kRootId, "project", {.partition = 1})).value().id;
    change_mode();
    for (std::size_t index = 0; index < kReaderCount; ++index, run_for(1ms)) {
      Reader& reader = readers_.emplace_back(cluster_, index);
      start_polling(reader);
    }
    run_for(2s);
    longest_stall_ = {};
  }

  template <typename T>
  T run(Task<T> task) {
    return cluster_.get_simulation().run_task(std::move(task));
  }
  void run_for(runtime::Duration duration) { cluster_.get_simulation().run_for(duration); }
  runtime::Duration get_time() { return cluster_.get_simulation().get_time(); }

  void start_polling(Reader& reader) {
    reader.process.get_loop().post([this, &reader] { reader.tasks.spawn(poll_mode(reader)); });
  }

  Task<void> poll_mode(Reader& reader) {
    for (int count = 0;; ++count) {
      const std::uint32_t min_mode = mode_;
      const runtime::Duration start_time = get_time();
      const auto top = co_await reader.client->lookup_path({}, "/top");
      EXPECT_GE(top.value().mode, min_mode);
      longest_stall_ = std::max(longest_stall_, get_time() - start_time);
      if (sends_requests_) {
        const auto missing = co_await reader.client->lookup({}, project_, std::to_string(count));
        EXPECT_TRUE(missing.has_error(Error::kNotFound));
      }
      co_await runtime::sleep_for(reader.process.get_loop(), poll_interval_);
    }
  }

  // Returns how long the change took.
  runtime::Duration change_mode() {
    const runtime::Duration start_time = get_time();
    EXPECT_TRUE(run(writer_->set_attributes({}, top_, {.mode = mode_ + 1}, Via::kHandle)));
    ++mode_;
    return get_time() - start_time;
  }

  std::uint64_t sum_server_counter(const std::string& name) {
    std::uint64_t sum = 0;
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      sum += cluster_.get_counter(server, name);
    }
    return sum;
  }

  // Returns once the transfer of the root's partition, which is the first, has started.
  void drain_root_server() {
    const std::uint64_t transfer_count = sum_server_counter("leadership_transfers");
    cluster_.drain_server(kRootServer);
    for (int count = 0; sum_server_counter("leadership_transfers") == transfer_count; ++count) {
      ASSERT_LT(count, 1000);
      run_for(1ms);
    }
  }

  std::uint64_t count_renewals() {
    std::uint64_t sum = 0;
    for (const Reader& reader : readers_) sum += reader.client->get_counters().renewal_count;
    return sum;
  }

  // Returns the increase of a counter of the root's server during `duration`.
  std::uint64_t measure_root_counter(const std::string& name, runtime::Duration duration) {
    const std::uint64_t start_count = cluster_.get_counter(kRootServer, name);
    run_for(duration);
    return cluster_.get_counter(kRootServer, name) - start_count;
  }

  SimulatedCluster cluster_{1, {}, kServerCount};
  std::unique_ptr<Client> writer_ = cluster_.create_client();
  ObjectId top_{};
  ObjectId project_{};
  std::uint32_t mode_ = 0700;
  bool sends_requests_ = true;  // To the partition of `project_`.
  runtime::Duration poll_interval_ = 40ms;
  runtime::Duration longest_stall_{};
  std::deque<Reader> readers_;
};

TEST_F(LeaseRelayTest, BusyClientsSendNoRenewalAndTheLeaderAnswersOnlyServers) {
  const std::uint64_t renewal_count = count_renewals();
  EXPECT_LT(measure_root_counter("requests", 2s), kReaderCount / 2);
  EXPECT_EQ(count_renewals(), renewal_count);
}

TEST_F(LeaseRelayTest, ClientsThatReadRarelyKeepTheirLeasesWithoutTheLeader) {
  sends_requests_ = false;
  poll_interval_ = 1500ms;
  EXPECT_EQ(measure_root_counter("queries", 2s), 0);
  EXPECT_EQ(measure_root_counter("lease_renewals", 2s), 0);
}

TEST_F(LeaseRelayTest, LapsedLeasesResumeWithoutQueries) {
  sends_requests_ = false;
  poll_interval_ = 1500ms;
  run_for(100ms);
  for (Reader& reader : readers_) reader.process.pause();
  run_for(1s);
  for (Reader& reader : readers_) reader.process.resume();
  EXPECT_EQ(measure_root_counter("queries", 2s), 0);
}

TEST_F(LeaseRelayTest, UnrelatedRecallsSendNoClientToTheLeader) {
  Reader other(cluster_, kReaderCount);
  const std::uint64_t renewal_count = count_renewals();
  const std::uint64_t wait_count = sum_server_counter("recall_waits");
  for (int index = 0; index < 100; ++index, run_for(10ms)) {
    const std::string name = std::to_string(index);
    ASSERT_FALSE(run(other.client->lookup({}, kRootId, name)));
    ASSERT_TRUE(run(writer_->create_file({}, kRootId, name, {})));
  }
  EXPECT_EQ(sum_server_counter("recall_waits") - wait_count, 100);
  EXPECT_EQ(count_renewals(), renewal_count);
}

TEST_F(LeaseRelayTest, RecallIsDeliveredAndAcknowledgedInBatches) {
  const std::uint64_t batch_count = sum_server_counter("lease_batches");
  EXPECT_LT(change_mode(), 50ms);
  EXPECT_EQ(sum_server_counter("recall_acknowledgements"), kReaderCount);
  // A server may fetch a batch renewal, and each shard sends its first acknowledgement alone.
  std::uint64_t max_batch_count = 0;
  for (const std::uint32_t server : cluster_.list_running_servers()) {
    max_batch_count += 1 + (2 * cluster_.get_server(server).get_shard_status(0).shard_count());
  }
  EXPECT_LE(sum_server_counter("lease_batches") - batch_count, max_batch_count);
  run_for(200ms);
}

TEST_F(LeaseRelayTest, FrozenClientDelaysAChangeByAtMostOneLease) {
  readers_.front().process.pause();
  EXPECT_THAT(change_mode(), testing::AllOf(testing::Gt(200ms), testing::Lt(420ms)));
  EXPECT_EQ(sum_server_counter("recall_timeouts"), 2);  // The permissions and the attributes.
  readers_.front().process.resume();
  run_for(200ms);
}

TEST_F(LeaseRelayTest, MissesDuringAWideRecallAreRateLimitedAndNotStalled) {
  readers_.front().process.pause();
  runtime::TaskScope scope;
  scope.spawn(simulation::discard_result(
      writer_->set_attributes({}, top_, {.mode = mode_ + 1}, Via::kHandle)));
  run_for(10ms);
  poll_interval_ = 1ms;
  // A query that has waited is counted twice.
  EXPECT_LE(measure_root_counter("queries", 200ms), 2 * 4000);
  EXPECT_LT(longest_stall_, 50ms);
}

TEST_F(LeaseRelayTest, ConcurrentMissesOfAClientShareOneQuery) {
  poll_interval_ = 1h;
  run_for(100ms);
  change_mode();
  Reader& reader = readers_.front();
  for (int count = 0; count < 20; ++count) start_polling(reader);
  EXPECT_EQ(measure_root_counter("queries", 100ms), 1);
}

TEST_F(LeaseRelayTest, DeadClientDelaysNobodyAfterASecond) {
  readers_.front().process.pause();
  run_for(1s);
  EXPECT_LT(change_mode(), 50ms);
}

TEST_F(LeaseRelayTest, IdleClientsSendNothingAndGetNoNotification) {
  poll_interval_ = 1h;
  run_for(5s);
  const std::uint64_t renewal_count = count_renewals();
  change_mode();
  run_for(1s);
  EXPECT_EQ(count_renewals(), renewal_count);
  EXPECT_EQ(sum_server_counter("recall_notifications"), 0);
}

TEST_F(LeaseRelayTest, RefillAfterAFailoverGoesThroughRelays) {
  sends_requests_ = false;
  run_for(100ms);
  cluster_.stop_server(kRootServer);
  const std::uint64_t query_count = sum_server_counter("queries");
  run_for(2s);
  EXPECT_LE(sum_server_counter("queries") - query_count, 2 * kReaderCount);
  EXPECT_LT(longest_stall_, 500ms);
  change_mode();
  EXPECT_EQ(sum_server_counter("recall_acknowledgements"), kReaderCount);
  EXPECT_EQ(sum_server_counter("recall_timeouts"), 0);
  run_for(200ms);
}

TEST_F(LeaseRelayTest, TransferWithAFrozenClientDelaysOnlyChanges) {
  sends_requests_ = false;
  poll_interval_ = 10ms;
  run_for(100ms);
  const std::uint64_t query_count = sum_server_counter("queries");
  readers_.front().process.pause();
  drain_root_server();
  EXPECT_GT(change_mode(), 100ms);
  readers_.front().process.resume();
  run_for(1s);
  // One query after the transfer and one after the recall. The second counts twice if it waits.
  EXPECT_LE(sum_server_counter("queries") - query_count, 3 * kReaderCount);
}

TEST_F(LeaseRelayTest, SuccessorChangesOnceAllClientsHaveLeftTheirSessions) {
  drain_root_server();
  EXPECT_LT(change_mode(), 50ms);
  run_for(1s);
  EXPECT_LT(longest_stall_, 50ms);
}

TEST_F(LeaseRelayTest, ClientsLeaveAFailedRelay) {
  sends_requests_ = false;
  run_for(100ms);
  const std::uint32_t relay = std::ranges::max(cluster_.list_running_servers(), {}, [&](auto id) {
    return cluster_.get_counter(id, "lease_extensions");
  });
  ASSERT_NE(relay, kRootServer);
  cluster_.stop_server(relay);
  run_for(2s);
  EXPECT_LT(longest_stall_, 50ms);
  EXPECT_EQ(measure_root_counter("queries", 1s), 0);
  EXPECT_LT(change_mode(), 50ms);
}

TEST_F(LeaseRelayTest, StopOfADrainedRelayDelaysNoChange) {
  sends_requests_ = false;
  run_for(100ms);
  cluster_.drain_server(kSeedServer);
  run_for(3s);
  cluster_.stop_server(kSeedServer);
  EXPECT_LT(change_mode(), 50ms);
}

TEST_F(LeaseRelayTest, ClientsLeaveARelayThatCannotReachTheLeader) {
  std::vector<ObjectId> files(30);
  for (int index = 0; ObjectId & file : files) {
    file =
        run(writer_->create_file({}, kRootId, std::to_string(index++), {})).value().attributes.id;
  }
  // The leader of a partition that is not hot becomes the relay of each client that it answers.
  Reader& reader = readers_.front();
  const ObjectId work =
      run(writer_->create_directory({}, kRootId, "work", {.partition = 2})).value().id;
  const auto change_work_directory = [&] {
    EXPECT_TRUE(run(reader.client->set_attributes({}, work, {.mode = 0700}, Via::kHandle)));
  };
  for (int count = 0; count < 100; ++count) change_work_directory();
  const std::uint32_t relay = std::ranges::max(cluster_.list_running_servers(), {}, [&](auto id) {
    return cluster_.get_counter(id, "mutations");
  });
  ASSERT_NE(relay, kRootServer);
  cluster_.get_simulation().get_network().partition_hosts(
      {SimulatedCluster::get_address(kRootServer)}, {SimulatedCluster::get_address(relay)});
  run_for(3s);
  for (const ObjectId file : files) {
    ASSERT_TRUE(run(reader.client->get_attributes({}, file, Via::kHandle)));
    change_work_directory();
    const runtime::Duration start_time = get_time();
    ASSERT_TRUE(run(writer_->set_attributes({}, file, {.mode = 0600}, Via::kHandle)));
    EXPECT_LT(get_time() - start_time, 100ms);
  }
}

}  // namespace
}  // namespace tetherfs::server

// Hot partitions, with many clients and whole simulated servers.
#include <algorithm>

#include "runtime/timer.h"
#include "simulation/discard_result.h"
#include "unit/server/relay/relay_fixture.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kReaderCount = 200;
constexpr std::uint64_t kRenewalsPerRelayAndSecond = 21;

// Each reader polls /top, which is in the root's partition. Its mode rises with each change.
class HotPartitionTest : public RelayFixture {
 protected:
  HotPartitionTest() {
    top_ = run(writer_->create_directory({}, kRootId, "top", {.partition = 0})).value().id;
    project_ = run(writer_->create_directory({}, kRootId, "project", {.partition = 1})).value().id;
    change_mode();
    for (std::size_t index = 0; index < kReaderCount; ++index, run_for(1ms)) {
      start_polling(add_client());
    }
    run_for(2s);
    longest_stall_ = {};
  }

  void start_polling(RelayClient& reader) {
    reader.process.get_loop().post([this, &reader] { reader.tasks.spawn(poll_mode(reader)); });
  }

  Task<void> poll_mode(RelayClient& reader) {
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

  // The duration of the change could include the idle writer's search for a new relay or leader.
  void expect_change_without_recall_timeout() {
    const std::uint64_t timeout_count = sum_server_counter("recall_timeouts");
    change_mode();
    EXPECT_EQ(sum_server_counter("recall_timeouts"), timeout_count);
    run_for(200ms);
  }

  void stop_other_requests() {
    sends_requests_ = false;
    run_for(100ms);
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

  std::uint64_t sum_client_counter(std::uint64_t ClientCounters::* counter) {
    std::uint64_t sum = 0;
    for (const RelayClient& reader : clients_) sum += reader.client->get_counters().*counter;
    return sum;
  }

  std::uint64_t count_client_queries() {
    return sum_client_counter(&ClientCounters::request_count) -
           sum_client_counter(&ClientCounters::renewal_count) -
           sum_client_counter(&ClientCounters::acknowledgement_count);
  }

  // Returns a relay with many clients, other than the root's leader.
  std::uint32_t find_busiest_relay() {
    return std::ranges::max(cluster_.list_running_servers(), {}, [&](std::uint32_t id) {
      return id == kRootServer ? 0 : cluster_.get_counter(id, "relay_subleases");
    });
  }

  ObjectId top_{};
  ObjectId project_{};
  std::uint32_t mode_ = 0700;
  bool sends_requests_ = true;  // To the partition of `project_`.
  runtime::Duration poll_interval_ = 40ms;
  runtime::Duration longest_stall_{};
};

TEST_F(HotPartitionTest, LeaderAnswersOnlyTheRenewalsOfRelays) {
  stop_other_requests();
  EXPECT_LE(measure_root_counter("relay_updates", 1s), kServerCount * kRenewalsPerRelayAndSecond);
  EXPECT_EQ(measure_root_counter("lease_renewals", 1s), 0);
  EXPECT_EQ(measure_root_counter("queries", 1s), 0);
}

TEST_F(HotPartitionTest, ClientsThatReadRarelyResumeTheirLeasesWithOneRequestToTheirRelay) {
  stop_other_requests();
  poll_interval_ = 1500ms;
  run_for(1s);
  const std::uint64_t request_count = sum_client_counter(&ClientCounters::request_count);
  const std::uint64_t query_count = count_client_queries();
  EXPECT_EQ(measure_root_counter("lease_renewals", 3s), 0);
  EXPECT_LE(sum_client_counter(&ClientCounters::request_count) - request_count, 2 * kReaderCount);
  EXPECT_EQ(count_client_queries(), query_count);
}

TEST_F(HotPartitionTest, UnrelatedRecallsReachNoOtherClient) {
  stop_other_requests();
  const std::uint64_t query_count = count_client_queries();
  const std::uint64_t recall_count = sum_client_counter(&ClientCounters::recall_count);
  const std::uint64_t wait_count = sum_server_counter("recall_waits");
  const std::unique_ptr<Client> other = cluster_.create_client();
  for (int index = 0; index < 100; ++index, run_for(10ms)) {
    const std::string name = std::to_string(index);
    ASSERT_FALSE(run(other->lookup({}, kRootId, name)));
    ASSERT_TRUE(run(writer_->create_file({}, kRootId, name, {})));
  }
  EXPECT_EQ(sum_server_counter("recall_waits") - wait_count, 100);
  EXPECT_EQ(count_client_queries(), query_count);
  EXPECT_EQ(sum_client_counter(&ClientCounters::recall_count), recall_count);
}

TEST_F(HotPartitionTest, ChangeCostsTheLeaderAFewRequestsPerRelay) {
  const std::uint64_t update_count = sum_server_counter("relay_updates");
  const std::uint64_t query_count = cluster_.get_counter(kRootServer, "queries");
  EXPECT_LT(change_mode(), 50ms);
  EXPECT_EQ(sum_client_counter(&ClientCounters::acknowledgement_count), kReaderCount);
  EXPECT_EQ(sum_server_counter("recall_acknowledgements"), 0);
  EXPECT_LE(sum_server_counter("relay_updates") - update_count, 2 * kServerCount);
  run_for(200ms);
  EXPECT_LE(cluster_.get_counter(kRootServer, "queries") - query_count, 5 * kServerCount);
}

TEST_F(HotPartitionTest, FrozenClientDelaysAChangeByAtMostOneLease) {
  run_for(1s);
  const std::uint64_t renewal_count = clients_.front().client->get_counters().renewal_count;
  while (clients_.front().client->get_counters().renewal_count == renewal_count) run_for(1ms);
  run_for(5ms);
  clients_.front().process.pause();
  EXPECT_THAT(change_mode(), testing::AllOf(testing::Gt(200ms), testing::Lt(420ms)));
  clients_.front().process.resume();
  run_for(200ms);
}

TEST_F(HotPartitionTest, FrozenClientDelaysOnlyChangesOfItsOwnItems) {
  std::vector<ObjectId> files(kReaderCount);
  for (std::size_t index = 1; index < kReaderCount; ++index) {
    files[index] =
        run(writer_->create_file({}, kRootId, std::to_string(index), {})).value().attributes.id;
    ASSERT_TRUE(run(clients_[index].client->get_attributes({}, files[index], Via::kHandle)));
  }
  clients_.front().process.pause();
  runtime::TaskScope scope;
  scope.spawn(simulation::discard_result(
      writer_->set_attributes({}, top_, {.mode = mode_ + 1}, Via::kHandle)));
  run_for(5ms);
  const runtime::Duration start_time = get_time();
  for (std::size_t index = 1; index < kReaderCount; ++index) {
    scope.spawn(simulation::discard_result(
        writer_->set_attributes({}, files[index], {.mode = 0600}, Via::kHandle)));
  }
  while (scope.get_task_count() > 1) run_for(1ms);
  EXPECT_LT(get_time() - start_time, 50ms);
}

TEST_F(HotPartitionTest, MissesDuringARecallAreCombinedAndNotStalled) {
  stop_other_requests();
  clients_.front().process.pause();
  runtime::TaskScope scope;
  scope.spawn(simulation::discard_result(
      writer_->set_attributes({}, top_, {.mode = mode_ + 1}, Via::kHandle)));
  run_for(10ms);
  poll_interval_ = 1ms;
  run_for(40ms);
  // The relay on the leader's own event loop gets each reply before another caller can arrive.
  const std::uint64_t forwarded_count = sum_server_counter("requests_forwarded");
  run_for(100ms);
  EXPECT_LE(sum_server_counter("requests_forwarded") - forwarded_count,
            2 * kServerCount * (100ms / 20ms + 1));
  EXPECT_LT(longest_stall_, 50ms);
}

TEST_F(HotPartitionTest, ConcurrentMissesOfAClientShareOneQuery) {
  poll_interval_ = 1h;
  run_for(100ms);
  change_mode();
  const std::uint64_t query_count = count_client_queries();
  sends_requests_ = false;
  for (int count = 0; count < 20; ++count) start_polling(clients_.front());
  EXPECT_EQ(measure_root_counter("queries", 100ms), 1);
  EXPECT_EQ(count_client_queries() - query_count, 1);
}

TEST_F(HotPartitionTest, DeadClientDelaysNobodyAfterALease) {
  clients_.front().process.pause();
  run_for(500ms);
  EXPECT_LT(change_mode(), 50ms);
}

TEST_F(HotPartitionTest, IdleClientsAndTheirRelaysSendNothingAndGetNoNotification) {
  poll_interval_ = 1h;
  run_for(6s);
  const std::uint64_t request_count = sum_client_counter(&ClientCounters::request_count);
  EXPECT_EQ(measure_root_counter("relay_updates", 1s), 0);
  change_mode();
  run_for(1s);
  EXPECT_EQ(sum_client_counter(&ClientCounters::request_count), request_count);
}

TEST_F(HotPartitionTest, ClientsReturnToTheLeaderOnceThePartitionIsCold) {
  while (clients_.size() > 10) clients_.pop_back();
  EXPECT_EQ(measure_root_counter("lease_renewals", 29s), 0);
  run_for(15s);
  EXPECT_GT(measure_root_counter("lease_renewals", 1s), 0);
  EXPECT_EQ(measure_root_counter("relay_updates", 1s), 0);
  EXPECT_LT(change_mode(), 50ms);
  run_for(200ms);
}

TEST_F(HotPartitionTest, OnlyTheClientsOfAFailedLeaderFetchItemsAgain) {
  stop_other_requests();
  cluster_.stop_server(kRootServer);
  const std::uint64_t query_count = sum_server_counter("queries");
  const std::uint64_t client_query_count = count_client_queries();
  run_for(2s);
  EXPECT_LE(sum_server_counter("queries") - query_count, 3 * kServerCount);
  EXPECT_LE(count_client_queries() - client_query_count, 2 * kReaderCount / kServerCount);
  EXPECT_GT(sum_server_counter("relay_revalidated_items"), 0);
  EXPECT_LT(longest_stall_, 500ms);
  expect_change_without_recall_timeout();
}

TEST_F(HotPartitionTest, TransferDelaysOnlyChangesAndCausesNoQuery) {
  stop_other_requests();
  poll_interval_ = 10ms;
  const std::uint64_t query_count = sum_server_counter("queries");
  drain_root_server();
  run_for(100ms);
  EXPECT_LE(sum_server_counter("queries") - query_count, 2 * kServerCount);
  // The drained server is also a relay, whose clients leave with their subleases.
  EXPECT_LT(change_mode(), 450ms);
  run_for(1s);
  EXPECT_LT(longest_stall_, 50ms);
}

TEST_F(HotPartitionTest, ClientsLeaveAKilledRelay) {
  stop_other_requests();
  cluster_.stop_server(find_busiest_relay());
  EXPECT_LT(change_mode(), 420ms);
  run_for(2s);
  EXPECT_LT(longest_stall_, 300ms);
  EXPECT_EQ(measure_root_counter("queries", 1s), 0);
  expect_change_without_recall_timeout();
}

TEST_F(HotPartitionTest, PausedRelayServesNothingStaleWhenItResumes) {
  stop_other_requests();
  simulation::Process& relay = cluster_.get_process(find_busiest_relay());
  relay.pause();
  EXPECT_LT(change_mode(), 420ms);
  relay.resume();
  run_for(2s);
  EXPECT_LT(longest_stall_, 300ms);
  EXPECT_LT(change_mode(), 50ms);
  run_for(200ms);
}

TEST_F(HotPartitionTest, StopOfADrainedRelayDelaysNoChange) {
  stop_other_requests();
  const std::uint32_t relay = find_busiest_relay();
  cluster_.drain_server(relay);
  run_for(3s);
  cluster_.stop_server(relay);
  EXPECT_LT(change_mode(), 50ms);
}

TEST_F(HotPartitionTest, ClientsLeaveARelayThatCannotReachTheLeader) {
  stop_other_requests();
  get_network().partition_hosts({SimulatedCluster::get_address(kRootServer)},
                                {SimulatedCluster::get_address(find_busiest_relay())});
  EXPECT_LT(change_mode(), 420ms);
  run_for(3s);
  EXPECT_LT(longest_stall_, 2s);
  longest_stall_ = {};
  expect_change_without_recall_timeout();
  run_for(1s);
  EXPECT_LT(longest_stall_, 50ms);
}

}  // namespace
}  // namespace tetherfs::server

// The main job at 5 files per second and client, at its start and through the failure of a server.
#include <algorithm>
#include <tuple>
#include <vector>

#include "runtime/timer.h"
#include "simulation/discard_result.h"
#include "unit/server/relay/relay_fixture.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kProjectCount = 4;
constexpr std::size_t kClientCount = 40;
constexpr runtime::Duration kFileInterval = 200ms;
constexpr runtime::Duration kRoundTripTime = 1ms;

ServerOptions make_options() {
  ServerOptions options;
  options.metadata.hot_session_count = kClientCount / 2;
  return options;
}

// Server N + 1 leads partition N. Those of the root and of /job are hot.
class PublicationTest : public RelayFixture {
 protected:
  PublicationTest()
      : RelayFixture(make_options(), {.replica_count = 3, .partition_count = kServerCount}) {
    job_ = run(writer_->create_directory({}, kRootId, "job", {.partition = 1})).value().id;
    for (std::uint32_t index = 0; index < kProjectCount; ++index) {
      EXPECT_TRUE(run(
          writer_->create_directory({}, job_, std::to_string(index), {.partition = 2 + index})));
    }
    get_network().set_options({.latency = {kRoundTripTime / 2, kRoundTripTime / 2}});
    for (std::size_t index = 0; index < kClientCount; ++index) add_client();
  }

  void start_workers(runtime::Duration stagger = kFileInterval / kClientCount) {
    is_stopping_ = false;
    for (std::size_t index = 0; index < kClientCount; ++index, run_for(stagger)) {
      clients_[index].tasks.spawn(
          publish_files(clients_[index], fmt::format("/job/{}", index % kProjectCount)));
    }
  }

  Task<void> publish_files(RelayClient& host, std::string directory) {
    Client& client = *host.client;
    const Context context{.timeout = std::nullopt};
    for (runtime::Duration start_time = get_time(); !is_stopping_; start_time += kFileInterval) {
      co_await runtime::sleep_for(host.process.get_loop(),
                                  std::max<runtime::Duration>(start_time - get_time(), {}));
      const std::string name = std::to_string(++file_count_);
      const ObjectId output = (co_await client.lookup_directory(context, directory)).value();
      const auto file = co_await client.create_file(context, output, name + ".tmp", {});
      const AttributeChanges changes{.mode = 0400};
      EXPECT_TRUE(co_await client.set_attributes(context, file.value().attributes.id, changes,
                                                 Via::kHandle));
      EXPECT_TRUE(co_await client.lookup_directory(context, directory));
      EXPECT_TRUE(co_await client.rename(context, output, name + ".tmp", output, name, {}));
      max_latency_ = std::max(max_latency_, get_time() - start_time);
    }
  }

  // As `mkdir -p` through a mount does.
  static Task<void> create_directories(Client& client, std::vector<std::string> names) {
    const Context context{.timeout = std::nullopt};
    ObjectId parent = kRootId;
    for (const std::string& name : names) {
      EXPECT_TRUE(co_await client.get_attributes(context, parent, Via::kHandle));
      if (!co_await client.lookup(context, parent, name))
        std::ignore = co_await client.create_directory(context, parent, name, {});
      parent = (co_await client.lookup(context, parent, name)).value().id;
    }
  }

  // Returns the longest time from the scheduled start of a file that ends within `duration`.
  std::chrono::milliseconds::rep measure_max_milliseconds(runtime::Duration duration) {
    max_latency_ = {};
    run_for(duration);
    return max_latency_ / 1ms;
  }

  std::uint64_t count_client_requests() {
    std::uint64_t count = 0;
    for (const RelayClient& host : clients_) count += host.client->get_counters().request_count;
    return count;
  }

  double measure_requests_per_file(runtime::Duration duration) {
    const std::uint64_t request_count = count_client_requests();
    const std::uint64_t file_count = file_count_;
    run_for(duration);
    return static_cast<double>(count_client_requests() - request_count) /
           static_cast<double>(file_count_ - file_count);
  }

  ObjectId job_{};
  std::uint64_t file_count_ = 0;
  runtime::Duration max_latency_{};
  bool is_stopping_ = false;
};

TEST_F(PublicationTest, FileCostsThreeRequests) {
  start_workers();
  run_for(2s);
  EXPECT_LE(measure_requests_per_file(4s), 3.1);
}

TEST_F(PublicationTest, PartitionThatBecomesHotDelaysNoChange) {
  start_workers();
  for (int index = 0; index < 10; ++index, run_for(50ms)) {
    ASSERT_TRUE(run(writer_->set_attributes({}, job_, {.mode = 0755}, Via::kHandle)));
  }
  ASSERT_GT(sum_server_counter("relay_subleases"), 0);
  EXPECT_EQ(sum_server_counter("recall_timeouts"), 0);
}

TEST_F(PublicationTest, ConcurrentCreationOfAJobsDirectoriesWaitsForNoLease) {
  get_network().set_options({.latency = {100us, 20ms}});
  for (int job = 0; job < 30; ++job, run_for(2s)) {
    for (std::size_t index = 0; index < 3 * kClientCount; ++index, run_for(job * 20us)) {
      RelayClient& host = clients_[index % kClientCount];
      host.tasks.spawn(create_directories(
          *host.client, {fmt::format("job-{}", job), std::to_string(index % 16), "output"}));
    }
    if (job % 5 == 4) run_for(40s);  // Every partition becomes cold.
  }
  EXPECT_EQ(sum_server_counter("recall_timeouts"), 0);
}

TEST_F(PublicationTest, ClientsThatStartAtOnceReachAChildOfAHotDirectoryThroughTheirRelays) {
  for (const char* name : {"first", "second", "third", "fourth"}) {
    for (RelayClient& host : clients_) ASSERT_FALSE(run(host.client->lookup({}, kRootId, name)));
  }
  const std::uint64_t session_count = cluster_.get_counter(2, "lease_sessions_opened");
  const std::uint64_t query_count = cluster_.get_counter(2, "queries");
  for (RelayClient& host : clients_) {
    host.tasks.spawn(simulation::discard_result(host.client->lookup_path({}, "/job/absent")));
  }
  run_for(1s);
  ASSERT_GT(cluster_.get_counter(2, "lease_sessions_opened"), session_count);
  // The first three clients of each relay get no prediction.
  EXPECT_LE(cluster_.get_counter(2, "queries") - query_count, 4 * kServerCount);
}

TEST_F(PublicationTest, ClientsKeepTheirGrantsThroughAnIdlePeriod) {
  start_workers();
  run_for(2s);
  is_stopping_ = true;
  run_for(2min);
  const std::uint64_t session_count = sum_server_counter("lease_sessions_opened");
  for (const char* path : {"/job/first", "/job/second"}) {
    for (RelayClient& host : clients_) {
      host.tasks.spawn(simulation::discard_result(host.client->lookup_path({}, path)));
    }
    run_for(20ms);
  }
  start_workers(/*stagger=*/{});
  run_for(5s);
  EXPECT_EQ(sum_server_counter("lease_sessions_opened"), session_count);
}

enum class Fault : std::uint8_t { kKill, kPause, kDrain };

class PublicationFaultTest : public PublicationTest,
                             public testing::WithParamInterface<std::tuple<Fault, std::uint32_t>> {
};

INSTANTIATE_TEST_SUITE_P(Leaders, PublicationFaultTest,
                         testing::Combine(testing::Values(Fault::kKill, Fault::kPause,
                                                          Fault::kDrain),
                                          testing::Values(1U, 2U, 3U)));

TEST_P(PublicationFaultTest, StallIsShortAndIsNotRepeated) {
  constexpr int kNormalMilliseconds = 50;
  const auto [fault, server] = GetParam();
  start_workers();
  run_for(2s);
  ASSERT_LT(measure_max_milliseconds(1s), kNormalMilliseconds);
  if (fault == Fault::kKill) cluster_.stop_server(server);
  if (fault == Fault::kPause) cluster_.get_process(server).pause();
  if (fault == Fault::kDrain) cluster_.drain_server(server);
  EXPECT_LT(measure_max_milliseconds(2s), 1000);
  for (int second = 2; second < 14; ++second) {
    EXPECT_LT(measure_max_milliseconds(1s), kNormalMilliseconds) << second;
  }
  if (fault == Fault::kKill) cluster_.restart_server(server);
  if (fault == Fault::kPause) cluster_.get_process(server).resume();
  for (int second = 0; second < 15; ++second) {
    EXPECT_LT(measure_max_milliseconds(1s), kNormalMilliseconds) << second;
  }
}

}  // namespace
}  // namespace tetherfs::server

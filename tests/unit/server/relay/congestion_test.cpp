// The two loads that can congest a leader, at one so slow that 200 clients stand for 4,000.
#include <algorithm>

#include "client/sessions/lapse_guard.h"
#include "runtime/timer.h"
#include "unit/server/relay/relay_fixture.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kClientCount = 200;
constexpr runtime::Duration kFrameCost = 2400us;
constexpr std::uint64_t kLeaderBytesPerSecond = 600'000;

class CongestionTest : public RelayFixture {
 protected:
  CongestionTest() : RelayFixture({}, {.replica_count = 3}) {
    job_ = run(writer_->create_directory({}, kRootId, "job", {.partition = 0})).value().id;
    EXPECT_TRUE(run(writer_->create_directory({}, job_, "shared", {.partition = 0})));
    EXPECT_TRUE(run(writer_->create_directory({}, job_, "project", {.partition = 1})));
    for (std::size_t index = 0; index < kClientCount; ++index) add_client();
  }

  void start_worker_on_each_client(const std::string& directory, runtime::Duration interval) {
    for (RelayClient& client : clients_) {
      client.tasks.spawn(publish_files(client, directory, interval));
    }
  }

  // As the kernel does, each publication checks the attributes of the ancestor.
  Task<void> publish_files(RelayClient& host, std::string directory, runtime::Duration interval) {
    Client& client = *host.client;
    const Context context{.timeout = std::nullopt};
    while (true) {
      EXPECT_TRUE(co_await client.lookup_path(context, "/job"));
      const ObjectId output = (co_await client.lookup_directory(context, directory)).value();
      const std::string name = std::to_string(++started_count_);
      EXPECT_TRUE(co_await client.create_file(context, output, name + ".tmp", {}));
      EXPECT_TRUE(co_await client.rename(context, output, name + ".tmp", output, name, {}));
      ++published_count_;
      co_await runtime::sleep_for(host.process.get_loop(), interval);
    }
  }

  std::uint64_t count_leader_requests() {
    std::uint64_t count = 0;
    for (const char* name :
         {"mutations", "queries", "lease_renewals", "recall_acknowledgements", "relay_updates"}) {
      count += cluster_.get_counter(kRootServer, name);
    }
    return count;
  }

  ObjectId job_{};
  std::uint64_t started_count_ = 0;
  std::uint64_t published_count_ = 0;
};

TEST_F(CongestionTest, DirectoryCreationInTheCommonAncestorCostsRequestsPerServer) {
  get_network().limit_processors(SimulatedCluster::get_address(kRootServer), kFrameCost, {});
  for (int count = 0; count < 4; ++count) start_worker_on_each_client("/job/project", 500ms);
  run_for(4s);
  const std::uint64_t request_count = count_leader_requests();
  const std::uint64_t published_count = published_count_;
  ASSERT_TRUE(run(writer_->create_directory({}, job_, "barrier", {.partition = 0})));
  run_for(1s);
  // 20 renewals of each relay, its release and its queries.
  EXPECT_LE(count_leader_requests() - request_count, 30 * kServerCount);
  EXPECT_GE(published_count_ - published_count, 4 * kClientCount);
}

TEST_F(CongestionTest, BacklogOfASharedDirectoryWaitsInTheRelays) {
  start_worker_on_each_client("/job/shared", 1s);
  run_for(2s);
  // Unlike limit_processors, this also delays the requests of servers.
  get_network().limit_downlink(SimulatedCluster::get_address(kRootServer), kLeaderBytesPerSecond);
  for (int count = 0; count < 16; ++count, run_for(100ms)) {
    start_worker_on_each_client("/job/shared", {});
  }
  run_for(2s);
  const std::uint64_t request_count = count_leader_requests();
  const std::uint64_t mutation_count = cluster_.get_counter(kRootServer, "mutations");
  const std::uint64_t pending_count = sum_server_counter("relay_pending_responses");
  const std::uint64_t progress = started_count_ + published_count_;
  const std::uint64_t transfer_count = sum_server_counter("leadership_transfers");
  run_for(6s);
  const std::uint64_t file_count = (started_count_ + published_count_ - progress) / 2;
  ASSERT_GT(file_count, 16 * kClientCount);
  EXPECT_GT(sum_server_counter("relay_pending_responses"), pending_count);
  // A file needs 2 mutations. The files in progress at either end count partly.
  EXPECT_LE(cluster_.get_counter(kRootServer, "mutations") - mutation_count,
            2 * file_count + 16 * kClientCount);
  EXPECT_LE(count_leader_requests() - request_count -
                (cluster_.get_counter(kRootServer, "mutations") - mutation_count),
            file_count);
  EXPECT_EQ(sum_server_counter("leadership_transfers"), transfer_count);
}

TEST_F(CongestionTest, BacklogDelaysNoWriteThatAnswersACallbackAndIsNoLapse) {
  const Context context{.timeout = std::nullopt};
  client::ExtendedClient& writer = *clients_.front().client;
  int lapse_count = 0;
  for (RelayClient& host : clients_) {
    client::get_lapse_guard(*host.client).set_listener([&](auto /*time*/) { ++lapse_count; });
  }
  Attributes file = run(writer.create_file(context, job_, "out", {})).value().attributes;
  start_worker_on_each_client("/job/shared", 1s);
  run_for(2s);
  get_network().limit_downlink(SimulatedCluster::get_address(kRootServer), kLeaderBytesPerSecond);
  for (int count = 0; count < 40; ++count, run_for(100ms)) {
    start_worker_on_each_client("/job/shared", {});
  }
  const auto output = writer.open_file(file, std::nullopt);
  ASSERT_TRUE(run(output->write(context, 0, "line")));
  const auto create_log = [](Client& client, Context context, ObjectId directory) -> Task<void> {
    EXPECT_TRUE(co_await client.create_file(context, directory, "log", {}));
  };
  runtime::TaskScope earlier_mutation;
  earlier_mutation.spawn(create_log(writer, context, job_));
  run_for(100ms);
  file.has_writers = true;
  EXPECT_EQ(run(clients_.back().client->wait_for_writers(context, file)).value().size, 4);
  run_for(1s);
  EXPECT_EQ(earlier_mutation.get_task_count(), 1);
  EXPECT_EQ(lapse_count, 0);
}

}  // namespace
}  // namespace tetherfs::server

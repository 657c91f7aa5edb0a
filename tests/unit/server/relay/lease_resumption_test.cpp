// A client that pauses for longer than a lease between its calls.
#include "runtime/timer.h"
#include "unit/server/relay/relay_fixture.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

constexpr runtime::Duration kRoundTripTime = 2ms;

ServerOptions make_options() {
  ServerOptions options;
  options.metadata.hot_session_count = 2;
  return options;
}

// In /job/project/output, the partitions of the root and of /job are hot, and the third is not.
class LeaseResumptionTest : public RelayFixture {
 protected:
  LeaseResumptionTest() : RelayFixture(make_options(), {.replica_count = 3}) {
    ObjectId directory = kRootId;
    for (const auto& [name, partition] : {std::pair("job", 1U), {"project", 2}, {"output", 2}}) {
      directory =
          run(writer_->create_directory({}, directory, name, {.partition = partition})).value().id;
    }
    output_ = directory;
    get_network().set_options({.latency = {kRoundTripTime / 2, kRoundTripTime / 2}});
    run_for(5s);
    Client& other = *add_client().client;
    for (int count = 0; count < 5; ++count, run_for(500ms)) {
      EXPECT_TRUE(run(other.lookup_directory({}, "/job/project")));
      walk_path();
    }
  }

  // Returns how long it took.
  runtime::Duration walk_path() {
    const runtime::Duration start_time = get_time();
    EXPECT_EQ(run(client_.lookup_directory({}, "/job/project/output")).value(), output_);
    return get_time() - start_time;
  }

  void publish_file() {
    walk_path();
    const ObjectId file = run(client_.create_file({}, output_, "new", {})).value().attributes.id;
    EXPECT_TRUE(run(client_.set_attributes({}, file, {.size = 1}, Via::kHandle)));
    walk_path();
    EXPECT_TRUE(run(client_.rename({}, output_, "new", output_, "result", {})));
  }

  // Returns once the client's sessions are with the leader of the output directory.
  void change_relay() {
    for (int count = 0; count < 2; ++count) {
      run_for(500ms);
      publish_file();
    }
  }

  // Returns the requests per file other than its 3 mutations.
  double count_lease_requests(runtime::Duration interval) {
    constexpr int kFileCount = 20;
    walk_path();
    const std::uint64_t request_count = client_.get_counters().request_count;
    for (int index = 0; index < kFileCount; ++index) {
      const runtime::Duration start_time = get_time();
      publish_file();
      run_for(start_time + interval - get_time());
    }
    return static_cast<double>(client_.get_counters().request_count - request_count) / kFileCount -
           3;
  }

  Client& client_ = *add_client().client;
  ObjectId output_{};
};

TEST_F(LeaseResumptionTest, WalkThroughThreePartitionsWaitsForOneRoundTrip) {
  const ClientCounters before = client_.get_counters();
  const std::uint64_t sublease_count = sum_server_counter("relay_subleases");
  std::uint32_t third_leader = 0;
  for (const std::uint32_t server : cluster_.list_running_servers()) {
    for (const proto::ReplicaStatus& replica : cluster_.get_replicas(server)) {
      if (replica.group() == 2 && replica.leader() == server) third_leader = server;
    }
  }
  const std::uint64_t leader_sublease_count = cluster_.get_counter(third_leader, "relay_subleases");
  // The idle leader of the third partition needs a further one to confirm its leadership.
  EXPECT_LT(walk_path(), 2 * kRoundTripTime + kRoundTripTime / 2);
  EXPECT_EQ(sum_server_counter("relay_subleases") - sublease_count, 2);
  // The relay is a random server. If it is that leader, one request renews all three sessions.
  const std::uint64_t expected_count =
      cluster_.get_counter(third_leader, "relay_subleases") > leader_sublease_count ? 1 : 2;
  EXPECT_EQ(client_.get_counters().request_count - before.request_count, expected_count);
  EXPECT_EQ(client_.get_counters().renewal_count - before.renewal_count, expected_count);
}

TEST_F(LeaseResumptionTest, PublicationNeedsNoRenewalWithinALeaseAndOtherwiseOne) {
  change_relay();
  for (const auto interval : {20ms, 100ms, 200ms}) {
    EXPECT_LE(count_lease_requests(interval), 0.1) << interval.count();
  }
  for (const auto interval : {300ms, 400ms, 1000ms, 2000ms}) {
    EXPECT_LE(count_lease_requests(interval), 1) << interval.count();
  }
}

TEST_F(LeaseResumptionTest, CarriedRenewalDeliversTheRecallsOfALapsedLease) {
  change_relay();
  run_for(1s);
  ASSERT_TRUE(run(writer_->rename({}, kRootId, "job", kRootId, "moved", {})));
  const ClientCounters before = client_.get_counters();
  ASSERT_TRUE(run(client_.create_file({}, output_, "other", {})));
  EXPECT_TRUE(run(client_.lookup_directory({}, "/job/project")).has_error(Error::kNotFound));
  EXPECT_GT(client_.get_counters().recall_count, before.recall_count);
  EXPECT_EQ(client_.get_counters().renewal_count, before.renewal_count);
}

// As in a directory that all clients share, the mutation outlasts a lease.
TEST_F(LeaseResumptionTest, SlowMutationOfAHotPartitionLeavesTheWholePathRenewed) {
  const ObjectId job = run(client_.lookup_directory({}, "/job")).value();
  RelayClient& holder = add_client();
  ASSERT_FALSE(run(holder.client->lookup({}, job, "new")));
  holder.process.pause();
  const runtime::Duration start_time = get_time();
  run_for(100ms);
  ASSERT_TRUE(run(client_.create_file({}, job, "new", {})));
  ASSERT_GT(get_time() - start_time, 300ms);
  run_for(100ms);
  const std::uint64_t request_count = client_.get_counters().request_count;
  EXPECT_TRUE(run(client_.lookup_path({}, "/job/new")));
  EXPECT_EQ(client_.get_counters().request_count, request_count);
}

TEST_F(LeaseResumptionTest, ChangeOfTheRelayDelaysNoChangeOfTheDiscardedItems) {
  publish_file();
  ASSERT_FALSE(run(client_.lookup({}, kRootId, "absent")));
  const std::uint64_t timeout_count = sum_server_counter("recall_timeouts");
  ASSERT_TRUE(run(writer_->set_attributes({}, kRootId, {.mode = 0775}, Via::kHandle)));
  EXPECT_EQ(sum_server_counter("recall_timeouts"), timeout_count);
}

}  // namespace
}  // namespace tetherfs::server

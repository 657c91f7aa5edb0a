// One greedy client causes neither an election nor unbounded memory, and others keep working.
#include <chrono>
#include <fstream>
#include <string>

#include <gtest/gtest.h>

#include "base/content_limits.h"
#include "base/request_limits.h"
#include "base/units.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/concurrent_load.h"
#include "cluster/support/greedy_client.h"
#include "protocol/chunk_checksum.h"
#include "protocol/conversions.h"

namespace tetherfs::cluster_test {
namespace {

constexpr int kEntryCount = 2000;
constexpr std::chrono::seconds kOverloadDuration(4);
// The sum of one shard's limits for requests, buffers and chunks, with a margin.
constexpr std::size_t kMaxResidentBytes = 2048 * kMebibyte;
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
constexpr bool kIsSanitized = true;  // Shadow memory and the quarantine are resident too.
#else
constexpr bool kIsSanitized = false;
#endif

std::size_t read_peak_resident_bytes(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  std::string word;
  while (status >> word && word != "VmHWM:") {
  }
  std::size_t kibibytes = 0;
  EXPECT_TRUE(status >> kibibytes);
  return kibibytes * kKibibyte;
}

proto::Request make_lookup(std::uint64_t /*index*/) {
  proto::Request request;
  request.mutable_query()->mutable_get_attributes()->add_objects(to_underlying(kRootId));
  return request;
}

proto::Request make_batch(std::uint64_t /*index*/) {
  proto::Request request;
  request.mutable_query()->mutable_get_attributes()->mutable_objects()->Resize(
      kMaxAttributeBatch, to_underlying(kRootId));
  return request;
}

proto::Request make_listing(std::uint64_t /*index*/) {
  proto::Request request;
  proto::ReadDirectoryRequest& listing = *request.mutable_query()->mutable_read_directory();
  listing.set_directory(to_underlying(kRootId));
  listing.set_max_entries(kMaxPageEntries);
  listing.set_with_attributes(true);
  return request;
}

// Its watermark never advances.
proto::Request make_creation(std::uint64_t index) {
  proto::Request request;
  proto::Mutation& mutation = *request.mutable_mutation();
  mutation.mutable_id()->set_client(1);
  mutation.mutable_id()->set_sequence(index);
  mutation.mutable_id()->set_first_send_time(
      protocol::encode_time(std::chrono::system_clock::now()));
  mutation.mutable_create()->set_directory(to_underlying(kRootId));
  mutation.mutable_create()->set_name(fmt::format("greedy-{}", index));
  mutation.mutable_create()->set_type(to_underlying(ObjectType::kFile));
  return request;
}

// Server 1 leads the only partition, on its only shard.
class OverloadTest : public testing::Test {
 protected:
  void fill_root_directory() const {
    for (int index = 0; index < kEntryCount; ++index) {
      get_value(client_->create_file(kRootId, fmt::format("{:0200}", index)));
    }
  }

  [[nodiscard]] std::uint64_t get_counter(int server, const std::string& name) const {
    const nlohmann::json counters = get_status(cluster_)["servers"][server - 1]["counters"];
    return counters.at(name);
  }

  [[nodiscard]] std::uint64_t count_elections() const {
    return get_counter(1, "elections_won") + get_counter(2, "elections_won") +
           get_counter(3, "elections_won");
  }

  void run_overload(GreedyClient::Options options) const {
    cluster_.wait_until_replicated();
    wait_for_preferred_leaders(cluster_);
    const std::uint64_t election_count = count_elections();
    const ObjectId directory = create_top_directory(*client_, "modest", 0);
    ConcurrentLoad load(cluster_);
    load.add_worker([directory](BlockingClient& client, std::uint64_t index) {
      const std::string name = std::to_string(index);
      get_value(client.create_file(directory, name));
      get_value(client.lookup(directory, name));
      get_value(client.read_directory(directory, 0, 10));
    });
    int progress_count = 0;
    {
      const GreedyClient greedy_client(cluster_, std::move(options));
      const auto end_time = std::chrono::steady_clock::now() + kOverloadDuration;
      for (; progress_count < 2 || std::chrono::steady_clock::now() < end_time; ++progress_count) {
        load.wait_for_progress();
      }
    }
    load.wait_for_progress();
    RecordProperty("progress_count", progress_count);
    EXPECT_EQ(count_elections(), election_count)
        << "disk stalls of server 1: " << get_counter(1, "disk_stalls")
        << ", peer timeouts of servers 1 and 2: " << get_counter(1, "peer_timeouts") << ", "
        << get_counter(2, "peer_timeouts");
    for (int server = 1; server <= cluster_.get_server_count() && !kIsSanitized; ++server) {
      const std::size_t resident_bytes = read_peak_resident_bytes(cluster_.get_pid(server));
      RecordProperty(fmt::format("resident_mebibytes_{}", server),
                     std::to_string(resident_bytes / kMebibyte));
      EXPECT_LT(resident_bytes, kMaxResidentBytes);
    }
  }

  const TestCluster cluster_{3, {"--partitions", "1", "--cores", "1"}};
  const std::unique_ptr<BlockingClient> client_ = create_client(cluster_);
};

TEST_F(OverloadTest, LookupsOnManyConnections) {
  run_overload({.connection_count = 100, .make_request = make_lookup});
}

TEST_F(OverloadTest, MutationsOnManyConnections) {
  run_overload({.connection_count = 30, .make_request = make_creation});
}

TEST_F(OverloadTest, LargeBatches) { run_overload({.make_request = make_batch}); }

TEST_F(OverloadTest, LargeListings) {
  fill_root_directory();
  run_overload({.make_request = make_listing});
}

TEST_F(OverloadTest, LargeListingsThroughAFollower) {
  fill_root_directory();
  run_overload({.server = 2, .connection_count = 8, .make_request = make_listing});
}

TEST_F(OverloadTest, ResponsesThatAreNeverRead) {
  const ObjectId file = get_value(client_->create_file(kRootId, "file")).attributes.id;
  for (std::size_t offset = 0; offset < 256 * kKibibyte; offset += kMaxInlineBytes) {
    get_value(client_->write(file, offset, std::string(kMaxInlineBytes, 'x')));
  }
  proto::Request request;
  request.mutable_query()->mutable_read()->set_object(to_underlying(file));
  request.mutable_query()->mutable_read()->set_length(256 * kKibibyte);
  run_overload({.connection_count = 100,
                .reads_responses = false,
                .make_request = [request](std::uint64_t /*index*/) { return request; }});
}

TEST_F(OverloadTest, LargeWritesOnManyConnections) {
  proto::Request request;
  request.set_group(to_underlying(kFirstChunkGroup));
  proto::WriteChunkRequest& write = *request.mutable_write_chunk();
  write.set_owner(to_underlying(get_value(client_->create_file(kRootId, "file")).attributes.id));
  write.set_data(std::string(kMaxChunkBytes, 'x'));
  write.set_checksum(protocol::compute_data_checksum(write.data()));
  run_overload({.connection_count = 30,
                .make_request = [request](std::uint64_t /*index*/) { return request; }});
}

}  // namespace
}  // namespace tetherfs::cluster_test

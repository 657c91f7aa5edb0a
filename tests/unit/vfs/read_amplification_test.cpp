// The requests and the bytes that the reads of a descriptor cost.
#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "base/units.h"
#include "client/factory.h"
#include "rpc/routing/chunk_client.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::client {
namespace {

using namespace std::chrono_literals;

class CountingChunkClient final : public rpc::ChunkClient {
 public:
  CountingChunkClient(rpc::ChunkClient& chunks, std::uint64_t& read_bytes)
      : chunks_(chunks), read_bytes_(read_bytes) {}

  Task<Result<proto::ChunkReference>> write_chunk(ObjectId owner, std::uint64_t file_offset,
                                                  SharedBytes data,
                                                  runtime::MonotonicTime deadline) override {
    return chunks_.write_chunk(owner, file_offset, std::move(data), deadline);
  }
  Task<Result<std::string>> read_chunk(proto::ChunkReference chunk, std::uint32_t offset,
                                       std::uint32_t length,
                                       runtime::MonotonicTime deadline) override {
    read_bytes_ += length;
    return chunks_.read_chunk(std::move(chunk), offset, length, deadline);
  }

 private:
  rpc::ChunkClient& chunks_;
  std::uint64_t& read_bytes_;
};

class ReadAmplificationTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kRangeCount = 3000;
  static constexpr std::uint32_t kRangeBytes = 512;
  static constexpr std::uint64_t kStrideBytes = 64 * kKibibyte;

  ReadAmplificationTest() {
    simulation.run_for(5s);
    const ClientConfig config{.servers = {{ServerId{1}, server::SimulatedCluster::get_address(1)},
                                          {ServerId{2}, server::SimulatedCluster::get_address(2)},
                                          {ServerId{3}, server::SimulatedCluster::get_address(3)}}};
    reader = create_client(process.get_loop(), process.get_network(), config, {},
                           [this](rpc::ClusterChunkClient& chunks) {
                             return std::make_unique<CountingChunkClient>(chunks, read_bytes);
                           });
  }

  static std::string make_range(std::uint64_t index, std::size_t length = kRangeBytes) {
    return std::string(length, static_cast<char>('a' + index % 26));
  }

  // Returns a file of `range_count` ranges, which begin `stride_bytes` apart.
  Attributes create_file(const std::string& name, std::uint64_t range_count,
                         std::size_t range_bytes, std::uint64_t stride_bytes) {
    const Attributes file =
        simulation.run_task(writer->create_file({}, kRootId, name, {}))->attributes;
    const auto output = writer->open_file(file, std::nullopt);
    for (std::uint64_t index = 0; index < range_count; ++index) {
      EXPECT_TRUE(simulation.run_task(
          output->write({}, index * stride_bytes, make_range(index, range_bytes))));
    }
    EXPECT_TRUE(simulation.run_task(output->flush({})));
    return file;
  }

  std::string read_range(File& file, std::uint64_t offset, std::uint32_t length = kRangeBytes) {
    const auto data = simulation.run_task(file.read({}, offset, length));
    return data ? *data : std::string(get_message(data.error()));
  }

  // Omits the renewals of leases, which depend on the duration.
  [[nodiscard]] std::uint64_t get_request_count() const {
    return reader->get_counters().request_count - reader->get_counters().renewal_count;
  }

  // Reads eight files in turn, in calls of `length` bytes.
  void check_merge(std::uint32_t length, std::uint64_t read_count, runtime::Duration pause) {
    constexpr std::uint64_t kInputCount = 8;
    std::vector<std::unique_ptr<File>> inputs;
    inputs.reserve(kInputCount);
    for (std::uint64_t index = 0; index < kInputCount; ++index) {
      inputs.push_back(reader->open_file(
          create_file(std::to_string(index), read_count, length, length), std::nullopt));
    }
    for (std::uint64_t index = 0; index < read_count; ++index) {
      for (const auto& input : inputs) {
        ASSERT_TRUE(read_range(*input, index * length, length) == make_range(index, length));
        simulation.run_for(pause);
      }
    }
    EXPECT_LE(read_bytes, kInputCount * read_count * length * 11 / 10);
  }

  server::SimulatedCluster cluster;
  simulation::Simulation& simulation = cluster.get_simulation();
  simulation::Process process{simulation, "reader:1"};
  std::uint64_t read_bytes = 0;
  const std::unique_ptr<Client> writer = cluster.create_client();
  std::unique_ptr<ExtendedClient> reader;
};

TEST_F(ReadAmplificationTest, CopyOfASparseFileFetchesEachExtentOnce) {
  const auto file =
      reader->open_file(create_file("image", kRangeCount, kRangeBytes, kStrideBytes), std::nullopt);
  std::uint64_t offset = 0;
  for (std::uint64_t index = 0; index < kRangeCount; ++index) {
    ASSERT_EQ(*simulation.run_task(file->seek({}, offset, SeekTarget::kData)),
              index * kStrideBytes);
    offset = index * kStrideBytes + kRangeBytes;
    ASSERT_EQ(*simulation.run_task(file->seek({}, index * kStrideBytes, SeekTarget::kHole)),
              offset);
    ASSERT_EQ(read_range(*file, index * kStrideBytes), make_range(index));
  }
  EXPECT_EQ(*simulation.run_task(file->seek({}, offset, SeekTarget::kData)), std::nullopt);
  EXPECT_LE(get_request_count(), 30);
}

TEST_F(ReadAmplificationTest, RandomReadsOfAFragmentedLockedFileShareTheirExtents) {
  const Attributes database = create_file("database", kRangeCount, kRangeBytes, kStrideBytes);
  const auto file = reader->open_file(database, std::nullopt);
  ASSERT_TRUE(
      simulation.run_task(reader->set_lock({}, database.id, LockOwner{1, LockKind::kFlock},
                                           {.mode = LockMode::kShared}, OnLockConflict::kFail)));
  for (std::uint64_t count = 0; count < kRangeCount; ++count) {
    const std::uint64_t index = count * 1009 % kRangeCount;
    ASSERT_EQ(read_range(*file, index * kStrideBytes), make_range(index));
  }
  EXPECT_LE(get_request_count(), 60);
}

// A database's synchronous writes leave its pages inline until their compaction.
TEST_F(ReadAmplificationTest, RandomReadsOfInlinePagesFetchThemOnce) {
  constexpr std::uint64_t kPageCount = 700;
  constexpr std::uint32_t kPageBytes = 32 * kKibibyte;
  const Attributes database =
      simulation.run_task(writer->create_file({}, kRootId, "database", {}))->attributes;
  for (std::uint64_t index = 0; index < kPageCount; ++index) {
    ASSERT_TRUE(simulation.run_task(writer->write({}, database.id, index * kPageBytes,
                                                  make_range(index, kPageBytes), Via::kHandle)));
  }
  const auto file = reader->open_file(database, std::nullopt);
  for (std::uint64_t count = 0; count < kPageCount; ++count) {
    const std::uint64_t index = count * 331 % kPageCount;
    ASSERT_EQ(read_range(*file, index * kPageBytes), make_range(index));
  }
  EXPECT_LE(get_request_count(), 60);
}

TEST_F(ReadAmplificationTest, KeptExtentsDoNotHideTheWriteOfAnotherClient) {
  const Attributes image = create_file("image", kRangeCount, kRangeBytes, kStrideBytes);
  const auto file = reader->open_file(image, std::nullopt);
  ASSERT_EQ(*simulation.run_task(file->seek({}, kRangeBytes, SeekTarget::kData)), kStrideBytes);
  ASSERT_TRUE(simulation.run_task(writer->write({}, image.id, 1000, "new", Via::kHandle)));
  EXPECT_EQ(read_range(*file, 1000, 3), "new");
  ASSERT_TRUE(simulation.run_task(writer->write({}, image.id, 800, "new", Via::kHandle)));
  EXPECT_EQ(*simulation.run_task(file->seek({}, kRangeBytes, SeekTarget::kData)), 800);
}

TEST_F(ReadAmplificationTest, SlowMergeFetchesItsInputsOnce) {
  check_merge(128 * kKibibyte, /*read_count=*/48, 50ms);
}

// The kernel's read-ahead makes such reads for the page cache.
TEST_F(ReadAmplificationTest, MergeWithLargeAndRareReadsFetchesItsInputsOnce) {
  check_merge(kMebibyte, /*read_count=*/8, 350ms);
}

}  // namespace
}  // namespace tetherfs::client

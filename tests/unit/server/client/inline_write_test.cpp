// Files above kMaxInlineBytes that are committed inline, and later compacted into a chunk.
#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "base/units.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// Two passes of compaction, which are 5 s apart.
constexpr runtime::Duration kCompactionDuration = 12s;
constexpr std::size_t kHeaderBytes = 2 * kMaxInlineBytes + 1;

class InlineWriteTest : public testing::Test {
 protected:
  InlineWriteTest() { simulation_.run_for(5s); }

  static ServerOptions make_options() {
    ServerOptions options;
    options.metadata.max_inline_backlog_bytes = 2 * kMaxInlineWriteBytes;
    return options;
  }

  static std::string make_content(std::size_t size) {
    std::string content;
    while (content.size() < size) content += std::to_string(content.size());
    content.resize(size);
    return content;
  }

  ObjectId write_file(const std::string& name, std::size_t size) {
    const Attributes attributes =
        simulation_.run_task(writer_->create_file({}, kRootId, name, {})).value().attributes;
    const auto file = writer_->open_file(attributes, std::nullopt);
    EXPECT_TRUE(simulation_.run_task(file->write({}, 0, make_content(size))));
    EXPECT_TRUE(simulation_.run_task(file->flush({})));
    return attributes.id;
  }

  static Task<Result<void>> write_blocks(File& header_file, File& record_file) {
    EXPECT_TRUE(co_await header_file.write({}, 0, make_content(kHeaderBytes)));
    for (std::size_t index = 1; index < kMaxExtentsPerWrite - 1; ++index)
      EXPECT_TRUE(co_await record_file.write({}, kHeaderBytes + 2 * index, "x"));
    co_return co_await record_file.flush({});
  }

  void expect_content(ObjectId file, std::size_t size) {
    const auto reader = cluster_.create_client();
    const auto content =
        simulation_.run_task(reader->read({}, file, 0, kMebibyte, Via::kDescriptor));
    ASSERT_TRUE(content);
    EXPECT_TRUE(content->data == make_content(size));
  }

  [[nodiscard]] std::uint64_t count_written_chunks() const {
    std::uint64_t chunk_count = 0;
    for (const std::uint32_t server : cluster_.list_running_servers())
      chunk_count += cluster_.get_counter(server, "chunks_written");
    return chunk_count;
  }

  SimulatedCluster cluster_{/*seed=*/1, make_options()};
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  std::unique_ptr<Client> writer_ = cluster_.create_client();
};

TEST_F(InlineWriteTest, FileNeedsAChunkOnlyAboveTheLimit) {
  for (const std::size_t size : {kMaxInlineBytes + 1, kMaxInlineWriteBytes})
    expect_content(write_file(std::to_string(size), size), size);
  EXPECT_EQ(count_written_chunks(), 0);
  expect_content(write_file("large", kMaxInlineWriteBytes + 1), kMaxInlineWriteBytes + 1);
  EXPECT_EQ(count_written_chunks(), 1);
}

TEST_F(InlineWriteTest, FileSurvivesAPowerLossAndIsThenCompacted) {
  const ObjectId file = write_file("file", kMaxInlineWriteBytes);
  const std::vector<std::uint32_t> servers = cluster_.list_running_servers();
  for (const std::uint32_t server : servers) cluster_.stop_server(server);
  for (const std::uint32_t server : servers) cluster_.restart_server(server);
  expect_content(file, kMaxInlineWriteBytes);
  simulation_.run_for(2 * kCompactionDuration);
  EXPECT_EQ(count_written_chunks(), 1);
  expect_content(file, kMaxInlineWriteBytes);
}

TEST_F(InlineWriteTest, ClientUploadsChunksWhileTheBacklogIsFull) {
  write_file("first", kMaxInlineWriteBytes);
  write_file("second", kMaxInlineWriteBytes);
  EXPECT_EQ(count_written_chunks(), 0);
  write_file("third", kMaxInlineWriteBytes);
  EXPECT_EQ(count_written_chunks(), 1);

  simulation_.run_for(kCompactionDuration);
  EXPECT_EQ(count_written_chunks(), 3);
  write_file("fourth", kMaxInlineWriteBytes);
  EXPECT_EQ(count_written_chunks(), 3);
}

TEST_F(InlineWriteTest, BatchCountsEachExtentOfAnInlineRange) {
  const Attributes attributes =
      simulation_.run_task(writer_->create_file({}, kRootId, "file", {})).value().attributes;
  const auto header_file = writer_->open_file(attributes, std::nullopt);
  const auto record_file = writer_->open_file(attributes, std::nullopt);
  // Each change of the File seals a block. The three blocks have kMaxExtentsPerWrite ranges.
  ASSERT_TRUE(simulation_.run_task(record_file->write({}, kHeaderBytes, "x")));
  EXPECT_TRUE(simulation_.run_task(write_blocks(*header_file, *record_file)));
}

// The trash or an open descriptor may keep it for days.
TEST_F(InlineWriteTest, RemovedFileIsCompactedToo) {
  const ObjectId file = write_file("file", kMaxInlineWriteBytes);
  ASSERT_TRUE(simulation_.run_task(writer_->unlink({}, kRootId, "file")));
  simulation_.run_for(kCompactionDuration);
  EXPECT_EQ(count_written_chunks(), 1);
  expect_content(file, kMaxInlineWriteBytes);
}

}  // namespace
}  // namespace tetherfs::server

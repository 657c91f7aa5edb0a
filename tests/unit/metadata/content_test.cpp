#include <algorithm>
#include <random>

#include "base/content_limits.h"
#include "base/namespace_limits.h"
#include "base/units.h"
#include "metadata/state/tables.h"
#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

constexpr auto kSettleTime = std::chrono::minutes(1);

class ContentTest : public PartitionTest {
 protected:
  // Stores `data` inline if it fits, otherwise in a new chunk.
  proto::Request make_write(std::uint64_t offset, const std::string& data) {
    proto::Request request = make_hole(offset, data.size());
    proto::Extent& extent = *request.mutable_mutation()->mutable_write()->mutable_extents(0);
    if (data.size() <= kMaxInlineBytes) {
      extent.set_data(data);
    } else {
      *extent.mutable_slice()->mutable_chunk() = chunk_group_.store_chunk(file_, data);
    }
    return request;
  }

  proto::Request make_hole(std::uint64_t offset, std::uint32_t length) {
    proto::Request request = make_mutation(file_);
    auto& write = *request.mutable_mutation()->mutable_write();
    write.set_object(to_underlying(file_));
    proto::Extent& extent = *write.add_extents();
    extent.set_offset(offset);
    extent.set_length(length);
    return request;
  }

  Reply truncate(std::uint64_t size) {
    proto::Request request = make_mutation(file_);
    request.mutable_mutation()->mutable_set_attributes()->set_object(to_underlying(file_));
    request.mutable_mutation()->mutable_set_attributes()->set_size(size);
    return send(request);
  }

  std::string read_all() {
    std::string content;
    proto::Request request = make_query(file_);
    auto& read = *request.mutable_query()->mutable_read();
    read.set_object(to_underlying(file_));
    read.set_length(UINT64_MAX);
    do {
      const proto::ReadReply reply = send(request).value().query().read();
      content.resize(reply.attributes().size());
      for (const proto::Extent& extent : reply.content().extents()) {
        const std::string& source =
            extent.has_data() ? extent.data()
                              : chunk_group_.chunks.at(extent.slice().chunk().id().counter());
        content.replace(extent.offset(), extent.length(), source, extent.slice().offset(),
                        extent.length());
      }
      read.set_offset(reply.content().end_offset());
    } while (read.offset() < content.size());
    return content;
  }

  // Also collects the chunks that no command committed, as a chunk group does.
  void collect_uncommitted_chunks() {
    for (const auto& [counter, data] : std::map(chunk_group_.chunks)) {
      proto::Request request;
      auto& item = *request.mutable_fence_chunks()->add_items();
      item.set_owner(to_underlying(file_));
      item.mutable_chunk()->set_group(to_underlying(kFirstChunkGroup));
      item.mutable_chunk()->set_counter(counter);
      if (!send(request).value().fence_chunks().is_referenced(0))
        chunk_group_.chunks.erase(counter);
    }
  }

  int count_cells(storage::RowKey row) { return replicas_[0].get_store().count_cells(row); }
  int count_file_cells() {
    return count_cells(
        {kObjectTable, to_underlying(file_) % (std::uint64_t{1} << kDefaultObjectNumberBits)});
  }

  ObjectId file_ = create(make_create(kRootId, "file"));
};

TEST_F(ContentTest, RandomChangesMatchAStringAndLeaveNothingBehind) {
  std::mt19937_64 random(7);
  std::string expected;
  for (int step = 0; step < 400; ++step) {
    const std::size_t offset = random() % (step % 100 < 20 ? 40'000 : 9 * kMebibyte);
    const std::size_t length = 1 + random() % (std::size_t{1} << (random() % 23));
    const std::uint64_t choice = random() % 20;
    if (choice == 0) {
      ASSERT_TRUE(truncate(offset));
      expected.resize(offset);
    } else if (choice == 1) {
      // Ends at a random point of a compaction.
      run_for(std::chrono::milliseconds(10'000 + random() % 5000));
    } else {
      const std::string data(length, choice < 4 ? '\0' : static_cast<char>(1 + step % 250));
      ASSERT_TRUE(send(choice < 4 ? make_hole(offset, length) : make_write(offset, data)));
      expected.resize(std::max(expected.size(), offset + length));
      expected.replace(offset, length, data);
    }
    if (step % 10 == 9) ASSERT_TRUE(read_all() == expected) << "step " << step;
  }
  run_for(kSettleTime);
  EXPECT_GT(get_counter("windows_compacted"), 0);
  EXPECT_EQ(count_cells(kWindowRow), 0);
  EXPECT_TRUE(read_all() == expected);
  EXPECT_EQ(get_attributes(file_).value().allocated_bytes,
            expected.size() - std::ranges::count(expected, '\0'));

  collect_uncommitted_chunks();
  ASSERT_TRUE(send(make_remove(kRootId, "file")));
  run_for(kSettleTime);
  EXPECT_EQ(count_file_cells() + count_cells(kGarbageRow) + count_cells(kTrimRow), 0);
  EXPECT_TRUE(chunk_group_.chunks.empty());
}

TEST_F(ContentTest, SmallAppendsBecomeOneChunk) {
  const std::string line(1000, 'a');
  for (int index = 0; index < 500; ++index) {
    proto::Request request = make_write(0, line);
    request.mutable_mutation()->mutable_write()->set_appends(true);
    start(request);
  }
  run_for(kSettleTime);
  EXPECT_EQ(read_all(), std::string(500'000, 'a'));
  EXPECT_EQ(chunk_group_.chunks.size(), 1);
  EXPECT_EQ(count_file_cells(), 3);  // The record, the extent and the chunk's use count.
}

TEST_F(ContentTest, UnknownFieldsOfARequestDoNotReachTheLog) {
  const std::string marker = "a field of a newer client";
  proto::Request request = make_write(0, "data");
  proto::Extent& extent = *request.mutable_mutation()->mutable_write()->mutable_extents(0);
  extent.GetReflection()->MutableUnknownFields(&extent)->AddLengthDelimited(1000, marker);
  ASSERT_TRUE(send(request));
  EXPECT_NE(replicas_[0].get_last_command().find("data"), std::string::npos);
  EXPECT_EQ(replicas_[0].get_last_command().find(marker), std::string::npos);
}

TEST_F(ContentTest, WriteDuringCompactionIsKept) {
  for (int index = 0; index < 4; ++index) {
    ASSERT_TRUE(send(make_write(index * kMaxInlineBytes, std::string(kMaxInlineBytes, 'a'))));
  }
  ASSERT_TRUE(simulation_.run_until([&] { return !chunk_group_.chunks.empty(); }, kSettleTime));
  ASSERT_TRUE(send(make_write(5, "b")));
  run_for(kSettleTime);
  EXPECT_EQ(read_all().substr(4, 3), "aba");
}

TEST_F(ContentTest, FewSurvivingBytesDoNotKeepAChunk) {
  ASSERT_TRUE(send(make_write(0, std::string(kMaxChunkBytes, 'a'))));
  ASSERT_TRUE(truncate(10));
  run_for(kSettleTime);
  EXPECT_TRUE(chunk_group_.chunks.empty());
  EXPECT_EQ(read_all(), std::string(10, 'a'));
}

TEST_F(ContentTest, GrowthAfterALongTruncationShowsZeros) {
  for (int index = 0; index < 2000; ++index) start(make_write(2 * std::uint64_t(index), "a"));
  ASSERT_TRUE(truncate(1));
  EXPECT_GT(count_file_cells(), 1000);
  ASSERT_TRUE(send(make_write(3999, "b")));
  EXPECT_EQ(read_all(), "a" + std::string(3998, '\0') + "b");
}

TEST_F(ContentTest, CollectedFileIsStaleWhileItsExtentsAreErased) {
  for (int index = 0; index < 2000; ++index) start(make_write(2 * std::uint64_t(index), "a"));
  ASSERT_TRUE(send(make_remove(kRootId, "file")));
  ASSERT_TRUE(simulation_.run_until([&] { return count_file_cells() < 2000; }, kSettleTime));
  EXPECT_TRUE(get_attributes(file_, Via::kDescriptor).has_error(Error::kStale));
  run_for(kSettleTime);
  EXPECT_EQ(count_file_cells(), 0);
}

TEST_F(ContentTest, SlowWriterCannotCommitACollectedChunk) {
  const std::string data(100'000, 'a');
  const proto::Request slow_write = make_write(0, data);
  collect_uncommitted_chunks();
  EXPECT_TRUE(send(slow_write).has_error(Error::kChunkExpired));
  EXPECT_TRUE(send(make_write(0, data)));
  collect_uncommitted_chunks();
  EXPECT_EQ(read_all(), data);
}

TEST_F(ContentTest, WriteBeyondTheSizeLimitIsRefused) {
  EXPECT_TRUE(send(make_write(UINT64_MAX, "a")).has_error(Error::kFileTooLarge));
  ASSERT_TRUE(send(make_write(kMaxFileBytes - 1, "a")));
  proto::Request append = make_write(0, "a");
  append.mutable_mutation()->mutable_write()->set_appends(true);
  EXPECT_TRUE(send(append).has_error(Error::kFileTooLarge));
}

}  // namespace
}  // namespace tetherfs::metadata

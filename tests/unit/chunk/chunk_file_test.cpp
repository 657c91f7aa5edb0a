#include "chunk/files/chunk_file.h"

#include <system_error>

#include <gmock/gmock.h>

#include "chunk_fixture.h"
#include "protocol/chunk_checksum.h"
#include "runtime/descriptor_limit.h"
#include "runtime/disk/posix_disk.h"

namespace tetherfs::chunk {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ChunkKey kKey{.term = 3, .counter = 12};
constexpr std::size_t kLength = 3 * kChunkBlockBytes + 100;

class ChunkFileTest : public testing::Test {
 protected:
  ChunkFileTest() {
    *chunk_.mutable_chunk() = make_chunk_id(kFirstChunkGroup, kKey);
    chunk_.set_data(make_data(kLength));
    chunk_.set_checksum(protocol::compute_data_checksum(chunk_.data()));
  }

  Result<ChunkFileRead> read_range(std::uint32_t offset, std::uint32_t length,
                                   ChunkKey key = kKey) {
    proto::ReadChunkRequest range;
    *range.mutable_chunk() = make_chunk_id(kFirstChunkGroup, key);
    range.set_offset(offset);
    range.set_length(length);
    return read_chunk_file(*directory_, range);
  }

  Result<bool> merge_all_except(std::set<std::size_t> missing_indexes,
                                MergePolicy policy = MergePolicy::kAllowPartial) {
    return merge_into_chunk_file(*directory_,
                                 {chunk_.chunk(), chunk_.data(), std::move(missing_indexes)},
                                 chunk_.checksum(), policy);
  }

  std::unique_ptr<runtime::File> open_file() {
    return directory_->open_file(get_chunk_file_name(kKey));
  }

  simulation::Simulation simulation_;
  simulation::SimulatedDisk disk_{simulation_.get_random()};
  std::unique_ptr<runtime::Disk> directory_ = disk_.open_subdirectory("group");
  proto::StoreChunkRequest chunk_;
};

TEST_F(ChunkFileTest, LackOfDescriptorsIsNotCorruption) {
#if __has_feature(undefined_behavior_sanitizer)
  GTEST_SKIP() << "the sanitizer's check of virtual calls needs a free descriptor";
#endif
  directory_ = runtime::open_posix_disk(testing::TempDir());
  const rlimit exhausted{.rlim_cur = 0, .rlim_max = runtime::raise_descriptor_limit()};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  const Result<ChunkFileRead> read = read_range(0, 1);
  runtime::raise_descriptor_limit();
  EXPECT_TRUE(read.has_error(Error::kUnavailable));
}

TEST_F(ChunkFileTest, PartialFileIsMarkedAndNeverReturnsAMissingBlock) {
  ASSERT_TRUE(merge_all_except({1}));
  EXPECT_THAT(list_chunk_files(*directory_).corruption_markers, ElementsAre(kKey));
  EXPECT_EQ(read_range(0, kLength)->reply.data(), chunk_.data().substr(0, kChunkBlockBytes));
  EXPECT_EQ(read_range(kChunkBlockBytes, 1)->defect, Defect::kCorrupt);
  EXPECT_EQ(read_range(2 * kChunkBlockBytes, 1)->defect, Defect::kNone);
}

TEST_F(ChunkFileTest, PartialFileReplacesNoExistingFile) {
  ASSERT_TRUE(write_chunk_file(*directory_, chunk_));
  ASSERT_TRUE(merge_all_except({1}));
  EXPECT_EQ(read_range(0, kLength)->defect, Defect::kNone);
  EXPECT_THAT(list_chunk_files(*directory_).corruption_markers, IsEmpty());
}

TEST_F(ChunkFileTest, MergeKeepsTheBlocksOfBothCopies) {
  EXPECT_EQ(merge_all_except({0, 1, 3}), false);
  EXPECT_EQ(merge_all_except({1, 2}), false);
  for (const std::size_t index : {0, 2, 3}) {
    EXPECT_EQ(read_range(index * kChunkBlockBytes, 1)->defect, Defect::kNone) << index;
  }
  EXPECT_EQ(merge_all_except({0, 2, 3}, MergePolicy::kRequireComplete), true);
  EXPECT_EQ(read_range(0, kLength)->reply.data(), chunk_.data());
  EXPECT_THAT(list_chunk_files(*directory_).corruption_markers, IsEmpty());
}

TEST_F(ChunkFileTest, RefusedMergeChangesNothing) {
  ASSERT_TRUE(merge_all_except({1, 2}));
  EXPECT_TRUE(merge_all_except({1}, MergePolicy::kRequireComplete).has_error(Error::kCorrupt));
  const std::string expected_block = chunk_.data().substr(0, kChunkBlockBytes);
  chunk_.set_data(make_data(kLength, 1));
  EXPECT_TRUE(merge_all_except({1}).has_error(Error::kCorrupt));     // Blocks 0 and 3 differ.
  EXPECT_TRUE(merge_all_except({0, 3}).has_error(Error::kCorrupt));  // The checksum differs.
  EXPECT_EQ(read_range(0, kLength)->reply.data(), expected_block);
  EXPECT_EQ(read_range(2 * kChunkBlockBytes, 1)->defect, Defect::kCorrupt);
}

TEST_F(ChunkFileTest, ReturnsEveryRangeAroundBlockBoundaries) {
  ASSERT_TRUE(write_chunk_file(*directory_, chunk_));
  const std::vector<std::size_t> offsets = {
      0, 1, kChunkBlockBytes - 1, kChunkBlockBytes, kChunkBlockBytes + 1, kLength - 1, kLength};
  for (const std::size_t begin : offsets) {
    for (const std::size_t end : offsets) {
      if (begin >= end) continue;
      EXPECT_EQ(read_range(begin, end - begin)->reply.data(),
                chunk_.data().substr(begin, end - begin));
    }
  }
  EXPECT_TRUE(read_range(1, kLength).has_error(Error::kInvalidArgument));
  EXPECT_TRUE(read_range(~0U, 2).has_error(Error::kInvalidArgument));
}

TEST_F(ChunkFileTest, CorruptionAffectsOnlyItsBlock) {
  ASSERT_TRUE(write_chunk_file(*directory_, chunk_));
  open_file()->write_at(kChunkHeaderBytes + kChunkBlockBytes + 5, "damage");
  EXPECT_EQ(read_range(10, kLength - 10)->reply.data(),
            chunk_.data().substr(10, kChunkBlockBytes - 10));
  EXPECT_EQ(read_range(10, kLength - 10)->defect, Defect::kCorrupt);
  EXPECT_THAT(read_range(kChunkBlockBytes + 100, 1)->reply.data(), IsEmpty());
  EXPECT_EQ(read_range(2 * kChunkBlockBytes, 500)->defect, Defect::kNone);
}

TEST_F(ChunkFileTest, DetectsAChangeToEachUsedHeaderByte) {
  constexpr std::size_t kUsedBytes = (7 + 4) * sizeof(std::uint64_t);
  for (std::size_t offset = 0; offset < kUsedBytes; ++offset) {
    ASSERT_TRUE(write_chunk_file(*directory_, chunk_));
    std::string byte(1, '\0');
    open_file()->read_at(offset, byte);
    byte[0] ^= 2;
    open_file()->write_at(offset, byte);
    EXPECT_EQ(read_range(0, kLength)->defect, Defect::kCorrupt) << offset;
  }
}

TEST_F(ChunkFileTest, DetectsTruncation) {
  ASSERT_TRUE(write_chunk_file(*directory_, chunk_));
  for (const std::size_t size : {kChunkHeaderBytes + kLength - 1, kChunkHeaderBytes, 10UL}) {
    open_file()->truncate(size);
    EXPECT_EQ(read_range(0, kLength)->defect, Defect::kCorrupt) << size;
  }
}

TEST_F(ChunkFileTest, FileOfAnotherChunkIsCorrupt) {
  ASSERT_TRUE(write_chunk_file(*directory_, chunk_));
  directory_->rename_file(get_chunk_file_name(kKey), get_chunk_file_name(kKey.get_successor()));
  EXPECT_EQ(read_range(0, 1, kKey.get_successor())->defect, Defect::kCorrupt);
  EXPECT_EQ(read_range(0, 1)->defect, Defect::kAbsent);
}

TEST_F(ChunkFileTest, RefusedWriteLeavesNoFile) {
  disk_.set_subdirectories_full(true);
  EXPECT_TRUE(write_chunk_file(*directory_, chunk_).has_error(Error::kNoSpace));
  disk_.set_subdirectories_full(false);
  chunk_.mutable_data()->back() ^= 1;
  EXPECT_TRUE(write_chunk_file(*directory_, chunk_).has_error(Error::kCorrupt));
  EXPECT_THAT(directory_->list_files(), IsEmpty());
}

TEST_F(ChunkFileTest, FailedSyncThrows) {
  disk_.set_sync_failure(true);
  EXPECT_THROW(std::ignore = write_chunk_file(*directory_, chunk_), std::system_error);
}

TEST_F(ChunkFileTest, InterruptedWriteLeavesNoIncompleteChunk) {
  for (std::uint32_t round = 0; round < 50; ++round) {
    disk_.schedule_power_loss(round % 2, [] {});
    ASSERT_TRUE(write_chunk_file(*directory_, chunk_));
    disk_.crash();
    EXPECT_NE(read_range(0, kLength)->defect, Defect::kCorrupt);
    remove_chunk_file(*directory_, kKey);
  }
}

TEST_F(ChunkFileTest, ListIgnoresForeignFiles) {
  for (const char* name : {"3-12", "3-2", "4-0.tmp", "3-12.copy", "03-1", "notes", "5"}) {
    std::ignore = directory_->open_file(name);
  }
  const ChunkFileList list = list_chunk_files(*directory_);
  EXPECT_THAT(list.chunks, ElementsAre(ChunkKey{3, 2}, kKey));
  EXPECT_THAT(list.temporary_files, ElementsAre(ChunkKey{4, 0}));
}

}  // namespace
}  // namespace tetherfs::chunk

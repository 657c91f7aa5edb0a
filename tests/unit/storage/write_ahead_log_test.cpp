#include "storage/log/write_ahead_log.h"

#include <string>
#include <system_error>
#include <vector>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/units.h"
#include "storage/log/log_segment.h"
#include "tetherfs/result.h"
#include "unit/storage/log_server.h"

namespace tetherfs::storage {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr GroupId kGroup{1};
constexpr GroupId kOtherGroup{2};

// A segment holds a header, a checkpoint and six frames of one sector each.
constexpr std::uint64_t kSectorBytes = 512;
constexpr std::uint64_t kFirstFrameOffset = 2 * kSectorBytes;
constexpr LogIndex kFramesPerSegment = 6;
const LogOptions kOptions{
    .segment_bytes = 4 * kKibibyte, .budget_bytes = 8 * kKibibyte, .backlog_bytes = kKibibyte};

LogEntry make_entry(LogIndex index, Term term = 1) {
  return {index, term, 7, fmt::format("payload {} {}", index, term)};
}

std::string get_segment_name(int number) { return fmt::format("wal-{:012}", number); }

class WriteAheadLogTest : public testing::Test, public LogServer {
 protected:
  WriteAheadLogTest() : LogServer(kOptions, 1) { start(); }

  // Writes one frame per entry.
  void append_entries(LogIndex first_index, LogIndex last_index, Term term = 1) {
    for (LogIndex index = first_index; index <= last_index; ++index) {
      const LogEntry entry = make_entry(index, term);
      LogBatch batch;
      batch.append_entry(kGroup, index, term, entry.kind, entry.payload);
      write_durably(batch);
    }
  }

  void compact_entries(LogIndex last_index) {
    LogBatch batch;
    batch.compact_log(kGroup, {last_index, 1});
    write_durably(batch);
  }

  void overwrite_bytes(int segment_number, std::uint64_t offset, std::string_view bytes) {
    disk.open_file(get_segment_name(segment_number))->write_at(offset, bytes);
  }

  // A frame whose sync never returned has no marker after it.
  void erase_sync_marker(std::uint64_t offset) {
    overwrite_bytes(1, offset, std::string(kSectorBytes, '\0'));
  }

  void expect_start_error(int segment_number, const std::string& cause) {
    EXPECT_THAT([&] { start(); },
                ThrowsMessage<SetupError>(
                    AllOf(HasSubstr(get_segment_name(segment_number)), HasSubstr(cause))));
  }

  std::uint64_t count_disk_bytes() {
    std::uint64_t byte_count = 0;
    for (const std::string& name : disk.list_files())
      byte_count += disk.open_file(name)->get_size();
    return byte_count;
  }
};

TEST_F(WriteAheadLogTest, NewGroupHasAnEmptyLog) {
  EXPECT_THAT(log->list_recovered_groups(), IsEmpty());
  EXPECT_EQ(log->take_recovered_log(kGroup), RecoveredLog{});
}

TEST_F(WriteAheadLogTest, AppendAtAnExistingIndexReplacesTheSuffix) {
  append_entries(1, 10);
  append_entries(2, 2, 2);
  const auto expected = ElementsAre(make_entry(1), make_entry(2, 2));
  EXPECT_THAT(read_entries(kGroup, 1, 10), expected);
  restart_after_power_loss();
  EXPECT_THAT(log->take_recovered_log(kGroup).entries, expected);
}

TEST_F(WriteAheadLogTest, ResetKeepsTheHardStateAndRemovalDoesNot) {
  const HardState hard_state{3, 2, "extra"};
  append_entries(1, 3);
  LogBatch batch;
  batch.set_hard_state(kGroup, hard_state);
  batch.set_hard_state(kOtherGroup, hard_state);
  batch.reset_log(kGroup, {100, 3});
  batch.remove_group(kOtherGroup);
  write_durably(batch);

  restart_after_power_loss();
  EXPECT_THAT(log->list_recovered_groups(), ElementsAre(kGroup));
  EXPECT_EQ(log->take_recovered_log(kGroup), (RecoveredLog{hard_state, {100, 3}, {}}));
}

TEST_F(WriteAheadLogTest, ConcurrentBatchesShareOneFrameAndCompleteInOrder) {
  std::vector<LogIndex> completed_indexes;
  for (LogIndex index = 1; index <= 3 * kFramesPerSegment; ++index) {
    LogBatch batch;
    batch.append_entry(kGroup, index, 1, 0, "");
    log->write_batch(batch, process->get_loop(),
                     [&, index] { completed_indexes.push_back(index); });
  }
  write_durably({});
  EXPECT_EQ(completed_indexes.size(), 3 * kFramesPerSegment);
  EXPECT_TRUE(std::ranges::is_sorted(completed_indexes));
  EXPECT_THAT(disk.list_files(), ElementsAre(get_segment_name(1)));
}

TEST_F(WriteAheadLogTest, BacklogEndsWithTheSync) {
  LogBatch batch;
  batch.append_entry(kGroup, 1, 1, 0, std::string(kOptions.backlog_bytes, 'x'));
  log->write_batch(batch, process->get_loop(), [] {});
  EXPECT_TRUE(log->is_backlogged());
  write_durably({});
  EXPECT_FALSE(log->is_backlogged());
}

TEST_F(WriteAheadLogTest, ReadReturnsOnlyLiveEntriesAndAtLeastOne) {
  append_entries(1, 20);
  compact_entries(4);
  EXPECT_THAT(read_entries(kGroup, 4, 20), IsEmpty());
  EXPECT_THAT(read_entries(kGroup, 21, 30), IsEmpty());
  EXPECT_THAT(read_entries(kOtherGroup, 1, 1), IsEmpty());
  EXPECT_THAT(read_entries(kGroup, 5, 20, 0), ElementsAre(make_entry(5)));
  EXPECT_THAT(read_entries(kGroup, 6, 7), ElementsAre(make_entry(6), make_entry(7)));
}

TEST_F(WriteAheadLogTest, CompactionIsRequestedForSegmentsBeyondTheBudget) {
  append_entries(1, 2 * kFramesPerSegment);
  EXPECT_THAT(log->get_compaction_requests(), IsEmpty());
  append_entries(2 * kFramesPerSegment + 1, 2 * kFramesPerSegment + 1);
  EXPECT_THAT(log->get_compaction_requests(),
              ElementsAre(CompactionRequest{kGroup, kFramesPerSegment}));
  compact_entries(kFramesPerSegment);
  EXPECT_THAT(log->get_compaction_requests(), IsEmpty());
}

TEST_F(WriteAheadLogTest, IdleGroupKeepsItsStateWithoutPinningSegments) {
  const RecoveredLog idle_log{{5, 1, "extra"}, {40, 4}, {}};
  LogBatch batch;
  batch.set_hard_state(kOtherGroup, idle_log.hard_state);
  batch.reset_log(kOtherGroup, idle_log.base);
  write_durably(batch);

  for (LogIndex index = 1; index <= 200; ++index) {
    append_entries(index, index);
    for (const CompactionRequest& request : log->get_compaction_requests()) {
      compact_entries(request.index);
    }
  }
  EXPECT_LE(count_disk_bytes(), 2 * kOptions.budget_bytes);
  restart_after_power_loss();
  EXPECT_EQ(log->take_recovered_log(kOtherGroup), idle_log);
}

TEST_F(WriteAheadLogTest, TornLastFrameIsDiscarded) {
  append_entries(1, 2);
  overwrite_bytes(1, kFirstFrameOffset + kSectorBytes + 30, "torn");
  erase_sync_marker(kFirstFrameOffset + 2 * kSectorBytes);
  start();
  EXPECT_THAT(log->take_recovered_log(kGroup).entries, ElementsAre(make_entry(1)));
}

TEST_F(WriteAheadLogTest, LaterWriteCannotCompleteADiscardedFrame) {
  LogBatch batch;
  batch.append_entry(kGroup, 1, 1, 0, std::string(kSectorBytes, 'x'));
  write_durably(batch);
  std::string second_sector(kSectorBytes, '\0');
  disk.open_file(get_segment_name(1))->read_at(kFirstFrameOffset + kSectorBytes, second_sector);
  overwrite_bytes(1, kFirstFrameOffset + kSectorBytes, std::string(kSectorBytes, '\0'));
  erase_sync_marker(kFirstFrameOffset + 2 * kSectorBytes);
  start();

  // The only sector to survive of a new frame with the same payload.
  overwrite_bytes(1, kFirstFrameOffset + kSectorBytes, second_sector);
  start();
  EXPECT_THAT(log->take_recovered_log(kGroup).entries, IsEmpty());
}

TEST_F(WriteAheadLogTest, CorruptionBeforeALaterFrameIsRefused) {
  append_entries(1, 3);
  overwrite_bytes(1, kFirstFrameOffset + kSectorBytes, std::string(kSectorBytes, '\0'));
  expect_start_error(1, "offset 1536");
}

TEST_F(WriteAheadLogTest, CorruptionToTheSyncedLastFrameIsRefused) {
  append_entries(1, 2);
  overwrite_bytes(1, kFirstFrameOffset + kSectorBytes + 30, "damage");
  expect_start_error(1, "offset 1536");
}

TEST_F(WriteAheadLogTest, CorruptionToTheLastFrameIsRefusedAfterARestart) {
  append_entries(1, 2);
  restart_after_power_loss();
  overwrite_bytes(1, kFirstFrameOffset + kSectorBytes + 30, "damage");
  expect_start_error(1, "offset 1536");
}

TEST_F(WriteAheadLogTest, CorruptionAtTheEndOfASealedSegmentIsRefused) {
  append_entries(1, kFramesPerSegment + 1);
  overwrite_bytes(1, kOptions.segment_bytes - kSectorBytes + 30, "damage");
  expect_start_error(1, "offset 3584");
}

TEST_F(WriteAheadLogTest, CorruptCheckpointIsRefused) {
  overwrite_bytes(1, kSectorBytes, "damage");
  expect_start_error(1, "offset 512");
}

TEST_F(WriteAheadLogTest, EmptiedSegmentIsRefused) {
  disk.open_file(get_segment_name(1))->truncate(0);
  expect_start_error(1, "offset 0");
}

TEST_F(WriteAheadLogTest, MissingOldestSegmentIsRefused) {
  append_entries(1, 3 * kFramesPerSegment);
  disk.remove_file(get_segment_name(1));
  expect_start_error(1, "missing");
}

TEST_F(WriteAheadLogTest, MissingMiddleSegmentIsRefused) {
  append_entries(1, 3 * kFramesPerSegment);
  disk.remove_file(get_segment_name(2));
  expect_start_error(2, "missing");
}

TEST_F(WriteAheadLogTest, FrameThatContradictsTheEarlierOnesIsRefused) {
  append_entries(1, 1);
  stop();
  LogSegment segment(disk, get_segment_name(1));
  segment.replay_tail([](ByteRange /*frame*/, proto::WalRecords& /*records*/) {});
  LogBatch batch;
  batch.append_entry(kGroup, 3, 1, 0, "");
  segment.append_frame(batch.get_encoded_records(), kOptions.segment_bytes);
  expect_start_error(1, "leaves no gap");
}

TEST_F(WriteAheadLogTest, SegmentEndFarBeyondTheFileIsRefused) {
  stop();
  proto::WalCheckpoint checkpoint;
  checkpoint.set_segment_number(2);
  checkpoint.set_previous_segment_end(std::uint64_t{1} << 60);
  LogSegment::format_file(disk, get_segment_name(2), 1, checkpoint);
  expect_start_error(1, "fails its checksum");
}

TEST_F(WriteAheadLogTest, CheckpointThatEndsBeforeItsBaseIsRefused) {
  stop();
  proto::WalCheckpoint checkpoint;
  checkpoint.set_segment_number(1);
  checkpoint.add_groups()->set_base_index(1);
  LogSegment::format_file(disk, get_segment_name(1), 1, checkpoint);
  expect_start_error(1, "contradicts itself");
}

TEST_F(WriteAheadLogTest, NewerFormatIsRefused) {
  overwrite_bytes(1, 15, "\2");
  expect_start_error(1, "format version 2");
}

TEST_F(WriteAheadLogTest, ReadOfACorruptEntryEscapesToTheExecutor) {
  append_entries(1, 2);
  overwrite_bytes(1, kFirstFrameOffset + 30, "damage");
  EXPECT_THAT([&] { read_entries(kGroup, 1, 2); },
              ThrowsMessage<std::runtime_error>(HasSubstr("offset 1024")));
}

TEST_F(WriteAheadLogTest, FailedSyncEscapesToTheExecutorAndAcknowledgesNothing) {
  disk.set_sync_failure(true);
  bool is_durable = false;
  LogBatch batch;
  batch.append_entry(kGroup, 1, 1, 0, "");
  log->write_batch(batch, process->get_loop(), [&] { is_durable = true; });
  EXPECT_THROW(simulation.run_for(std::chrono::seconds(1)), std::system_error);
  simulation.run_for(std::chrono::seconds(1));
  EXPECT_FALSE(is_durable);
}

TEST_F(WriteAheadLogTest, GapInTheEntriesStopsTheProcess) {
  EXPECT_DEATH(append_entries(2, 2), "leaves no gap");
}

TEST(WriteAheadLogSizeTest, NewLogIsSmall) {
  LogServer server({}, 1);
  server.start();
  LogBatch batch;
  batch.append_entry(kGroup, 1, 1, 0, "payload");
  server.write_durably(batch);
  EXPECT_LT(server.disk.open_file(get_segment_name(1))->get_size(), 128 * kKibibyte);
}

TEST(LogReadTest, SegmentsAreNotReusedDuringARead) {
  constexpr GroupId kReadGroup{1};
  LogServer server(kOptions, /*seed=*/1);
  server.start();
  simulation::SimulatedExecutor& reader = server.process->create_executor();
  server.log.emplace(server.disk, server.process->create_executor(), kOptions, /*random_seed=*/2,
                     &reader);
  const auto replace_entry = [&](LogIndex index) {
    LogBatch batch;
    batch.append_entry(kReadGroup, index, /*term=*/1, /*kind=*/1, "payload");
    batch.compact_log(kReadGroup, {index - 1, 1});
    server.write_durably(batch);
  };
  replace_entry(1);
  reader.set_paused(true);
  auto entries = server.log->read_entries(server.process->get_loop(), kReadGroup, 1, 1, kMebibyte);
  for (LogIndex index = 2; index < 100; ++index) replace_entry(index);
  reader.set_paused(false);

  ASSERT_TRUE(
      server.simulation.run_until([&] { return entries.await_ready(); }, std::chrono::seconds(1)));
  EXPECT_EQ(entries.await_resume(), std::vector({LogEntry{1, 1, 1, "payload"}}));
}

}  // namespace
}  // namespace tetherfs::storage

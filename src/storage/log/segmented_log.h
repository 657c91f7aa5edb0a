#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/disk/disk.h"
#include "storage/log/log_catalog.h"
#include "storage/log/log_segment.h"
#include "storage/log/log_types.h"
#include "storage/log/write_ahead_log.h"

namespace tetherfs::storage {

// One read of a group's entries. It shares no mutable state with its log, so any thread may run it.
struct LogRead {
  struct Run {
    SegmentNumber segment = 0;
    ByteRange frames;
    LogIndex first_index = 0;
    LogIndex last_index = 0;
  };

  [[nodiscard]] std::vector<LogEntry> read_entries(std::size_t max_bytes) const;

  GroupId group{};
  std::vector<Run> runs;
  std::map<SegmentNumber, LogSegment> segments;
};

// Compares the file of one segment with its checksums, bypassing the page cache. Like a LogRead,
// it may run on any thread.
struct SegmentVerification {
  // Reads the next part of the file. After the last part, returns whether the file is intact.
  [[nodiscard]] std::optional<bool> read_next_part();

  SegmentNumber number = 0;
  LogSegment segment;
  std::unique_ptr<runtime::File> file;  // Null if it cannot be opened.
  std::string bytes;
};

// The files of a WriteAheadLog: consecutively numbered segments, and spare files that were
// segments. Single-threaded and blocking. Failures throw std::runtime_error, and corruption goes to
// report_corruption.
class SegmentedLog {
 public:
  // Replays the segments on `disk`, or creates the first, and makes the result durable.
  SegmentedLog(runtime::Disk& disk, const LogOptions& options, std::uint64_t random_seed);

  [[nodiscard]] std::map<GroupId, RecoveredLog> read_all_logs() const;

  // See WriteAheadLog::read_entries. Its segments are not released before finish_read. One read
  // may be active at a time.
  [[nodiscard]] LogRead start_read(GroupId group, LogIndex first_index, LogIndex last_index);
  void finish_read() { first_read_segment_.reset(); }

  // Writes a serialized proto::WalRecords as one frame. The previous frame must have been synced.
  void append_records(std::string_view encoded_records);
  void sync();
  // Increases with each frame.
  [[nodiscard]] std::uint64_t get_end_position() const;

  // As in LogSegment.
  void write_sync_marker();

  // Returns records that append all entries of some groups again: see
  // WriteAheadLog::request_relocation. Over time it returns at most half of the bytes that are
  // appended.
  [[nodiscard]] LogBatch copy_old_entries(const std::map<GroupId, LogIndex>& base_indexes);

  // Turns segments without live entries into spare files. Every frame must have been synced.
  void release_segments();

  // Returns the verification of the newest segment below `end_number`, if there is one.
  [[nodiscard]] std::optional<SegmentVerification> start_verification(SegmentNumber end_number);
  // Syncs and seals segment `number`, and requests the compaction of all entries up to it. Ignores
  // a segment that has been released, whose file may have been reused during its verification.
  void retire_corrupt_segment(SegmentNumber number);
  [[nodiscard]] bool has_corrupt_segment() const {
    return segments_.begin()->first <= last_corrupt_number_;
  }

  [[nodiscard]] std::vector<CompactionRequest> get_compaction_requests() const;
  [[nodiscard]] bool can_retain_entries() const;
  [[nodiscard]] bool is_disk_full() const { return get_available_bytes_() == 0; }

 private:
  void open_files();
  void replay_segments();
  void add_segment();
  [[nodiscard]] bool needs_spare_file() const;
  [[nodiscard]] LogRead plan_read(GroupId group, LogIndex first_index, LogIndex last_index) const;
  // Returns LogOptions::segment_bytes, or less if the disk is short of space.
  [[nodiscard]] std::size_t get_segment_bytes() const;

  [[nodiscard]] SegmentNumber get_newest_number() const { return segments_.rbegin()->first; }
  [[nodiscard]] LogSegment& get_newest_segment() { return segments_.rbegin()->second; }

  runtime::Disk& disk_;
  const std::size_t segment_bytes_;
  const std::size_t budget_segment_count_;
  const std::uint64_t random_seed_;
  std::function<std::uint64_t()> get_available_bytes_;
  std::uint64_t relocation_debt_bytes_ = 0;  // To be appended before the next relocation.
  std::map<SegmentNumber, LogSegment> segments_;
  std::map<std::string, std::uint64_t> spare_bytes_by_name_;
  std::optional<SegmentNumber> first_read_segment_;
  SegmentNumber last_corrupt_number_ = 0;
  LogCatalog catalog_;
  proto::WalRecords parsed_records_;  // Reused, so that an append allocates nothing per record.
};

// Returns the file name of the segment that contains `position`, a result of get_end_position.
[[nodiscard]] std::string get_segment_name(std::uint64_t position);

}  // namespace tetherfs::storage

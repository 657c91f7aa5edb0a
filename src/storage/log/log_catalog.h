#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "protocol/storage.pb.h"
#include "storage/log/log_segment.h"
#include "storage/log/log_types.h"

namespace tetherfs::storage {

// Counts the segments of a log from 1.
using SegmentNumber = std::uint64_t;

// The state of each group that the log's records add up to, with the locations of its entries
// instead of the entries. Writing and recovery both build it, by the same rules.
class LogCatalog {
 public:
  // Entries that were written before the checkpoint from which the catalog was loaded.
  static constexpr SegmentNumber kUnknownSegment = 0;

  // `frames` hold the entries from `first_index` up to the next run. They may also hold replaced
  // entries, so of several records with one index the last is valid.
  struct Run {
    LogIndex first_index = 0;
    SegmentNumber segment = kUnknownSegment;
    ByteRange frames;
  };

  struct Group {
    HardState hard_state;
    LogPosition base;
    LogIndex last_index = 0;
    std::deque<Run> runs;  // Ascending. Each holds at least one entry after `base`.

    // Returns the last index of `run`, an element of `runs`.
    [[nodiscard]] LogIndex get_last_index(const std::deque<Run>::const_iterator& run) const;
  };

  // Returns false if `checkpoint` repeats a group, or gives one a last index below its base.
  [[nodiscard]] bool load_checkpoint(const proto::WalCheckpoint& checkpoint);
  void save_checkpoint(proto::WalCheckpoint& checkpoint) const;

  // Stops at a record that violates a precondition of LogBatch, and returns the violated rule.
  [[nodiscard]] std::optional<std::string_view> apply_records(const proto::WalRecords& records,
                                                              SegmentNumber segment,
                                                              ByteRange frame);

  [[nodiscard]] const std::map<GroupId, Group>& get_groups() const { return groups_; }

  [[nodiscard]] bool has_entries_up_to(SegmentNumber last_segment) const;
  // Returns each group that has entries in segments up to `last_segment`, with the last of them.
  [[nodiscard]] std::vector<CompactionRequest> find_entries_up_to(SegmentNumber last_segment) const;

 private:
  std::map<GroupId, Group> groups_;
};

}  // namespace tetherfs::storage

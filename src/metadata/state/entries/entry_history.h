#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string_view>

#include <absl/container/node_hash_map.h>

#include "base/ids.h"
#include "metadata/state/entries/undo_log.h"
#include "metadata/state/object.h"

namespace tetherfs::metadata {

struct EntryHistoryOptions {
  // A smaller directory has no history, because one page lists it. Equal on all servers.
  std::uint64_t min_entry_count = 1024;
  // Records have no age limit, because a jump of the clock would evict those that are in use.
  std::size_t max_bytes = std::size_t{64} << 20;  // Per shard.
};

// Undo records for the large directories of a shard's partitions, so that all pages of a listing
// can show one version. Every replica derives them as it applies commands, so a listing continues
// on a new leader. UndoRing stores the newest ones.
class EntryHistory {
 public:
  explicit EntryHistory(EntryHistoryOptions options) : options_(options) {}

  // Call before the entry changes, with `directory` as it is then.
  void record_change(const Object& directory, std::uint64_t cookie, std::string_view name,
                     std::optional<EntryTarget> previous_target);
  // Replaces the history of `directory` unless `version` continues it.
  void add_record(ObjectId directory, std::uint64_t version, UndoRecord record);
  // Call for a new replica of `partition`. An earlier one may have diverged.
  void remove_partition(GroupId partition);

  // Counts the undo records that were ever added.
  [[nodiscard]] std::uint64_t get_added_count() const { return added_count_; }

  [[nodiscard]] bool is_large(const Object& directory) const {
    return directory.size >= options_.min_entry_count;
  }
  // Returns whether the next change to `directory` gets an undo record. A directory that has shrunk
  // keeps its history for the listings that began earlier.
  [[nodiscard]] bool is_recorded(const Object& directory) const {
    return is_large(directory) || directories_.contains(directory.id);
  }
  [[nodiscard]] bool can_restore(const Object& directory, std::uint64_t version) const;

  // Turns `page`, which shows the current entries after `after_cookie`, into those of `version`.
  // Requires can_restore.
  void restore_page(ObjectId directory, std::uint64_t version, std::uint64_t after_cookie,
                    std::uint32_t max_entries, proto::ReadDirectoryReply& page) const;

 private:
  struct QueuedRecord {
    ObjectId directory{};
    std::uint32_t byte_count = 0;
    std::uint64_t version = 0;
  };

  void evict_oldest();

  EntryHistoryOptions options_;
  absl::node_hash_map<ObjectId, UndoLog> directories_;
  std::deque<QueuedRecord> eviction_queue_;
  std::size_t byte_count_ = 0;
  std::uint64_t added_count_ = 0;
};

}  // namespace tetherfs::metadata

#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include <absl/container/node_hash_map.h>

#include "metadata/state/object.h"

namespace tetherfs::metadata {

// The object that a directory entry points to.
struct EntryTarget {
  ObjectId id{};
  ObjectType type = ObjectType::kFile;

  [[nodiscard]] bool is_directory() const { return type == ObjectType::kDirectory; }
};

struct EntryHistoryOptions {
  // A smaller directory has no history, because one page lists it.
  std::uint64_t min_entry_count = 1024;
  std::chrono::nanoseconds max_age = std::chrono::hours(1);
  std::size_t max_bytes = std::size_t{64} << 20;  // Per shard.
};

// Undo records for the large directories of a shard's partitions, so that all pages of a listing
// can show one version. They are in memory only. Every replica derives them as it applies commands,
// so a listing continues on a new leader.
class EntryHistory {
 public:
  explicit EntryHistory(EntryHistoryOptions options) : options_(options) {}

  // Call before the entry changes, with `directory` as it is then.
  void record_change(const Object& directory, std::uint64_t cookie, std::string_view name,
                     std::optional<EntryTarget> previous_target, Timestamp time);

  // Returns whether the next change to `directory` gets an undo record. A directory that has shrunk
  // keeps its history for the listings that began earlier.
  [[nodiscard]] bool is_recorded(const Object& directory) const {
    return directory.size >= options_.min_entry_count || directories_.contains(directory.id);
  }
  [[nodiscard]] bool can_restore(const Object& directory, std::uint64_t version) const;

  // Turns `page`, which shows the current entries after `after_cookie`, into those of `version`.
  // Requires can_restore.
  void restore_page(ObjectId directory, std::uint64_t version, std::uint64_t after_cookie,
                    std::uint32_t max_entries, proto::ReadDirectoryReply& page) const;

 private:
  struct UndoRecord {
    std::string name;
    std::optional<EntryTarget> previous_target;
  };
  // By cookie and by the directory's version before the change.
  using UndoRecords = std::map<std::pair<std::uint64_t, std::uint64_t>, UndoRecord>;

  // Has a record for each version in [oldest_version, next_version).
  struct DirectoryHistory {
    std::uint64_t oldest_version = 0;
    std::uint64_t next_version = 0;
    UndoRecords records;
  };

  struct QueuedRecord {
    ObjectId directory{};
    UndoRecords::iterator record;
    Timestamp time;
  };

  void evict_oldest();

  EntryHistoryOptions options_;
  absl::node_hash_map<ObjectId, DirectoryHistory> directories_;
  std::deque<QueuedRecord> eviction_queue_;
  std::size_t byte_count_ = 0;
};

}  // namespace tetherfs::metadata

#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "mount/tree/dentry_table.h"
#include "runtime/state/saved_table.h"

namespace tetherfs::mount {

// The directory entries that the kernel may use without a LOOKUP, by node. It does no I/O.
//
// A record outlasts its timeout, because a call that has used the entry may still be in progress.
// Sequence numbers order the end of each timeout among the steps of those calls.
class CachedEntries {
 public:
  using Sequence = std::uint64_t;
  static constexpr Sequence kNoEnd = UINT64_MAX;

  struct Record {
    NodeEntry entry;
    // Of the grant that confirms the directory's link and owner. 0 equals none.
    std::uint64_t permissions_version = 0;
    std::chrono::nanoseconds deadline{};  // Of the timeout, on the clock of the kernel's ticks.
    pid_t installing_thread = 0;          // Until it is known to have started the timeout.
    Sequence end_sequence = kNoEnd;       // From then on, each use of `entry` has a LOOKUP.
  };

  [[nodiscard]] Sequence allocate_sequence() { return ++last_sequence_; }

  // The result is valid until the next change.
  [[nodiscard]] const Record* find(fuse_ino_t node) const;
  [[nodiscard]] bool has_timeout(fuse_ino_t node) const {
    const Record* record = find(node);
    return record != nullptr && record->end_sequence == kNoEnd;
  }
  [[nodiscard]] std::size_t get_timeout_count() const { return timeout_count_; }
  // Returns the nodes with a timeout in `parent`. The result is valid until the next change.
  [[nodiscard]] std::span<const fuse_ino_t> get_children(fuse_ino_t parent) const;
  // Returns when a timeout in `parent` has last ended, or 0.
  [[nodiscard]] Sequence get_last_end_sequence(fuse_ino_t parent) const;
  // Returns the nodes that have had a timeout at `entry` after `sequence`.
  [[nodiscard]] std::vector<fuse_ino_t> list_nodes(const NodeEntry& entry, Sequence sequence) const;
  // Returns the nodes whose timeout has a deadline before `time`, and no installing thread.
  [[nodiscard]] std::vector<fuse_ino_t> list_expired_nodes(std::chrono::nanoseconds time) const;

  // Replaces an earlier record of `node`.
  void add_record(fuse_ino_t node, Record record);
  // Call when the installing thread of `node` has started the timeout.
  void finish_installation(fuse_ino_t node, std::chrono::nanoseconds deadline);
  void end_timeout(fuse_ino_t node);
  void remove_record(fuse_ino_t node);
  // Call when the kernel has forgotten `node`.
  void remove_node(fuse_ino_t node);

  // No restored timeout is confirmed, and each gets `deadline`. Returns the restored nodes.
  std::vector<fuse_ino_t> attach_store(runtime::StateStore& store,
                                       std::chrono::nanoseconds deadline);

 private:
  struct Parent {
    std::vector<fuse_ino_t> children;
    Sequence last_end_sequence = 0;
  };

  Sequence last_sequence_ = 0;
  std::size_t timeout_count_ = 0;
  absl::flat_hash_map<fuse_ino_t, Record> records_;
  absl::flat_hash_map<fuse_ino_t, Parent> parents_;
  absl::flat_hash_map<std::pair<fuse_ino_t, std::string>, std::vector<fuse_ino_t>> nodes_by_entry_;
  runtime::SavedTable saved_records_;
};

}  // namespace tetherfs::mount

#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "protocol/raft.pb.h"

namespace tetherfs::raft {

// Returns the size that `entry` counts for in every limit on bytes: about its memory use.
[[nodiscard]] std::size_t get_entry_bytes(const proto::RaftEntry& entry);

// A replica's log as it is known in memory.
//
//   compacted | evicted: only terms are in memory | cached: whole entries |
//         base_index                       first_cached_index        last_index
class Log {
 public:
  // Creates an empty log that follows `base`.
  explicit Log(const proto::SnapshotMetadata& base);

  [[nodiscard]] LogIndex get_base_index() const { return base_index_; }
  [[nodiscard]] LogIndex get_first_cached_index() const { return first_cached_index_; }
  [[nodiscard]] LogIndex get_last_index() const { return first_cached_index_ + cache_.size() - 1; }
  [[nodiscard]] Term get_last_term() const { return term_starts_.rbegin()->second; }

  // `index` is in [base_index, last_index].
  [[nodiscard]] Term get_term(LogIndex index) const;
  [[nodiscard]] bool contains(LogIndex index, Term term) const;
  // Returns the highest index up to `max_index` whose term is at most `max_term`, or some index
  // below base_index if that entry is compacted.
  [[nodiscard]] LogIndex find_last_with_term_at_most(LogIndex max_index, Term max_term) const;

  // `index` is cached. The reference is valid until that entry is truncated or evicted.
  [[nodiscard]] const proto::RaftEntry& get_entry(LogIndex index) const;
  // Returns the size of the entries after `index`, all of which are cached.
  [[nodiscard]] std::uint64_t get_bytes_after(LogIndex index) const;

  // Returns the newest membership, committed or not.
  [[nodiscard]] const proto::Membership& get_membership() const {
    return memberships_.rbegin()->second;
  }
  [[nodiscard]] LogIndex get_membership_index() const { return memberships_.rbegin()->first; }
  // Describes the prefix that ends at `index`, which is in [base_index, last_index].
  [[nodiscard]] proto::SnapshotMetadata describe_prefix(LogIndex index) const;

  // Has no effect if the membership of the base is from an entry.
  void set_initial_membership(const proto::Membership& membership) {
    proto::Membership& oldest = memberships_.begin()->second;
    if (oldest.version() == 0) oldest = membership;
  }
  void append(proto::RaftEntry entry);
  // Removes the entries from `index` on, all of which are cached.
  void truncate_from(LogIndex index);
  // Evicts the oldest entries, none after `max_index`, until at most `max_bytes` are cached.
  void evict(LogIndex max_index, std::uint64_t max_bytes);
  // Advances base_index to `index`.
  void compact(LogIndex index);

 private:
  struct CachedEntry {
    proto::RaftEntry entry;
    std::uint64_t start_offset;  // The value of end_offset_ before the entry was appended.
  };

  LogIndex base_index_;
  LogIndex first_cached_index_;
  std::deque<CachedEntry> cache_;
  std::uint64_t end_offset_ = 0;
  // Both maps are keyed by the index from which a value applies, and cover base_index_.
  absl::btree_map<LogIndex, Term> term_starts_;
  absl::btree_map<LogIndex, proto::Membership> memberships_;
};

}  // namespace tetherfs::raft

#pragma once

#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "vfs/services.h"

namespace tetherfs::vfs {

// Gives each file that stays open a watch, and polls those whose watch is refused or has left the
// size or the pages old. Before Feature::kHeartbeats it polls all, because a watch then reports
// only the changes of the size.
//
// A round examines only the *candidates*: the files that are writable, recently touched or polled,
// and a fixed number of the others in turn.
class SizePoller {
 public:
  explicit SizePoller(Services& services) : services_(services) {}

  // Polls until no file is open. Does nothing if it already polls.
  void start_polling();

 private:
  Task<void> poll_sizes();
  void add_candidates();
  [[nodiscard]] std::vector<InodePointer> list_polled_inodes(std::uint64_t& round);
  Task<void> poll_orphans(std::vector<InodePointer> inodes, runtime::TaskScope& refreshes);
  void compare_size(const InodePointer& inode, const Result<Attributes>& file,
                    runtime::TaskScope& refreshes);
  Task<void> refresh_inode(InodePointer inode, Attributes file);

  Services& services_;
  bool is_polling_ = false;
  absl::btree_map<NodeId, runtime::MonotonicTime> candidates_;  // With their earliest removal.
  NodeId last_swept_node_ = 0;
  absl::flat_hash_set<NodeId> idle_nodes_;
  absl::flat_hash_set<NodeId> refreshing_nodes_;
};

}  // namespace tetherfs::vfs

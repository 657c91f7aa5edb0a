#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "mount/fuse.h"

namespace tetherfs::mount {

// The entry under which the kernel caches each directory node.
//
// The kernel keeps one entry per directory inode, and moves it when a lookup finds the directory
// elsewhere. A move to another parent needs the mount's rename lock. During a rename(2) between two
// directories the caller holds that lock itself, so the lookup would fail with ESTALE, and so would
// every repetition. Such a lookup must return an alias instead.
class DirectoryLocations {
 public:
  using Entry = std::pair<fuse_ino_t, std::string>;  // The parent's node id and the name.

  // Call for each reply that `entry` names the directory `node`.
  void set_entry(fuse_ino_t node, Entry entry);
  void record_rename(const Entry& source, const Entry& target, bool is_exchange);
  void remove_node(fuse_ino_t node);

  [[nodiscard]] bool has_other_parent(fuse_ino_t node, fuse_ino_t parent) const;
  [[nodiscard]] std::optional<fuse_ino_t> find_node(const Entry& entry) const;

 private:
  absl::flat_hash_map<fuse_ino_t, Entry> entries_;
  absl::flat_hash_map<Entry, fuse_ino_t> nodes_;  // The last one to get each entry.
};

// Returns whether `thread`, which waits for an upcall, is in a rename system call. Returns false if
// the daemon may not trace it.
[[nodiscard]] bool is_renaming(pid_t thread);

}  // namespace tetherfs::mount

#pragma once

#include <sys/stat.h>

#include <cstdint>

#include <absl/container/flat_hash_map.h>

#include "mount/fuse.h"
#include "mount/threads/thread_map.h"

namespace tetherfs::mount {

[[nodiscard]] std::size_t hash_attributes(const struct stat& attributes);

// Infers which attributes the kernel's inodes have. The kernel starts a timeout before it stores
// the attributes of that reply, and stat(2) reads them without a lock, so a reply with a timeout
// must not change them.
//
// A caller installs its reply when it next runs, unless the inode has changed since its request.
// Consider the requests that start after the first reply with new attributes. Once one has
// finished, all earlier replies are void. Once another has followed it, the inode has the new
// attributes.
class InstalledAttributes {
 public:
  // Call for each reply, before record_attributes.
  void record_reply(pid_t thread);
  // Returns whether `node` already has the attributes with `hash`, or does not exist yet.
  [[nodiscard]] bool record_attributes(pid_t thread, fuse_ino_t node, std::size_t hash);
  void remove_node(fuse_ino_t node) { inodes_.erase(node); }

 private:
  static constexpr int kRequiredRequestCount = 2;

  // Times are values of `reply_count_`.
  struct Inode {
    std::size_t hash = 0;
    int missing_request_count = 0;
    std::uint64_t min_start_time = 0;  // Of the next request that counts.
  };
  struct Caller {
    std::uint64_t previous_reply_time = 0;  // Precedes the start of the last request.
    std::uint64_t reply_time = 0;
    fuse_ino_t node = 0;  // Whose attributes the last reply had.
  };

  std::uint64_t reply_count_ = 0;
  // The root exists without a reply.
  absl::flat_hash_map<fuse_ino_t, Inode> inodes_{{FUSE_ROOT_ID, Inode{}}};
  ThreadMap<Caller> callers_;
};

}  // namespace tetherfs::mount

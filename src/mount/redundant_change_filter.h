#pragma once

#include <sys/types.h>

#include <chrono>

#include <absl/container/flat_hash_map.h>

#include "runtime/event_loop.h"
#include "tetherfs/types.h"

namespace tetherfs::mount {

// Detects a chmod or chown of a new file to the values that it has, as tar and rsync make. Its only
// effect would be a later change time. As on a local file system, that need not advance within one
// clock tick unless stat(2) has shown it. See journal/mount-mutations.md.
class RedundantChangeFilter {
 public:
  static constexpr std::chrono::milliseconds kChangeTimeGranularity{4};

  explicit RedundantChangeFilter(const runtime::EventLoop& loop) : loop_(loop) {}

  // Call with the replies to a CREATE that has created `file`, and to each SETATTR.
  void record_creation(uid_t caller, const Attributes& file);
  void record_change(const Attributes& file);
  // Call when `file` is released, or its change time may be returned to a caller.
  void remove_file(ObjectId file) { changes_.erase(file); }

  // `file` has the current committed attributes.
  [[nodiscard]] bool is_redundant(uid_t caller, const Attributes& file,
                                  const AttributeChanges& changes) const;

 private:
  struct Change {
    Timestamp change_time;
    runtime::MonotonicTime reply_time;
    uid_t owner = 0;  // Servers are known to take this caller for the owner, despite root squash.
  };

  const runtime::EventLoop& loop_;
  absl::flat_hash_map<ObjectId, Change> changes_;  // The last one of each new, open file.
};

}  // namespace tetherfs::mount

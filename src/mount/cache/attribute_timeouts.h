#pragma once

#include <functional>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "mount/fuse.h"
#include "runtime/lease_time.h"
#include "runtime/timer.h"

namespace tetherfs::mount {

// The directories whose attributes the kernel may use without a GETATTR, each with the end of the
// leases that cover them. A timeout starts when its caller next runs, so no answer relies on its
// end: each is invalidated explicitly.
class AttributeTimeouts {
 public:
  // Must take no lock of the kernel, and must also discard each reply that is not yet applied.
  using Invalidator = std::function<void(fuse_ino_t)>;

  AttributeTimeouts(runtime::EventLoop& loop, Invalidator invalidate_inode)
      : loop_(loop), invalidate_inode_(std::move(invalidate_inode)), timer_(loop) {}

  [[nodiscard]] bool contains(fuse_ino_t node) const { return lease_ends_.contains(node); }

  // Returns the timeout for a reply, or nothing if too little remains before `lease_end`.
  [[nodiscard]] std::optional<runtime::Duration> grant_timeout(fuse_ino_t node,
                                                               runtime::MonotonicTime lease_end);
  void invalidate_node(fuse_ino_t node);
  void invalidate_all();
  // A timer calls it too, but may be late after a pause or a suspension.
  void invalidate_expired_nodes();

 private:
  void lower_earliest_end(const runtime::LeaseTime& lease_end);

  runtime::EventLoop& loop_;
  const Invalidator invalidate_inode_;
  absl::flat_hash_map<fuse_ino_t, runtime::LeaseTime> lease_ends_;
  std::optional<runtime::LeaseTime> earliest_end_;  // Not after any of them.
  runtime::Timer timer_;
};

}  // namespace tetherfs::mount

#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "client/cache/metadata_cache.h"
#include "mount/cache/expiry_guard.h"
#include "mount/node_table.h"
#include "runtime/timer.h"

namespace tetherfs::mount {

// Lets the kernel use granted attributes without a GETATTR, so that a path walk through unchanging
// directories needs no upcall. See journal/kernel-cache.md.
//
// A timeout ends before the lease, unless its reply is written or applied late. It is therefore
// also cancelled, which voids such a reply: before a recall is acknowledged, before the lease ends,
// and by the ExpiryGuard if the daemon cannot run. The ConnectionReaper does that if the daemon
// dies.
class AttributeTimeouts final : private client::CacheObserver {
 public:
  // Stays disabled if there can be no ExpiryGuard.
  AttributeTimeouts(runtime::EventLoop& loop, client::MetadataCache& cache, fuse_session& session,
                    NodeTable& nodes, InvalidationList* invalidations, bool is_enabled);
  AttributeTimeouts(const AttributeTimeouts&) = delete;
  AttributeTimeouts& operator=(const AttributeTimeouts&) = delete;
  ~AttributeTimeouts() override;

  [[nodiscard]] bool is_enabled() const { return guard_ != nullptr; }

  // Returns the timeout, possibly 0, for a reply with the granted attributes of the primary `node`.
  // The kernel must have that inode.
  [[nodiscard]] runtime::Duration start_timeout(fuse_ino_t node,
                                                runtime::MonotonicTime lease_expiry);
  void cancel_timeout(fuse_ino_t node);

  // Makes `thread` send a GETATTR if it visits `node` directly after its present upcall.
  void suspend_timeout(pid_t thread, fuse_ino_t node);
  void record_reply(pid_t thread);

 private:
  struct Slot {
    fuse_ino_t node = 0;
    runtime::MonotonicTime lease_expiry;
  };
  struct Suspension {
    pid_t thread = 0;
    fuse_ino_t node = 0;
    bool has_reply = false;
  };

  void on_item_dropped(protocol::LeaseItem item) override;
  void on_partition_dropped(GroupId partition) override;
  void on_lease_extended(GroupId /*partition*/, runtime::MonotonicTime /*expiry*/) override {}

  // The GETATTR of a directory also checks the dentries above it.
  void cancel_subtree(fuse_ino_t directory);
  void cancel_timeouts(absl::FunctionRef<bool(const Slot&)> predicate);
  void set_earliest_expiry(runtime::MonotonicTime lease_expiry);
  void cancel_expiring_timeouts();

  runtime::EventLoop& loop_;
  client::MetadataCache& cache_;
  fuse_session& session_;
  NodeTable& nodes_;
  InvalidationList* invalidations_;
  std::unique_ptr<ExpiryGuard> guard_;
  std::vector<Slot> slots_;  // Those of `invalidations_`, reused in a ring.
  std::size_t next_slot_ = 0;
  absl::flat_hash_map<fuse_ino_t, std::size_t> slots_by_node_;
  runtime::MonotonicTime earliest_expiry_ = runtime::kNoDeadline;
  std::vector<Suspension> suspensions_;
  runtime::Timer timer_{loop_};
};

}  // namespace tetherfs::mount

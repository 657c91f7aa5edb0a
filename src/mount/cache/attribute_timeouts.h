#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "client/cache/metadata_cache.h"
#include "mount/cache/expiry_guard.h"
#include "mount/cache/timeout_installer.h"
#include "mount/node_table.h"
#include "runtime/timer.h"

namespace tetherfs::mount {

// Lets the kernel use granted attributes without a GETATTR, so that a path walk through unchanging
// directories needs no upcall. See journal/kernel-cache.md.
//
// A timeout ends before the lease, and is cancelled before a recall is acknowledged. A daemon that
// was stopped could write its reply late, but the ExpiryGuard has voided that reply by then.
class AttributeTimeouts final : private client::CacheObserver {
 public:
  // Stays disabled if there can be no ExpiryGuard.
  AttributeTimeouts(runtime::EventLoop& loop, client::MetadataCache& cache, fuse_session& session,
                    NodeTable& nodes, SyscallThreadPool& threads, InvalidationList* invalidations,
                    bool is_enabled);
  AttributeTimeouts(const AttributeTimeouts&) = delete;
  AttributeTimeouts& operator=(const AttributeTimeouts&) = delete;
  ~AttributeTimeouts() override;

  [[nodiscard]] bool is_enabled() const { return guard_ != nullptr; }
  [[nodiscard]] bool is_installer(pid_t thread) const {
    return installer_ && installer_->get_thread() == thread;
  }
  // Call before SyscallThreadPool::stop. No timeout may be started afterwards.
  void stop() { installer_.reset(); }

  // Returns the timeout for a reply to `thread` with the granted attributes of the directory
  // `node`. That is 0 for any thread but the TimeoutInstaller's, which is then asked to repeat the
  // GETATTR.
  [[nodiscard]] runtime::Duration start_timeout(pid_t thread, fuse_ino_t node,
                                                runtime::MonotonicTime lease_expiry);
  void cancel_timeout(fuse_ino_t node);

  // Makes `thread` send a GETATTR for the directory that it visits directly after its present
  // upcall.
  void suspend_timeouts(pid_t thread);
  void record_reply(pid_t thread);

 private:
  struct Slot {
    fuse_ino_t node = 0;
    runtime::MonotonicTime lease_expiry;
  };
  struct Change {
    fuse_ino_t node = 0;
    runtime::MonotonicTime time;
  };
  struct Suspension {
    pid_t thread = 0;
    bool has_reply = false;
  };

  void on_item_dropped(protocol::LeaseItem item) override;
  void on_partition_dropped(GroupId partition) override;
  void on_lease_extended(GroupId /*partition*/, runtime::MonotonicTime /*expiry*/) override {}

  [[nodiscard]] bool is_suspended();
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
  std::unique_ptr<TimeoutInstaller> installer_;
  std::vector<Slot> slots_;  // Those of `invalidations_`, reused in a ring.
  std::size_t next_slot_ = 0;
  absl::flat_hash_map<fuse_ino_t, std::size_t> slots_by_node_;
  runtime::MonotonicTime earliest_expiry_ = runtime::kNoDeadline;
  std::array<Change, 251> recent_changes_{};  // Direct-mapped.
  std::vector<Suspension> suspensions_;
  runtime::Timer timer_{loop_};
};

}  // namespace tetherfs::mount

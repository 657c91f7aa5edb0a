#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "mount/cache/attribute_timeouts.h"
#include "mount/cache/cached_entries.h"
#include "mount/threads/syscall_thread.h"
#include "runtime/lease_time.h"
#include "runtime/task_scope.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::mount {

struct MountState;

// Starts and cancels the kernel's timeouts for the entries of frequently used directories.
//
// A timeout starts when the caller of its LOOKUP next runs, and would then undo a cancellation. So
// only a thread of the daemon gets one. open_by_handle_at(2) cancels it, and takes no lock that a
// waiting caller can hold.
class EntryTimeouts {
 public:
  // A directory is cached after `min_lookup_count` lookups within a few seconds.
  EntryTimeouts(MountState& state, CachedEntries& entries, AttributeTimeouts& attributes,
                int min_lookup_count);

  // Returns the nodes of a predecessor's records.
  std::vector<fuse_ino_t> attach_store(runtime::StateStore& store);
  void remove_node(fuse_ino_t node);

  // Call for each LOOKUP of a caller that finds the primary node of a directory.
  void count_lookup(fuse_ino_t node);
  [[nodiscard]] bool is_installer(pid_t thread) const {
    return installation_ && installation_->thread->get_id() == thread;
  }
  // Returns whether `thread` is looking `node` up to start its timeout.
  [[nodiscard]] bool is_installing(pid_t thread, fuse_ino_t node) const {
    return is_installer(thread) && installation_->node == node;
  }
  // Returns the timeout for the reply to that LOOKUP of `entry` in seconds, which may be 0.
  [[nodiscard]] double grant_timeout(const NodeEntry& entry);

  // Returns the entries in `parent` that no grant confirms. Lowers `*lease_end` to the end of the
  // leases that confirm the others.
  [[nodiscard]] std::vector<fuse_ino_t> list_unconfirmed_nodes(
      fuse_ino_t parent, runtime::MonotonicTime* lease_end = nullptr);
  // Call these when a grant that may confirm the entry of `node` has ended, and when any may have.
  void discard_confirmation(fuse_ino_t node);
  void discard_confirmations() { confirmations_.clear(); }
  // Tries briefly to confirm those. A renewal costs less than installing the entries again.
  Task<void> renew_leases(std::vector<fuse_ino_t> nodes);
  // Returns once none of `nodes` has a timeout. If no path leads to the mount, it uses the
  // descriptors of `caller`.
  Task<void> cancel_timeouts(std::vector<fuse_ino_t> nodes, pid_t caller);

  [[nodiscard]] std::uint64_t get_installation_count() const { return installation_count_; }
  [[nodiscard]] std::uint64_t get_cancellation_count() const { return cancellation_count_; }

 private:
  struct LookupCount {
    runtime::MonotonicTime start_time{};
    int count = 0;
  };
  // A recent check has confirmed all entries in a directory.
  struct Confirmation {
    runtime::LeaseTime expiry{};
    runtime::MonotonicTime lease_end{};
  };
  struct Installation {
    const SyscallThread* thread = nullptr;
    fuse_ino_t node = 0;
    std::optional<NodeEntry> granted_entry{};
  };

  [[nodiscard]] std::vector<fuse_ino_t> take_installable_nodes();
  void end_expired_timeouts();
  Task<void> run_installer();
  Task<void> install_node(SyscallThread& thread, int root, fuse_ino_t node);
  Task<void> wait_for_installation(fuse_ino_t node);
  Task<void> open_handles(std::vector<fuse_ino_t> nodes, pid_t caller);
  void add_timeout(fuse_ino_t node, CachedEntries::Record record);
  void end_timeout(fuse_ino_t node);

  MountState& state_;
  CachedEntries& entries_;
  AttributeTimeouts& attributes_;
  const int min_lookup_count_;
  absl::flat_hash_map<fuse_ino_t, LookupCount> lookup_counts_;
  absl::flat_hash_map<fuse_ino_t, Confirmation> confirmations_;  // By parent.
  std::vector<fuse_ino_t> queued_nodes_;
  std::optional<Installation> installation_;
  std::size_t running_cancellation_count_ = 0;
  std::uint64_t installation_count_ = 0;
  std::uint64_t cancellation_count_ = 0;
  runtime::MonotonicTime next_expiry_check_time_;
  runtime::Notifier node_queued_;
  runtime::Notifier timeout_changed_;
  runtime::TaskScope installer_;
};

}  // namespace tetherfs::mount

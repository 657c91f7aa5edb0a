#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <list>
#include <optional>
#include <queue>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "client/cache/cache_view.h"
#include "mount/cache/entry_refresher.h"
#include "mount/takeover/saved_mount.h"
#include "mount/tree/reconnector.h"

namespace tetherfs::mount {

// Lets the kernel use the names of busy, unchanged directories without a LOOKUP. See
// journal/cached-entries.md.
//
// The kernel sends GETATTR for a directory before it uses any name in it. That reply waits until
// each name there that may have a timeout has the client's grant, or has lost its timeout. So no
// answer depends on how long a reply or a recall takes, and a stopped daemon stops its callers.
//
// A timeout starts when the caller of its LOOKUP next runs. Its end is therefore unbounded, and it
// cannot be cancelled, until that thread is known to have installed the reply.
class EntryCache {
 public:
  using ThreadList = absl::InlinedVector<pid_t, 4>;

  // Keeps an entry from getting a timeout.
  class Exclusion {
   public:
    Exclusion(EntryCache& cache, const NodeEntry& entry)
        : entries_(cache.excluded_entries_), position_(entries_.insert(entries_.end(), entry)) {}
    Exclusion(const Exclusion&) = delete;
    Exclusion& operator=(const Exclusion&) = delete;
    ~Exclusion() { entries_.erase(position_); }

   private:
    std::list<NodeEntry>& entries_;
    const std::list<NodeEntry>::iterator position_;
  };

  // The references must outlive it. It caches nothing without CAP_SYS_ADMIN.
  EntryCache(runtime::EventLoop& loop, fuse_session& session, client::ExtendedClient& client,
             NodeTable& nodes, SyscallThreadPool& threads, const PermissionRefresher& permissions,
             const Reconnector& reconnector, SavedMount& saved);

  // Call before the first upcall.
  void disable_caching() { is_enabled_ = false; }
  void enable_acls() { has_acls_ = true; }

  // Returns the refresher that must answer the upcalls of `thread`, or null for any other caller.
  [[nodiscard]] EntryRefresher* find_refresher(pid_t thread) {
    return refresher_.has_thread(thread) ? &refresher_ : nullptr;
  }

  // Call for each other GETATTR of a directory, and each other LOOKUP.
  void record_upcall(pid_t thread);
  // Call for such a GETATTR if the thread's previous upcall has found `directory`.
  void record_traversal(fuse_ino_t directory);
  // Call with the reply to each other LOOKUP that finds a directory. It may get an entry timeout.
  void add_timeout(pid_t thread, std::uint64_t upcall, const NodeEntry& entry,
                   fuse_entry_param& reply);

  // Before the reply to that GETATTR, await the second unless the first holds.
  [[nodiscard]] bool are_entries_confirmed(fuse_ino_t directory);
  // This and the next two fail with Error::kStale if the refresher waits for a kernel lock.
  Task<Result<void>> confirm_entries(fuse_ino_t directory);
  // Await this under an Exclusion before a mutation of `entry`. A timeout follows its dentry.
  Task<Result<void>> expire_entry(const NodeEntry& entry);
  // Await this in each GETATTR of a DentryWalker.
  Task<Result<void>> expire_entries(const DentryWalker::Changes& changes);

  // A mutation can use a name without a LOOKUP. These tell which.

  // Call after a successful RMDIR or RENAME of `entry`, whose directory lock excludes other
  // mutations.
  void forget_operand(const NodeEntry& entry) {
    last_nodes_.erase(std::pair(entry.parent, entry.name));
  }
  // Returns the last node that got a timeout at `entry`, if that was after `lookup`.
  [[nodiscard]] std::optional<fuse_ino_t> find_operand(const NodeEntry& entry,
                                                       ObservationId lookup) const;
  // Returns whether `directory` has had a timeout since `start`, at another entry than `entry`.
  [[nodiscard]] bool was_cached_elsewhere(ObjectId directory, const NodeEntry& entry,
                                          ObservationId start) const;
  // Returns whether a timeout in `directory` has ended since `start`, and its entry may have
  // changed.
  [[nodiscard]] bool has_lost_entry_since(fuse_ino_t directory, ObservationId start);

  void remove_node(fuse_ino_t node);

  // For a takeover. The first returns null unless `node` may have a timeout.
  [[nodiscard]] const ThreadList* find_installing_threads(fuse_ino_t node) const;
  void restore_timeout(fuse_ino_t node, const NodeEntry& entry,
                       const ThreadList& installing_threads);

 private:
  using Key = std::pair<fuse_ino_t, fuse_ino_t>;  // A parent and its child.

  // Exists while the kernel may have the timeout.
  struct Timeout {
    [[nodiscard]] bool has_ended(runtime::Duration now) const {
      return installing_threads.empty() && end_time < now;
    }

    NodeEntry entry;
    std::uint64_t grant_version = 0;  // No grant has the version 0.
    ThreadList installing_threads{};
    // Of the installed replies, on the clock of the kernel's timeouts.
    runtime::Duration end_time{};
    bool is_expiring = false;
  };
  struct PastTimeout {
    NodeEntry entry;
    ObservationId start{};
    std::optional<ObservationId> end{};
  };
  struct Expiry {
    fuse_ino_t parent = 0;
    ObjectId object{};
    std::uint64_t grant_version = 0;
    ObservationId time{};
  };
  // A reply with a timeout that its caller may be yet to install.
  struct PendingReply {
    Key key;
    runtime::Duration timeout{};
    std::uint64_t upcall = 0;  // 0 for the reply of a predecessor.
    ObservationId time{};
    bool is_watched = false;
  };
  struct Usage {
    std::uint64_t dentry_version = 0;
    std::uint32_t traversal_count = 0;
    runtime::Duration traversal_time{};
    runtime::Duration cancellation_time{};
    runtime::Duration min_caching_time{};
  };

  // Returns the grant that confirms the entry and the inode's permissions.
  [[nodiscard]] std::optional<client::Hit<const client::DirectoryPermissions*>> find_grant(
      client::CacheView& view, fuse_ino_t node, const NodeEntry& entry) const;
  [[nodiscard]] bool is_cacheable(fuse_ino_t node, const NodeEntry& entry);
  Timeout& record_timeout(fuse_ino_t node, const NodeEntry& entry, std::uint64_t grant_version);
  void erase_last_node(const NodeEntry& entry, fuse_ino_t node);
  void record_reply(pid_t thread, PendingReply reply);
  void record_installation(pid_t thread);
  // For a thread that may send no further upcall.
  void watch_thread(pid_t thread);
  Task<void> wait_for_installation(pid_t thread, ObservationId reply_time);

  [[nodiscard]] std::vector<fuse_ino_t> list_cached_nodes(const NodeEntry& entry) const;
  [[nodiscard]] std::vector<fuse_ino_t> list_unconfirmed_nodes(fuse_ino_t directory);
  // The descendants go too, because the refresher cannot reach them below an invalidated dentry.
  Task<Result<void>> expire_subtrees(const std::vector<fuse_ino_t>& nodes);
  Task<Result<void>> expire_timeouts(std::vector<Key> keys);
  void erase_timeout(Key key);
  void erase_ended_timeouts();

  Task<void> maintain_timeouts();
  Task<void> cancel_timeouts();

  runtime::EventLoop& loop_;
  client::ExtendedClient& client_;
  NodeTable& nodes_;
  DentryTable& dentries_;
  SyscallThreadPool& threads_;
  const PermissionRefresher& permissions_;
  const Reconnector& reconnector_;
  SavedMount& saved_;
  const Credentials root_credentials_;
  bool is_enabled_;
  bool has_acls_ = false;
  EntryRefresher refresher_;

  absl::btree_map<Key, Timeout> timeouts_;
  absl::flat_hash_map<fuse_ino_t, PastTimeout> past_timeouts_;  // The last of each node.
  absl::flat_hash_map<std::pair<fuse_ino_t, std::string>, fuse_ino_t> last_nodes_;  // By entry.
  absl::flat_hash_map<pid_t, PendingReply> pending_replies_;
  std::size_t watched_thread_count_ = 0;
  std::deque<Expiry> expiries_;                                     // The latest first.
  std::priority_queue<std::pair<std::size_t, Key>> cancellations_;  // By depth.
  std::list<NodeEntry> excluded_entries_;
  absl::flat_hash_map<fuse_ino_t, Usage> usages_;

  bool is_maintaining_ = false;
  runtime::Notifier cancellation_added_{loop_};
  runtime::Notifier timeouts_changed_{loop_};
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::mount

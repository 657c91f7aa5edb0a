#pragma once

#include <chrono>
#include <cstdint>
#include <list>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "client/cache/cache_view.h"
#include "mount/cache/entry_refresher.h"
#include "mount/tree/reconnector.h"

namespace tetherfs::mount {

// Lets the kernel use the names of busy, unchanged directories without a LOOKUP. See
// journal/cached-entries.md.
//
// The kernel sends GETATTR for a directory before it uses any name in it. That reply waits until
// each name there that may have a timeout has the client's grant, or has lost its timeout. So no
// answer depends on how long a reply or a recall takes, and a stopped daemon stops its callers.
class EntryCache {
 public:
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
             const Reconnector& reconnector);

  // Call before the first upcall.
  void disable_caching() { is_enabled_ = false; }

  // Returns the refresher that must answer the upcalls of `thread`, or null for any other caller.
  [[nodiscard]] EntryRefresher* find_refresher(pid_t thread) {
    return refresher_.has_thread(thread) ? &refresher_ : nullptr;
  }

  // Call for each other GETATTR of a directory, and each other LOOKUP.
  void record_use(fuse_ino_t directory, pid_t thread);
  void record_lookup(const NodeEntry& entry);

  // Before the reply to that GETATTR, await the second unless the first holds.
  [[nodiscard]] bool are_entries_confirmed(fuse_ino_t directory);
  // This and the next two fail with Error::kStale if the refresher waits for a kernel lock.
  Task<Result<void>> confirm_entries(fuse_ino_t directory);
  // Await this under an Exclusion before a mutation of `entry`. A timeout follows its dentry.
  Task<Result<void>> expire_entry(const NodeEntry& entry);
  // Await this in each GETATTR of a DentryWalker.
  Task<Result<void>> expire_all_entries() { return expire_subtrees({FUSE_ROOT_ID}); }

  // A mutation can use a name without a LOOKUP. These tell which.

  // Returns the last node that got a timeout at `entry`, if that was after `lookup`.
  [[nodiscard]] std::optional<fuse_ino_t> find_operand(const NodeEntry& entry,
                                                       ObservationId lookup) const;
  // Returns whether `directory` has had a timeout since `start`, at another entry than `entry`.
  [[nodiscard]] bool was_cached_elsewhere(ObjectId directory, const NodeEntry& entry,
                                          ObservationId start) const;
  [[nodiscard]] bool has_expired_since(ObservationId start) const { return last_expiry_ > start; }

  void remove_node(fuse_ino_t node);

  // For a takeover. The first returns 0 unless `node` may have a timeout.
  [[nodiscard]] pid_t get_refresher_thread(fuse_ino_t node) const;
  void restore_timeout(fuse_ino_t node, pid_t refresher_thread);

 private:
  using Key = std::pair<fuse_ino_t, fuse_ino_t>;  // A parent and its child.

  // Exists while the kernel may have the timeout.
  struct Timeout {
    NodeEntry entry;
    pid_t refresher_thread = 0;
    std::uint64_t grant_version = 0;  // No grant has the version 0.
    // On the clock of the kernel's timeouts. Empty while the refresher may be yet to start it.
    std::optional<runtime::Duration> end_time{};
    bool is_expiring = false;
    bool is_overwritten = false;  // By the reply to a caller, which has no timeout.
  };
  struct PastTimeout {
    NodeEntry entry;
    ObservationId start{};
    std::optional<ObservationId> end{};
  };

  // Returns the version of the grant that confirms the entry and the inode's permissions.
  [[nodiscard]] std::optional<std::uint64_t> find_grant(client::CacheView& view, fuse_ino_t node,
                                                        const NodeEntry& entry) const;
  [[nodiscard]] std::vector<fuse_ino_t> list_unconfirmed_nodes(fuse_ino_t directory);
  // The descendants go too, because the refresher cannot reach them below an invalidated dentry.
  Task<Result<void>> expire_subtrees(std::vector<fuse_ino_t> nodes);
  void add_timeout(fuse_ino_t node, const Timeout& timeout);
  // Call once its refresher has returned.
  void bound_timeout(Key key);
  void erase_timeout(Key key);
  void erase_ended_timeouts();

  Task<void> wait_for_predecessor(Key key, pid_t refresher_thread);
  Task<void> refresh_while_used();
  [[nodiscard]] std::vector<fuse_ino_t> take_busy_nodes();
  [[nodiscard]] std::optional<std::uint64_t> find_cacheable_grant(fuse_ino_t node);
  Task<void> refresh_entry(fuse_ino_t node);
  Task<void> cancel_timeouts();

  runtime::EventLoop& loop_;
  client::ExtendedClient& client_;
  NodeTable& nodes_;
  DentryTable& dentries_;
  const PermissionRefresher& permissions_;
  const Reconnector& reconnector_;
  const Credentials root_credentials_;
  bool is_enabled_;
  EntryRefresher refresher_;

  absl::btree_map<Key, Timeout> timeouts_;
  absl::flat_hash_map<fuse_ino_t, PastTimeout> past_timeouts_;  // The last of each node.
  absl::flat_hash_map<std::pair<fuse_ino_t, std::string>, fuse_ino_t> last_nodes_;  // By entry.
  ObservationId last_expiry_{};
  std::vector<Key> cancellations_;  // The next is last.
  std::list<NodeEntry> excluded_entries_;

  absl::flat_hash_map<fuse_ino_t, std::uint32_t> use_counts_;            // In this period.
  absl::flat_hash_map<fuse_ino_t, std::uint64_t> busy_dentry_versions_;  // After the last one.
  fuse_ino_t paused_directory_ = 0;
  bool is_refreshing_ = false;
  runtime::Notifier cancellation_added_{loop_};
  runtime::Notifier refresher_returned_{loop_};
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::mount

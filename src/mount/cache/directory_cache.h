#pragma once

#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/cache/drop_observer.h"
#include "mount/cache/attribute_timeouts.h"
#include "mount/cache/cached_entries.h"
#include "mount/cache/caller_history.h"
#include "mount/cache/directory_cache_counters.h"
#include "mount/cache/entry_timeouts.h"
#include "mount/cache/start_directories.h"
#include "mount/upcall.h"

namespace tetherfs::mount {

// Lets the kernel cache the entries and attributes of the directories that paths pass through. See
// docs/directory-cache.md.
//
// 1. A start directory gets no attribute timeout, so each walk begins with a GETATTR.
// 2. Before the reply to the GETATTR of a directory, all attributes whose lease has ended are
//    invalidated, and each cached entry in it is confirmed by a grant or cancelled.
// 3. A directory has an attribute timeout only while grants cover its attributes and those entries.
//
// So a grant has covered everything that a walk reads from the kernel's cache, at some instant
// inside its call. A stopped daemon stops its callers at their first GETATTR.
//
// Without attribute timeouts only rule 2 is needed. Start directories are then not tracked, and
// each call counts as a possible rename(2) until that matters.
class DirectoryCache final : client::DropObserver {
 public:
  // The operands of an RMDIR or a RENAME that the kernel may have found without a LOOKUP, or 0.
  // While this exists their entries get no timeout, which would follow a dentry to its new name.
  struct Operands {
    fuse_ino_t source = 0;
    fuse_ino_t target = 0;
    std::shared_ptr<void> reservation{};
  };

  struct Options {
    int min_lookup_count = 0;  // See EntryTimeouts.
    bool caches_attributes = false;
    bool squashes_root = false;
  };

  // Sets MountState::directory_cache until its destruction.
  DirectoryCache(MountState& state, const Options& options);
  DirectoryCache(const DirectoryCache&) = delete;
  DirectoryCache& operator=(const DirectoryCache&) = delete;
  ~DirectoryCache() override;

  // Call after the nodes are restored, and before any upcall. Resets MountState::directory_cache if
  // this daemon can cache nothing and has inherited no timeout.
  void attach_store(runtime::StateStore& store);
  void remove_node(fuse_ino_t node);
  [[nodiscard]] DirectoryCacheCounters get_counters() const;
  [[nodiscard]] bool caches_attributes() const { return caches_attributes_; }

  // Call the first before each reply to the GETATTR of a directory, and await the second if that
  // returns false. Error::kStale makes the kernel repeat the call.
  [[nodiscard]] bool try_admit_walk(const Upcall& upcall);
  Task<Result<void>> admit_walk(Upcall upcall);
  // If true, `node` has no access ACL, and the kernel may cache that.
  [[nodiscard]] bool has_attribute_timeout(fuse_ino_t node);

  // If the first is true, the second must answer the LOOKUP. It changes no dentry, which could
  // detach a mount without a call that asked for it.
  [[nodiscard]] bool is_installer(pid_t thread) const {
    return entry_timeouts_.is_installer(thread);
  }
  Task<Reply> answer_installer(Upcall upcall, NodeEntry entry);
  // Call at the start of each other LOOKUP.
  void start_lookup(const Upcall& upcall, const NodeEntry& entry);
  // Call the first if that has found `directory`, and await the second if it returns true. If the
  // second returns true, the reply must have a new alias.
  [[nodiscard]] bool has_moved(ObjectId directory, const NodeEntry& entry) const;
  Task<bool> prepare_move(Upcall upcall, ObjectId directory);

  // Await this first for each RMDIR, which has no `source`, and each RENAME. Error::kWouldBlock
  // means that an operand is unknown, so the kernel must repeat the call with a LOOKUP of each.
  Task<Result<Operands>> confirm_operands(Upcall upcall, std::optional<NodeEntry> source,
                                          NodeEntry target);

  // Call for each reply. May add a timeout.
  void prepare_reply(const Upcall& upcall, Reply& reply);

 private:
  // An RMDIR or a RENAME in progress.
  struct Mutation {
    std::vector<NodeEntry> entries;
    fuse_ino_t source = 0;
    fuse_ino_t target = 0;
  };

  void record_dropped_item(protocol::LeaseItem item) override;
  void record_closed_session() override;

  [[nodiscard]] bool is_caching_enabled() const;
  [[nodiscard]] bool is_start_directory(fuse_ino_t node) const;
  [[nodiscard]] bool needs_identification(const Upcall& upcall);
  void record_call(const Upcall& upcall, const SystemCall& call);
  [[nodiscard]] bool needs_lookups(const Upcall& upcall) const;
  [[nodiscard]] std::vector<fuse_ino_t> list_unusable_nodes(const Upcall& upcall);
  void finish_admission(const Upcall& upcall);

  void prepare_lookup_reply(const Upcall& upcall, fuse_entry_param* entry);
  void track_start_directory(pid_t thread, const CallerHistory& caller, fuse_ino_t node);
  [[nodiscard]] bool may_install_entry(const NodeEntry& entry);
  [[nodiscard]] std::optional<runtime::Duration> grant_attribute_timeout(
      fuse_ino_t node, const Attributes& attributes);

  [[nodiscard]] std::optional<runtime::MonotonicTime> find_lease_end(fuse_ino_t node);
  [[nodiscard]] bool is_needed_by_rename(fuse_ino_t node);

  void start_call_sweep();
  Task<void> remove_finished_calls();
  Task<void> remove_abandoned_directories();

  MountState& state_;
  const bool caches_attributes_;
  std::optional<std::string> obstacle_;  // Why no timeout is granted.
  StartDirectories starts_;
  CachedEntries entries_;
  AttributeTimeouts attribute_timeouts_;
  EntryTimeouts entry_timeouts_;
  ThreadMap<CallerHistory> callers_;
  absl::flat_hash_set<pid_t> renaming_threads_;             // Their calls may have ended.
  absl::flat_hash_set<fuse_ino_t> unneeded_nodes_;          // See is_needed_by_rename.
  absl::flat_hash_map<std::uint64_t, Mutation> mutations_;  // By upcall.
  runtime::SavedTable saved_mutations_;
  // The working directories that would otherwise have had an attribute timeout since the last scan.
  absl::flat_hash_set<fuse_ino_t> refused_directories_;
  DirectoryCacheCounters counters_;
  runtime::TaskScope call_sweep_;
  runtime::TaskScope directory_scan_;
};

}  // namespace tetherfs::mount

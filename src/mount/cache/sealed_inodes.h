#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <utility>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "client/extended_client.h"
#include "mount/data/worker_pool.h"
#include "mount/node_table.h"
#include "mount/reply.h"
#include "runtime/task_scope.h"

namespace tetherfs::mount {

// Lets the kernel keep what cannot change: the entries of sealed directories, and the attributes
// and listings of *interior* nodes. Those have their only name in a sealed directory, or are a
// sealed root. No answer depends on when a timeout starts or ends. See journal/sealed-trees.md.
class SealedInodes {
 public:
  // The references must outlive it.
  SealedInodes(runtime::EventLoop& loop, fuse_session& session, client::ExtendedClient& client,
               const NodeTable& nodes, WorkerPool& workers);

  // Call before the first upcall.
  void disable_caching() { is_enabled_ = false; }
  void enable_acls() { has_acls_ = true; }

  [[nodiscard]] bool is_sealed(fuse_ino_t node) const { return inodes_.contains(node); }
  [[nodiscard]] bool is_interior(fuse_ino_t node) const {
    return is_sealed(node) && inodes_.at(node).is_interior;
  }

  // The kernel then sends no GETATTR for an interior directory, so the EntryCache must just have
  // confirmed it. The parent of `entry` must have been sealed before the lookup.
  void record_directory(fuse_ino_t node, const Attributes& directory);
  void record_entry(const NodeEntry& entry, const Attributes& object, fuse_entry_param& reply);
  [[nodiscard]] static Reply make_absence_reply();

  // Adds an attribute timeout to a reply that has the final attributes of an interior node. `node`
  // is that of the upcall.
  void add_timeout(fuse_ino_t node, Reply& reply) const;

  void remove_node(fuse_ino_t node);
  // After a takeover. Its attributes get a timeout again from its next lookup on.
  void restore_inode(fuse_ino_t node, bool is_interior) { add_inode(node, {}, is_interior); }

 private:
  struct Inode {
    bool is_interior = false;
    // The rules for mutable files may replace these two in a reply.
    std::uint64_t size = 0;
    std::uint64_t link_count = 0;
  };

  void add_inode(fuse_ino_t node, const Attributes& object, bool is_interior);
  [[nodiscard]] bool is_final(fuse_ino_t node, std::uint64_t size, std::uint64_t link_count) const;
  // A forced recovery can lose a seal.
  Task<void> watch_for_recovery();
  void invalidate_inodes();

  runtime::EventLoop& loop_;
  fuse_session& session_;
  client::ExtendedClient& client_;
  const NodeTable& nodes_;
  WorkerPool& workers_;
  bool is_enabled_ = true;
  bool has_acls_ = false;
  absl::flat_hash_map<fuse_ino_t, Inode> inodes_;
  // The names with a timeout in the top directory of each tree.
  absl::btree_set<std::pair<fuse_ino_t, std::string>> top_entries_;
  runtime::TaskScope watcher_;
};

}  // namespace tetherfs::mount

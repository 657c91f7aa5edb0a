#pragma once

#include <optional>

#include "client/extended_client.h"
#include "mount/node_table.h"
#include "mount/reply.h"
#include "runtime/task_scope.h"

namespace tetherfs::mount {

// Lets the kernel cache names and attributes on a mount whose root was sealed before its first use.
// No directory moves on such a mount, so no GETATTR is needed to correct a dentry. No answer
// depends on when a timeout starts or ends. See journal/sealed-trees.md.
class SealedInodes {
 public:
  // The references must outlive it.
  SealedInodes(runtime::EventLoop& loop, client::ExtendedClient& client, NodeTable& nodes)
      : loop_(loop), client_(client), nodes_(nodes) {}

  // Call before each reply to a GETATTR of the root. Only the first call has an effect.
  void record_root(bool is_sealed);
  [[nodiscard]] bool is_caching_enabled() const { return is_caching_enabled_.value_or(false); }

  // For the LOOKUP of a name in a sealed directory, if is_caching_enabled.
  static void add_entry_timeout(fuse_entry_param& reply);
  [[nodiscard]] static Reply make_absence_reply();

  // Adds an attribute timeout to a reply whose attributes cannot change. `node` is that of the
  // upcall.
  void add_timeout(fuse_ino_t node, Reply& reply) const;

 private:
  [[nodiscard]] bool has_final_attributes(const struct stat& file) const;
  // A forced recovery can lose a seal.
  Task<void> watch_for_recovery();
  // The servers free the objects of a removed tree without recalling their grants.
  Task<void> watch_for_removal();

  runtime::EventLoop& loop_;
  client::ExtendedClient& client_;
  NodeTable& nodes_;
  std::optional<bool> is_caching_enabled_;
  runtime::TaskScope watcher_;
};

}  // namespace tetherfs::mount

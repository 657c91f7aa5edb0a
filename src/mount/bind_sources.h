#pragma once

#include <absl/container/btree_set.h>

#include "client/extended_client.h"
#include "mount/threads/syscall_thread.h"

namespace tetherfs::mount {

// Retains the objects that are the root of a bind mount, as a descriptor would, so that they stay
// usable after their last name is removed. The kernel sends no upcall for a bind mount, so this
// reads the mount table of each mount namespace that has a process in /proc.
class BindSources {
 public:
  BindSources(runtime::EventLoop& loop, client::ExtendedClient& client, SyscallThreadPool& threads)
      : loop_(loop), client_(client), threads_(threads) {}

  [[nodiscard]] bool contains(ObjectId object) const { return objects_.contains(object); }
  // Afterwards `contains` is true for the source of each earlier bind mount.
  Task<void> refresh();
  // Runs until it is cancelled. Finds each source before it could be collected.
  Task<void> refresh_periodically();

 private:
  runtime::EventLoop& loop_;
  client::ExtendedClient& client_;
  SyscallThreadPool& threads_;
  absl::btree_set<ObjectId> objects_;
  std::uint64_t started_count_ = 0;
  std::uint64_t applied_number_ = 0;  // Of the refresh that gave `objects_`.
};

}  // namespace tetherfs::mount

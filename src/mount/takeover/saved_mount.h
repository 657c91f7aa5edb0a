#pragma once

#include <cstdint>
#include <vector>

#include "mount/fuse.h"
#include "mount/reply.h"
#include "mount/takeover/predecessors.h"
#include "mount/takeover/upcall_log.h"
#include "runtime/state/saved_table.h"
#include "tetherfs/task.h"

namespace tetherfs::mount {

struct MountState;
class Upcall;

// Keeps in a StateStore what a successor needs to continue a MountState. The kernel learns
// something only from a reply or a notification, so each of those is preceded by a commit with the
// state that it concerns. See docs/takeover.md.
class SavedMount {
 public:
  explicit SavedMount(MountState& state) : state_(state) {}

  // Call before the client is used. `store` must outlive the MountState and its client.
  void attach_store(runtime::StateStore& store);
  // Await this before any upcall is served. Only a successor waits for the servers.
  Task<void> recover();
  // Removes outdated records and releases their memory, until it is cancelled.
  Task<void> clean_up_periodically();

  [[nodiscard]] UpcallLog& get_upcalls() { return upcalls_; }
  [[nodiscard]] Predecessors& get_predecessors() { return predecessors_; }

  // Must be the last step before `reply` is sent.
  void prepare_reply(const Upcall& upcall, const Reply& reply);
  void remove_answered_upcalls();
  // Removes `descriptor` from the DescriptorTable and the FileSystem. See FileSystem::release.
  void release_descriptor(std::uint64_t descriptor);

 private:
  Task<void> attach_nodes();
  void attach_threads();
  // Returns those that the kernel has released.
  [[nodiscard]] std::vector<std::uint64_t> attach_descriptors();
  void attach_locks();
  // For an upcall whose arguments start with fuse_file_info::fh.
  [[nodiscard]] std::uint64_t get_descriptor(const Upcall& upcall) const;

  MountState& state_;
  runtime::StateStore* store_ = nullptr;
  runtime::MonotonicTime predecessor_contact_time_{};
  UpcallLog upcalls_;
  Predecessors predecessors_;
  std::uint64_t opening_upcall_ = 0;  // That of the descriptor which the next commit saves.
  runtime::SavedTable descriptors_;
  runtime::SavedTable listings_;
  runtime::SavedTable lock_owners_;
  runtime::SavedTable threads_;
};

}  // namespace tetherfs::mount

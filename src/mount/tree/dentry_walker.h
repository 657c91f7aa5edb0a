#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "client/notifier.h"
#include "mount/node_table.h"
#include "mount/threads/syscall_thread.h"
#include "tetherfs/client.h"

namespace tetherfs::mount {

// Puts `node` at `target`, where `observation` found its object.
struct DentryMove {
  fuse_ino_t node = 0;
  ObjectId object{};
  NodeEntry target;
  ObservationId observation{};
};

// What the upcalls that wait for a DentryWalker allow it to do.
struct WalkerControl {
  // Makes every move and every unhash_node fail that has not yet changed a dentry.
  bool is_cancelled = false;
  // The number of held callers whose system call starts in the node. Only for them may it take the
  // entry from another node of its directory, in which getcwd(2) then fails.
  int takeover_count = 0;
  // A caller through whose descriptors the root is opened if no path leads to it, or 0.
  pid_t caller = 0;
  // Walks in a clone of the mount, which has no mounts inside. Needs CAP_SYS_ADMIN.
  bool uses_mount_clone = false;
  // No upcall has started the work.
  bool is_background = false;
};

// Changes the kernel's dentry tree, and nothing on the servers. FUSE has no notification for that,
// so a SyscallThread makes lookups and renames on the mount, and this class answers their upcalls
// from the DentryTable.
//
// A walker can be delayed for any time, so each answer checks again that it changes no dentry that
// a newer observation has confirmed, and reserves those that it changes with Dentry::mover.
//
// Functions that return an int return 0 or an errno value. EINTR means that the table changed.
class DentryWalker {
 public:
  struct LookupAnswer {
    fuse_ino_t node = 0;
    Attributes attributes;
  };

  // Notifies `move_finished` whenever it resets a Dentry::mover.
  DentryWalker(Client& client, NodeTable& nodes, SyscallThreadPool& threads,
               SyscallThreadPool::Handle thread, client::Notifier& move_finished,
               const WalkerControl& control);

  [[nodiscard]] pid_t get_thread() const { return thread_->get_id(); }
  [[nodiscard]] bool is_waiting_for_lock() const;

  // Moves a dentry with a lookup. Between two parents that fails with ESTALE unless the mount's
  // rename lock and the old parent's lock are free.
  Task<int> move_by_lookup(DentryMove move);
  // Waits for those locks, and for an exclusive lock of the new parent.
  Task<int> move_by_rename(DentryMove move);
  // Unhashes `node` without a lock. The kernel then forgets it, unless it is in use.
  // Fails with EBUSY if that would detach a mount.
  Task<int> unhash_node(fuse_ino_t node);
  // Returns whether `move` needs a takeover that WalkerControl does not allow.
  [[nodiscard]] bool is_takeover_refused(const DentryMove& move) const;
  // Returns whether `move` needs a takeover that would make the kernel detach a mount, or that an
  // entry timeout would prevent.
  Task<bool> must_keep_other_node(DentryMove move);
  // If `move` is background work and would detach a mount in another directory that still exists,
  // returns the move that gives that directory its temporary name.
  Task<std::optional<DentryMove>> find_prerequisite_move(DentryMove move);
  Task<void> close_descriptors();

  // These answer the thread's upcalls. Error::kInterrupted stands for EINTR, after which the
  // kernel keeps a cached dentry.
  Task<Result<LookupAnswer>> answer_lookup(NodeEntry entry);
  Task<Result<Attributes>> answer_get_attributes(ObjectId directory);
  Result<void> answer_rename();

 private:
  // The results of the system call in progress.
  struct Script {
    std::optional<DentryMove> lookup;
    std::uint64_t version = 0;  // Of the dentry of `lookup`, if it has one.
    std::optional<NodeEntry> absent_entry;
    std::optional<DentryMove> rename;
    std::optional<DentryMove> started_move;
    bool has_answered = false;
    ObservationId last_answer{};  // Or the start of the call.
    DentryTable::NodeList replaced_nodes{};
  };

  Task<bool> contains_mount(NodeEntry entry);
  Task<int> open_root();
  // These two make `descriptor_` refer to a node.
  Task<int> open_node(fuse_ino_t node);
  Task<int> open_child(DentryMove move);

  // Returns the lookup that finds `node` under its present parent.
  [[nodiscard]] std::optional<DentryMove> make_stationary_move(fuse_ino_t node);
  [[nodiscard]] bool is_takeover(const DentryMove& move) const;
  [[nodiscard]] bool is_permitted(const DentryMove& move);
  [[nodiscard]] std::uint64_t get_version(fuse_ino_t node);
  // Returns whether the dentry that the thread may have found at `entry` is still there.
  [[nodiscard]] bool is_entry_stable(const NodeEntry& entry);
  void replace_entry(const NodeEntry& entry);
  void start_move(const DentryMove& move);
  Task<void> wait_for_mover(fuse_ino_t node);
  // `function` returns a negated errno value on failure, and so does this.
  Task<int> run_script(Script script, SyscallThread::Function function);

  Client& client_;
  NodeTable& nodes_;
  DentryTable& dentries_;
  SyscallThreadPool& threads_;
  SyscallThreadPool::Handle thread_;
  client::Notifier& move_finished_;
  const WalkerControl& control_;
  // These two are in the table of `thread_`.
  int root_descriptor_ = -1;
  int descriptor_ = -1;
  fuse_ino_t open_node_ = 0;
  const SyscallThread* awaited_mover_ = nullptr;
  Script script_;
};

}  // namespace tetherfs::mount

#pragma once

#include <chrono>
#include <memory>
#include <optional>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include "client/extended_client.h"
#include "mount/tree/dentry_walker.h"
#include "runtime/task_scope.h"

namespace tetherfs::mount {

// Makes the kernel's dentry tree follow other clients' renames of directories, while the upcall
// that revealed the difference is held. See journal/dentry-tree.md.
//
// The caller of that upcall may hold a kernel lock that the move needs. Each wait therefore limits
// the time for which the move is blocked by a lock. Waits for servers and processors do not count.
class Reconnector {
 public:
  enum class Takeover : std::uint8_t { kRefused, kAllowed };

  // For a caller that is likely to hold a lock, or whose result does not depend on the move.
  static constexpr std::chrono::milliseconds kShortLockTimeout{10};
  static constexpr std::chrono::milliseconds kLongLockTimeout{1000};

  Reconnector(runtime::EventLoop& loop, client::ExtendedClient& client, NodeTable& nodes,
              SyscallThreadPool& threads);

  // Returns the walker that must answer the upcalls of `thread`, or null for any other caller.
  [[nodiscard]] DentryWalker* find_walker(pid_t thread) const;
  [[nodiscard]] bool has_walkers() const { return !walkers_.empty(); }

  // Returns the node of the root directory of `caller`, or 0 if it is unknown or not on the mount.
  [[nodiscard]] fuse_ino_t read_caller_root(pid_t caller) const;

  // Gives `node` and its ancestors the entries that their directories had at some time during the
  // call. Returns false on failure, or after `lock_timeout`, in which case the work continues.
  // With Takeover::kAllowed, and only until it returns, it may unhash other nodes of them.
  // See WalkerControl for `caller`.
  Task<bool> reconnect_node(fuse_ino_t node, runtime::Duration lock_timeout,
                            Takeover takeover = Takeover::kRefused, pid_t caller = 0);
  // Like reconnect_node for the node of a file handle, but waits much longer while it has no entry.
  // Returns whether it has one.
  Task<bool> connect_handle(fuse_ino_t node, pid_t caller);
  // Starts that work, with Takeover::kRefused. It detaches mounts only in removed directories.
  void reconnect_in_background(fuse_ino_t node) {
    if (!reconnections_.contains(node)) start_reconnection(node)->control.is_background = true;
  }
  // Makes getcwd(2) fail in `node`, whose directory was removed, unless it contains a mount.
  void unhash_in_background(fuse_ino_t node) {
    start_job([node](DentryWalker& walker) { return walker.unhash_node(node); });
  }
  // Starts a reconnection if `node` still has its temporary name. Call when the LOOKUP of
  // prepare_lookup ends.
  void finish_lookup(fuse_ino_t node);

  // Call while a LOOKUP of `move.target` is held. Tries to give `move.node` that parent, or else to
  // make the kernel forget it. The reply can then use the node without risking ESTALE or ELOOP.
  // Returns false if a lock prevented the first and the node is in use.
  Task<bool> prepare_lookup(DentryMove move);

  // Ends all work. No upcall may be in progress or be served afterwards.
  void stop() { tasks_.cancel_all(); }

 private:
  struct Job {
    ObservationId start{};
    WalkerControl control;
    std::optional<DentryWalker> walker;
    absl::flat_hash_set<fuse_ino_t> renamed_nodes;  // Those of its prerequisite moves.
    bool is_backing_off = false;
    std::optional<int> error;  // Set at the end, to 0 on success.
  };
  using JobPointer = std::shared_ptr<Job>;
  using Attempt = absl::AnyInvocable<Task<int>(DentryWalker&)>;

  // Returns the job in progress for `node`, or a new one.
  JobPointer start_reconnection(fuse_ino_t node, pid_t caller = 0);
  JobPointer start_job(Attempt attempt, pid_t caller = 0);
  Task<void> run_job(JobPointer job, Attempt attempt);
  // Waits until `job` has ended or `is_done` holds, and subtracts the time for which it was blocked
  // from `lock_timeout`. Returns false if that is used up.
  Task<bool> wait_for_job(JobPointer job, runtime::Duration& lock_timeout,
                          absl::FunctionRef<bool()> is_done);
  // Returns the node of `directory` that gets `entry` on the path to `node`.
  fuse_ino_t choose_ancestor(fuse_ino_t node, ObjectId directory, const NodeEntry& entry,
                             fuse_ino_t caller_root);
  Task<int> try_reconnect(DentryWalker& walker, fuse_ino_t node, fuse_ino_t caller_root);

  runtime::EventLoop& loop_;
  client::ExtendedClient& client_;
  NodeTable& nodes_;
  DentryTable& dentries_;
  SyscallThreadPool& threads_;
  client::Notifier progress_{loop_};
  absl::flat_hash_map<pid_t, DentryWalker*> walkers_;
  absl::flat_hash_map<fuse_ino_t, JobPointer> reconnections_;  // Those in progress.
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::mount

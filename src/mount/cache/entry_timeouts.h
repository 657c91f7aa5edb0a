#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "client/extended_client.h"
#include "client/notifier.h"
#include "mount/node_table.h"
#include "mount/threads/thread_progress.h"
#include "runtime/task_scope.h"
#include "runtime/timer.h"

namespace tetherfs::mount {

// The timeout of a name starts at the first value, and doubles while the name stays in use.
inline constexpr std::chrono::milliseconds kMinEntryTimeout{20};
inline constexpr std::chrono::milliseconds kMaxEntryTimeout{320};

// Lets the kernel use the names of frequently visited subdirectories without a LOOKUP, and never an
// outdated one. See journal/kernel-cache.md.
//
// The kernel still sends GETATTR for a directory before it uses a name in it. That reply is held
// until each name whose timeout may be running is known to be current or has expired. A daemon that
// is stopped or cut off sends no reply, so this needs no deadline, and recalls never wait for it.
//
// A timeout starts when the caller next runs, which may be arbitrarily late, and moves with its
// dentry. It is therefore counted per node, from when the caller is known to have run.
class EntryTimeouts {
 public:
  EntryTimeouts(runtime::EventLoop& loop, client::ExtendedClient& client, NodeTable& nodes,
                bool is_enabled);

  // While an upcall waits for a timeout, `handler` tries to make the kernel end it early, and
  // returns whether it did.
  void set_expiry_handler(std::function<Task<bool>(fuse_ino_t)> handler) {
    expiry_handler_ = std::move(handler);
  }

  // Call for a LOOKUP that found the directory `node` at the entry where it was hashed. Returns
  // the timeout of the reply, possibly 0.
  [[nodiscard]] runtime::Duration start_timeout(pid_t thread, fuse_ino_t node);
  // Call for each reply. If it returns true, write the reply before the event loop continues.
  [[nodiscard]] bool record_reply(pid_t thread);
  // Call for each LOOKUP and GETATTR, which shows that `thread` has applied its last reply.
  void record_progress(pid_t thread);

  // Call before the reply to a GETATTR of `parent`. If the first returns false, await the second.
  [[nodiscard]] bool try_validate_children(fuse_ino_t parent);
  Task<void> validate_children(fuse_ino_t parent);

  [[nodiscard]] bool has_timeout(fuse_ino_t node) const;
  // `node` gets no new timeout until the result is destroyed.
  [[nodiscard]] auto suspend_timeouts(fuse_ino_t node) {
    ++suspension_counts_[node];
    return absl::MakeCleanup([this, node] {
      if (--suspension_counts_[node] == 0) suspension_counts_.erase(node);
    });
  }
  Task<void> wait_for_expiry(fuse_ino_t node);
  // Call when the kernel has forgotten `node`, or has reset its timeout.
  void record_expiry(fuse_ino_t node);

  // Call before the reply that makes `thread` unhash or move the dentry at `entry`.
  void record_removal(pid_t thread, const NodeEntry& entry);
  // Call once the DentryTable has the new entry of a node with a timeout.
  void record_move(fuse_ino_t node);

 private:
  // Advances with the kernel's ticks, in which timeouts are counted.
  using TickTime = std::chrono::nanoseconds;

  struct Timeout {
    TickTime expiry{};
    int pending_count = 0;  // Of callers that may be yet to start it again.
    TickTime next_handler_time{};
  };
  struct Child {
    std::uint64_t id = 0;
    std::string name;
    ObjectId object{};
    fuse_ino_t node = 0;
    pid_t remover = 0;
  };
  struct Directory {
    std::vector<Child> children;
    Credentials owner;
    // Of the directory's cached attributes when all children were current.
    std::optional<std::uint64_t> validated_version;
  };
  // A thread that may be yet to apply its reply.
  struct Caller {
    fuse_ino_t started_node = 0;
    runtime::Duration timeout{};
    absl::InlinedVector<fuse_ino_t, 2> removal_parents;
    bool has_reply = false;
    std::optional<ThreadProgress> progress;
  };

  [[nodiscard]] static TickTime get_tick_time();
  Directory& add_child(fuse_ino_t node);
  [[nodiscard]] bool has_child(fuse_ino_t parent, std::uint64_t id) const;
  // `condition` must not hold once the timeout of `node` has ended.
  Task<void> wait_while(fuse_ino_t node, absl::FunctionRef<bool()> condition);
  Task<void> run_expiry_handler(fuse_ino_t node);
  void poll_callers();
  void remove_expired_records();

  runtime::EventLoop& loop_;
  client::ExtendedClient& client_;
  NodeTable& nodes_;
  const bool is_enabled_;
  const TickTime rounding_;
  std::function<Task<bool>(fuse_ino_t)> expiry_handler_;
  std::uint64_t last_child_id_ = 0;
  absl::flat_hash_map<fuse_ino_t, Timeout> timeouts_;
  absl::flat_hash_map<fuse_ino_t, int> suspension_counts_;
  absl::flat_hash_map<fuse_ino_t, Directory> directories_;
  absl::flat_hash_map<pid_t, Caller> callers_;
  client::Notifier changed_{loop_};
  runtime::Timer poll_timer_{loop_};
  runtime::Timer cleanup_timer_{loop_};
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::mount

#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "client/extended_client.h"
#include "mount/node_table.h"
#include "mount/threads/syscall_thread.h"
#include "mount/threads/thread_map.h"
#include "runtime/file_descriptor.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"

namespace tetherfs::mount {

// Answers GETATTR for directories, with few requests for one whose entries keep changing. Servers
// grant only the permissions of such a directory, but the kernel sends the same upcall for the
// permission check of every path walk as for stat(2). See journal/busy-ancestors.md.
class DirectoryAttributes {
 public:
  DirectoryAttributes(runtime::EventLoop& loop, client::ExtendedClient& client, NodeTable& nodes,
                      SyscallThreadPool& threads, std::filesystem::path mountpoint);

  // The permissions are current. The other fields are too, unless /proc shows that the system call
  // of `thread` cannot return them.
  Task<Result<Attributes>> get_attributes(pid_t thread, fuse_ino_t node);
  // Returns current permissions and possibly outdated other fields, if that needs no request. That
  // suffices for the reply to a LOOKUP, which a stat(2) follows with a GETATTR.
  [[nodiscard]] std::optional<Attributes> find_permissions(ObjectId directory);
  // Call with each directory that a lookup finds. Its other fields outlast a recall.
  void record_sample(const Attributes& directory);

  // Returns whether the permissions of `directory` are cached under a lapsed lease. The wait shares
  // one renewal with the other partitions of the path, and is bounded.
  [[nodiscard]] bool needs_lease(ObjectId directory);
  Task<void> wait_for_lease(ObjectId directory);

  // Returns the directory's sample, however old.
  [[nodiscard]] std::optional<Attributes> find_last_sample(ObjectId directory) const {
    const auto sample = samples_.find(directory);
    return sample != samples_.end() ? std::optional(sample->second.attributes) : std::nullopt;
  }

  // Call for each READLINK.
  void record_symlink(pid_t thread) { symlink_uses_[thread] = {.is_new = true}; }

 private:
  struct Sample {
    Attributes attributes;
    runtime::MonotonicTime refresh_time;
    std::uint32_t use_count = 0;  // Since then.
    std::uint32_t refresh_count = 0;
  };
  // A symbolic link can lead a path back to one of its ancestors.
  struct SymlinkUse {
    bool is_new = false;
    std::string path;  // The first that the thread was seen with after its last READLINK.
  };
  using Waiters = std::vector<runtime::Promise<Result<Attributes>>>;

  // Shares a request with other callers, but never one that was sent before the call.
  runtime::Future<Result<Attributes>> fetch_attributes(ObjectId directory);
  Task<void> send_requests(ObjectId directory);
  Task<bool> is_permission_check(pid_t thread, fuse_ino_t node);
  [[nodiscard]] bool has_submounts();

  runtime::EventLoop& loop_;
  client::ExtendedClient& client_;
  NodeTable& nodes_;
  SyscallThreadPool& threads_;
  const std::filesystem::path mountpoint_;
  const bool can_inspect_threads_;
  runtime::FileDescriptor mount_table_;
  std::optional<bool> has_submounts_;
  absl::flat_hash_map<ObjectId, Sample> samples_;
  // For the next request, of each directory that has one in progress.
  absl::flat_hash_map<ObjectId, Waiters> waiters_;
  ThreadMap<SymlinkUse> symlink_uses_;
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::mount

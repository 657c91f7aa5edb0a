#pragma once

#include <sys/types.h>

#include <array>
#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "client/extended_client.h"
#include "mount/threads/syscall_thread.h"

namespace tetherfs::mount {

// Returns the part of `path` from the first component `name` on, if another component follows it.
[[nodiscard]] std::optional<std::string> find_path_suffix(std::string_view path,
                                                          std::string_view name);

// The kernel looks a path up one name at a time, and each uncached directory or lapsed lease costs
// a request. This class reads the path of an open(2) or a stat(2) from the caller's memory, and
// fetches its remaining names together. It never affects an answer. See journal/open-requests.md.
class PathPrefetcher {
 public:
  explicit PathPrefetcher(client::ExtendedClient& client) : client_(client) {}

  // Returns whether to await prefetch_path before the lookup of `name`.
  [[nodiscard]] bool needs_prefetch(const Credentials& caller, ObjectId directory,
                                    std::string_view name);
  Task<void> prefetch_path(runtime::EventLoop& loop, SyscallThreadPool& threads, pid_t thread,
                           Credentials caller, client::EntryOperand entry);

 private:
  static constexpr std::size_t kLastDirectoryCount = 4096;

  // Returns an empty string for any other system call, and if the memory is unreadable.
  Task<std::string> read_query_path(runtime::EventLoop& loop, SyscallThreadPool& threads,
                                    pid_t thread);
  [[nodiscard]] ObjectId& get_last_directory_slot(ObjectId directory);

  client::ExtendedClient& client_;
  // Direct-mapped. The last miss in each of these was for no inner name of a query's path.
  std::array<ObjectId, kLastDirectoryCount> last_directories_{};
  // Consecutive prefetches that have found all entries cached. The next lookups then skip theirs.
  std::size_t useless_count_ = 0;
  std::size_t remaining_skip_count_ = 0;
  runtime::TaskScope reads_;
};

}  // namespace tetherfs::mount

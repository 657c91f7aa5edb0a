#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>

#include <absl/container/btree_set.h>

#include "client/extended_client.h"
#include "runtime/task_scope.h"
#include "vfs/inode_table.h"
#include "vfs/kernel.h"

namespace tetherfs::vfs {

inline constexpr std::chrono::microseconds kRetryInterval{200};

struct PageTable;

// What the functions of this directory share for one mount. FileSystem owns it.
struct Services {
  [[nodiscard]] runtime::MonotonicTime get_time() const { return loop.get_monotonic_time(); }
  [[nodiscard]] std::uint64_t get_page_bytes() const { return kernel.get_features().page_bytes; }
  // Returns the pages that overlap `length` bytes from `offset`.
  [[nodiscard]] PageRange get_pages(std::uint64_t offset, std::uint64_t length) const {
    return {offset / get_page_bytes(), (offset + length + get_page_bytes() - 1) / get_page_bytes()};
  }
  [[nodiscard]] bool has_direct_mmap() const { return kernel.get_features().has_direct_mmap; }
  [[nodiscard]] bool has_asynchronous_write_back() const {
    return kernel.get_features().has_asynchronous_write_back;
  }
  // Includes this client's buffered writes. Waits while the file's partition is unavailable.
  [[nodiscard]] Task<Result<Attributes>> query_attributes(ObjectId file) const {
    return client.get_attributes({.timeout = std::nullopt}, file, Via::kDescriptor);
  }

  runtime::EventLoop& loop;
  client::ExtendedClient& client;
  Kernel& kernel;
  PageTable* pages = nullptr;  // Not null.
  // As in FileSystem::attach_store.
  runtime::StateStore* store = nullptr;
  std::function<void(NodeId)> commit_inode{};
  std::function<bool(ObjectId)> keeps_size{};  // As in FileSystem::set_size_retention.
  InodeTable inodes{loop, kernel};
  std::size_t mappable_descriptor_count = 0;  // Of all inodes.
  std::size_t baseline_bytes = 0;             // Of all inodes.
  bool is_evicting_baselines = false;
  std::uint64_t lock_grant_count = 0;
  // Includes each open inode that the next lock may have to refresh although its watch is
  // confirmed.
  absl::btree_set<NodeId> lock_candidates{};
  std::size_t max_queried_inode_count = 16;  // As in FileSystem::set_max_queried_inode_count.
  std::list<ProgramCopyPointer> recent_program_copies{};      // The latest first.
  std::list<ProgramCopyPointer::weak_type> program_copies{};  // All, also those being read.
  runtime::TaskScope background{};  // For what must finish even if its upcall is cancelled.
};

}  // namespace tetherfs::vfs

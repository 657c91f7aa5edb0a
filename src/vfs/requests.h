#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/event_loop.h"
#include "tetherfs/types.h"
#include "vfs/kernel.h"

// The arguments of upcalls, without libfuse's types.
namespace tetherfs::vfs {

struct Caller {
  ThreadId thread = 0;
  bool is_daemon = false;  // One of the daemon's own threads. Its upcalls wait for no resize.
};

// The kernel's __FMODE_EXEC, which marks an open by execve(2).
inline constexpr int kOpenForExecution = 0x20;

// What a predecessor has decided at the open of a descriptor.
struct RestoredOpen {
  bool uses_direct_io = false;
  std::uint64_t error_count = 0;  // See client::DescriptorOptions.
};

struct OpenRequest {
  ThreadId thread = 0;
  int flags = 0;            // Those of open(2).
  Credentials credentials;  // They must have permitted `flags`.
  bool is_created = false;  // By this upcall.
  std::optional<RestoredOpen> restored{};
  std::optional<runtime::MonotonicTime> resolution_time{};  // As in client::WritableOpen.
};

struct ReadRequest {
  ThreadId thread = 0;
  std::uint64_t offset = 0;
  std::uint32_t length = 0;
  int flags = 0;             // Those of open(2) that the description has now.
  bool fills_pages = false;  // Otherwise the kernel copies the reply into a process's buffer.
};

struct WriteRequest {
  ThreadId thread = 0;
  std::uint64_t offset = 0;  // For an append, the kernel's i_size when the write(2) began.
  std::string data;
  int flags = 0;               // As in ReadRequest. RWF_DSYNC appears here, RWF_APPEND does not.
  bool is_write_back = false;  // FUSE_WRITE_CACHE: whole modified pages, cut at i_size.
  // If not empty, the bytes of a write-back in place of `data`. They must outlive the call.
  std::string_view borrowed_data{};
  bool fills_pages = false;  // The kernel has copied `data` into its cache before this upcall.
  // It is stored at once. Its failure is no loss, and an earlier loss does not fail it.
  bool ignores_losses = false;
  // If set, it runs once `data` is buffered, and returns whether the write waits for its commit.
  std::function<Task<bool>()> query_needs_commit;
};

struct AllocateRequest {
  ThreadId thread = 0;
  int mode = 0;  // That of fallocate(2).
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

}  // namespace tetherfs::vfs

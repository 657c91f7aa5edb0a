#include "mount/pages/fuse_page_kernel.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/fuse.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <future>
#include <memory>
#include <string>
#include <system_error>
#include <utility>

#include <spdlog/spdlog.h>

#include "mount/reply.h"
#include "runtime/timer.h"

namespace tetherfs::mount {
namespace {

// A notification has the id 0, and its code in place of the negative error.
void send_notification(int device, fuse_notify_code code, iovec arguments) {
  write_internal_reply(device, /*request=*/{}, -code, arguments);
}

void invalidate_inode(int device, vfs::NodeId node, std::int64_t offset, std::int64_t length) {
  fuse_notify_inval_inode_out range{.ino = node, .off = offset, .len = length};
  send_notification(device, FUSE_NOTIFY_INVAL_INODE, {&range, sizeof range});
}

void invalidate_entry(int device, const std::string& name) {
  const fuse_notify_inval_entry_out entry{.parent = FUSE_ROOT_ID,
                                          .namelen = static_cast<std::uint32_t>(name.size())};
  std::string bytes(reinterpret_cast<const char*>(&entry), sizeof entry);
  bytes += name + '\0';
  send_notification(device, FUSE_NOTIFY_INVAL_ENTRY, {bytes.data(), bytes.size()});
}

// The raw system calls change only the calling thread.
bool drop_fsetid_capability() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (syscall(SYS_capget, &header, sets.data()) != 0) return false;
  sets[0].effective &= ~(1U << CAP_FSETID);
  return syscall(SYS_capset, &header, sets.data()) == 0;
}

// Gives the calling thread a descriptor table with only `descriptor`.
bool isolate_thread(unsigned descriptor) {
  // The handlers write to a descriptor of the shared table.
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  if (close_range(descriptor + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return false;
  if (descriptor > 0) close_range(0, descriptor - 1, /*flags=*/0);
  return true;
}

}  // namespace

// The close of an O_PATH descriptor sends no upcall, so it needs no private table.
Task<int> FusePageKernel::add_inode(vfs::NodeId node) {
  const auto add_file = [node, root = root_, device = mount_device_] {
    const runtime::FileDescriptor file(
        openat(root, std::to_string(node).c_str(), O_PATH | O_CLOEXEC));
    const int backing_id = file.is_open() ? add_backing_file(device, file.get()) : -1;
    return backing_id < 0 ? -errno : backing_id;
  };
  const int result = co_await workers_.start(add_file);
  log_failure("FUSE_DEV_IOC_BACKING_OPEN", result);
  co_return std::max(result, 0);
}

Task<void> FusePageKernel::remove_inode(vfs::NodeId node, int backing_id) {
  const auto remove_file = [=, mount_device = mount_device_, page_device = page_device_] {
    if (backing_id != 0) remove_backing_file(mount_device, backing_id);
    invalidate_entry(page_device, std::to_string(node));
    return 0;
  };
  co_await workers_.start(remove_file);
}

// The invalidation makes the kernel discard the replies to earlier GETATTRs, but leaves a timeout
// valid for read(2). The reply to the forced one has no timeout.
Task<void> FusePageKernel::end_lease(vfs::NodeId node) {
  invalidate_inode(page_device_, node, /*offset=*/-1, /*length=*/0);
  const auto refresh_attributes = [node, root = root_] {
    struct statx status{};
    return statx(root, std::to_string(node).c_str(), AT_STATX_FORCE_SYNC, STATX_MODE, &status);
  };
  // Without a success, the caller waits for the end of the lease.
  if (co_await workers_.start(refresh_attributes) != 0)
    co_await runtime::sleep_for(loop_, std::chrono::seconds(1));
}

Task<std::optional<std::uint64_t>> FusePageKernel::read_size(vfs::NodeId node) {
  const auto status = std::make_shared<struct statx>();
  const auto read_status = [node, status, root = root_] {
    return statx(root, std::to_string(node).c_str(), AT_STATX_DONT_SYNC, STATX_SIZE, status.get());
  };
  if (co_await workers_.start(read_status) != 0) co_return std::nullopt;
  co_return status->stx_size;
}

Task<void> FusePageKernel::evict_pages(vfs::NodeId node, std::uint64_t offset,
                                       std::uint64_t length) {
  const auto invalidate_pages = [=, device = page_device_] {
    invalidate_inode(device, node, static_cast<std::int64_t>(offset),
                     static_cast<std::int64_t>(length));
    return 0;
  };
  co_await workers_.start(invalidate_pages);
}

// Despite the writeback cache, fuse_cache_write_iter writes through if the write must clear the
// S_ISUID that each page inode has, and the connection has FUSE_HANDLE_KILLPRIV_V2.
Task<bool> FusePageKernel::write_bytes(vfs::NodeId node, std::uint64_t offset, std::string bytes) {
  const int byte_count = static_cast<int>(bytes.size());
  const std::function write_file = [offset, bytes = std::move(bytes)](int file) {
    if (!drop_fsetid_capability()) return -1;
    return static_cast<int>(pwrite(file, bytes.data(), bytes.size(), static_cast<off_t>(offset)));
  };
  co_return co_await call_with_descriptor(node, "pwrite", write_file) == byte_count;
}

Task<bool> FusePageKernel::raise_size(vfs::NodeId node, std::uint64_t size) {
  const std::function allocate_byte = [size](int file) {
    return fallocate(file, /*mode=*/0, static_cast<off_t>(size - 1), /*len=*/1);
  };
  co_return co_await call_with_descriptor(node, "fallocate", allocate_byte) == 0;
}

Task<bool> FusePageKernel::lower_size(vfs::NodeId node, std::uint64_t size) {
  const std::function truncate_file = [size](int file) {
    return ftruncate(file, static_cast<off_t>(size));
  };
  co_return co_await call_with_descriptor(node, "ftruncate", truncate_file) == 0;
}

Task<void> FusePageKernel::write_back(vfs::NodeId node) {
  const std::function<int(int)> sync_file = fdatasync;
  // An eviction writes the pages back too, and needs no descriptor.
  if (co_await call_with_descriptor(node, "fdatasync", sync_file) != 0)
    co_await evict_pages(node, /*offset=*/0, /*length=*/0);
}

Task<int> FusePageKernel::call_with_descriptor(vfs::NodeId node, const char* operation,
                                               std::function<int(int)> function) {
  const auto open_and_call = [node, root = root_, function = std::move(function)] {
    if (!isolate_thread(root)) return -errno;
    const runtime::FileDescriptor file(
        openat(root, std::to_string(node).c_str(), O_RDWR | O_CLOEXEC));
    const int result = file.is_open() ? function(file.get()) : -1;
    return result < 0 ? -errno : result;
  };
  const auto run_thread = [open_and_call] {
    try {
      return std::async(std::launch::async, open_and_call).get();
    } catch (const std::system_error& error) {
      return -error.code().value();
    }
  };
  const int result = co_await workers_.start(run_thread);
  log_failure(operation, result);
  co_return result;
}

void FusePageKernel::log_failure(const char* operation, int result) {
  if (result < 0 && failure_log_.try_acquire(loop_.get_monotonic_time()))
    spdlog::warn("{} has failed on the page connection: {}", operation, std::strerror(-result));
}

}  // namespace tetherfs::mount

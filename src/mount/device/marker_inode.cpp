#include "mount/device/marker_inode.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <system_error>
#include <thread>
#include <tuple>
#include <utility>

#include <fmt/core.h>

#include "mount/threads/inode_opener.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::mount {
namespace {

// The alias number 0. NodeTable counts from a random one of 2^56.
constexpr fuse_ino_t kMarkerNode = fuse_ino_t{1} << 63;
constexpr std::chrono::microseconds kPollInterval{10};
// The kernel omits a read-ahead for which it has no memory.
constexpr int kMaxPollCount = 50'000;

// The size ends inside the second page.
fuse_attr make_attributes() {
  return {.ino = kMarkerNode,
          .size = static_cast<std::uint64_t>(getpagesize()) + 1,
          .mode = S_IFREG | S_IWUSR,
          .nlink = 1};
}

void send_status(fuse_session& session, std::uint64_t upcall_id, int error) {
  const fuse_out_header header{.len = sizeof header, .error = -error, .unique = upcall_id};
  std::ignore = write(fuse_session_fd(&session), &header, sizeof header);
}

template <typename Results>
void send_results(fuse_session& session, std::uint64_t upcall_id, const Results& results) {
  const struct {
    fuse_out_header header;
    Results results;
  } reply{{.len = sizeof reply, .unique = upcall_id}, results};
  std::ignore = write(fuse_session_fd(&session), &reply, sizeof reply);
}

bool poll_until(const auto& predicate) {
  for (int count = 0; count < kMaxPollCount; ++count) {
    if (predicate()) return true;
    std::this_thread::sleep_for(kPollInterval);
  }
  return false;
}

// Starts the READ of the page at `offset`, and waits until the inode has `expected_size`.
bool read_ahead_until_size(int file, off_t offset, std::uint64_t expected_size) {
  return posix_fadvise(file, offset, 1, POSIX_FADV_WILLNEED) == 0 && poll_until([=] {
           struct statx status{};
           return statx(file, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status) == 0 &&
                  status.stx_size == expected_size;
         });
}

}  // namespace

int MarkerInode::open_file(const SyscallThreadPool& threads) {
  const runtime::FileDescriptor root(threads.open_root());
  if (!root.is_open()) return -ENOENT;
  const int mount = open_tree(root.get(), "", OPEN_TREE_CLONE | AT_EMPTY_PATH);
  if (mount < 0) return -errno;
  opening_thread_ = gettid();
  const int inode = open_by_node_id(mount, {.node = kMarkerNode});
  opening_thread_ = -1;
  if (inode < 0) return inode;
  const int file =
      open(fmt::format("/proc/thread-self/fd/{}", inode).c_str(), O_WRONLY | O_APPEND | O_DIRECT);
  return file >= 0 ? file : -errno;
}

// Without the writeback cache, only generic_file_direct_write makes a FUSE inode dirty. It does so
// if the size is below the end of the write after it has evicted the written pages. FUSE has raised
// the size by then, so a held READ delays that eviction while a short READ lowers the size again.
int MarkerInode::mark_dirty(int file) const try {
  struct statx status{};
  // Restores the size, which drops the pages of the previous call.
  if (statx(file, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &status) != 0) return errno;
  const std::jthread writer([file] { std::ignore = write(file, "x", 1); });
  const bool is_lowered = poll_until([this] { return held_write_id_ != 0; }) &&
                          read_ahead_until_size(file, getpagesize(), status.stx_size + 1) &&
                          read_ahead_until_size(file, /*offset=*/0, /*expected_size=*/0);
  flistxattr(file, nullptr, 0);  // Releases the held upcalls.
  return is_lowered ? 0 : ETIMEDOUT;
} catch (const std::system_error& error) {
  return error.code().value();
}

bool MarkerInode::is_write_back(const fuse_in_header& upcall) {
  return upcall.nodeid == kMarkerNode && upcall.opcode == FUSE_SETATTR;
}

bool MarkerInode::try_serve_upcall(const fuse_in_header& upcall) {
  const std::uint64_t id = upcall.unique;
  if (upcall.nodeid != kMarkerNode) {
    if (upcall.opcode != FUSE_GETATTR || std::cmp_not_equal(upcall.pid, opening_thread_.load())) {
      return false;
    }
    // The permission check of the root must not wait for a server. The kernel discards this reply.
    fuse_lowlevel_notify_inval_inode(&session_, upcall.nodeid, /*off=*/-1, /*len=*/0);
    send_results(session_, id, fuse_attr_out{.attr = {.mode = S_IFDIR, .nlink = 1}});
    return true;
  }
  switch (upcall.opcode) {
    case FUSE_LOOKUP:
      send_results(session_, id, fuse_entry_out{.nodeid = kMarkerNode, .attr = make_attributes()});
      break;
    case FUSE_GETATTR:
      holds_upcalls_ = true;
      [[fallthrough]];
    case FUSE_SETATTR:
      send_results(session_, id, fuse_attr_out{.attr = make_attributes()});
      break;
    case FUSE_OPEN:
      send_results(session_, id, fuse_open_out{});
      break;
    case FUSE_WRITE:
      held_write_id_ = id;
      break;
    case FUSE_READ:
      if (held_write_id_ == 0) {
        send_status(session_, id, 0);
      } else {
        held_read_id_ = id;
        release_write();
      }
      break;
    case FUSE_FLUSH:
    case FUSE_RELEASE:
      send_status(session_, id, 0);
      break;
    case FUSE_FORGET:
      break;
    case FUSE_LISTXATTR:
      holds_upcalls_ = false;
      [[fallthrough]];
    default:
      // ENOSYS would disable the operation for all inodes.
      send_status(session_, id, EOPNOTSUPP);
  }
  if (!holds_upcalls_) {
    release_write();
    release_read();
  }
  return true;
}

void MarkerInode::release_write() {
  if (const std::uint64_t id = held_write_id_.exchange(0)) {
    send_results(session_, id, fuse_write_out{.size = 1});
  }
}

void MarkerInode::release_read() {
  if (const std::uint64_t id = std::exchange(held_read_id_, 0)) send_status(session_, id, EIO);
}

}  // namespace tetherfs::mount

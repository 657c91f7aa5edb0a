#include "mount/sync/marker_inodes.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <string>
#include <system_error>
#include <thread>
#include <tuple>
#include <utility>

#include <fmt/core.h>

#include "mount/reply.h"
#include "mount/threads/inode_opener.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::mount {
namespace {

using runtime::FileDescriptor;

// The aliases 0 and 1. NodeTable counts from a random one of 2^56. A successor must use the same
// inode, because a syncfs(2) in progress skips each inode that has become dirty since its start.
constexpr fuse_ino_t kDirtyNode = fuse_ino_t{1} << 63;
constexpr fuse_ino_t kErrorNode = kDirtyNode + 1;
constexpr std::chrono::microseconds kPollInterval{10};
constexpr int kMaxPollCount = 200'000;
constexpr std::uint32_t kWriteBytes = 3;
constexpr int kMaxHeldUpcallCount = 4;

// A marker ends inside its third page.
std::uint64_t get_marker_size() { return 2 * static_cast<std::uint64_t>(getpagesize()) + 1; }

fuse_attr make_attributes(fuse_ino_t node) {
  return {.ino = node,
          .size = get_marker_size(),
          .mode = S_IFREG | S_IRUSR | S_IWUSR,
          .nlink = 1,
          .uid = geteuid(),
          .gid = getegid()};
}

int reopen_file(int file, int flags) {
  return open(fmt::format("/proc/thread-self/fd/{}", file).c_str(), flags);
}

// `sync_mode` is AT_STATX_DONT_SYNC or AT_STATX_FORCE_SYNC.
bool has_size(int file, int sync_mode, std::uint64_t expected_size) {
  struct statx status{};
  return statx(file, "", AT_EMPTY_PATH | sync_mode, STATX_SIZE, &status) == 0 &&
         status.stx_size == expected_size;
}

// Starts the READ of a page unless that is cached. The page stays locked until the reply.
void read_ahead(int file, off_t page_index) {
  posix_fadvise(file, page_index * getpagesize(), /*len=*/1, POSIX_FADV_WILLNEED);
}

// See MarkerInodes::serve_upcall.
void release_oldest_upcall(int file) { flistxattr(file, nullptr, 0); }

}  // namespace

int MarkerInodes::open_markers(int mount) {
  opening_thread_ = gettid();
  const FileDescriptor anchor(reopen_file(mount, O_RDONLY | O_NONBLOCK));
  if (!anchor.is_open()) return errno;
  const int error_marker = open_by_node_id(anchor.get(), {.node = kErrorNode}, O_PATH);
  if (error_marker < 0) return -error_marker;
  FileDescriptor error_marker_owner(error_marker);
  error_marker_path_ = get_own_proc_directory() / "fd" / std::to_string(error_marker);
  // A writable descriptor would make a read-only remount fail.
  dirty_marker_ = open_by_node_id(anchor.get(), {.node = kDirtyNode}, O_RDONLY);
  if (dirty_marker_ < 0) return -dirty_marker_;
  error_marker_owner.release();
  return 0;
}

// Without the writeback cache, only generic_file_direct_write makes a FUSE inode dirty. It does so
// if i_size is below the end of the write after it has evicted the written pages. FUSE has raised
// i_size by then, so a held READ delays that eviction while a short READ lowers i_size again.
int MarkerInodes::mark_dirty() try {
  // The open drops the pages of the previous call.
  const FileDescriptor output(reopen_file(dirty_marker_, O_WRONLY | O_DIRECT));
  if (!output.is_open()) return errno;
  arrived_count_ = 0;
  is_writing_ = true;
  std::jthread writer([&] {
    writing_thread_ = gettid();
    std::ignore =
        pwrite(output.get(), "123", kWriteBytes, static_cast<off_t>(get_marker_size() - 2));
    is_writing_ = false;
  });
  const bool is_lowered = lower_size_during_write();
  is_writing_ = false;
  for (int count = 0; count < kMaxHeldUpcallCount; ++count) release_oldest_upcall(dirty_marker_);
  writer.join();
  // The kernel raises i_size again in the statement before mark_inode_dirty.
  return is_lowered && has_size(dirty_marker_, AT_STATX_DONT_SYNC, get_marker_size() + 1) ? 0
                                                                                          : EPROTO;
} catch (const std::system_error& error) {
  is_writing_ = false;
  return error.code().value();
}

// The write covers the pages 1 and 2, and ends one byte beyond the marker.
bool MarkerInodes::lower_size_during_write() const {
  const int file = dirty_marker_;
  const std::uint64_t end_offset = get_marker_size() + 1;
  const auto poll_until = [this](const auto& predicate) {
    for (int count = 0; count < kMaxPollCount && is_writing_; ++count) {
      if (predicate()) return true;
      std::this_thread::sleep_for(kPollInterval);
    }
    return false;
  };
  const auto lock_page = [&](off_t page_index) {
    return poll_until([&, initial_count = arrived_count_.load()] {
      read_ahead(file, page_index);
      return arrived_count_ > initial_count;
    });
  };
  const auto is_raised = [&] { return has_size(file, AT_STATX_DONT_SYNC, end_offset); };
  // The held WRITE has the inode's lock, so no write of a predecessor changes i_size after it.
  if (!poll_until([this] { return arrived_count_ > 0; }) ||
      !has_size(file, AT_STATX_FORCE_SYNC, get_marker_size()) || !lock_page(1) || !lock_page(2)) {
    return false;
  }
  release_oldest_upcall(file);  // The WRITE.
  release_oldest_upcall(file);  // Page 1, which the writer evicts before it waits for page 2.
  if (!lock_page(1)) return false;
  // Linux 7.3 evicts the pages twice, and raises i_size in between. The writer then waits for
  // page 1.
  if (!is_raised()) release_oldest_upcall(file);
  return poll_until(is_raised) && poll_until([&] {
           read_ahead(file, /*page_index=*/0);
           return has_size(file, AT_STATX_DONT_SYNC, 0);
         });
}

// Only a mapping makes a page dirty. The daemon must have none, because a killed process waits for
// the write-back of its mappings before it closes the FUSE device.
int MarkerInodes::record_error() const {
  const FileDescriptor file(open(error_marker_path_.c_str(), O_RDWR));
  if (!file.is_open()) return errno;
  const pid_t child = fork();
  if (child == 0) {
    void* page = mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), /*offset=*/0);
    if (page != MAP_FAILED) *static_cast<volatile char*>(page) = 1;
    _exit(fsync(file.get()) != 0 && errno == EIO ? 0 : 1);
  }
  if (child < 0) return errno;
  int status = 0;
  waitpid(child, &status, /*options=*/0);
  return status == 0 ? 0 : EPROTO;
}

bool MarkerInodes::is_marker(fuse_ino_t node) { return node == kDirtyNode || node == kErrorNode; }

bool MarkerInodes::is_write_back(const fuse_in_header& upcall) {
  return upcall.nodeid == kDirtyNode && upcall.opcode == FUSE_SETATTR;
}

void MarkerInodes::serve_upcall(const fuse_in_header& upcall) {
  const fuse_ino_t node = upcall.nodeid;
  switch (upcall.opcode) {
    case FUSE_LOOKUP:
      if (std::cmp_not_equal(upcall.pid, opening_thread_.load()))
        return send_status(upcall, ESTALE);
      return send_results(upcall, fuse_entry_out{.nodeid = node, .attr = make_attributes(node)});
    case FUSE_GETATTR:
    case FUSE_SETATTR:
      return send_results(upcall, fuse_attr_out{.attr = make_attributes(node)});
    case FUSE_OPEN: {
      const auto& arguments = *reinterpret_cast<const fuse_open_in*>(&upcall + 1);
      const bool is_writable = (arguments.flags & O_ACCMODE) != O_RDONLY;
      return send_results(upcall, fuse_open_out{.open_flags = is_writable ? FOPEN_NOFLUSH : 0U});
    }
    case FUSE_READ:
    case FUSE_WRITE:
      return serve_io(upcall);
    case FUSE_FLUSH:
    case FUSE_FSYNC:
    case FUSE_RELEASE:
      return send_status(upcall, /*error=*/0);
    case FUSE_FORGET:
      return;
    case FUSE_LISTXATTR:
      if (!held_upcalls_.empty()) {
        finish_io(held_upcalls_.front());
        held_upcalls_.pop_front();
      }
      [[fallthrough]];
    default:
      // ENOSYS would disable the operation for all inodes.
      send_status(upcall, EOPNOTSUPP);
  }
}

// The arguments of a READ and of a WRITE both start with the descriptor, the offset and the size.
void MarkerInodes::serve_io(const fuse_in_header& upcall) {
  const auto& arguments = *reinterpret_cast<const fuse_read_in*>(&upcall + 1);
  const IoUpcall io{upcall, arguments.size};
  const bool is_read = upcall.opcode == FUSE_READ;
  if (upcall.nodeid == kErrorNode) return is_read ? finish_io(io) : send_status(upcall, EIO);
  const pid_t own_thread = is_read ? opening_thread_ : writing_thread_;
  if (!is_writing_ || std::cmp_not_equal(upcall.pid, own_thread)) return finish_io(io);
  if (arguments.offset == 0) return finish_io({upcall, /*byte_count=*/0});
  held_upcalls_.push_back(io);
  ++arrived_count_;
}

void MarkerInodes::finish_io(const IoUpcall& io) {
  if (io.header.opcode == FUSE_WRITE)
    return send_results(io.header, fuse_write_out{.size = io.byte_count});
  std::string zeros(io.byte_count, '\0');
  send_status(io.header, /*error=*/0, {zeros.data(), zeros.size()});
}

void MarkerInodes::send_status(const fuse_in_header& upcall, int error, iovec results) {
  write_internal_reply(fuse_session_fd(&session_), upcall, error, results);
  upcalls_.record_reply(upcall.unique);
}

}  // namespace tetherfs::mount

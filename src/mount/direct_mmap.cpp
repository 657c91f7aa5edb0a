#include "mount/direct_mmap.h"

#include <linux/fuse.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdint>
#include <cstring>
#include <utility>

#include "base/check.h"

namespace tetherfs::mount {
namespace {

// Bit 36 of the flags, whose upper half is the field flags2.
constexpr std::uint32_t kDirectMmapFlag = 1U << 4;

struct InitUpcall {
  fuse_in_header header;
  fuse_init_in arguments;
};

// True from negotiate_direct_mmap until libfuse sends its reply to INIT, on the same thread.
thread_local bool is_init_reply_pending = false;

ssize_t read_upcall(int device, void* buffer, std::size_t size, void* /*user_data*/) {
  return read(device, buffer, size);
}

// `parts` are a header and, unless that has an error, the results.
ssize_t write_reply(int device, iovec* parts, int part_count, void* /*user_data*/) {
  if (std::exchange(is_init_reply_pending, false) && part_count == 2) {
    auto& results = *static_cast<fuse_init_out*>(parts[1].iov_base);
    results.flags |= FUSE_INIT_EXT;
    results.flags2 |= kDirectMmapFlag;
  }
  return writev(device, parts, part_count);
}

}  // namespace

bool negotiate_direct_mmap(fuse_session& session, const fuse_buf& upcall) {
  InitUpcall init{};
  if (upcall.size < sizeof init) return false;
  std::memcpy(&init, upcall.mem, sizeof init);
  if (init.header.opcode != FUSE_INIT || (init.arguments.flags2 & kDirectMmapFlag) == 0) {
    return false;
  }
  const fuse_custom_io io{.writev = write_reply, .read = read_upcall};
  check(fuse_session_custom_io(&session, &io, fuse_session_fd(&session)) == 0,
        "libfuse accepts custom I/O functions");
  is_init_reply_pending = true;
  return true;
}

}  // namespace tetherfs::mount

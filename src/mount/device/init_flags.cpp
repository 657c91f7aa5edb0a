#include "mount/device/init_flags.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <utility>

#include "mount/upcall.h"

namespace tetherfs::mount {
namespace {

// The upper half of the flags is the field flags2.
constexpr std::uint64_t kDirectMmapFlag = std::uint64_t{1} << 36;
constexpr std::uint64_t kPassthroughFlag = std::uint64_t{1} << 37;
constexpr std::uint64_t kNoExportFlag = std::uint64_t{1} << 38;
// The kernel then sends SYNCFS, if the daemon has CAP_SYS_ADMIN.
constexpr std::uint64_t kSyncfsFlag = std::uint64_t{1} << 44;
constexpr std::uint32_t kStackDepth = 1;
constexpr std::uint32_t kSyncfsMinorVersion = 47;

struct InitUpcall {
  fuse_in_header header;
  fuse_init_in arguments;
};

// Not 0 from negotiate_init_flags until libfuse sends its reply to INIT, on the same thread.
thread_local std::uint64_t added_init_flags = 0;

fuse_init_in decode_arguments(std::string_view upcall) {
  InitUpcall init{};
  std::memcpy(&init, upcall.data(), std::min(sizeof init, upcall.size()));
  return init.arguments;
}

ssize_t read_upcall(int device, void* buffer, std::size_t size, void* /*user_data*/) {
  return read(device, buffer, size);
}

// `parts` are a header and, unless that has an error, the results.
ssize_t write_reply(int device, iovec* parts, int part_count, void* user_data) {
  if (const std::uint64_t flags = std::exchange(added_init_flags, 0);
      flags != 0 && part_count == 2) {
    auto& results = *static_cast<fuse_init_out*>(parts[1].iov_base);
    results.flags |= static_cast<std::uint32_t>(flags);
    results.flags2 |= flags >> 32;
    // max_stack_depth, which later headers name. The page connection is stacked on nothing.
    if ((flags & kPassthroughFlag) != 0)
      std::memcpy(static_cast<char*>(parts[1].iov_base) + offsetof(fuse_init_out, flags2) +
                      sizeof results.flags2,
                  &kStackDepth, sizeof kStackDepth);
  }
  const ssize_t result = writev(device, parts, part_count);
  const std::uint64_t id = static_cast<const fuse_out_header*>(parts[0].iov_base)->unique;
  MountState* const state = *static_cast<MountState**>(user_data);
  if (id != 0 && state != nullptr) state->saved.get_upcalls().record_reply(id);
  return result;
}

}  // namespace

bool attach_device(fuse_session& session, int device) {
  const fuse_custom_io io{.writev = write_reply, .read = read_upcall};
  const int duplicate = fcntl(device, F_DUPFD_CLOEXEC, 0);
  if (fuse_session_custom_io(&session, &io, duplicate) == 0) return true;
  close(duplicate);
  return false;
}

bool negotiate_init_flags(const fuse_buf& upcall, bool refuses_handles, bool uses_passthrough) {
  InitUpcall init{};
  std::memcpy(&init, upcall.mem, std::min(sizeof init, upcall.size));
  if (init.header.opcode != FUSE_INIT) return false;
  added_init_flags = (std::uint64_t{init.arguments.flags2} << 32 | init.arguments.flags) &
                     (FUSE_HANDLE_KILLPRIV | FUSE_EXPLICIT_INVAL_DATA | FUSE_PARALLEL_DIROPS |
                      FUSE_INIT_EXT | kDirectMmapFlag | (refuses_handles ? kNoExportFlag : 0) |
                      (uses_passthrough ? kPassthroughFlag : 0) |
                      (init.arguments.minor >= kSyncfsMinorVersion ? kSyncfsFlag : 0));
  return (added_init_flags & kDirectMmapFlag) != 0;
}

bool has_acl_flag(std::string_view upcall) {
  return (decode_arguments(upcall).flags & FUSE_POSIX_ACL) != 0;
}

std::uint32_t get_minor_version(std::string_view upcall) { return decode_arguments(upcall).minor; }

}  // namespace tetherfs::mount

// For LD_PRELOAD: the daemon never sees a FUSE_READ at offset 512 KiB, so its pages stay locked.
#include <linux/fuse.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <cstring>

namespace {

constexpr std::uint64_t kOffset = std::uint64_t{512} << 10;
// FUSE_UNIQUE_RESEND. The reaper inherits this library, and must get the READ that it requests
// again.
constexpr std::uint64_t kResendFlag = std::uint64_t{1} << 63;

struct ReadUpcall {
  fuse_in_header header;
  fuse_read_in arguments;
};

}  // namespace

extern "C" ssize_t read(int descriptor, void* buffer, size_t length) {
  const ssize_t result = syscall(SYS_read, descriptor, buffer, length);
  if (result != sizeof(ReadUpcall)) return result;
  ReadUpcall upcall{};
  std::memcpy(&upcall, buffer, sizeof upcall);
  if (upcall.header.len != sizeof upcall || upcall.header.opcode != FUSE_READ ||
      upcall.arguments.offset != kOffset || (upcall.header.unique & kResendFlag) != 0) {
    return result;
  }
  errno = EAGAIN;
  return -1;
}

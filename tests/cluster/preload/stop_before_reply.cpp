// For LD_PRELOAD: if the file $STOP_BEFORE_REPLY_TRIGGER holds a FUSE opcode, the daemon removes
// it and stops just before it answers the next such upcall.
#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <cstring>

namespace {

std::atomic<std::uint64_t> selected_upcall = 0;

const char* get_trigger_path() { return std::getenv("STOP_BEFORE_REPLY_TRIGGER"); }

// Returns 0 without a trigger.
unsigned long read_opcode() {
  const int file = open(get_trigger_path(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return 0;
  std::array<char, 16> text{};
  syscall(SYS_read, file, text.data(), text.size() - 1);
  close(file);
  return std::strtoul(text.data(), nullptr, /*base=*/10);
}

}  // namespace

extern "C" ssize_t read(int descriptor, void* buffer, std::size_t byte_count) {
  const ssize_t result = syscall(SYS_read, descriptor, buffer, byte_count);
  fuse_in_header header{};
  if (result < static_cast<ssize_t>(sizeof header)) return result;
  std::memcpy(&header, buffer, sizeof header);
  if (header.len == result && header.opcode != 0 && header.opcode == read_opcode())
    selected_upcall = header.unique;
  return result;
}

extern "C" ssize_t writev(int descriptor, const iovec* parts, int part_count) {
  if (part_count > 0 && parts->iov_len == sizeof(fuse_out_header) && selected_upcall != 0 &&
      static_cast<const fuse_out_header*>(parts->iov_base)->unique == selected_upcall) {
    unlink(get_trigger_path());
    raise(SIGSTOP);
  }
  return syscall(SYS_writev, descriptor, parts, part_count);
}

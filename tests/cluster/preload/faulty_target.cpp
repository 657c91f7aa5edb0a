// For LD_PRELOAD: simulates the fault of a file system that the environment variable TARGET_FAULT
// names. "earlier_write_error" fails the first syncfs, and "coarse_times" drops the nanoseconds.
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <ctime>
#include <string_view>

namespace {

bool has_fault(std::string_view name) {
  const char* fault = std::getenv("TARGET_FAULT");
  return fault != nullptr && fault == name;
}

}  // namespace

extern "C" {

int syncfs(int descriptor) noexcept {
  static std::atomic<bool> is_reported = false;
  if (has_fault("earlier_write_error") && !is_reported.exchange(true)) {
    errno = EIO;
    return -1;
  }
  return static_cast<int>(syscall(SYS_syncfs, descriptor));
}

int utimensat(int directory, const char* name, const timespec* times, int flags) noexcept {
  std::array stored_times{times[0], times[1]};
  if (has_fault("coarse_times")) stored_times[1].tv_nsec = 0;
  return static_cast<int>(syscall(SYS_utimensat, directory, name, stored_times.data(), flags));
}
}

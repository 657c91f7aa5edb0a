// For LD_PRELOAD: the first read(2) that fails with ENODEV reports ECONNABORTED, as one of
// /dev/fuse does if the connection ends while it dequeues an upcall.
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>

extern "C" ssize_t read(int descriptor, void* buffer, size_t length) {
  static std::atomic<bool> has_failed = false;
  const ssize_t result = syscall(SYS_read, descriptor, buffer, length);
  if (result < 0 && errno == ENODEV && !has_failed.exchange(true)) errno = ECONNABORTED;
  return result;
}

// For LD_PRELOAD: fdatasync fails with EIO while the file $FAILING_SYNC_TRIGGER exists.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

extern "C" int fdatasync(int descriptor) {
  const char* trigger_path = std::getenv("FAILING_SYNC_TRIGGER");
  if (trigger_path != nullptr && access(trigger_path, F_OK) == 0) {
    errno = EIO;
    return -1;
  }
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

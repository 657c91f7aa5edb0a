// For LD_PRELOAD: each fdatasync begins 20 ms late. A power loss that is emulated by killing the
// process and discarding unsynced writes cannot interrupt a sync that has begun.
#include <sys/syscall.h>
#include <unistd.h>

extern "C" int fdatasync(int descriptor) {
  usleep(20'000);
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

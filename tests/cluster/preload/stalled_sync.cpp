// For LD_PRELOAD: fdatasync blocks while the file $STALLED_SYNC_TRIGGER exists.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

extern "C" int fdatasync(int descriptor) {
  constexpr useconds_t kPollMicroseconds = 10'000;
  const char* trigger_path = std::getenv("STALLED_SYNC_TRIGGER");
  while (trigger_path != nullptr && access(trigger_path, F_OK) == 0) usleep(kPollMicroseconds);
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

// For LD_PRELOAD: adds an offset to the wall clock. The file named by the environment variable
// CLOCK_SKEW_FILE holds it as a 64-bit number of seconds, which may change at any time.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

using Skew = std::atomic<std::int64_t>;

const Skew& map_skew_file() {
  const char* path = std::getenv("CLOCK_SKEW_FILE");
  if (path == nullptr) std::abort();
  const int file = open(path, O_RDONLY | O_CLOEXEC);
  const void* address = mmap(nullptr, sizeof(Skew), PROT_READ, MAP_SHARED, file, 0);
  if (address == MAP_FAILED) std::abort();
  close(file);
  return *static_cast<const Skew*>(address);
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (result == 0 && clock == CLOCK_REALTIME) {
    static const Skew& skew_seconds = map_skew_file();
    time->tv_sec += skew_seconds.load();
  }
  return result;
}

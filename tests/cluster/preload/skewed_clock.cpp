// For LD_PRELOAD: adds the environment variable CLOCK_SKEW_SECONDS to the wall clock.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  const char* skew = clock == CLOCK_REALTIME ? std::getenv("CLOCK_SKEW_SECONDS") : nullptr;
  if (result == 0 && skew != nullptr) time->tv_sec += std::strtol(skew, nullptr, 10);
  return result;
}

// For LD_PRELOAD: activates the failpoint that $ACTIVE_FAILPOINT names. See base/failpoint.h.
#include <cstdlib>
#include <cstring>

extern "C" bool tetherfs_is_failpoint_active(const char* name) {
  const char* active_name = std::getenv("ACTIVE_FAILPOINT");
  return active_name != nullptr && std::strcmp(active_name, name) == 0;
}

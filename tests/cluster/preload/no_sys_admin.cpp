// For LD_PRELOAD: the process loses CAP_SYS_ADMIN. If it runs as root, the programs that it
// executes have that capability, as the setuid fusermount3 has for any user.
#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

namespace {

[[gnu::constructor]] void drop_capability() {
  unsetenv("LD_PRELOAD");
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (syscall(SYS_capget, &header, sets.data()) != 0) std::abort();
  sets[CAP_TO_INDEX(CAP_SYS_ADMIN)].effective &= ~CAP_TO_MASK(CAP_SYS_ADMIN);
  if (syscall(SYS_capset, &header, sets.data()) != 0) std::abort();
}

}  // namespace

// For LD_PRELOAD: a server stores each new cluster map 1 s late.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <string_view>

extern "C" int rename(const char* old_path, const char* new_path) noexcept {
  if (std::string_view(new_path).ends_with("cluster-map")) usleep(1'000'000);
  return static_cast<int>(syscall(SYS_renameat2, AT_FDCWD, old_path, AT_FDCWD, new_path, 0));
}

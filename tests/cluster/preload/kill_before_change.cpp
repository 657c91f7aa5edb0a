// For LD_PRELOAD: the process kills itself before the change of a file system whose number is in
// the environment variable KILLED_CHANGE_NUMBER. The first has the number 1.
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>

namespace {

template <typename... Arguments>
int make_change(long system_call, Arguments... arguments) {
  static std::atomic<long> change_count = 0;
  const char* killed_number = std::getenv("KILLED_CHANGE_NUMBER");
  if (killed_number != nullptr && ++change_count >= std::strtol(killed_number, nullptr, 10))
    kill(getpid(), SIGKILL);
  return static_cast<int>(syscall(system_call, arguments...));
}

}  // namespace

extern "C" {

int fsync(int descriptor) { return make_change(SYS_fsync, descriptor); }

int syncfs(int descriptor) noexcept { return make_change(SYS_syncfs, descriptor); }

int unlinkat(int directory, const char* name, int flags) noexcept {
  return make_change(SYS_unlinkat, directory, name, flags);
}

int renameat(int old_directory, const char* old_name, int new_directory,
             const char* new_name) noexcept {
  return make_change(SYS_renameat2, old_directory, old_name, new_directory, new_name, 0);
}

int utimensat(int directory, const char* name, const void* times, int flags) noexcept {
  return make_change(SYS_utimensat, directory, name, times, flags);
}
}

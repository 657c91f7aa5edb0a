// For LD_PRELOAD: if the file $NO_SPACE_SYNC_TRIGGER exists, the next fdatasync of a file whose
// path contains $NO_SPACE_SYNC_PATH removes it and fails with ENOSPC.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

extern "C" int fdatasync(int descriptor) {
  const char* trigger_path = std::getenv("NO_SPACE_SYNC_TRIGGER");
  const char* pattern = std::getenv("NO_SPACE_SYNC_PATH");
  const std::string path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
  if (trigger_path != nullptr && pattern != nullptr && path.find(pattern) != std::string::npos &&
      unlink(trigger_path) == 0) {
    errno = ENOSPC;
    return -1;
  }
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

// For LD_PRELOAD: if the file $KILL_BEFORE_INVALIDATION_TRIGGER exists, the daemon removes it and
// kills itself just before it invalidates an inode.
#include <linux/fuse.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

extern "C" ssize_t writev(int descriptor, const iovec* parts, int part_count) {
  if (part_count > 0 && parts->iov_len == sizeof(fuse_out_header)) {
    const auto& header = *static_cast<const fuse_out_header*>(parts->iov_base);
    const char* trigger_path = std::getenv("KILL_BEFORE_INVALIDATION_TRIGGER");
    if (header.unique == 0 && header.error == FUSE_NOTIFY_INVAL_INODE && trigger_path != nullptr &&
        unlink(trigger_path) == 0) {
      raise(SIGKILL);
    }
  }
  return syscall(SYS_writev, descriptor, parts, part_count);
}

#include "vfs/running_programs.h"

#include <fcntl.h>

#include <utility>

#include "base/logger.h"

namespace tetherfs::vfs {

void record_program_open(const Services& services, Inode& inode, const Attributes& file,
                         int flags) {
  // The kernel admits a writer only after each program has exited, whose RELEASE may be queued.
  if ((flags & O_ACCMODE) != O_RDONLY) inode.program_version.reset();
  if ((flags & kOpenForExecution) == 0) return;
  ++inode.program_descriptor_count;
  // Without this feature, chmod(2) and link(2) change the content version too.
  if (services.client.is_feature_active(protocol::Feature::kRegisteredWriters))
    inode.program_version = file.content_version;
}

void record_program_release(Inode& inode, int flags) {
  if ((flags & kOpenForExecution) == 0 || --inode.program_descriptor_count > 0) return;
  inode.program_version.reset();
  inode.is_overwrite_logged = false;
}

// With a writer, the execve(2) has failed with ETXTBSY.
bool is_overwritten_program(const Inode& inode, const Attributes& file) {
  return inode.program_version && inode.program_version != file.content_version &&
         inode.writable_descriptor_count == 0;
}

Task<Result<void>> check_program_content(Services& services, InodePointer inode) {
  const auto file = co_await services.query_attributes(inode->file);
  if (!file) co_return file.error();
  if (!is_overwritten_program(*inode, *file)) co_return {};
  if (!std::exchange(inode->is_overwrite_logged, true)) {
    get_logger().warn(
        "another client has overwritten the running program with inode number {}, so its processes "
        "get SIGBUS",
        to_underlying(inode->file));
  }
  co_return Error::kStale;
}

}  // namespace tetherfs::vfs

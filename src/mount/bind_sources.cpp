#include "mount/bind_sources.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <chrono>
#include <memory>

#include "mount/threads/mount_table.h"
#include "runtime/timer.h"

namespace tetherfs::mount {
namespace {

// A retained object is reported within half a grace period, and collected after more than one.
constexpr int kRefreshesPerGracePeriod = 4;
constexpr runtime::Duration kMinRefreshInterval = std::chrono::milliseconds(250);

absl::btree_set<ObjectId> read_bind_sources(dev_t device) {
  absl::btree_set<ObjectId> objects;
  for (const std::string& path : list_bind_mounts(device)) {
    struct statx status{};
    if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT,
              STATX_INO, &status) == 0 &&
        makedev(status.stx_dev_major, status.stx_dev_minor) == device) {
      objects.insert(ObjectId{status.stx_ino});
    }
  }
  return objects;
}

}  // namespace

Task<void> BindSources::refresh() {
  const SyscallThreadPool::Handle thread = co_await threads_.acquire();
  if (!thread) co_return;
  const std::uint64_t number = ++started_count_;
  const auto objects = std::make_shared<absl::btree_set<ObjectId>>();
  const auto read_objects = [objects, device = threads_.get_mount_device().value_or(0)] {
    *objects = read_bind_sources(device);
    return 0;
  };
  co_await thread->run(read_objects);
  if (number < applied_number_) co_return;
  applied_number_ = number;
  for (const ObjectId object : *objects) client_.retain(object);
  for (const ObjectId object : objects_) client_.release(object);
  objects_ = std::move(*objects);
}

Task<void> BindSources::refresh_periodically() {
  while (true) {
    co_await runtime::sleep_for(
        loop_, std::max(client_.get_orphan_grace_period() / kRefreshesPerGracePeriod,
                        kMinRefreshInterval));
    co_await refresh();
  }
}

}  // namespace tetherfs::mount

#include "replication/leadership/disk_monitor.h"

#include <algorithm>
#include <utility>

namespace tetherfs::replication {

void DiskMonitor::watch_executor(DiskRole role, const runtime::MonitoredExecutor& executor) {
  watches_.push_back({.role = role, .executor = &executor});
}

bool DiskMonitor::tick() {
  if (recovery_ticks_ > 0) --recovery_ticks_;
  for (Watch& watch : watches_) {
    const std::uint64_t finished_count = watch.executor->get_finished_count();
    const bool is_blocked = std::exchange(watch.finished_count, finished_count) == finished_count &&
                            watch.executor->get_posted_count() > finished_count;
    watch.blocked_ticks = is_blocked ? watch.blocked_ticks + 1 : 0;
    if (is_blocked_for(watch, options_.slow_disk_ticks)) {
      recovery_ticks_ = options_.disk_recovery_ticks;
    }
  }
  const bool has_stall = is_stalled(DiskRole::kLog) || is_stalled(DiskRole::kChunkWriter) ||
                         is_stalled(DiskRole::kChunkReader) || is_stalled(DiskRole::kStoreReader) ||
                         is_stalled(DiskRole::kSnapshotReader) ||
                         (is_stalled(DiskRole::kStore) && store_.is_backlogged());
  return std::exchange(is_stalled_, has_stall) != has_stall;
}

bool DiskMonitor::is_idle() const {
  return !is_slow() &&
         std::ranges::all_of(watches_, [](const Watch& watch) { return watch.blocked_ticks == 0; });
}

bool DiskMonitor::is_stalled(DiskRole role) const {
  return std::ranges::any_of(watches_, [&](const Watch& watch) {
    return watch.role == role && is_blocked_for(watch, options_.stalled_disk_ticks);
  });
}

bool DiskMonitor::is_blocked_for(const Watch& watch, std::uint32_t tick_count) const {
  if (watch.role == DiskRole::kSnapshotReader) tick_count += options_.snapshot_read_grace_ticks;
  return watch.blocked_ticks >= tick_count;
}

}  // namespace tetherfs::replication

#pragma once

#include <cstdint>
#include <vector>

#include "replication/options.h"
#include "runtime/threads/monitored_executor.h"
#include "storage/shard_store.h"

namespace tetherfs::replication {

enum class DiskRole : std::uint8_t {
  kLog,
  kStore,
  kStoreReader,
  kSnapshotReader,
  kChunkWriter,
  kChunkReader
};

// Measures, in ticks of one shard, how long the current operation of each disk thread has run.
// It causes no I/O, so it learns nothing about an idle disk.
class DiskMonitor {
 public:
  // The references, and those that watch_executor receives, must outlive the monitor.
  DiskMonitor(const ReplicationOptions& options, const storage::ShardStore& store)
      : options_(options), store_(store) {}

  void watch_executor(DiskRole role, const runtime::MonitoredExecutor& executor);

  // Returns true if the result of is_stalled has changed.
  [[nodiscard]] bool tick();

  // True if no tick is needed until an operation starts.
  [[nodiscard]] bool is_idle() const;

  // True if an operation has exceeded slow_disk_ticks within the last disk_recovery_ticks.
  [[nodiscard]] bool is_slow() const { return recovery_ticks_ > 0; }
  // True while an operation has exceeded stalled_disk_ticks. A write to the store counts only while
  // it keeps entries from being applied.
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }
  [[nodiscard]] bool is_stalled(DiskRole role) const;

 private:
  struct Watch {
    DiskRole role;
    const runtime::MonitoredExecutor* executor;
    std::uint64_t finished_count = 0;
    std::uint32_t blocked_ticks = 0;
  };

  [[nodiscard]] bool is_blocked_for(const Watch& watch, std::uint32_t tick_count) const;

  const ReplicationOptions& options_;
  const storage::ShardStore& store_;
  std::vector<Watch> watches_;
  std::uint32_t recovery_ticks_ = 0;
  bool is_stalled_ = false;
};

}  // namespace tetherfs::replication

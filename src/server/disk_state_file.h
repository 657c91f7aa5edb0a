#pragma once

#include <atomic>
#include <cstdint>
#include <string>

#include "base/ids.h"
#include "protocol/raft.pb.h"
#include "replication/disk_versions.h"
#include "runtime/timer.h"
#include "storage/write_ahead_log.h"

namespace tetherfs::server {

struct ServerRuntime;

inline constexpr const char* kDiskStateFileName = "disk-state";

// The durable proto::DiskState of a server. The disk counts as old from the first evidence until
// every shard has recovered within one boot, so a crash in between repeats the recovery.
class DiskStateFile final : public replication::DiskStateOwner {
 public:
  // Stores runtime.old_disk_evidence, so construct it before a lost log is created again. `runtime`
  // must outlive this object.
  explicit DiskStateFile(const ServerRuntime& runtime);

  // Call once, before any other method.
  void begin_boot(const storage::WriteAheadLog& log);

  // These are thread-safe.
  [[nodiscard]] bool is_old() const { return is_old_; }
  // Each shard of a server whose disk is old calls this once its recovery is durable.
  void record_shard_recovered();

  [[nodiscard]] const proto::DiskState& get_boot_state() const override { return boot_state_; }
  void record_peer_version(ServerId peer, const proto::DiskVersion& version) override;
  void handle_rollback(ServerId peer, const proto::DiskVersion& seen) override;

 private:
  void mark_old(const std::string& evidence, Timestamp now, std::uint64_t min_epoch);
  void schedule_periodic_write();
  void write_state();

  const ServerRuntime& runtime_;
  proto::DiskState boot_state_;
  std::atomic<bool> is_old_ = false;
  runtime::Timer write_timer_;  // On the loop of shard 0.

  // Used only on the log's executor, once the server runs.
  proto::DiskState state_;
  bool is_dirty_ = false;
  bool is_restarting_ = false;
  std::size_t recovered_shard_count_ = 0;
};

}  // namespace tetherfs::server

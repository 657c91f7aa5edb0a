#pragma once

#include <atomic>
#include <cstdint>
#include <limits>
#include <map>
#include <mutex>
#include <string>

#include "base/ids.h"
#include "protocol/cluster.pb.h"
#include "protocol/raft.pb.h"
#include "replication/disk_versions.h"
#include "runtime/timer.h"
#include "storage/log/write_ahead_log.h"

namespace tetherfs::server {

struct ServerRuntime;

inline constexpr const char* kDiskStateFileName = "disk-state";

// True unless `disk` has a DiskState that is not old.
[[nodiscard]] bool is_disk_old(runtime::Disk& disk);

// The durable proto::DiskState of a server. The disk counts as old from the first evidence until
// every shard has recovered within one boot, so a crash in between repeats the recovery.
class DiskStateFile final : public replication::DiskStateOwner {
 public:
  // Stores runtime.old_disk_evidence, so construct it before a lost log is created again. `runtime`
  // must outlive this object.
  explicit DiskStateFile(const ServerRuntime& runtime);

  // Call once, before any other method. `log` must outlive those calls.
  void begin_boot(const storage::WriteAheadLog& log);

  // These are thread-safe.
  [[nodiscard]] bool is_old() const { return is_old_; }
  // Each shard of a server whose disk is old calls this once its recovery is durable.
  void record_shard_recovered();

  // Durable on return. Call on the log's executor.
  void forget_peer_versions();

  // The next four are for the StateExchange. This one sets only the disk versions.
  [[nodiscard]] proto::ServerState describe_versions(ServerId receiver) const;
  // Records the peer's version, and handles a rollback that it reports. `history` is that of the
  // stored map.
  void compare_versions(const proto::ServerState& peer_state, const proto::History& history);
  // The other servers have had time to report a rollback, and their newest map has `map_version`.
  void record_start_verified(std::uint64_t map_version) { verified_map_version_ = map_version; }
  [[nodiscard]] bool is_start_verified(std::uint64_t stored_map_version) const {
    return stored_map_version >= verified_map_version_ && !is_restarting_;
  }

  [[nodiscard]] const proto::DiskState& get_boot_state() const override { return boot_state_; }
  void record_peer_version(ServerId peer, const proto::DiskVersion& version) override;
  void record_own_version() const override;
  void handle_rollback(ServerId peer, const proto::DiskVersion& seen) override;

 private:
  void mark_old(const std::string& evidence, std::uint64_t min_epoch = 0);
  void schedule_write();
  void schedule_periodic_write();
  void write_state();

  const ServerRuntime& runtime_;
  proto::DiskState boot_state_;
  const storage::WriteAheadLog* log_ = nullptr;
  std::atomic<bool> is_old_ = false;
  std::atomic<bool> is_restarting_ = false;
  std::atomic<std::uint64_t> verified_map_version_ = std::numeric_limits<std::uint64_t>::max();
  runtime::Timer write_timer_;  // On the loop of shard 0.

  mutable std::mutex mutex_;  // Guards changes of the next two members, and reads of the first.
  std::map<std::uint32_t, proto::DiskVersion> peer_versions_;
  std::atomic<bool> is_dirty_ = false;

  // Used only on the log's executor, once the server runs.
  proto::DiskState state_;
  std::size_t recovered_shard_count_ = 0;
};

}  // namespace tetherfs::server

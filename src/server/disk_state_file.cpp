#include "server/disk_state_file.h"

#include <chrono>
#include <utility>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "server/message_file.h"
#include "server/server.h"

namespace tetherfs::server {
namespace {

// For the log positions of peers. A commit of the log waits behind each write.
constexpr runtime::Duration kWriteInterval = std::chrono::seconds(5);

}  // namespace

DiskStateFile::DiskStateFile(const ServerRuntime& runtime)
    : runtime_(runtime), write_timer_(runtime.shards.front().loop) {
  std::string evidence = runtime.old_disk_evidence;
  if (!try_read_message_file(runtime.disk, kDiskStateFileName, state_) &&
      runtime.disk.has_file(kDiskStateFileName)) {
    evidence = fmt::format("{} is damaged", runtime.disk.get_path(kDiskStateFileName));
  }
  if (!evidence.empty()) mark_old(evidence, runtime.shards.front().loop.get_wall_time(), 0);
}

void DiskStateFile::begin_boot(const storage::WriteAheadLog& log) {
  replication::begin_boot(state_, runtime_.shards.front().loop.generate_random(), log);
  write_state();
  boot_state_ = state_;
  is_old_ = state_.is_old();
  if (is_old_) spdlog::warn("recovering: each replica votes only after comparing logs");
  schedule_periodic_write();
}

void DiskStateFile::record_shard_recovered() {
  runtime_.log_executor.post([this] {
    if (++recovered_shard_count_ < runtime_.shards.size() || is_restarting_) return;
    state_.set_is_old(false);
    write_state();
    is_old_ = false;
    spdlog::info("recovered: every replica has caught up");
  });
}

void DiskStateFile::record_peer_version(ServerId peer, const proto::DiskVersion& version) {
  runtime_.log_executor.post([this, peer, version] {
    proto::DiskVersion& stored = (*state_.mutable_peer_versions())[to_underlying(peer)];
    if (version.boot_id() == stored.boot_id()) {
      if (version.log_position() <= stored.log_position()) return;
      stored = version;
      is_dirty_ = true;
    } else if (!replication::is_rolled_back(version, stored)) {
      stored = version;
      write_state();
    }
  });
}

void DiskStateFile::handle_rollback(ServerId peer, const proto::DiskVersion& seen) {
  runtime_.log_executor.post([this, peer, seen] {
    if (std::exchange(is_restarting_, true)) return;
    const proto::DiskVersion& own = state_.version();
    mark_old(fmt::format("server {} has seen boot {} at log position {}, but boot {} began at {}",
                         to_underlying(peer), seen.boot_count(), seen.log_position(),
                         own.boot_count(), own.boot_log_position()),
             runtime_.shards.front().loop.get_wall_time(), seen.epoch());
    runtime_.restart_server();
  });
}

void DiskStateFile::mark_old(const std::string& evidence, Timestamp now, std::uint64_t min_epoch) {
  spdlog::warn("the disk may lack acknowledged data: {}", evidence);
  replication::mark_disk_old(state_, now, min_epoch);
  write_state();
}

void DiskStateFile::schedule_periodic_write() {
  write_timer_.start_after(kWriteInterval, [this] {
    runtime_.log_executor.post([this] {
      if (is_dirty_) write_state();
    });
    schedule_periodic_write();
  });
}

void DiskStateFile::write_state() {
  is_dirty_ = false;
  write_message_file(runtime_.disk, kDiskStateFileName, state_);
}

}  // namespace tetherfs::server

#include "server/disk_state_file.h"

#include <chrono>
#include <string_view>
#include <utility>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "protocol/history.h"
#include "server/message_file.h"
#include "server/server.h"

namespace tetherfs::server {
namespace {

// For the log positions of peers. A commit of the log waits behind each write.
constexpr runtime::Duration kWriteInterval = std::chrono::seconds(5);

std::string describe_rollback(std::string_view source, const proto::DiskVersion& seen,
                              const proto::DiskVersion& own) {
  return fmt::format("{} has seen boot {} at log position {}, but boot {} began at {}", source,
                     seen.boot_count(), seen.log_position(), own.boot_count(),
                     own.boot_log_position());
}

}  // namespace

bool is_disk_old(runtime::Disk& disk) {
  proto::DiskState state;
  return !try_read_message_file(disk, kDiskStateFileName, state) || state.is_old();
}

DiskStateFile::DiskStateFile(const ServerRuntime& runtime)
    : runtime_(runtime), write_timer_(runtime.shards.front().loop) {
  std::string evidence = runtime.old_disk_evidence;
  if (!try_read_message_file(runtime.disk, kDiskStateFileName, state_) &&
      runtime.disk.has_file(kDiskStateFileName)) {
    evidence = fmt::format("{} is corrupt", runtime.disk.get_path(kDiskStateFileName));
  }
  peer_versions_.insert(state_.peer_versions().begin(), state_.peer_versions().end());
  if (!evidence.empty()) mark_old(evidence);
}

void DiskStateFile::begin_boot(const storage::WriteAheadLog& log) {
  log_ = &log;
  if (runtime_.old_disk_evidence.empty() &&
      log.get_durable_position() < runtime_.min_log_position) {
    mark_old(fmt::format("the log was copied or restored: it ends at position {}, but reached {}",
                         log.get_durable_position(), runtime_.min_log_position));
  }
  replication::begin_boot(state_, runtime_.shards.front().loop.generate_random(), log);
  if (const auto& recorded = runtime_.recorded_version;
      recorded && replication::is_rolled_back(state_.version(), *recorded)) {
    mark_old(describe_rollback("the version record", *recorded, state_.version()),
             recorded->epoch());
  }
  write_state();
  boot_state_ = state_;
  is_old_ = state_.is_old();
  if (is_old_) {
    spdlog::warn("recovering: each replica votes only after comparing logs");
  } else {
    record_own_version();
  }
  schedule_periodic_write();
}

void DiskStateFile::record_shard_recovered() {
  runtime_.log_executor.post([this] {
    if (++recovered_shard_count_ < runtime_.shards.size() || is_restarting_) return;
    state_.set_is_old(false);
    write_state();
    record_own_version();
    is_old_ = false;
    spdlog::info("recovered: every replica has caught up");
  });
}

void DiskStateFile::forget_peer_versions() {
  {
    const std::scoped_lock lock(mutex_);
    peer_versions_.clear();
  }
  state_.clear_peer_versions();
  write_state();
}

proto::ServerState DiskStateFile::describe_versions(ServerId receiver) const {
  proto::ServerState state;
  // An old disk may be an empty mount point, whose version would make the real disk look rolled
  // back.
  if (!is_old_) {
    *state.mutable_sender_version() = boot_state_.version();
    state.mutable_sender_version()->set_log_position(log_->get_durable_position());
  }
  const std::scoped_lock lock(mutex_);
  if (const auto seen = peer_versions_.find(to_underlying(receiver));
      seen != peer_versions_.end()) {
    *state.mutable_receiver_version() = seen->second;
  }
  return state;
}

void DiskStateFile::compare_versions(const proto::ServerState& peer_state,
                                     const proto::History& history) {
  const ServerId peer{peer_state.server().id()};
  record_peer_version(peer, peer_state.sender_version());
  if (!protocol::descends_from(peer_state.history(), protocol::get_history_id(history))) return;
  const proto::DiskVersion& seen = peer_state.receiver_version();
  // A snapshot that includes the memory continues its boot.
  const bool is_memory_restored = seen.boot_id() == boot_state_.version().boot_id() &&
                                  seen.log_position() > log_->get_durable_position();
  if (is_memory_restored || replication::is_rolled_back(boot_state_.version(), seen)) {
    handle_rollback(peer, seen);
  }
}

void DiskStateFile::record_peer_version(ServerId peer, const proto::DiskVersion& version) {
  {
    const std::scoped_lock lock(mutex_);
    proto::DiskVersion& stored = peer_versions_[to_underlying(peer)];
    const bool is_same_boot = version.boot_id() == stored.boot_id();
    if (is_same_boot ? version.log_position() <= stored.log_position()
                     : replication::is_rolled_back(version, stored)) {
      return;
    }
    stored = version;
    is_dirty_ = true;
    if (is_same_boot) return;
  }
  schedule_write();
}

void DiskStateFile::handle_rollback(ServerId peer, const proto::DiskVersion& seen) {
  if (is_restarting_.exchange(true)) return;
  runtime_.log_executor.post([this, peer, seen] {
    mark_old(
        describe_rollback(fmt::format("server {}", to_underlying(peer)), seen, state_.version()),
        seen.epoch());
    runtime_.restart_server();
  });
}

void DiskStateFile::mark_old(const std::string& evidence, std::uint64_t min_epoch) {
  spdlog::warn("the disk may lack acknowledged data: {}", evidence);
  replication::mark_disk_old(state_, runtime_.shards.front().loop.get_wall_time(), min_epoch);
  write_state();
}

void DiskStateFile::record_own_version() const {
  proto::DiskVersion version = boot_state_.version();
  version.set_log_position(log_->get_durable_position());
  runtime_.on_disk_current(version);
}

void DiskStateFile::schedule_write() {
  runtime_.log_executor.post([this] {
    if (is_dirty_) write_state();
  });
}

// The interval starts when a write ends. On a slow disk, the writes would otherwise queue without a
// bound ahead of the log's syncs.
void DiskStateFile::schedule_periodic_write() {
  write_timer_.start_after(kWriteInterval, [this] {
    runtime_.log_executor.post([this] {
      if (is_dirty_) write_state();
      runtime_.shards.front().loop.post([this] { schedule_periodic_write(); });
    });
  });
}

void DiskStateFile::write_state() {
  {
    const std::scoped_lock lock(mutex_);
    is_dirty_ = false;
    for (const auto& [peer, version] : peer_versions_) {
      (*state_.mutable_peer_versions())[peer] = version;
    }
  }
  write_message_file(runtime_.disk, kDiskStateFileName, state_);
}

}  // namespace tetherfs::server

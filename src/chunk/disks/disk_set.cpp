#include "chunk/disks/disk_set.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <set>
#include <tuple>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/config_file.h"
#include "base/planted_bug.h"
#include "base/probe.h"
#include "protocol/cluster_map.h"
#include "protocol/features.h"
#include "protocol/space.h"
#include "protocol/transfer_progress.h"
#include "runtime/disk/pinned_directory.h"

namespace tetherfs::chunk {
namespace {

using proto::DiskRecord;

constexpr std::size_t kOperationsPerDisk = 2;

// The lowest of these exponential variables belongs to each disk in proportion to its weight.
double compute_rank(const DataDisk& disk, GroupId group, ChunkKey key) {
  const std::array<std::uint64_t, 3> fields{to_underlying(group), key.term, key.counter};
  const std::uint64_t hash = XXH3_64bits_withSeed(fields.data(), sizeof fields, disk.get_id());
  return -std::log(std::ldexp(static_cast<double>(hash >> 11) + 0.5, -53)) / disk.get_weight();
}

}  // namespace

DiskSet::DiskSet(const ServiceOptions& options, DiskRuntime builtin_disk,
                 const proto::DiskRegistry& registry)
    : options_(options),
      builtin_disk_(create_disk(std::move(builtin_disk))),
      stored_registry_(registry) {
  for (const DiskRecord& record : registry.disks()) entries_[record.id()].record = record;
  Entry& entry = entries_[kBuiltinDisk];
  entry.disk = builtin_disk_;
  entry.record.set_path(runtime::translate_pinned_paths(builtin_disk_->get_path()));
  update_roles();
}

DataDisk* DiskSet::create_disk(DiskRuntime runtime) {
  return attachments_
      .emplace_back(std::make_shared<DataDisk>(std::move(runtime), options_,
                                               std::bind_front(&DiskSet::fail_disk, this)))
      .get();
}

bool DiskSet::attach_disk(DiskRuntime disk) {
  const std::scoped_lock lock(mutex_);
  if (!is_attachable(disk.id)) return false;
  spdlog::info("disk {} at {} is attached", format_config_id(disk.id), disk.path);
  const bool has_files = !disk.is_empty;
  const bool is_unused = disk.is_empty && !entries_.contains(disk.id);
  Entry& entry = entries_[disk.id];
  if (is_unused) entry.record.set_is_unused(true);
  entry.record.set_id(disk.id);
  entry.record.set_path(disk.path);
  entry.record.set_capacity_bytes(disk.initial_space.total_bytes());
  entry.disk = create_disk(std::move(disk));
  entry.has_timed_out = false;
  entry.evacuations.clear();
  update_roles();
  if (has_files) ++generation_;
  return true;
}

bool DiskSet::is_attachable(DiskId id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ||
         (entry->second.record.state() < DiskRecord::FAILED && !entry->second.is_in_use());
}

bool DiskSet::can_attach_disk(DiskId id) const {
  const std::scoped_lock lock(mutex_);
  return is_attachable(id);
}

bool DiskSet::is_attached(DiskId id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(id);
  return entry != entries_.end() && entry->second.is_attached();
}

void DiskSet::detach_disk(DiskId id) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = entries_.find(id); entry != entries_.end()) {
    detach_with_files(entry->second);
  }
}

// The generation changes first, so whoever misses a file of the disk also sees the new generation.
// Nobody lists the disks in between, because that needs `mutex_`.
void DiskSet::detach_with_files(Entry& entry) {
  if (!entry.is_attached()) return;
  if (!is_planted(PlantedBug::kDiskLossIgnored)) ++generation_;
  entry.disk->detach();
}

void DiskSet::fail_disk(DataDisk& disk, const std::string& cause) {
  const std::scoped_lock lock(mutex_);
  hit_probe<"chunk.disk_failed">();
  raise_state(entries_.at(disk.get_id()), DiskRecord::FAILED,
              runtime::translate_pinned_paths(cause));
}

void DiskSet::raise_state(Entry& entry, DiskRecord::State state, const std::string& cause) {
  DiskRecord& record = entry.record;
  if (state <= record.state()) return;
  record.set_state(state);
  if (state >= DiskRecord::FAILED) detach_with_files(entry);
  if (state == DiskRecord::FAILED) {
    record.set_failure_cause(cause);
    spdlog::error("disk {} at {} has failed: {}", format_config_id(record.id()), record.path(),
                  cause);
  } else if (record.id() != kBuiltinDisk) {
    spdlog::info("disk {} at {} is {}", format_config_id(record.id()), record.path(),
                 DiskRecord::State_Name(state));
  }
}

std::optional<DiskRecord> DiskSet::find_record(DiskId id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second.record);
}

void DiskSet::set_directory_error(const std::string& path, const std::string& error) {
  const std::scoped_lock lock(mutex_);
  if (error.empty()) {
    directory_errors_.erase(path);
  } else if (std::exchange(directory_errors_[path], error) != error) {
    spdlog::error("{}", error);
  }
}

void DiskSet::follow_cluster_map(const proto::ClusterMap& map, ServerId server) {
  const std::scoped_lock lock(mutex_);
  has_feature_version_ |= !protocol::is_feature_version_pending(map);
  if (const proto::ServerInfo* info = protocol::find_server(map, server)) {
    for (const DiskRecord& record : info->disks()) {
      if (record.id() == kBuiltinDisk || !DiskRecord::State_IsValid(record.state())) continue;
      // The registry is lost with the data directory.
      Entry& entry = entries_.try_emplace(record.id(), Entry{.record = record}).first->second;
      raise_state(entry, record.state(), "the cluster map lists it as failed");
    }
  }
  update_roles();
}

// An earlier release cannot find chunks on data disks, so they get none while a downgrade is
// possible.
void DiskSet::update_roles() {
  bool has_data_disk = false;
  for (auto& [id, entry] : entries_) {
    if (has_feature_version_ && entry.is_attached()) entry.record.clear_is_unused();
    has_data_disk |= id != kBuiltinDisk && !entry.record.is_unused();
  }
  if (has_feature_version_ && has_data_disk) {
    raise_state(entries_.at(kBuiltinDisk), DiskRecord::REMOVING, {});
  }
  for (const auto& [id, entry] : entries_) {
    if (!entry.is_attached()) continue;
    if (entry.record.state() == DiskRecord::REMOVING) {
      entry.disk->set_role(DataDisk::Role::kRemoving);
    } else if (has_feature_version_ || id == kBuiltinDisk) {
      entry.disk->set_role(DataDisk::Role::kWritable);
    }
  }
}

void DiskSet::tick() {
  const std::scoped_lock lock(mutex_);
  for (auto& [id, entry] : entries_) {
    if (id == kBuiltinDisk || !entry.is_attached()) continue;
    entry.disk->tick();
    if (entry.disk->get_blocked_duration() < options_.disk_timeout) continue;
    hit_probe<"chunk.disk_timed_out">();
    spdlog::error("disk {} at {} has been stalled for {} s; fetching its chunks again",
                  format_config_id(id), entry.record.path(),
                  options_.disk_timeout / std::chrono::seconds(1));
    entry.has_timed_out = true;
    detach_with_files(entry);
  }
}

bool DiskSet::has_offline_disk() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(entries_, [](const auto& item) {
    return item.second.record.state() < DiskRecord::FAILED && !item.second.is_attached();
  });
}

DiskList DiskSet::list_disks() const {
  DiskList disks;
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, entry] : entries_) {
    if (entry.is_attached()) disks.push_back(entry.disk);
  }
  return disks;
}

Result<DataDisk*> DiskSet::find_disk(DiskId id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return Error::kUnavailable;
  if (entry->second.is_attached()) return entry->second.disk;
  return entry->second.record.state() >= DiskRecord::FAILED ? Error::kNotFound
                                                            : Error::kUnavailable;
}

DiskList DiskSet::rank_disks(GroupId group, ChunkKey key) const {
  DiskList disks = list_disks();
  if (disks.size() <= 1) return disks;
  std::vector<std::tuple<bool, double, DataDisk*>> ranks;
  ranks.reserve(disks.size());
  for (DataDisk* disk : disks) {
    ranks.emplace_back(disk->get_role() != DataDisk::Role::kRemoving,
                       compute_rank(*disk, group, key), disk);
  }
  std::ranges::sort(ranks);
  std::ranges::transform(ranks, disks.begin(), [](const auto& rank) { return std::get<2>(rank); });
  return disks;
}

std::size_t DiskSet::get_pipeline_depth() const {
  return kOperationsPerDisk * std::max<std::size_t>(list_disks().size(), 1);
}

void DiskSet::record_evacuation(const DataDisk& disk, ShardIndex shard, std::uint32_t shard_count,
                                const proto::TransferProgress& progress) {
  const std::scoped_lock lock(mutex_);
  if (disk.is_detached()) return;
  Entry& entry = entries_.at(disk.get_id());
  entry.evacuations[shard] = progress;
  const auto is_finished = [](const auto& item) {
    return item.second.remaining_count() == 0 || is_planted(PlantedBug::kDiskRemovedBeforeEmpty);
  };
  if (entry.evacuations.size() < shard_count ||
      !std::ranges::all_of(entry.evacuations, is_finished)) {
    return;
  }
  if (!disk.is_builtin()) hit_probe<"chunk.disk_evacuated">();
  entry.disk->detach();  // It has no files, so the generation remains.
  raise_state(entry, DiskRecord::REMOVED, {});
}

std::optional<proto::DiskRegistry> DiskSet::find_unstored_registry() const {
  proto::DiskRegistry registry;
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, entry] : entries_) {
    if (id != kBuiltinDisk) *registry.add_disks() = entry.record;
  }
  if (registry.SerializeAsString() == stored_registry_.SerializeAsString()) return std::nullopt;
  return registry;
}

void DiskSet::record_stored_registry(proto::DiskRegistry registry) {
  const std::scoped_lock lock(mutex_);
  stored_registry_ = std::move(registry);
}

proto::Space DiskSet::get_space() const {
  proto::Space sum;
  std::set<std::uint64_t> volumes;
  bool has_inodes = false;
  for (const DataDisk* disk : list_disks()) {
    const proto::Space space = disk->get_space();
    if (!disk->is_writable() || !volumes.insert(space.volume_id()).second) continue;
    sum.set_total_bytes(sum.total_bytes() + space.total_bytes());
    sum.set_available_bytes(sum.available_bytes() + space.available_bytes());
    sum.set_repair_bytes(sum.repair_bytes() + space.repair_bytes());
    sum.set_used_bytes(sum.used_bytes() + space.used_bytes());
    sum.set_volume_id(sum.volume_id() ^ space.volume_id());
    has_inodes |= !space.lacks_inodes();
  }
  sum.set_lacks_inodes(!volumes.empty() && !has_inodes);
  if (volumes.empty()) sum.set_total_bytes(protocol::kNoDiskTotalBytes);
  return sum;
}

proto::DiskStatus DiskSet::get_status(const Entry& entry, DiskRecord record) {
  proto::DiskStatus status;
  *status.mutable_record() = std::move(record);
  if (!entry.is_attached()) {
    const bool is_blocked = entry.has_timed_out && entry.is_in_use();
    status.set_condition(is_blocked ? proto::DiskStatus::TIMED_OUT : proto::DiskStatus::DETACHED);
    return status;
  }
  if (entry.disk->is_stalled()) status.set_condition(proto::DiskStatus::STALLED);
  status.set_is_standby(entry.disk->get_role() == DataDisk::Role::kReadOnly);
  *status.mutable_space() = entry.disk->get_space();
  for (const auto& [shard, progress] : entry.evacuations) {
    protocol::add_progress(progress, *status.mutable_evacuation());
  }
  return status;
}

void DiskSet::fill_status(const proto::ClusterMap& map, ServerId server,
                          proto::ShardStatus& status) const {
  const proto::ServerInfo* info = protocol::find_server(map, server);
  const auto is_in_map = [&](DiskId id) {
    return info != nullptr &&
           std::ranges::find(info->disks(), id, &DiskRecord::id) != info->disks().end();
  };
  const std::scoped_lock lock(mutex_);
  if (const Entry& builtin = entries_.at(kBuiltinDisk); builtin.is_attached()) {
    *status.add_disks() = get_status(builtin, builtin.record);
  }
  for (const DiskRecord& record : stored_registry_.disks()) {
    if (record.state() != DiskRecord::REMOVED || is_in_map(record.id())) {
      *status.add_disks() = get_status(entries_.at(record.id()), record);
    }
  }
  for (const auto& [path, error] : directory_errors_) status.add_disk_errors(error);
}

}  // namespace tetherfs::chunk

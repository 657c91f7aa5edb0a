#include "control/disk_states.h"

#include <algorithm>
#include <map>

#include <fmt/format.h>

#include "base/config_file.h"
#include "base/units.h"
#include "control/redundancy.h"
#include "protocol/features.h"

namespace tetherfs::control {
namespace {

using proto::DiskRecord;
using proto::DiskStatus;

struct MappedDisk {
  proto::ServerInfo* server = nullptr;
  DiskRecord* record = nullptr;
};

DiskRecord* find_record(proto::ServerInfo& server, std::uint64_t disk_id) {
  auto& records = *server.mutable_disks();
  const auto record = std::ranges::find(records, disk_id, &DiskRecord::id);
  return record == records.end() ? nullptr : &*record;
}

MappedDisk find_disk(proto::ClusterMap& map, std::uint64_t disk_id) {
  for (proto::ServerInfo& server : *map.mutable_servers()) {
    if (DiskRecord* record = find_record(server, disk_id)) return {&server, record};
  }
  return {};
}

void merge_record(const DiskRecord& reported, proto::ServerInfo& server) {
  DiskRecord* record = find_record(server, reported.id());
  if (reported.state() == DiskRecord::REMOVED) {
    auto& records = *server.mutable_disks();
    if (record != nullptr)
      records.erase(std::ranges::find(records, reported.id(), &DiskRecord::id));
    return;
  }
  if (record == nullptr) {
    record = server.add_disks();
    record->set_id(reported.id());
  }
  // The size of some file systems changes with each write.
  constexpr std::uint64_t kToleranceDivisor = 100;
  const auto [low, high] = std::minmax({record->capacity_bytes(), reported.capacity_bytes()});
  if (high - low > high / kToleranceDivisor) record->set_capacity_bytes(reported.capacity_bytes());
  record->set_state(std::max(record->state(), reported.state()));
}

Refusal refuse_unknown_disk(std::uint64_t disk_id) {
  return {fmt::format("there is no disk {}", format_config_id(disk_id)), true};
}

// The files of every disk that is being removed must fit on the active disks. A refusal is
// transient, because a server reports a new disk only once its registry is synced.
std::optional<Refusal> check_remaining_space(proto::ServerInfo& server,
                                             const ServerObservation& observed,
                                             std::uint64_t removed_id) {
  std::map<std::uint64_t, std::uint64_t> used_bytes_by_volume;
  std::map<std::uint64_t, std::uint64_t> available_bytes_by_volume;
  for (const DiskStatus& disk : observed.disks) {
    const DiskRecord* record = find_record(server, disk.record().id());
    if (record == nullptr || !disk.has_space()) continue;
    if (record->id() == removed_id || record->state() == DiskRecord::REMOVING) {
      used_bytes_by_volume[disk.space().volume_id()] = disk.space().used_bytes();
    } else if (record->state() == DiskRecord::ACTIVE) {
      available_bytes_by_volume[disk.space().volume_id()] = disk.space().available_bytes();
    }
  }
  if (available_bytes_by_volume.empty()) {
    return Refusal{fmt::format("it is the last disk of server {}; add a disk first", server.id()),
                   true};
  }
  std::uint64_t used_bytes = 0;
  std::uint64_t available_bytes = 0;
  for (const auto& [volume, byte_count] : used_bytes_by_volume) {
    if (!available_bytes_by_volume.contains(volume)) used_bytes += byte_count;
  }
  for (const auto& [volume, byte_count] : available_bytes_by_volume) available_bytes += byte_count;
  if (used_bytes <= available_bytes) return std::nullopt;
  return Refusal{fmt::format("{} MiB must move, but the other disks of server {} have {} MiB "
                             "available; add a disk first",
                             used_bytes / kMebibyte, server.id(), available_bytes / kMebibyte),
                 true};
}

}  // namespace

void follow_disks(proto::ClusterMap& map, const ClusterObservation& observation) {
  for (proto::ServerInfo& server : *map.mutable_servers()) {
    const ServerObservation& observed = observation.get_server(server.id());
    if (!observed.is_reachable) continue;
    for (const DiskStatus& disk : observed.disks) {
      if (disk.record().id() != 0) merge_record(disk.record(), server);
    }
  }
}

std::optional<Refusal> fail_disk(proto::ClusterMap& map, const ClusterObservation& observation,
                                 std::uint64_t disk_id) {
  const auto [server, record] = find_disk(map, disk_id);
  if (record == nullptr) return refuse_unknown_disk(disk_id);
  if (record->state() >= DiskRecord::FAILED) return std::nullopt;
  const ServerObservation& observed = observation.get_server(server->id());
  if (!observed.is_reachable || observed.find_attached_disk(disk_id) != nullptr) {
    if (auto refusal = check_disk_failure(map, observation, server->id())) return refusal;
  }
  record->set_state(DiskRecord::FAILED);
  return std::nullopt;
}

std::optional<Refusal> remove_disk(proto::ClusterMap& map, const ClusterObservation& observation,
                                   std::uint64_t disk_id) {
  const auto [server, record] = find_disk(map, disk_id);
  if (record == nullptr) return refuse_unknown_disk(disk_id);
  if (record->state() >= DiskRecord::FAILED) {
    record->set_state(DiskRecord::REMOVED);
    return std::nullopt;
  }
  const ServerObservation& observed = observation.get_server(server->id());
  if (!observed.is_reachable) {
    return Refusal{fmt::format("server {} does not answer", server->id()), true};
  }
  if (observed.find_attached_disk(disk_id) == nullptr) {
    return Refusal{"its files cannot be read; mount it, or run disk fail first"};
  }
  if (record->state() == DiskRecord::REMOVING) return std::nullopt;
  if (auto refusal = check_remaining_space(*server, observed, disk_id)) return refusal;
  record->set_state(DiskRecord::REMOVING);
  return std::nullopt;
}

}  // namespace tetherfs::control

#include "control/disk_states.h"

#include <algorithm>
#include <map>

#include <fmt/format.h>

#include "base/config_file.h"
#include "base/limits.h"
#include "control/coding_policy.h"
#include "protocol/cluster_map.h"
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

// Returns null unless the server is reachable and has the disk attached.
const DiskStatus* find_attached_disk(const ServerObservation& server, std::uint64_t disk_id) {
  const auto disk = std::ranges::find(
      server.disks, disk_id, [](const DiskStatus& status) { return status.record().id(); });
  return server.is_reachable && disk != server.disks.end() && disk->has_space() ? &*disk : nullptr;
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

Refusal refuse_unknown_disk(const proto::ClusterMap& map, std::uint64_t disk_id) {
  if (!protocol::is_feature_active(map, protocol::Feature::kDataDisks)) {
    return {"data disks are unused until every server supports feature version 5"};
  }
  return {fmt::format("there is no disk {}", format_config_id(disk_id)), true};
}

// Such a server still reports the chunks of that disk as present.
bool uses_failed_disk(const proto::ClusterMap& map, const ClusterObservation& observation,
                      std::uint32_t server) {
  const proto::ServerInfo* info = protocol::find_server(map, ServerId{server});
  return info != nullptr && std::ranges::any_of(info->disks(), [&](const DiskRecord& record) {
           return record.state() >= DiskRecord::FAILED &&
                  find_attached_disk(observation.get_server(server), record.id()) != nullptr;
         });
}

std::optional<Refusal> check_other_replicas(const proto::ClusterMap& map,
                                            const ClusterObservation& observation,
                                            std::uint32_t server) {
  const auto is_other_replica = [&](std::uint32_t other) {
    return other != server && !uses_failed_disk(map, observation, other);
  };
  for (const proto::GroupPlacement& group : map.chunk_groups()) {
    if (!protocol::has_replica_on(group, ServerId{server}) ||
        std::ranges::any_of(observation.get_group(group.group()).in_sync_servers,
                            is_other_replica)) {
      continue;
    }
    return Refusal{fmt::format("no other server has every chunk of {}, so the disk may hold the "
                               "only copy of one; wait for the repair, or run disk remove",
                               describe_group(group.group())),
                   true};
  }
  return std::nullopt;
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
  if (!protocol::is_feature_active(map, protocol::Feature::kDataDisks)) return;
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
  if (record == nullptr) return refuse_unknown_disk(map, disk_id);
  if (record->state() >= DiskRecord::FAILED) return std::nullopt;
  const ServerObservation& observed = observation.get_server(server->id());
  if (!observed.is_reachable || find_attached_disk(observed, disk_id) != nullptr) {
    if (auto refusal = check_other_replicas(map, observation, server->id())) return refusal;
    if (auto refusal = check_spare_fragments(map, observation, server->id())) return refusal;
  }
  record->set_state(DiskRecord::FAILED);
  return std::nullopt;
}

std::optional<Refusal> remove_disk(proto::ClusterMap& map, const ClusterObservation& observation,
                                   std::uint64_t disk_id) {
  const auto [server, record] = find_disk(map, disk_id);
  if (record == nullptr) return refuse_unknown_disk(map, disk_id);
  if (record->state() >= DiskRecord::FAILED) {
    record->set_state(DiskRecord::REMOVED);
    return std::nullopt;
  }
  const ServerObservation& observed = observation.get_server(server->id());
  if (!observed.is_reachable) {
    return Refusal{fmt::format("server {} does not answer", server->id()), true};
  }
  if (find_attached_disk(observed, disk_id) == nullptr) {
    return Refusal{"its files cannot be read; mount it, or run disk fail first"};
  }
  if (record->state() == DiskRecord::REMOVING) return std::nullopt;
  if (auto refusal = check_remaining_space(*server, observed, disk_id)) return refusal;
  record->set_state(DiskRecord::REMOVING);
  return std::nullopt;
}

}  // namespace tetherfs::control

#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "control/digest_comparison.h"
#include "control/missing_chunks.h"
#include "protocol/disk.pb.h"
#include "protocol/raft.pb.h"
#include "protocol/stripe.pb.h"
#include "runtime/event_loop.h"

namespace tetherfs::control {

struct ServerObservation {
  bool is_reachable = false;
  runtime::Duration duration{};  // For how long is_reachable has had its value.
  // From the server's latest answer.
  std::uint64_t start_id = 0;
  std::uint32_t feature_version = 0;
  bool is_recovering = false;
  // In the data directory, and for chunks.
  std::optional<std::uint64_t> available_bytes;
  std::optional<std::uint64_t> available_chunk_bytes;
  std::optional<std::uint64_t> chunk_capacity_bytes;
  std::vector<proto::DiskStatus> disks;
  std::optional<runtime::Duration> stall_duration;  // Empty unless its disk is stalled.
  std::uint64_t map_version = 0;
  std::vector<std::uint64_t> mapped_failed_disks;  // Failed or removed in the polled map.

  // Returns null unless the server is reachable and has the disk attached.
  [[nodiscard]] const proto::DiskStatus* find_attached_disk(std::uint64_t disk_id) const {
    const auto disk = std::ranges::find(
        disks, disk_id, [](const proto::DiskStatus& status) { return status.record().id(); });
    return is_reachable && disk != disks.end() && disk->has_space() ? &*disk : nullptr;
  }
};

struct GroupObservation {
  std::uint32_t leader = 0;  // 0 if none answered.
  // From the leader. Both are empty if no leader answered.
  std::vector<std::uint32_t> voters;
  std::vector<std::uint32_t> caught_up_servers;  // The voters that also answered.
  std::vector<std::uint32_t> in_sync_servers;    // Those of them that hold every chunk.
  MissingChunksByServer missing_chunks;

  // The result of a forced recovery that the placement does not reflect yet.
  std::optional<proto::Membership> forced_membership;
  std::uint64_t completed_move_version = 0;
  std::uint64_t stored_bytes = 0;
  double requests_per_second = 0;
  bool has_recent_leader_change = false;
  DigestComparison digests;
  std::optional<proto::CodingStatus> coding;  // From the leader.

  [[nodiscard]] bool has_leader() const { return !voters.empty(); }
};

// What the control group's leader knows besides the map. Neither table may be iterated.
struct ClusterObservation {
  absl::flat_hash_map<std::uint32_t, ServerObservation> servers;
  absl::flat_hash_map<std::uint32_t, GroupObservation> groups;
  std::uint64_t map_version = 0;  // Of the polled map.

  // Both return a default value for an id that was not observed.
  [[nodiscard]] const ServerObservation& get_server(std::uint32_t id) const {
    return find_or_default(servers, id);
  }
  [[nodiscard]] const GroupObservation& get_group(std::uint32_t id) const {
    return find_or_default(groups, id);
  }

 private:
  template <typename Value>
  static const Value& find_or_default(const absl::flat_hash_map<std::uint32_t, Value>& values,
                                      std::uint32_t id) {
    static const Value default_value;
    const auto found = values.find(id);
    return found == values.end() ? default_value : found->second;
  }
};

}  // namespace tetherfs::control

#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "protocol/cluster.pb.h"

namespace tetherfs::protocol {

inline constexpr std::chrono::days kDefaultTrashRetention{7};
inline constexpr std::chrono::days kMaxTrashRetention{3650};
inline constexpr std::uint32_t kDefaultTrashEvictionPercent = 90;
// The keys of one PurgeTrashRequest or ExpireTrashCommand.
inline constexpr int kMaxTrashBatch = 256;
// As in ReportUsageReply.are_projects_current.
inline constexpr std::chrono::seconds kMaxRetagReportAge{4};

// Returns for how long one ListTrashRequest keeps entries from expiring.
[[nodiscard]] inline std::chrono::milliseconds get_trash_hold_period(const proto::ClusterMap& map) {
  const std::chrono::milliseconds grace_period(map.parameters().orphan_grace_milliseconds());
  return std::clamp<std::chrono::milliseconds>(grace_period, std::chrono::seconds(1),
                                               std::chrono::minutes(1));
}

}  // namespace tetherfs::protocol

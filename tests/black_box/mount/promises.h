#pragma once

#include <string_view>

// The promises of docs/guarantees.md that the mount workload checks.
namespace tetherfs::black_box::mount::promises {

inline constexpr std::string_view kAtomicRename = "atomic-rename";
inline constexpr std::string_view kAvailability = "availability";
inline constexpr std::string_view kDurability = "durability";
inline constexpr std::string_view kExactlyOnce = "exactly-once";
inline constexpr std::string_view kFileData = "file-data";
inline constexpr std::string_view kHandleIdentity = "handle-identity";
inline constexpr std::string_view kLinearizability = "linearizability";
inline constexpr std::string_view kLocks = "locks";
inline constexpr std::string_view kOpenOrphans = "open-orphans";
inline constexpr std::string_view kProjects = "projects";
inline constexpr std::string_view kPublication = "publication";
inline constexpr std::string_view kSnapshotListing = "snapshot-listing";

}  // namespace tetherfs::black_box::mount::promises

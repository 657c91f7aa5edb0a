#pragma once

#include <cstdint>

#include "protocol/cluster.pb.h"

namespace tetherfs::protocol {

// Whatever a server of an earlier release could not apply, such as a new command type or a new
// field of a command. The value is the feature version that introduced it.
enum class Feature : std::uint32_t {
  // Only the replay of a log from before version 4 checks the first four.
  kStoredUndoRecords = 4,       // EntryUndoRecord.
  kSquashedLockCheck = 4,       // A root-squashed caller cannot lock what only root may open.
  kBufferReports = 4,           // WriteRequest.buffer_report, and write_barrier_time.
  kRemovedDirectoryParent = 4,  // A removed directory keeps ObjectRecord.parent.
  kRegisteredWriters = 5,       // writer.proto, and the content versions of files.
  kLockExpiryOnConflict = 5,    // A lapsed lock lease ends only when another client needs it.
  kEmptyFileTruncation = 5,     // SetAttributesRequest.requires_empty_file.
  kHistoryIds = 5,              // The random id and the parent chain of each history.
  kOrphanCohorts = 5,           // CollectOrphansCommand.cohort.
  kProjects = 5,                // project.proto, and the project fields of records and steps.
  kTrash = 5,                   // trash.proto.
  kAcls = 5,                    // The ACLs of records and steps.
  kOrphanReplies = 5,           // MutationReply.orphaned_object.
  kStoredClock = 5,             // PartitionHeader.clock_time.
  kCancellation = 5,            // CancelRequest.
  kOrphanRelinking = 5,         // RelinkOrphanRequest and ClusterMap.awaits_tree_repair.
  kSealedTrees = 5,             // SealRequest, and the removal of a sealed tree.
  kDataDisks = 5,               // The disk records of the cluster map.
  kErasureCoding = 5,           // ClusterMap.coding, stripes, and the write times of chunks.
  kUnnamedFiles = 5,            // CreateRequest.naming.
  kOverlayLayers = 5,           // Whiteouts, and the extended attributes in "trusted.".
  kUserNamespaces = 5,          // Credentials.user_namespace.
  kUnbufferedAppends = 6,       // WriterUpdate.ACQUIRE has no effect.
  kWriterFences = 6,            // Every change of a descriptor names its session's fence.
  kSizeWatches = 6,             // WatchSizesRequest.
  kRandomProjectIds = 6,        // ChangeProjectsRequest.new_project_id.
  kRepairExemptions = 6,        // See repairs.h.
  kTrashVerification = 6,       // UnverifiedRemoval, and the version and the tick of a TrashRecord.
  kRecoveredRetentions = 6,     // Project.may_have_lost_retention.
  kChunkSweeps = 6,             // ChunkCommand.swept_recovery_term.
  kUnnamedFileTransfer = 6,     // The first link of an unnamed file may change its project.
  kPromptQuotaRelease = 6,      // A closed orphan and dead extents make no write exceed a quota.
  kReplacedLinks = 6,           // Replacement.time and Replacement.has_other_links.
  kUnregisteredWriterRefusal = 6,  // Clients from before kRegisteredWriters can only read.
  kRelayCaches = 7,                // LeaseRequest.relay.
  kConditionalRemoval = 7,         // RemoveRequest.required_change_time.
  kHeartbeats = 7,                 // One heartbeat renews all state of a client's session.
  kCarriedFenceReleases = 7,       // Mutation.released_fences.
  kFenceTimes = 7,                 // WriterRecord.acquisition_time and Mutation.guarded_session.
  kHostEviction = 7,               // The epochs of hosts.
  kTreeSnapshots = 7,              // Cut entries, and the epochs of intents and decisions.
};

// ClusterMap.feature_version from the format until the control group has chosen one.
inline constexpr std::uint32_t kInitialFeatureVersion = 1;
// The range of ClusterMap.feature_version in which this release serves clients.
inline constexpr std::uint32_t kMinFeatureVersion = 6;
inline constexpr std::uint32_t kMaxFeatureVersion = 7;

// A leader checks this before it proposes a command that needs `feature`. The result never changes
// from true to false. Applying a command must not depend on it.
[[nodiscard]] inline bool is_feature_active(const proto::ClusterMap& map, Feature feature) {
  return map.feature_version() >= static_cast<std::uint32_t>(feature);
}

// True while a cluster must serve no client, because it is new or has data from before
// kMinFeatureVersion. The control leader then raises the version.
[[nodiscard]] inline bool is_feature_version_pending(const proto::ClusterMap& map) {
  return map.feature_version() < kMinFeatureVersion;
}

// Returns whether leaders may rely on leases, their own and those of clients.
[[nodiscard]] inline bool are_leases_enabled(const proto::ClusterMap& map) {
  return !is_feature_version_pending(map) && !map.are_leases_disabled();
}

}  // namespace tetherfs::protocol

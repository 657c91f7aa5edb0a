#pragma once

#include <cstdint>

#include "protocol/cluster.pb.h"

namespace tetherfs::protocol {

// Whatever a server of an earlier release could not apply, such as a new command type or a new
// field of a command. The value is the feature version that introduced it.
enum class Feature : std::uint32_t {
  kExtentCompaction = 2,  // ReplaceExtentsCommand and ClearWindowMarksCommand.
  kIdentifierSkip = 3,    // PartitionCommand.identifier_skip and MapUpdate.skipped_version_count.
  kLeases = 3,  // A new leader waits for the leases of earlier terms, and Plan.recalled is checked.
  kOpenReportBatches = 3,  // ReportOpenBatchRequest.
  kCycleProof = 3,         // Plan.cyclic_directory.
  // ExpireLeaseCommand.max_lock_count and InitializeCommand.defers_lock_erasure.
  kBoundedLockExpiry = 3,
  // RemoveRequest.required_object, RenameRequest.required_target and
  // SetAttributesRequest.clears_privilege_bits.
  kMountConditions = 3,
  kConditionalWrite = 3,     // The change times in WriteRequest and RenameRequest.
  kWriteWithAttributes = 3,  // WriteRequest.attribute_changes.
  // PartitionCommand.resolution_batch, MutateCommand.staging_priority and FenceAttemptRequest.
  kParallelCommit = 3,
  kRetainedSurvivor = 4,      // A forced recovery from a replica that the placement does not list.
  kVersionedBatches = 4,      // PeerBatch.feature_version.
  kEntryRepair = 4,           // RepairEntryRequest.
  kRecoveryVersion = 4,       // ClusterMap.recovery_version.
  kInitialRecoveryTerm = 4,   // GroupPlacement.initial_recovery_term.
  kExpectedSize = 4,          // WriteRequest.expected_size.
  kLoggedFeatureVersion = 4,  // PartitionCommand.feature_version, which enables the next two.
  kStoredUndoRecords = 4,     // EntryUndoRecord.
  kSquashedLockCheck = 4,     // A root-squashed caller cannot lock what only root may open.
  kBufferReports = 4,         // WriteRequest.buffer_report, and write_barrier_time.
  kForwardedExpiry = 4,       // A forwarding server converts Request.expiry_milliseconds.
  kCheckedNamedRead = 4,      // A ReadRequest that requires a name always checks permission.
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
};

// The range of ClusterMap.feature_version that this release supports.
inline constexpr std::uint32_t kMinFeatureVersion = 1;
inline constexpr std::uint32_t kMaxFeatureVersion = 5;

// A leader checks this before it proposes a command that needs `feature`. The result never changes
// from true to false. Applying a command must not depend on it.
[[nodiscard]] inline bool is_feature_active(const proto::ClusterMap& map, Feature feature) {
  return map.feature_version() >= static_cast<std::uint32_t>(feature);
}

// True while a new cluster must serve no client. A control leader of an earlier release raises the
// version without clearing ClusterMap.awaits_feature_version.
[[nodiscard]] inline bool is_feature_version_pending(const proto::ClusterMap& map) {
  return map.awaits_feature_version() && map.feature_version() == kMinFeatureVersion;
}

// Returns whether leaders may rely on leases, their own and those of clients.
[[nodiscard]] inline bool are_leases_enabled(const proto::ClusterMap& map) {
  return is_feature_active(map, Feature::kLeases) && !map.are_leases_disabled();
}

}  // namespace tetherfs::protocol

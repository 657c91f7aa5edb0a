#pragma once

#include <cstdint>

namespace tetherfs {

// Defects that a test enables to show that a checker detects them. Without TETHERFS_PLANTED_BUGS,
// which CMake refuses in a release build, each branch on one is removed at compile time.
enum class PlantedBug : std::uint8_t {
  kNone,
  kNoAncestorValidation,
  kReadIgnoresIntent,
  kNoReceipt,
  kNoStoredReply,
  kNoGenerationCheck,
  kAcknowledgeBeforeSync,
  kNoChunkFence,
  kNoLockFence,
  kNoLocalWriterBarrier,
  kNoRemoteWriterBarrier,
  kNoOpenBarrier,
  kNoTruncationBarrier,
  kEarlierCallbackEndsBarrier,
  kRevokedWriterCommits,
  kNoAbandonedMark,
  kLossReportIgnored,
  kLateLossBlocksRerun,
  kNoDirectoryBarrier,
  kSubtreeIgnoresIntents,
  kSubtreeIsNotConfirmed,
  kWriteBeforeRegistration,
  kFillBeforeRegistration,
  kReleaseWithCachedPages,
  kWriterNeverPolls,
  kCallbackStoresNothing,
  kCallbackSkipsPages,
  kOpenSkipsBarrier,
  kWriteAfterLoss,
  kLossReportedLate,
  kFailedJobPublishesRerun,
  kOnlyLockedFileFenced,
  kUnlockSkipsOtherFiles,
  kLockExpiresWithoutConflict,
  kNoReplyDiscard,
  kNoPaddingDrain,
  kNoReaderWait,
  kNoDetachBeforeShrink,
  kNoReplyBarrier,
  kOpenKeepsOldSize,
  kOpenKeepsOldPages,
  kShortReadIsPadded,
  kDirectWriteSkipsResize,
  kLockedReplySkipsResize,
  kKernelTruncationIsApplied,
  kAmbiguousWriteOverwrites,
  kCreateReusesInode,
  kBarrierSkipsPages,
  kNoPageBaselines,
  kChunkAcknowledgedBeforeSync,
  kDiskLossIgnored,
  kDiskRemovedBeforeEmpty,
  kVoteAfterDataLoss,
  kPreVoteCountsAsVote,
  kNoReadBarrier,
  kNoLeaseWait,
  kReadLeaseNeverExpires,
  kNoLogReplay,
  kLogEndsAtDamage,
  kNoListingSnapshot,
  kNoRecall,
  kOpenReportIgnored,
  kObservedTimeIgnored,
  kOnlyFirstExtentStored,
  kKernelCachesDirectories,
  kLeaseCountedFromReply,
  kCertificatePassesRecall,
  kNoAncestryCheck,
  kNoHistorySpan,
  kNoDivergedRebuild,
  kNoSerialRange,
  kForeignRollbackReport,
};

#ifdef TETHERFS_PLANTED_BUGS
inline PlantedBug planted_bug = PlantedBug::kNone;
[[nodiscard]] inline bool is_planted(PlantedBug bug) { return planted_bug == bug; }
#else
[[nodiscard]] constexpr bool is_planted(PlantedBug /*bug*/) { return false; }
#endif

}  // namespace tetherfs

#pragma once

#ifdef TETHERFS_PLANTED_BUGS

#include <map>
#include <string>

#include <CLI/CLI.hpp>

#include "base/planted_bug.h"

namespace tetherfs::cli {

// Adds --planted-bug to `app`. Its default is the environment variable TETHERFS_PLANTED_BUG, which
// also reaches the servers that `tetherfs cluster start` spawns. Stores the chosen name in `name`.
inline CLI::Option* add_planted_bug_option(CLI::App& app, std::string& name) {
  static const std::map<std::string, PlantedBug> planted_bugs = {
      {"no-ancestor-validation", PlantedBug::kNoAncestorValidation},
      {"no-provisional-record", PlantedBug::kNoProvisionalRecord},
      {"read-ignores-intent", PlantedBug::kReadIgnoresIntent},
      {"no-stored-reply", PlantedBug::kNoStoredReply},
      {"replayed-upcall-applies-again", PlantedBug::kReplayedUpcallAppliesAgain},
      {"takeover-drops-writes", PlantedBug::kTakeoverDropsWrites},
      {"no-generation-check", PlantedBug::kNoGenerationCheck},
      {"acknowledge-before-sync", PlantedBug::kAcknowledgeBeforeSync},
      {"no-chunk-fence", PlantedBug::kNoChunkFence},
      {"no-lock-fence", PlantedBug::kNoLockFence},
      {"rename-keeps-project", PlantedBug::kRenameKeepsProject},
      {"promoted-link-keeps-project", PlantedBug::kPromotedLinkKeepsProject},
      {"link-crosses-quota", PlantedBug::kLinkCrossesQuota},
      {"unconfirmed-deadlock", PlantedBug::kUnconfirmedDeadlock},
      {"owner-change-keeps-charge", PlantedBug::kOwnerChangeKeepsCharge},
      {"remote-usage-ignored", PlantedBug::kRemoteUsageIgnored},
      {"write-ignores-quota", PlantedBug::kWriteIgnoresQuota},
      {"trashed-object-is-reachable", PlantedBug::kTrashedObjectIsReachable},
      {"trashed-object-is-freed", PlantedBug::kTrashedObjectIsFreed},
      {"linked-file-stays-queued", PlantedBug::kLinkedFileStaysQueued},
      {"collector-ignores-pending-link", PlantedBug::kCollectorIgnoresPendingLink},
      {"any-orphan-is-linkable", PlantedBug::kAnyOrphanIsLinkable},
      {"rename-omits-whiteout", PlantedBug::kRenameOmitsWhiteout},
      {"namespace-ignores-gid", PlantedBug::kNamespaceIgnoresGid},
      {"trash-ignores-owner", PlantedBug::kTrashIgnoresOwner},
      {"trash-hold-ignored", PlantedBug::kTrashHoldIgnored},
      {"replaced-file-skips-trash", PlantedBug::kReplacedFileSkipsTrash},
      {"acl-mask-ignored", PlantedBug::kAclMaskIgnored},
      {"acl-change-not-recalled", PlantedBug::kAclChangeNotRecalled},
      {"default-acl-ignored", PlantedBug::kDefaultAclIgnored},
      {"no-local-writer-barrier", PlantedBug::kNoLocalWriterBarrier},
      {"no-remote-writer-barrier", PlantedBug::kNoRemoteWriterBarrier},
      {"no-open-barrier", PlantedBug::kNoOpenBarrier},
      {"no-truncation-barrier", PlantedBug::kNoTruncationBarrier},
      {"earlier-callback-ends-barrier", PlantedBug::kEarlierCallbackEndsBarrier},
      {"revoked-writer-commits", PlantedBug::kRevokedWriterCommits},
      {"no-abandoned-mark", PlantedBug::kNoAbandonedMark},
      {"loss-report-ignored", PlantedBug::kLossReportIgnored},
      {"truncation-supersedes-later-loss", PlantedBug::kTruncationSupersedesLaterLoss},
      {"read-ignores-exclusive-writer", PlantedBug::kReadIgnoresExclusiveWriter},
      {"change-ignores-exclusive-writer", PlantedBug::kChangeIgnoresExclusiveWriter},
      {"exclusive-beside-other-writer", PlantedBug::kExclusiveBesideOtherWriter},
      {"late-loss-blocks-rerun", PlantedBug::kLateLossBlocksRerun},
      {"no-directory-barrier", PlantedBug::kNoDirectoryBarrier},
      {"subtree-ignores-intents", PlantedBug::kSubtreeIgnoresIntents},
      {"subtree-is-not-confirmed", PlantedBug::kSubtreeIsNotConfirmed},
      {"only-locked-file-fenced", PlantedBug::kOnlyLockedFileFenced},
      {"unlock-skips-other-files", PlantedBug::kUnlockSkipsOtherFiles},
      {"lock-expires-without-conflict", PlantedBug::kLockExpiresWithoutConflict},
      {"write-before-registration", PlantedBug::kWriteBeforeRegistration},
      {"fill-before-registration", PlantedBug::kFillBeforeRegistration},
      {"release-with-cached-pages", PlantedBug::kReleaseWithCachedPages},
      {"writer-never-polls", PlantedBug::kWriterNeverPolls},
      {"callback-stores-nothing", PlantedBug::kCallbackStoresNothing},
      {"callback-skips-pages", PlantedBug::kCallbackSkipsPages},
      {"open-skips-barrier", PlantedBug::kOpenSkipsBarrier},
      {"write-after-loss", PlantedBug::kWriteAfterLoss},
      {"loss-reported-late", PlantedBug::kLossReportedLate},
      {"failed-job-publishes-rerun", PlantedBug::kFailedJobPublishesRerun},
      {"no-reply-discard", PlantedBug::kNoReplyDiscard},
      {"lowering-without-size-lease", PlantedBug::kLoweringWithoutSizeLease},
      {"truncation-without-size-lease", PlantedBug::kTruncationWithoutSizeLease},
      {"no-padding-drain", PlantedBug::kNoPaddingDrain},
      {"no-reader-wait", PlantedBug::kNoReaderWait},
      {"no-unobservable-reader-wait", PlantedBug::kNoUnobservableReaderWait},
      {"opener-is-no-reader", PlantedBug::kOpenerIsNoReader},
      {"referenced-page-stays", PlantedBug::kReferencedPageStays},
      {"append-beyond-end-skips-readers", PlantedBug::kAppendBeyondEndSkipsReaders},
      {"read-ignores-announced-write", PlantedBug::kReadIgnoresAnnouncedWrite},
      {"cached-write-keeps-stale-pages", PlantedBug::kCachedWriteKeepsStalePages},
      {"lowering-overlaps-cached-write", PlantedBug::kLoweringOverlapsCachedWrite},
      {"no-detach-before-shrink", PlantedBug::kNoDetachBeforeShrink},
      {"no-reply-barrier", PlantedBug::kNoReplyBarrier},
      {"open-keeps-old-size", PlantedBug::kOpenKeepsOldSize},
      {"open-keeps-old-pages", PlantedBug::kOpenKeepsOldPages},
      {"lock-keeps-pages-of-other-files", PlantedBug::kLockKeepsPagesOfOtherFiles},
      {"short-read-is-padded", PlantedBug::kShortReadIsPadded},
      {"direct-write-skips-resize", PlantedBug::kDirectWriteSkipsResize},
      {"locked-reply-skips-resize", PlantedBug::kLockedReplySkipsResize},
      {"kernel-truncation-is-applied", PlantedBug::kKernelTruncationIsApplied},
      {"ambiguous-write-overwrites", PlantedBug::kAmbiguousWriteOverwrites},
      {"create-reuses-inode", PlantedBug::kCreateReusesInode},
      {"barrier-skips-pages", PlantedBug::kBarrierSkipsPages},
      {"no-page-baselines", PlantedBug::kNoPageBaselines},
      {"chunk-acknowledged-before-sync", PlantedBug::kChunkAcknowledgedBeforeSync},
      {"disk-loss-ignored", PlantedBug::kDiskLossIgnored},
      {"disk-removed-before-empty", PlantedBug::kDiskRemovedBeforeEmpty},
      {"stripe-committed-before-sync", PlantedBug::kStripeCommittedBeforeSync},
      {"fragment-deleted-above-watermark", PlantedBug::kFragmentDeletedAboveWatermark},
      {"fragment-never-collected", PlantedBug::kFragmentNeverCollected},
      {"fragment-loss-ignored", PlantedBug::kFragmentLossIgnored},
      {"vote-after-data-loss", PlantedBug::kVoteAfterDataLoss},
      {"pre-vote-counts-as-vote", PlantedBug::kPreVoteCountsAsVote},
      {"no-read-barrier", PlantedBug::kNoReadBarrier},
      {"no-lease-wait", PlantedBug::kNoLeaseWait},
      {"read-lease-never-expires", PlantedBug::kReadLeaseNeverExpires},
      {"log-ends-at-corruption", PlantedBug::kLogEndsAtCorruption},
      {"no-log-replay", PlantedBug::kNoLogReplay},
      {"no-listing-snapshot", PlantedBug::kNoListingSnapshot},
      {"no-recall", PlantedBug::kNoRecall},
      {"open-report-ignored", PlantedBug::kOpenReportIgnored},
      {"observed-time-ignored", PlantedBug::kObservedTimeIgnored},
      {"only-first-extent-stored", PlantedBug::kOnlyFirstExtentStored},
      {"kernel-caches-directories", PlantedBug::kKernelCachesDirectories},
      {"lease-counted-from-reply", PlantedBug::kLeaseCountedFromReply},
      {"batch-renewal-passes-recall", PlantedBug::kBatchRenewalPassesRecall},
      {"no-ancestry-check", PlantedBug::kNoAncestryCheck},
      {"no-history-span", PlantedBug::kNoHistorySpan},
      {"no-diverged-rebuild", PlantedBug::kNoDivergedRebuild},
      {"no-serial-range", PlantedBug::kNoSerialRange},
      {"foreign-rollback-report", PlantedBug::kForeignRollbackReport},
  };
  return app.add_option("--planted-bug", name, "Enable a bug that the checks must detect")
      ->envname("TETHERFS_PLANTED_BUG")
      ->check(CLI::IsMember(planted_bugs))
      ->each([](const std::string& value) { planted_bug = planted_bugs.at(value); });
}

}  // namespace tetherfs::cli

#endif

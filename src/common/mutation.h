// Test-only removal of safety rules, which shows that the checkers detect the resulting violations.
#pragma once

namespace vdarray {

enum class Rule {
    kNone,
    // Log.
    kDurableOnWriteQuorum,
    kCommitInOrder,
    kRecordAssignedByRoot,
    kOnlyMembersVote,
    kIgnoreRepliesOfFormerMembers,
    kRootCommittedOnQuorum,
    kFlushBeforeReplacingMember,
    kStallBeyondFailureBudget,
    kCommitOnFenceQuorum,
    kCountOnlyLaterBatches,      // A part of kCommitOnFenceQuorum.
    kTakeoverNeverCreatesShard,  // Takeover has no such code to enable, so the test schedule creates the shard.
    kFenceQuorum,
    kTakeoverOnFenceQuorumOfSlots,
    kRepairTail,
    kRestartedMembersNeedAllSlots,
    // Drive.
    kSyncLogWrites,
    kStopAfterFailedLogWrite,
    kRejectStaleEpoch,
    kTrimOnlyOnCommittedRoot,
    kScanPastUnfinishedWrite,
    kCorruptDeviceIsBlank,
    kKeepStripWithoutObject,
    kDropOnlyBelowSegmentFloor,
    kLiveSetIncrementNeedsBase,
    kKeepForeignStrips,
    kAuditBucket,
    kVerifyBucketBeforeChange,
    // Controller.
    kConfirmEpochBeforeRead,
    kConfirmViewBeforeReply,
    kConfirmAfterSuspension,
    kResetClientsWhenDeposed,
    kRejectEndedSession,
    kApplyWriteOnce,
    kStaleLogsChangeNoBucket,
    kStaleLogsServeNoHost,
    kReportForeignRootCopy,
    kAdvanceIdleCatalog,
    kVerifyRootCopyAfterLoss,
    kRepeatMisroutedUploads,
    kVerifyWithFreshBeacon,
    kAdoptEmptyBucketOnlyAtKnownLocation,
    kHoldAbandonedWrite,
    kRereadInconsistentPieces,
    // Controller fitness and the health of the bucket.
    kProbeBucketAccess,
    kHandOverWithoutBucket,
    kHandOverNeedsNoFlush,
    kHandOverOnlyIfPeerIsBetter,
    kBackOffFailback,
    kRelayCatalogCopy,
    kBypassDrivesWithoutBucket,
    kInheritRestorePointAge,
    kYieldWhenSlow,
    kSlowOnlyRelativeToPeer,
    kTestSpeedBeforeFailback,
    // Restore points.
    kWithholdResultsBehindMarker,
    kAbandonMarkerAfterEarlyRelease,
    kFlushExactlyToMarker,
    kRetainRestorePointSegments,
    kRetainListedRestorePoints,
    kSuccessorRetainsReportedCheckpoint,
    kKeepRestorePointUntilRepair,
    // Holds and restore.
    kKeepHeldSegments,
    kSuccessorKeepsHolds,
    kHoldNeedsEveryShard,
    kAuditHeldSegments,
    kRunningSourceNeedsHold,
    kRestoreUnderNewId,
    kRefuseMissingData,
    kLostMapGivesErrors,
    kSourceNeededUntilCopied,
    kCopyDataKeyBeforeUse,
    // Topology.
    kCompareSettings,
    kRefuseOtherArray,
    kRefuseDuplicateNode,
    kResetClientsAfterReplacement,
    kUseStoredTopology,
    kFlushBeforeLogMove,
    kStoreRootBeforeLogMove,
    kConfirmViewWithRestartedMembers,
    kCompareSlotGenerations,
    kVacateSlotBeforeAssignment,
    // Write cache.
    kReadEvictedRecords,
    kAbandonFetchOfFlushedRecord,
    kReadFromOtherHolders,
    kAlwaysLoadNextMemtable,
    // Store.
    kUploadAllStripsBeforeRoot,
    kDeleteOnlyBelowSegmentFloor,
    kCopyRootBeforeDelete,
    kPublishOnlyCommittedFloor,
    kWaitForSilentDrives,
    kRelocationBelowNewerWrites,
    // Local checkpoints.
    kReturnToDurableCheckpoint,
    kTrimOnlyToDurableCheckpoint,
    kUploadBeforeDurableCheckpoint,
    kKeepStripsUntilUploaded,
    kKeepStripsOfDurableCheckpoint,
    // Snapshots.
    kPauseWritesAtBarrier,
    kAbandonExpiredBarrier,
    kFindNewerVersionInBase,
    // NVMe reservations.
    kEnforceReservationBeforeReply,
    kCount,
};

#ifdef VDARRAY_RULE_MUTATIONS
inline Rule disabled_rule = Rule::kNone;
// Two rules would hide the removal of others that fence a shard or count its drives, so they are removed with any rule.
inline bool is_rule_enabled(Rule rule) {
    if (disabled_rule == Rule::kCountOnlyLaterBatches) return rule != disabled_rule;
    const bool hides_others = rule == Rule::kConfirmViewBeforeReply || rule == Rule::kCommitOnFenceQuorum;
    return hides_others ? disabled_rule == Rule::kNone : rule != disabled_rule;
}
#else
constexpr bool is_rule_enabled(Rule /*rule*/) { return true; }
#endif

}  // namespace vdarray

#pragma once

#include "common/throttle.h"
#include "drive/bucket_auditor.h"
#include "drive/strip_reconciler.h"

namespace vdarray {

// Makes the local copy and the object of a strip valid: from each other, from the source of a restore, or from the
// segment's other objects. Refill, scrub and reported damage all use this procedure.
class StripRepair {
public:
    StripRepair(const Runtime& runtime, StripIndex& index, LocalStrips& local_strips, StripReconciler& reconciler,
                BucketAuditor& auditor, StripMetrics& metrics)
        : runtime_(runtime),
          index_(index),
          local_strips_(local_strips),
          reconciler_(reconciler),
          auditor_(auditor),
          metrics_(metrics) {}

    // The caller holds the strip's lock, and retries after an error. A live strip without any source becomes lost.
    Task<Status> repair_strip(StripKey key, StripIndex::Verification verification);
    // These two change nothing, and accept the strips of any drive. The second reads every source but the object.
    Task<Result<Buffer>> download_verified_strip(StripKey key);
    Task<Result<Buffer>> recover_strip(StripKey key);

private:
    // Counts a failed download. Returns true if `key` keeps failing while the bucket answers a listing.
    Task<bool> confirm_object_failure(StripKey key);
    Task<Result<Buffer>> download_sibling(StripKey key);
    Task<Result<Buffer>> rebuild_from_siblings(StripKey key);
    Task<Status> restore_object(StripKey key, Result<Buffer> local_copy, Status object_error);
    Task<Status> restore_local_copy(StripKey key, Buffer strip, Status local_error);
    void record_loss(const StripKey& key, bool has_local_copy, const Status& error);
    const Lineage& get_lineage() const { return index_.get_live_sets().get_lineage(); }

    Runtime runtime_;
    StripIndex& index_;
    LocalStrips& local_strips_;
    StripReconciler& reconciler_;
    BucketAuditor& auditor_;
    StripMetrics& metrics_;
    std::map<StripKey, uint32_t> download_failure_counts_;
    Throttle upload_warning_throttle_{1s};
};

}  // namespace vdarray

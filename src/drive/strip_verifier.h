#pragma once

#include <mutex>

#include "drive/bucket_auditor.h"
#include "drive/strip_reconciler.h"
#include "format/log_messages.h"

namespace vdarray {

// Executes VerifyStrips: scans the local disk, lists the prefix, and passes the strips through StripRepair.
class StripVerifier {
public:
    StripVerifier(Executor& executor, StripIndex& index, StripReconciler& reconciler, BucketAuditor& auditor,
                  const StripMetrics& metrics)
        : index_(index), reconciler_(reconciler), auditor_(auditor), metrics_(metrics), tasks_(executor) {}

    void start_verification(VerifyStrips request);
    // Any thread.
    StripVerification get_progress() const;

private:
    Task<> run_verification(VerifyStrips request);
    Task<Status> verify_strips(VerifyStrips request);
    Task<Status> wait_for_backlog(size_t max_strip_count);
    void set_progress(StripVerification progress);

    StripIndex& index_;
    StripReconciler& reconciler_;
    BucketAuditor& auditor_;
    const StripMetrics& metrics_;
    mutable std::mutex progress_mutex_;
    StripVerification progress_;
    TaskScope tasks_;
};

}  // namespace vdarray

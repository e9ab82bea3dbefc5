#pragma once

#include <absl/container/btree_set.h>

#include "drive/strip_reconciler.h"
#include "drive/transfer_pacer.h"
#include "format/strip_messages.h"
#include "io/runtime.h"

namespace vdarray {

// Executes VerifyObject, within the refill rate.
class ObjectVerifier {
public:
    ObjectVerifier(const Runtime& runtime, const StripIndex& index, StripReconciler& reconciler, TransferPacer& pacer)
        : runtime_(runtime), index_(index), reconciler_(reconciler), pacer_(pacer), expiry_timer_(runtime.executor) {}

    // Starts the repair of a damaged object.
    Task<Status> verify_object(VerifyObject request);

private:
    Task<Status> download_object(StripKey key);

    const Runtime runtime_;
    const StripIndex& index_;
    StripReconciler& reconciler_;
    TransferPacer& pacer_;
    size_t request_count_ = 0;
    size_t download_count_ = 0;
    Condition download_finished_;
    std::vector<HoldId> hold_ids_;  // Those of `verified_segments_`, in the order of their first requests.
    std::map<std::pair<HoldId, ShardId>, absl::btree_set<SegmentId>> verified_segments_;
    Timer expiry_timer_;  // Clears `verified_segments_`.
};

}  // namespace vdarray

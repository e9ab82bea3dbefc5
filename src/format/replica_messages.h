// The request by which the leader has a strip copied to the second bucket. See docs/disaster-recovery.md.
#pragma once

#include "format/strip_messages.h"

namespace vdarray {

// Bulk port. Any drive of the array accepts it, and uploads a verified copy to the bucket of its [replica]. Gives
// kDataLoss only if the array has no valid copy of the strip.
struct ReplicateStrip {
    static constexpr MessageType kType = MessageType::kReplicateStrip;
    static constexpr size_t kMaxRequestCount = 16;  // In flight, per drive.
    using Reply = StripReply;

    StripKey key;

    VDARRAY_TAGGED_FIELDS(key)
};

}  // namespace vdarray

// The record of what clients sent to one volume and what they received.
#pragma once

#include <deque>

#include "bench/block_client.h"
#include "bench/sector_pattern.h"

namespace vdarray {

// Every client of the volume must use the same instance, on one thread. The volume initially reads as zeros.
//
// A write or zeroing that is neither completed nor expired is indeterminate: it may take effect at any later time, or
// never. So a request that failed needs no call. A resend must be a new operation, because both attempts can apply.
class History {
public:
    using OperationId = uint32_t;

    struct Operation {
        uint64_t offset = 0;
        uint32_t length = 0;
        BlockOperation type = BlockOperation::kRead;
        bool is_completed = false;
        // No two events of a history have the same time.
        Instant start;
        Instant end = Instant::max();
    };

    // Consecutive sectors in which a read found the same tag. The observations of one read are adjacent.
    struct Observation {
        uint64_t offset = 0;
        uint32_t length = 0;
        OperationId read = 0;
        WriteTag tag = kZeroTag;
    };

    // `seed` must differ between volumes, so that data of another volume is detected.
    History(const Clock& clock, uint64_t seed, bool is_compressible = false)
        : clock_(clock), pattern_(seed, is_compressible) {}

    // Call before sending `request`. Sets request.data for a write.
    OperationId begin_operation(BlockRequest& request);
    // Records a successful reply.
    void complete_operation(OperationId id, ByteSpan read_data = {});
    // Records that an unanswered operation can no longer take effect, for example because its client is fenced.
    void expire_operation(OperationId id) { operations_[id].end = advance_time(); }

    const std::deque<Operation>& get_operations() const { return operations_; }
    const std::deque<Observation>& get_observations() const { return observations_; }

    static WriteTag get_tag(OperationId write) { return write + 1; }
    static OperationId get_writer(WriteTag tag) { return tag - 1; }

private:
    Instant advance_time() { return last_time_ = std::max(clock_.get_time(), last_time_ + 1ns); }

    const Clock& clock_;
    SectorPattern pattern_;
    Instant last_time_;
    std::deque<Operation> operations_;
    std::deque<Observation> observations_;
};

}  // namespace vdarray

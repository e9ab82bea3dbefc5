// Limits what a worker has open in one direction, so that the queues after its scheduler stay short.
//
// The latency of sparse flows' pieces measures all of those queues together. The window of backlogged flows grows until
// they raise its 95th percentile by a fixed factor. See journal/request-scheduler.md.
#pragma once

#include <array>

#include "controller/data_path/scheduler/piece_charge.h"

namespace vdarray {

class CongestionWindow {
public:
    // A piece counts in the period in which it starts and in the next. One that takes longer waits for a stalled shard
    // or for the bucket, and must not delay other shards.
    static constexpr Duration kPeriod = 4ms;

    explicit CongestionWindow(uint64_t min_size) : min_size_(min_size), size_(min_size) {}

    // The other methods use this time.
    void set_time(Instant now);
    bool has_room_for_sparse_flows() const;
    // Returns when a backlogged flow may start a piece, unless a completion makes room earlier.
    Instant get_backlog_start_time() const;
    PieceCharge add_piece(FlowClass flow_class, uint32_t cost);
    void remove_piece(const PieceCharge& charge);
    // Call before remove_piece, if the piece was successful.
    void record_latency(const PieceCharge& charge);

private:
    static constexpr Duration kInitialLatency = 500us;

    struct OpenCost {
        uint64_t get_total() const { return by_age[0] + by_age[1]; }

        std::array<uint64_t, 2> by_age{};  // In periods.
    };

    OpenCost& get_open_cost(FlowClass flow_class) { return flow_class == FlowClass::kSparse ? sparse_ : backlogged_; }
    uint64_t get_backlog_limit() const;
    void grow_if_used(uint64_t increment);

    const uint64_t min_size_;
    uint64_t size_;
    Instant now_;
    int64_t period_number_ = 0;
    OpenCost sparse_;
    OpenCost backlogged_;
    uint64_t mean_sparse_cost_ = 0;
    Instant paced_start_time_;
    Instant sparse_completion_time_;
    Duration mean_backlog_latency_{};
    Duration sparse_latency_ = kInitialLatency;    // 95th percentile.
    Duration unloaded_latency_ = kInitialLatency;  // The same, of pieces that started while no backlog was open.
};

}  // namespace vdarray

// Limits what a worker has open in one direction, so that the queues after its scheduler stay short.
//
// The latency of sparse flows' pieces measures all of those queues together. The window of backlogged flows grows until
// its 95th percentile is a fixed multiple of its median without them. See journal/request-scheduler.md.
#pragma once

#include <array>

#include "controller/data_path/scheduler/piece_charge.h"

namespace vdarray {

class CongestionWindow {
public:
    // A piece counts in the period in which it starts and in the next. One that takes longer waits for a stalled shard
    // or for the bucket, and must not delay other shards.
    static constexpr Duration kPeriod = 4ms;

    // The window holds at least `min_size` bytes, and `min_piece_count` backlogged pieces of the mean size.
    CongestionWindow(uint64_t min_size, uint64_t min_piece_count)
        : min_size_(min_size), min_piece_count_(min_piece_count), size_(min_size) {}

    // The other methods use this time.
    void set_time(Instant now);
    bool has_recent_backlog() const { return now_ < paced_start_time_ + 2 * kPeriod; }
    bool is_overloaded() const { return now_ < overload_end_time_; }
    bool has_room_for_sparse_flows() const;
    // Is 0 if only the pieces of stalled shards are open.
    uint64_t count_recent_sparse_pieces() const { return sparse_counts_.get_total(); }
    // Returns when a backlogged flow may start a piece, unless a completion makes room earlier.
    Instant get_backlog_start_time() const;
    // Call with the age of each small request that has waited for this window.
    void record_waiting_time(Duration duration);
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
    const uint64_t min_piece_count_;
    uint64_t size_;
    Instant now_;
    int64_t period_number_ = 0;
    OpenCost sparse_;
    OpenCost backlogged_;
    OpenCost sparse_counts_;                   // With a cost of 1 per piece.
    uint64_t proportional_size_ = 0;           // Follows the mean of `sparse_counts_`.
    uint64_t mean_backlog_cost_ = kBlockSize;  // Of a piece.
    Instant overload_end_time_;
    Instant paced_start_time_;
    Instant sparse_completion_time_;
    Duration mean_backlog_latency_{};
    Duration sparse_latency_ = kInitialLatency;    // The median.
    Duration unloaded_latency_ = kInitialLatency;  // The same, of pieces that started while no backlog was open.
};

}  // namespace vdarray

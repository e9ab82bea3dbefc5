// Limits what a worker has open in one direction, so that the queues after its scheduler stay short.
// The window of backlogged flows grows with use, up to the limit that DelayController sets.
#pragma once

#include <array>
#include <utility>

#include "controller/data_path/scheduler/piece_charge.h"

namespace vdarray {

class CongestionWindow {
public:
    // A piece counts in the period in which it starts and in the next. One that takes longer waits for a stalled shard
    // or for the bucket, and must not delay other shards.
    static constexpr Duration kPeriod = 4ms;

    explicit CongestionWindow(uint64_t size) : max_size_(size), size_(size) {}

    void set_max_size(uint64_t size) { max_size_ = size; }
    // Returns the most that backlogged flows have had open since the last call, whatever its age.
    uint64_t take_peak_backlog_size() { return std::exchange(peak_backlog_size_, backlog_size_); }

    // The other methods use this time.
    void set_time(Instant now);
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
    void record_backlog_latency(const PieceCharge& charge);

private:
    struct OpenCost {
        uint64_t get_total() const { return by_age[0] + by_age[1]; }

        std::array<uint64_t, 2> by_age{};  // In periods.
    };

    OpenCost& get_open_cost(FlowClass flow_class) { return flow_class == FlowClass::kSparse ? sparse_ : backlogged_; }
    uint64_t get_backlog_limit() const;

    uint64_t max_size_;
    uint64_t size_;  // Can exceed `max_size_`.
    uint64_t backlog_size_ = 0;
    uint64_t peak_backlog_size_ = 0;
    Instant now_;
    int64_t period_number_ = 0;
    OpenCost sparse_;
    OpenCost backlogged_;
    OpenCost sparse_counts_;                   // With a cost of 1 per piece.
    uint64_t proportional_size_ = 0;           // Follows the mean of `sparse_counts_`.
    uint64_t mean_backlog_cost_ = kBlockSize;  // Of a piece.
    Instant overload_end_time_;
    Instant paced_start_time_;
    Duration mean_backlog_latency_{};
};

}  // namespace vdarray

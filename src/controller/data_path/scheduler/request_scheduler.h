// Decides when each piece of a worker's requests starts.
//
// A flow with little outstanding is sparse, and starts at once. Backlogged flows share a congestion window by deficit
// round robin. Reads and mutations have separate queues and windows, so reads continue while writes are stalled.
//
// Invariant: a flow with waiting pieces is in exactly one place: a run queue, `blocked_flows_`, `overlapping_flows_` or
// `limits_`.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>

#include "controller/data_path/range_index.h"
#include "controller/data_path/scheduler/congestion_window.h"
#include "controller/data_path/scheduler/delay_controller.h"
#include "controller/data_path/scheduler/rate_limits.h"
#include "controller/data_path/scheduler/stream_detector.h"
#include "controller/data_path/scheduler/surge_detector.h"

namespace vdarray {

class RequestScheduler {
public:
    using RequestList = std::vector<std::shared_ptr<RoutedRequest>>;

    explicit RequestScheduler(Executor& executor,
                              DelayController delays = {std::make_shared<DelayController::Reports>(1), 0});

    void set_volume_limits(const Catalog& catalog);
    bool has_volume_limit(VolumeId volume) const { return limits_.has_volume_limit(volume); }
    // See VolumeService.
    void exempt_waiting_requests(VolumeId volume) {
        if (has_volume_limit(volume) && next_arrival_number_ > 0)
            limits_.exempt_requests(volume, next_arrival_number_ - 1);
    }
    // Counts those with waiting or open pieces.
    size_t get_flow_count() const { return active_flow_count_; }
    auto count_throttled_requests() const { return limits_.count_throttled_requests(); }
    // Calls ShardRouter::start_piece for each waiting piece of `request`, at once or later.
    void add_request(ShardRouter& router, std::shared_ptr<RoutedRequest> request, Instant now);
    // Removes the matching requests that have waiting pieces, and returns them in arrival order.
    RequestList remove_requests(const ShardRouter& router, absl::FunctionRef<bool(const RoutedRequest&)> should_remove);
    // Call resume_flows afterwards.
    void release_charge(const PieceCharge& charge, bool should_record_latency, Instant now);
    // The router may have room again. Pieces start in a deferred callback.
    void resume_flows(const ShardRouter& router, bool is_mutation);

private:
    struct RunQueue {
        size_t max_step_piece_count = SIZE_MAX;
        std::deque<Flow*> flows;
        size_t step_piece_count = 0;  // Reset in the iteration after it reaches the limit.
    };
    struct Direction {
        CongestionWindow window;
        int64_t quantum = 0;
        RunQueue sparse;
        RunQueue backlogged;
        Instant bulk_start_time;  // Of the last piece of a bulk transfer.
    };

    Direction& get_direction(const Flow& flow) { return flow.key.is_mutation ? mutations_ : reads_; }
    Flow& assign_flow(ShardRouter& router, RoutedRequest& request);
    // The path of most requests, which enter no queue. Takes `request` if it returns true.
    bool try_to_start_directly(Flow& flow, std::shared_ptr<RoutedRequest>& request, Instant now);
    bool is_sparse_without_credit(const Flow& flow);
    uint64_t count_open_sparse_pieces() const;
    // Returns false if only bulk transfers wait, and a surge pauses them. Otherwise the first backlogged flow may
    // start.
    bool select_backlogged_flow(Direction& direction, Instant now) const;
    void block_flow(Flow& flow);
    void activate_flow(Flow& flow);
    void erase_idle_flows();
    void set_window_time(Instant now);

    void start_deadline_timer();
    void exempt_overdue_requests();

    void defer_dispatch();
    void dispatch_all_flows();
    void dispatch_flows(Direction& direction);
    void dispatch_sparse_flows(Direction& direction, Instant now);
    void dispatch_backlogged_flows(Direction& direction, Instant now);
    // If this returns false, `flow` is in `blocked_flows_`, `overlapping_flows_` or `limits_`.
    bool try_to_start_piece(Flow& flow, Instant now);
    PieceCharge charge_piece(Flow& flow, uint32_t cost);
    void record_sparse_piece(Flow& flow, uint32_t cost, bool is_burst);
    // Returns true if the client of the next request has closed its connection. Blocked flows are then retried soon.
    bool try_hold_for_close(const Flow& flow, Instant now);
    void resume_overlapping_flows(uint64_t arrival_number);
    void set_wake_time(Instant time);

    Executor& executor_;
    StreamDetector streams_;
    absl::node_hash_map<FlowKey, Flow> flows_;  // Includes idle ones, which their next request reuses.
    size_t active_flow_count_ = 0;
    std::vector<uint32_t> burst_credits_;  // In bytes, by the hash of a FlowKey.
    Direction mutations_;
    Direction reads_;
    // These wait for a result from their shard, or for a CloseMonitor. By router and FlowKey::is_mutation.
    absl::flat_hash_map<std::pair<const ShardRouter*, bool>, std::vector<Flow*>> blocked_flows_;
    // These wait for an earlier mutation to start. By its arrival number.
    absl::btree_multimap<uint64_t, Flow*> overlapping_flows_;
    RateLimits limits_;
    RangeIndex waiting_mutations_;  // Overlapping ones start in arrival order, even if they are in different flows.
    DelayController delays_;
    SurgeDetector surges_;
    uint64_t next_arrival_number_ = 0;
    Instant read_arrival_time_;  // Of the last read that found no queue.
    bool is_dispatch_deferred_ = false;
    Instant wake_time_;  // Of `timer_`.
    Timer timer_;
    Timer close_check_timer_{executor_};
    Timer deadline_timer_{executor_};  // Pending while a limit can be delaying a request with a deadline.
};

}  // namespace vdarray

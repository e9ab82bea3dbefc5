// Holds the requests that this controller's clients sent for one shard, until the shard's owner has answered them.
//
// It numbers the pieces that the scheduler starts, joins their results, and sends every open piece again to each new
// owner. Requests for a local owner take the same path as forwarded ones.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "controller/data_path/access_cache.h"
#include "controller/data_path/close_detector.h"
#include "controller/data_path/scheduler/request_scheduler.h"

namespace vdarray {

class ShardRouter {
public:
    class Listener {
    public:
        virtual ~Listener() = default;
        // Delivers `piece` to the owner with epoch `piece.id.epoch`, or drops it if that owner is gone.
        // Must not call the router.
        virtual void send_piece(Piece piece) = 0;
    };

    ShardRouter(const Runtime& runtime, ControllerIndex controller, RequestScheduler& scheduler, Listener& listener);

    void submit(IoRequest request, Callback<IoResult> on_complete);
    // The pieces of these connections stop starting at once, but the completion of their requests can be delayed.
    void cancel_requests(const absl::flat_hash_set<ConnectionId>& connections);
    // Starts no more pieces of `connection`. Runs no callback, and removes its waiting requests later.
    void block_connection(ConnectionId connection);
    // Refuses the requests that a volume's limit delays, and that the owner would refuse under `catalog`.
    void refuse_revoked_requests(const Catalog& catalog, AccessCache& access);
    // Ignored unless `epoch` is higher than the current owner's.
    void set_owner(Epoch epoch);
    Epoch get_owner() const { return owner_epoch_; }
    void complete_piece(const PieceId& id, IoResult result);
    // Call for each piece that the owner on this worker receives from the other controller.
    void record_forwarded_piece(const Piece& piece) { close_detector_.record_access(piece.request); }
    // Call before the owner on this worker can order the marker of a restore point.
    void record_marker_request() { close_detector_.invalidate_results(); }

    // Removes the router's requests from the scheduler, and returns all that are unanswered. The router may then be
    // destroyed, or passed to another thread, which calls join_worker.
    std::vector<RoutedRequest*> leave_worker();
    void join_worker(Executor& executor, RequestScheduler& scheduler, Listener& listener);

    // The rest is for RequestScheduler.
    // Between 0 and 1, as of the owner's last result.
    double get_backpressure() const { return static_cast<double>(backpressure_) / UINT8_MAX; }
    // If this returns false, a piece in that direction is open, or `request` is about to be removed.
    bool can_start_piece(const Flow& flow, const RoutedRequest& request) const;
    // `request` must have a close monitor.
    CloseMonitor::State get_connection_state(const RoutedRequest& request, Instant now) const;
    // Sends the next piece of `request`. If that has a close monitor, get_connection_state must just have returned
    // kOpen.
    void start_piece(std::shared_ptr<RoutedRequest> request, PieceCharge charge);

private:
    struct OpenPiece {
        std::shared_ptr<RoutedRequest> parent;  // Null once answered.
        PieceCharge charge;
        uint32_t index = 0;
        bool was_sent = false;
        bool needs_confirmation = false;  // The owner has asked for one, and has no answer yet.
    };
    // Mutations and reads have separate lanes, so that reads continue while writes are stalled.
    struct Lane {
        bool is_mutation = false;
        std::deque<OpenPiece> pieces;  // From `first_number` upward.
        uint64_t first_number = 0;
        std::array<uint64_t, 2> charged_costs{};  // By FlowClass.
        Instant last_result_time;
    };
    // A write that needs a proof after some of its pieces were applied. Those must not be applied again.
    struct PartialWrite {
        uint64_t owner_token = 0;
        std::vector<bool> applied_pieces;
    };

    void start_removal_timer();
    void remove_cancelled_requests();
    // Completes the pieces of the selected requests that have not started.
    void fail_waiting_pieces(const IoResult& result, absl::FunctionRef<bool(const RoutedRequest&)> is_selected);
    void release_charge(Lane& lane, OpenPiece& piece, std::optional<Instant> success_time = std::nullopt);
    PieceId get_piece_id(const Lane& lane, size_t position) const;
    void send_piece(Lane& lane, size_t position, bool is_known_open);
    // These take a position in `mutations_`.
    void send_resolution(size_t position);
    void confirm_piece(size_t position);
    static void merge_result(RoutedRequest& parent, uint32_t index, IoResult result);
    bool try_queue_next_read_round(const std::shared_ptr<RoutedRequest>& parent);
    void complete_request(RoutedRequest& request);
    void suspend_partial_write(RoutedRequest& request);
    void resume_partial_write(RoutedRequest& request);

    Executor* executor_;
    ControllerIndex controller_;
    RequestScheduler* scheduler_;
    Listener* listener_;
    uint64_t session_;
    Epoch owner_epoch_;  // Zero until an owner is known.
    Lane mutations_;
    Lane reads_;
    uint8_t backpressure_ = 0;
    uint64_t local_mutation_count_ = 0;                   // The highest that the current owner has reported.
    bool has_unconfirmed_pieces_ = false;                 // `removal_timer_` then retries their confirmation.
    RequestScheduler::RequestList unscheduled_requests_;  // Between leave_worker and join_worker.

    CloseDetector close_detector_;
    absl::flat_hash_set<ConnectionId> closed_connections_;  // Their cancelled requests are still in the scheduler.
    std::optional<Timer> removal_timer_;                    // Exists while it is pending.

    absl::btree_map<uint64_t, PartialWrite> partial_writes_;  // By the token given to the frontend.
    uint64_t next_partial_write_token_;
};

}  // namespace vdarray

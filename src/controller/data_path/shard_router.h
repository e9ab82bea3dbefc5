// Holds the requests that this controller's clients sent for one shard, until the shard's owner has answered them.
//
// It numbers the pieces that the scheduler starts, joins their results, and sends every open piece again to each new
// owner. Requests for a local owner take the same path as forwarded ones.
//
// A piece that the owner refuses waits here without a number, because its host can take any time to provide a proof,
// and the span of the open numbers is bounded.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "controller/data_path/access_cache.h"
#include "controller/data_path/close_detector.h"
#include "controller/data_path/refusal_table.h"
#include "controller/data_path/reorder_buffer.h"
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
    void finish_proof(const ProofRequest& proof, bool is_proven);
    // Ignored unless `epoch` is higher than the current owner's.
    void set_owner(Epoch epoch);
    Epoch get_owner() const { return owner_epoch_; }
    void complete_piece(const PieceId& id, IoResult result);
    // Call for each piece that the owner on this worker receives from the other controller.
    void record_forwarded_piece(const Piece& piece) { close_detector_.record_access(piece.request); }
    // Call before the owner on this worker can order the marker of a restore point.
    void record_marker_request() { close_detector_.invalidate_results(); }

    // While it drains, the scheduler starts no piece. join_worker also ends that.
    void set_draining(bool is_draining);
    bool has_open_pieces() const { return !mutations_.is_empty() || !reads_.is_empty(); }
    // Removes the router's requests from the scheduler, and returns all that are unanswered. The router may then be
    // destroyed, or passed to another thread, which calls join_worker.
    std::vector<RoutedRequest*> leave_worker();
    void join_worker(Executor& executor, RequestScheduler& scheduler, Listener& listener);

    // The rest is for RequestScheduler.
    // Between 0 and 1, as of the owner's last result.
    double get_backpressure() const { return static_cast<double>(backpressure_) / UINT8_MAX; }
    double get_bulk_backpressure() const { return static_cast<double>(bulk_backpressure_) / UINT8_MAX; }
    // If this returns false, a piece in that direction is open, the router drains, or `request` is suspended or about
    // to be removed.
    bool can_start_piece(const Flow& flow, const RoutedRequest& request) const;
    // `request` must have a close monitor.
    CloseMonitor::State get_connection_state(const RoutedRequest& request, Instant now) const;
    // Sends the next piece of `request`. If that has a close monitor, get_connection_state must just have returned
    // kOpen.
    void start_piece(std::shared_ptr<RoutedRequest> request, PieceCharge charge);

private:
    // Bounds the bitmap that a root keeps for retries.
    static constexpr size_t kMaxMutationSpan = 4096;

    struct OpenPiece {
        std::shared_ptr<RoutedRequest> parent;  // Null once answered.
        PieceCharge charge;
        uint64_t first_number = 0;  // Its number before any refusal.
        uint32_t index = 0;
        bool was_sent = false;
        bool needs_confirmation = false;  // The owner has asked for one, and has no answer yet.
        bool is_awaited = false;          // It counts in SuspendedWriter::awaited_result_count.
    };
    // Mutations and reads have separate lanes, so that reads continue while writes are stalled.
    struct Lane {
        bool is_empty() const { return pieces.empty() && overdue_pieces.empty(); }
        // Returns null unless the piece is open.
        OpenPiece* find_piece(uint64_t number);
        // In ascending order of the numbers.
        void visit_open_pieces(absl::FunctionRef<void(uint64_t number, OpenPiece&)> visitor);
        void remove_answered_pieces();

        bool is_mutation = false;
        std::deque<OpenPiece> pieces;                  // From `first_number` upward.
        std::map<uint64_t, OpenPiece> overdue_pieces;  // Open reads below `first_number`, by number.
        uint64_t first_number = 0;
        std::array<uint64_t, 2> charged_costs{};  // By FlowClass.
        Instant last_result_time;
    };
    struct RefusedPiece {
        std::shared_ptr<RoutedRequest> parent;
        uint32_t index = 0;
    };
    // Exists from a refusal until the refused pieces have been sent again. No other piece of the writer starts
    // meanwhile.
    struct SuspendedWriter {
        std::map<uint64_t, RefusedPiece> refused_pieces;  // By OpenPiece::first_number.
        RequestScheduler::RequestList parked_requests;
        size_t awaited_result_count = 0;
        uint64_t token = 0;         // The last IoResult::proof_id other than 0.
        uint64_t proof_number = 0;  // Of the running proof, or 0.
        bool is_proven = true;      // `token` needs no further proof.
        bool is_parked = false;     // Its waiting requests are in `parked_requests` instead of the scheduler.
    };

    void schedule_request(std::shared_ptr<RoutedRequest>&& request, Instant now);
    void start_removal_timer();
    void remove_cancelled_requests();
    // Completes the pieces of the selected requests that have not started, or have been refused.
    void fail_waiting_pieces(IoStatus status, absl::FunctionRef<bool(const RoutedRequest&)> is_selected);
    void release_charge(Lane& lane, OpenPiece& piece, std::optional<Instant> success_time = std::nullopt);
    PieceId get_piece_id(const Lane& lane, uint64_t number, const OpenPiece& piece) const;
    void send_piece(Lane& lane, uint64_t number, bool is_known_open);
    void start_overdue_read_timer();
    // Keeps the open reads below `end_number` from delaying later ones.
    void separate_overdue_reads(uint64_t end_number);
    // These take a position in `mutations_`.
    void send_resolution(size_t position);
    void confirm_piece(size_t position);
    static void merge_result(RoutedRequest& parent, uint32_t index, IoResult result);
    bool try_queue_next_read_round(const std::shared_ptr<RoutedRequest>& parent);

    // The next ones, with finish_proof and fail_waiting_pieces, are in shard_router_refusals.cpp.
    bool is_writer_suspended(const IoRequest& request) const {
        return !suspended_writers_.empty() && is_mutation(request.operation) &&
               suspended_writers_.contains(get_writer_key(request));
    }
    // `piece` has been refused with `token`, and was at `position` in `mutations_`.
    void suspend_writer(const OpenPiece& piece, size_t position, uint64_t token);
    // Requests the writer's proof or ends its suspension, if either is due.
    void advance_writer(const WriterKey& key);
    void advance_all_writers();
    // Returns false if `mutations_` has no room for some.
    bool try_resend_pieces(SuspendedWriter& writer);
    void park_suspended_writers();

    Executor* executor_;
    ControllerIndex controller_;
    RequestScheduler* scheduler_;
    Listener* listener_;
    uint64_t session_;
    Epoch owner_epoch_;  // Zero until an owner is known.
    Lane mutations_;
    Lane reads_;
    std::optional<Timer> overdue_read_timer_;  // Exists while it is pending.
    uint8_t backpressure_ = 0;
    uint8_t bulk_backpressure_ = 0;
    uint64_t local_mutation_count_ = 0;                   // The highest that the current owner has reported.
    bool has_unconfirmed_pieces_ = false;                 // `removal_timer_` then retries their confirmation.
    RequestScheduler::RequestList unscheduled_requests_;  // Between leave_worker and join_worker.

    CloseDetector close_detector_;
    absl::flat_hash_set<ConnectionId> closed_connections_;  // Their cancelled requests are still in the scheduler.
    std::optional<Timer> removal_timer_;                    // Exists while it is pending.

    ReorderBuffer reorder_buffer_;
    RefusalCounter refusals_;
    std::map<WriterKey, SuspendedWriter> suspended_writers_;
    bool has_unparked_writers_ = false;  // `removal_timer_` then parks them.
    bool is_resend_blocked_ = false;     // A writer waits for room in `mutations_`.
    uint64_t last_proof_number_;
    bool is_draining_ = false;
};

}  // namespace vdarray

// Holds the requests that this controller's clients sent for one shard, until the shard's owner has answered them.
//
// It splits requests into pieces, takes turns between volumes, bounds what is open at the owner, and sends every open
// piece again to each new owner. Requests for a local owner take the same path as forwarded ones.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "controller/data_path/split_read.h"
#include "controller/piece.h"

namespace vdarray {

class ShardRouter {
public:
    class Listener {
    public:
        virtual ~Listener() = default;
        // Delivers `piece` to the owner with epoch `piece.id.epoch`, or drops it if that owner is gone.
        // Must not call the router.
        virtual void send_piece(Piece piece) = 0;
        // Returns when a piece of a bulk request may start. If that is later, calls resume_requests then.
        virtual Instant reserve_bulk_start_time(size_t piece_size) = 0;
        // If this returns false, calls resume_requests later.
        virtual bool can_start_read() const = 0;
        virtual void on_request_complete(const IoRequest& request, Duration latency) = 0;
    };

    ShardRouter(const Runtime& runtime, ControllerIndex controller, Listener& listener);

    void submit(IoRequest request, Callback<IoResult> on_complete);
    // Completes the requests of which no piece has started.
    void cancel_requests(ConnectionId connection);
    // Frees the queues that are not in use, among them those of deleted volumes.
    void remove_idle_volumes();
    // Ignored unless `epoch` is higher than the current owner's.
    void set_owner(Epoch epoch);
    Epoch get_owner() const { return owner_epoch_; }
    void complete_piece(const PieceId& id, IoResult result);
    void resume_requests();

    // Afterwards only the thread of `executor` may use the router. Passes each open request's callback to
    // `wrap_callback`.
    using CallbackWrapper = absl::FunctionRef<Callback<IoResult>(Callback<IoResult>)>;
    void prepare_transfer(Executor& executor, Listener& listener, CallbackWrapper wrap_callback);

private:
    struct ClientRequest {
        IoRequest request;
        Callback<IoResult> on_complete;
        Instant arrival_time;
        IoResult result;
        uint32_t piece_count = 0;
        uint32_t started_count = 0;
        uint32_t completed_count = 0;
        std::vector<bool> applied_pieces;       // For a write of several pieces.
        std::unique_ptr<SplitRead> split_read;  // For a read of several pieces. The counts are of its round.

        SplitRead::Range get_piece_range(uint32_t index) const;
    };
    struct VolumeQueue {
        std::deque<std::shared_ptr<ClientRequest>> requests;  // Those with pieces that have not started.
        uint64_t open_size = 0;
        std::deque<Instant> start_times;         // One per open piece. Any answer removes the oldest.
        std::optional<Instant> bulk_start_time;  // Reserved for the next piece.
    };
    struct OpenPiece {
        std::shared_ptr<ClientRequest> parent;  // Null once answered.
        VolumeQueue* queue = nullptr;
        uint32_t index = 0;
        uint32_t size = 0;
        bool was_sent = false;
    };
    // Mutations and reads have separate lanes, so that reads continue while writes are stalled.
    struct Lane {
        bool is_mutation = false;
        uint64_t window_size = 0;
        absl::node_hash_map<VolumeId, VolumeQueue> volumes;
        std::deque<VolumeQueue*> backlogged_volumes;
        std::deque<OpenPiece> pieces;  // From `first_number` upward.
        uint64_t first_number = 0;
        uint64_t open_size = 0;
    };
    // A write that needs a proof after some of its pieces were applied. Those must not be applied again.
    struct PartialWrite {
        uint64_t owner_token = 0;
        std::vector<bool> applied_pieces;
    };

    static VolumeQueue& get_backlogged_queue(Lane& lane, VolumeId volume);
    void start_pieces(Lane& lane);
    bool is_window_closed(const Lane& lane, const VolumeQueue& queue) const;
    bool try_reserve_next_piece(const Lane& lane, VolumeQueue& queue);
    void start_next_piece(Lane& lane, VolumeQueue& queue);
    void send_piece(Lane& lane, size_t position);
    static void merge_result(ClientRequest& parent, uint32_t index, IoResult result);
    bool try_queue_next_read_round(const std::shared_ptr<ClientRequest>& parent);
    void complete_request(ClientRequest& client_request);
    void suspend_partial_write(ClientRequest& client_request);
    void resume_partial_write(ClientRequest& client_request);

    Executor* executor_;
    ControllerIndex controller_;
    Listener* listener_;
    uint64_t session_;
    Epoch owner_epoch_;  // Zero until an owner is known.
    Lane mutations_;
    Lane reads_;

    absl::btree_map<uint64_t, PartialWrite> partial_writes_;  // By the token given to the frontend.
    uint64_t next_partial_write_token_;
};

}  // namespace vdarray

// Decides when, and in which order, the mutations of one shard enter its log.
//
// Backpressure sets one rate limit that applies to each volume separately, so the heaviest writers are throttled first
// and a volume below the limit is not delayed. Waiting volumes take turns, and each volume's order is kept.
// Memory is bounded because each router limits its open pieces.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>

#include "controller/piece.h"

namespace vdarray {

class AdmissionQueue {
public:
    class Listener {
    public:
        virtual ~Listener() = default;
        // Between 0 and 1. At 1, nothing is admitted.
        virtual double get_backpressure() const = 0;
        // Returns false, and leaves `piece` unchanged, if the log has no room. Must not call the queue.
        virtual bool try_to_admit(Piece& piece) = 0;
    };

    AdmissionQueue(Executor& executor, Listener& listener)
        : executor_(executor), listener_(listener), timer_(executor) {}

    void submit(Piece piece);
    // To be called when the log may have room again.
    void resume_admission() {
        if (is_log_full_) admit_waiting_pieces();
    }
    void discard_pieces(ControllerIndex controller);

private:
    struct Volume {
        std::deque<Piece> pieces;
        Instant next_admission_time;
    };

    void admit_waiting_pieces();
    // Returns false if `piece` has to wait.
    bool try_to_admit(Volume& volume, Piece& piece, double backpressure);

    Executor& executor_;
    Listener& listener_;
    absl::node_hash_map<VolumeId, Volume> volumes_;  // Cleared when nothing is throttled or waiting.
    std::deque<Volume*> waiting_volumes_;
    bool is_log_full_ = false;  // The log refused a waiting piece, and has not been asked since.
    Timer timer_;
};

// Returns the backpressure, from 0 to 1, above which one volume cannot write `bytes_per_second`.
double compute_limiting_backpressure(double bytes_per_second);

}  // namespace vdarray

// Keeps a forwarded write of a closed NBD connection from overwriting what its client wrote later through the owner.
//
// A piece can be between the controllers for any time. It carries the number of local mutations that its router knew of
// when it last saw the connection open. If its volume has had a later one, the client may have closed in between, so
// the piece waits here until its router confirms or cancels it. Later mutations that overlap it wait too, to keep their
// order.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "controller/piece.h"

namespace vdarray {

class ConfirmationQueue {
public:
    enum class Decision { kPass, kHold, kHoldForConfirmation };

    // Call for each mutation in arrival order. Takes `piece` unless the result is kPass.
    Decision add_mutation(Piece& piece);
    // Applies a confirmation or cancellation. These two return the pieces that no longer wait, in arrival order.
    std::vector<Piece> resolve_piece(const PieceId& id, bool is_cancelled);
    std::vector<Piece> discard_pieces(ControllerIndex controller);
    uint64_t get_local_mutation_count() const { return local_mutation_count_; }

private:
    std::vector<Piece> take_released_pieces();

    uint64_t local_mutation_count_ = 0;  // Those that the router of the owner's controller has sent.
    absl::flat_hash_map<VolumeId, uint64_t> last_local_mutation_numbers_;
    std::vector<Piece> pieces_;
};

}  // namespace vdarray

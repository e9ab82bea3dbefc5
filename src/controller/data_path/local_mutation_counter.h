// Keeps a forwarded write of a closed NBD connection from overwriting what its client wrote later through the owner.
//
// A piece can be between the controllers for any time. It carries the number of local mutations that its router knew of
// when it last saw the connection open. If its volume has had a later one, the client may have closed in between, so
// the owner holds the piece until its router confirms or cancels it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "controller/piece.h"

namespace vdarray {

class LocalMutationCounter {
public:
    // Call for each mutation in arrival order. Returns true if `piece` needs a confirmation.
    bool record_arrival(const Piece& piece) {
        uint64_t& last_number = last_numbers_[piece.request.volume];
        const bool is_local = piece.id.controller == piece.id.epoch.get_controller();
        if (is_local) last_number = ++count_;
        return piece.known_local_mutation_count == Piece::kUnconfirmed ||
               (!is_local && piece.known_local_mutation_count < last_number);
    }
    uint64_t get_count() const { return count_; }

private:
    uint64_t count_ = 0;  // Of the mutations that the router of the owner's controller has sent.
    absl::flat_hash_map<VolumeId, uint64_t> last_numbers_;
};

}  // namespace vdarray

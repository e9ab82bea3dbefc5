#include "controller/data_path/confirmation_queue.h"

namespace vdarray {

ConfirmationQueue::Decision ConfirmationQueue::add_mutation(Piece& piece) {
    const VolumeId volume = piece.request.volume;
    const bool is_local = piece.id.controller == piece.id.epoch.get_controller();
    if (is_local) last_local_mutation_numbers_[volume] = ++local_mutation_count_;
    const bool needs_confirmation =
        piece.known_local_mutation_count == Piece::kUnconfirmed ||
        (!is_local && piece.known_local_mutation_count < last_local_mutation_numbers_[volume]);
    if (!needs_confirmation) {
        if (!overlaps_earlier_piece(piece, pieces_)) return Decision::kPass;
        piece.known_local_mutation_count = Piece::kConfirmed;
    }
    pieces_.push_back(std::move(piece));
    return needs_confirmation ? Decision::kHoldForConfirmation : Decision::kHold;
}

std::vector<Piece> ConfirmationQueue::resolve_piece(const PieceId& id, bool is_cancelled) {
    const auto piece = std::ranges::find(pieces_, id, &Piece::id);
    if (piece == pieces_.end()) return {};
    piece->known_local_mutation_count = Piece::kConfirmed;
    piece->is_cancelled |= is_cancelled;
    return take_released_pieces();
}

std::vector<Piece> ConfirmationQueue::discard_pieces(ControllerIndex controller) {
    std::erase_if(pieces_, [controller](const Piece& piece) { return piece.id.controller == controller; });
    return take_released_pieces();
}

std::vector<Piece> ConfirmationQueue::take_released_pieces() {
    std::vector<Piece> released_pieces;
    for (Piece& piece : std::exchange(pieces_, {})) {
        const bool must_wait =
            piece.known_local_mutation_count != Piece::kConfirmed || overlaps_earlier_piece(piece, pieces_);
        (must_wait ? pieces_ : released_pieces).push_back(std::move(piece));
    }
    return released_pieces;
}

}  // namespace vdarray

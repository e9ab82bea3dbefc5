#include "segment/parity_decoder.h"

#include <algorithm>
#include <bit>

#include "common/erasure_code.h"

namespace vdarray {

std::optional<Buffer> ParityDecoder::add_piece(size_t strip_index, Buffer bytes, Validator is_valid) {
    for (const Piece& piece : pieces_) {
        if (piece.strip_index == strip_index && std::ranges::equal(piece.bytes, bytes)) return std::nullopt;
    }
    const uint32_t new_piece_bit = 1U << pieces_.size();
    pieces_.push_back({strip_index, std::move(bytes)});
    for (uint32_t piece_mask = new_piece_bit; piece_mask < 2 * new_piece_bit; ++piece_mask) {
        if (std::popcount(piece_mask) != kNarrowDataStripCount || !has_distinct_strips(piece_mask)) continue;
        Buffer candidate = compute_piece(piece_mask, target_index_);
        if (!is_valid(candidate)) continue;
        find_damaged_strips(piece_mask);
        return candidate;
    }
    return std::nullopt;
}

bool ParityDecoder::has_distinct_strips(uint32_t piece_mask) const {
    uint32_t strip_mask = 0;
    for (size_t index = 0; index < pieces_.size(); ++index) {
        strip_mask |= (piece_mask >> index & 1) << pieces_[index].strip_index;
    }
    return std::popcount(strip_mask) == std::popcount(piece_mask);
}

Buffer ParityDecoder::compute_piece(uint32_t piece_mask, size_t strip_index) const {
    std::array<ErasureCode::Piece, kNarrowDataStripCount> inputs;
    for (ErasureCode::Piece& input : inputs) {
        const Piece& piece = pieces_[std::countr_zero(piece_mask)];
        input = {piece.strip_index, piece.bytes.data()};
        piece_mask &= piece_mask - 1;
    }
    Buffer result = Buffer::allocate(pieces_.front().bytes.size());
    const ErasureCode::Piece output{strip_index, result.data()};
    get_strip_code(kNarrowSegmentWidth).compute_pieces(inputs, {&output, 1}, result.size());
    return result;
}

void ParityDecoder::find_damaged_strips(uint32_t piece_mask) {
    for (size_t index = 0; index < pieces_.size(); ++index) {
        const Piece& piece = pieces_[index];
        if ((piece_mask >> index & 1) == 0 &&
            !std::ranges::equal(piece.bytes, compute_piece(piece_mask, piece.strip_index))) {
            damaged_strips_.push_back(piece.strip_index);
        }
    }
}

}  // namespace vdarray

#include "segment/parity_decoder.h"

#include <algorithm>

namespace vdarray {

std::optional<Buffer> ParityDecoder::add_piece(size_t strip_index, Buffer bytes, Validator is_valid) {
    for (const Piece& piece : pieces_) {
        if (piece.strip_index == strip_index && std::ranges::equal(piece.bytes, bytes)) return std::nullopt;
    }
    pieces_.reserve(segment_width_);
    pieces_.push_back({strip_index, std::move(bytes)});
    Inputs inputs{{strip_index, pieces_.back().bytes.data()}};
    std::optional<Buffer> result = try_combinations(inputs, std::span(pieces_).first(pieces_.size() - 1), is_valid);
    if (result) find_damaged_strips(inputs);
    return result;
}

// NOLINTNEXTLINE(misc-no-recursion): the depth is at most the number of data strips.
std::optional<Buffer> ParityDecoder::try_combinations(Inputs& inputs, std::span<const Piece> candidates,
                                                      Validator is_valid) const {
    const size_t missing_count = segment_width_ - kParityStripCount - inputs.size();
    if (missing_count == 0) {
        Buffer result = compute_piece(inputs, target_index_);
        return is_valid(result) ? std::optional(std::move(result)) : std::nullopt;
    }
    for (; candidates.size() >= missing_count; candidates = candidates.subspan(1)) {
        const Piece& piece = candidates.front();
        if (std::ranges::count(inputs, piece.strip_index, &ErasureCode::Piece::index) > 0) continue;
        inputs.push_back({piece.strip_index, piece.bytes.data()});
        if (std::optional<Buffer> result = try_combinations(inputs, candidates.subspan(1), is_valid)) return result;
        inputs.pop_back();
    }
    return std::nullopt;
}

Buffer ParityDecoder::compute_piece(const Inputs& inputs, size_t strip_index) const {
    Buffer result = Buffer::allocate(pieces_.front().bytes.size());
    const ErasureCode::Piece output{strip_index, result.data()};
    get_strip_code(segment_width_).compute_pieces(inputs, {&output, 1}, result.size());
    return result;
}

void ParityDecoder::find_damaged_strips(const Inputs& valid_inputs) {
    for (const Piece& piece : pieces_) {
        if (std::ranges::count(valid_inputs, piece.bytes.data(), &ErasureCode::Piece::data) == 0 &&
            !std::ranges::equal(piece.bytes, compute_piece(valid_inputs, piece.strip_index))) {
            damaged_strips_.push_back(piece.strip_index);
        }
    }
}

}  // namespace vdarray

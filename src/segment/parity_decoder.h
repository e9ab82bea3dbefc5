#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "common/buffer.h"

namespace vdarray {

// Rebuilds bytes of one strip from the same ranges of other strips, any of which may be damaged.
class ParityDecoder {
public:
    using Validator = absl::FunctionRef<bool(ByteSpan)>;

    explicit ParityDecoder(size_t target_index) : target_index_(target_index) {}

    // Tries each combination that includes the new piece, and returns the first valid result. All pieces have the same
    // size. A strip may contribute one piece per source.
    std::optional<Buffer> add_piece(size_t strip_index, Buffer bytes, Validator is_valid);
    // After a valid result: the strips whose pieces disagree with it.
    const std::vector<size_t>& get_damaged_strips() const { return damaged_strips_; }

private:
    struct Piece {
        size_t strip_index = 0;
        Buffer bytes;
    };

    Buffer compute_piece(uint32_t piece_mask, size_t strip_index) const;
    bool has_distinct_strips(uint32_t piece_mask) const;
    void find_damaged_strips(uint32_t piece_mask);

    size_t target_index_;
    std::vector<Piece> pieces_;
    std::vector<size_t> damaged_strips_;
};

}  // namespace vdarray

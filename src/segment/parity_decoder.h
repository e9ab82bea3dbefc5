#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "common/buffer.h"
#include "common/erasure_code.h"

namespace vdarray {

// Rebuilds bytes of one strip from the same ranges of other strips, any of which may be damaged.
class ParityDecoder {
public:
    using Validator = absl::FunctionRef<bool(ByteSpan)>;

    ParityDecoder(size_t segment_width, size_t target_index)
        : segment_width_(segment_width), target_index_(target_index) {}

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

    using Inputs = absl::InlinedVector<ErasureCode::Piece, kWideDataStripCount>;

    // Completes `inputs` from `candidates` in each possible way. Leaves the combination of a valid result in `inputs`.
    std::optional<Buffer> try_combinations(Inputs& inputs, std::span<const Piece> candidates, Validator is_valid) const;
    Buffer compute_piece(const Inputs& inputs, size_t strip_index) const;
    void find_damaged_strips(const Inputs& valid_inputs);

    size_t segment_width_;
    size_t target_index_;
    std::vector<Piece> pieces_;
    std::vector<size_t> damaged_strips_;
};

}  // namespace vdarray

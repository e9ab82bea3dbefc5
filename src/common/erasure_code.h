#pragma once

#include <array>
#include <vector>

#include "common/types.h"

namespace vdarray {

// A systematic Reed-Solomon code with `piece_count` equal-length pieces. Pieces below `data_count` are the data, and
// any `data_count` pieces restore every other piece. Immutable, so threads can share an instance.
class ErasureCode {
public:
    struct Piece {
        size_t index = 0;
        uint8_t* data = nullptr;
    };

    ErasureCode(size_t data_count, size_t piece_count);

    // Fills `outputs` from exactly `data_count` distinct `inputs`. Both lists may name data or parity pieces.
    void compute_pieces(std::span<const Piece> inputs, std::span<const Piece> outputs, size_t length) const;

private:
    static constexpr size_t kTableSize = 32;  // ISA-L expands each coefficient to this many bytes.

    void build_tables(uint32_t input_mask);

    size_t data_count_;
    size_t piece_count_;
    std::vector<uint8_t> generator_;
    // Indexed by the bit mask of the input pieces. Holds one row of `data_count` tables per output piece.
    std::vector<std::vector<uint8_t>> tables_;
};

const ErasureCode& get_fragment_code();  // kDataFragmentCount data pieces.
const ErasureCode& get_strip_code(size_t segment_width);

}  // namespace vdarray

#include "common/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/assert.h"
#include "common/vector_state.h"

namespace vdarray {

ErasureCode::ErasureCode(size_t data_count, size_t piece_count)
    : data_count_(data_count),
      piece_count_(piece_count),
      generator_(piece_count * data_count),
      tables_(size_t{1} << piece_count) {
    gf_gen_cauchy1_matrix(generator_.data(), piece_count_, data_count);
    for (uint32_t input_mask = 0; input_mask < tables_.size(); ++input_mask) {
        if (std::popcount(input_mask) == static_cast<int>(data_count)) build_tables(input_mask);
    }
}

void ErasureCode::build_tables(uint32_t input_mask) {
    std::vector<uint8_t> input_rows;
    for (size_t index = 0; index < piece_count_; ++index) {
        const auto row = generator_.begin() + index * data_count_;
        if ((input_mask >> index & 1) != 0) input_rows.insert(input_rows.end(), row, row + data_count_);
    }
    std::vector<uint8_t> inverse(input_rows.size());
    const int result = gf_invert_matrix(input_rows.data(), inverse.data(), data_count_);
    ASSERT_INVARIANT(result == 0, "matrix for input_mask={:#x} is singular", input_mask);

    std::vector<uint8_t> coefficients(generator_.size());
    for (size_t row = 0; row < piece_count_; ++row) {
        for (size_t column = 0; column < data_count_; ++column) {
            for (size_t term = 0; term < data_count_; ++term) {
                coefficients[row * data_count_ + column] ^=
                    gf_mul(generator_[row * data_count_ + term], inverse[term * data_count_ + column]);
            }
        }
    }
    tables_[input_mask].resize(coefficients.size() * kTableSize);
    ec_init_tables(data_count_, piece_count_, coefficients.data(), tables_[input_mask].data());
}

void ErasureCode::compute_pieces(std::span<const Piece> inputs, std::span<const Piece> outputs, size_t length) const {
    uint32_t input_mask = 0;
    for (const Piece& input : inputs) input_mask |= 1U << input.index;
    ASSERT_INVARIANT(inputs.size() == data_count_ && !tables_.at(input_mask).empty() && outputs.size() <= piece_count_,
                     "input_mask={:#x} output_count={}", input_mask, outputs.size());
    if (outputs.empty() || length == 0) return;

    std::array<uint8_t*, kWideSegmentWidth> sources{};
    for (const Piece& input : inputs) sources[std::popcount(input_mask & ((1U << input.index) - 1))] = input.data;
    const size_t row_size = data_count_ * kTableSize;
    std::array<uint8_t*, kWideSegmentWidth> destinations{};
    std::array<uint8_t, kWideSegmentWidth * kWideDataStripCount * kTableSize> rows;
    for (size_t index = 0; index < outputs.size(); ++index) {
        destinations[index] = outputs[index].data;
        std::memcpy(&rows[index * row_size], &tables_[input_mask][outputs[index].index * row_size], row_size);
    }
    ec_encode_data(length, data_count_, outputs.size(), rows.data(), sources.data(), destinations.data());
    clear_upper_vector_state();
}

const ErasureCode& get_fragment_code() {
    static const ErasureCode code(kDataFragmentCount, kDriveGroupSize);
    return code;
}

const ErasureCode& get_strip_code(size_t segment_width) {
    static const ErasureCode narrow_code(kNarrowDataStripCount, kNarrowSegmentWidth);
    static const ErasureCode wide_code(kWideDataStripCount, kWideSegmentWidth);
    return segment_width == kWideSegmentWidth ? wide_code : narrow_code;
}

}  // namespace vdarray

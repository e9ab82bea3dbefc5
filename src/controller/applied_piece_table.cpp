#include "controller/applied_piece_table.h"

#include <algorithm>

namespace vdarray {

void AppliedPieceTable::add_record(const RecordHeader& header) {
    AppliedPieces& entry = entries_[header.origin_controller];
    // A controller never retries a piece of an earlier session.
    if (entry.session != header.origin_session) entry = {.session = header.origin_session};

    const uint64_t first_open_piece = header.origin_piece - header.origin_open_piece_span;
    if (first_open_piece >= entry.first_piece + 64) {
        const uint64_t word_count = (first_open_piece - entry.first_piece) / 64;
        entry.bitmap.erase(entry.bitmap.begin(),
                           entry.bitmap.begin() + std::min<uint64_t>(word_count, entry.bitmap.size()));
        entry.first_piece += word_count * 64;
    }
    if (header.origin_piece < entry.first_piece) return;
    const uint64_t index = header.origin_piece - entry.first_piece;
    if (index / 64 >= entry.bitmap.size()) entry.bitmap.resize(index / 64 + 1);
    entry.bitmap[index / 64] |= uint64_t{1} << index % 64;
}

bool AppliedPieceTable::contains(const PieceId& id) const {
    const AppliedPieces& entry = entries_[id.controller];
    if (entry.session != id.session || id.number < entry.first_piece) return false;
    const uint64_t index = id.number - entry.first_piece;
    return index / 64 < entry.bitmap.size() && (entry.bitmap[index / 64] >> index % 64 & 1) != 0;
}

}  // namespace vdarray

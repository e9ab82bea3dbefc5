#include "controller/data_path/applied_piece_table.h"

namespace vdarray {

void AppliedPieceTable::add_record(const RecordHeader& header) {
    if (header.is_marker()) return;
    AppliedPieces& entry = entries_[header.origin_controller];
    // A controller never retries a piece of an earlier session.
    if (entry.session != header.origin_session) entry = {.session = header.origin_session};

    entry.numbers.drop_words_below(header.origin_piece - header.origin_open_piece_span);
    if (header.operation == Operation::kLostWrite) return;  // A retry must write the data again.
    if (header.origin_piece >= entry.numbers.first_value) entry.numbers.insert(header.origin_piece);
}

bool AppliedPieceTable::contains(const PieceId& id) const {
    const AppliedPieces& entry = entries_[id.controller];
    return entry.session == id.session && entry.numbers.contains(id.number);
}

}  // namespace vdarray

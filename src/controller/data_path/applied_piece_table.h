// Tells a retried write that an earlier owner committed from one that it did not.
#pragma once

#include "controller/piece.h"
#include "format/record.h"
#include "format/root.h"

namespace vdarray {

class AppliedPieceTable {
public:
    using Entries = std::array<AppliedPieces, kControllerCount>;

    explicit AppliedPieceTable(Entries entries) : entries_(std::move(entries)) {}

    // Records must be added in sequence order. Adding one again is harmless if every later one follows again.
    void add_record(const RecordHeader& header);
    // Meaningful only for a piece that its controller has not answered.
    bool contains(const PieceId& id) const;
    const Entries& get_entries() const { return entries_; }

private:
    Entries entries_;
};

}  // namespace vdarray

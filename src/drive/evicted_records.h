#pragma once

#include <absl/container/btree_map.h>

#include <limits>

#include "drive/log_ring.h"

namespace vdarray {

// The records of one shard that a log device holds without an index entry: one bit each, and roughly where they are.
class EvictedRecords {
public:
    static constexpr LogPosition kNoPosition = std::numeric_limits<LogPosition>::max();

    // Records of one epoch, and the range of their writes' positions.
    struct Span {
        LogPosition first_position = kNoPosition;
        LogPosition last_position = 0;
        Sequence highest_commit_sequence = 0;

        void add_span(const Span& other);
    };

    // The tail of the ring can lag by `max_span_size` behind the oldest record that is needed.
    explicit EvictedRecords(uint64_t max_span_size) : max_span_size_(max_span_size) {}

    // Adds `first_sequence + index` for each set bit of `mask`. `first_sequence` is a multiple of 64.
    void add_records(Epoch epoch, Sequence first_sequence, uint64_t mask, const Span& span);
    // Removes the records that `root` has flushed, and the last ones of an earlier epoch that it does not assign.
    void trim_records(const Root& root, Sequence flushed_sequence);

    bool is_empty() const { return blocks_.empty(); }
    // Returns null if the record is not here.
    const Span* find_record(Epoch epoch, Sequence sequence) const;
    const Span& get_total_span() const { return total_span_; }
    std::vector<HeldRecords> get_held_records() const;

private:
    static constexpr Sequence kMaxBlockLength = 4096;

    struct Block {
        OffsetBitmap sequences;
        Span span;
    };
    // The sequence is the block's first one, rounded down to a multiple of kMaxBlockLength.
    using BlockKey = std::pair<Epoch, Sequence>;

    static BlockKey get_key(Epoch epoch, Sequence sequence) { return {epoch, sequence - sequence % kMaxBlockLength}; }

    const uint64_t max_span_size_;
    absl::btree_multimap<BlockKey, Block> blocks_;
    Span total_span_;
};

// Returns the bits, counted from `first_sequence`, of the records of `epoch` after `flushed_sequence` that `root`
// needs.
uint64_t get_retained_mask(Epoch epoch, Sequence first_sequence, const Root& root, Sequence flushed_sequence);

}  // namespace vdarray

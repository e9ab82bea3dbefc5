// Keeps a read of several pieces from returning part of an atomic write.
//
// Each piece is a snapshot, but the pieces are read at different times and possibly from different owners. Only a write
// that crosses the boundary between two pieces can then be torn. So the owner reports the last such write at both ends
// of each piece, and the range around a boundary on which two pieces disagree is read again as one piece. The owner
// keeps no state per read, and no write waits.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "controller/volume_service.h"
#include "format/record.h"

namespace vdarray {

// A larger read is split at the multiples of this size.
constexpr uint64_t kReadPieceSize = 128 * kKiB;

// The owner's side: the sequence of the last atomic record that crossed each multiple of kReadPieceSize.
class CrossingWriteTable {
public:
    static constexpr size_t kGenerationSize = 8192;

    explicit CrossingWriteTable(Sequence last_recovered_sequence)
        : last_sequence_(last_recovered_sequence),
          previous_generation_end_(last_recovered_sequence),
          unlisted_sequence_(last_recovered_sequence) {}

    // Call for every record, when it becomes visible to reads.
    void add_record(const RecordHeader& header);
    Sequence get_last_sequence() const { return last_sequence_; }
    // Call after `read` has its data. `start_sequence` is get_last_sequence() from before it started.
    ReadVersion get_read_version(const IoRequest& read, Sequence start_sequence) const;

private:
    using Generation = absl::flat_hash_map<std::pair<BranchId, uint64_t>, Sequence>;

    Sequence get_crossing_sequence(BranchId branch, uint64_t offset) const;

    Generation current_generation_;
    Generation previous_generation_;
    Sequence last_sequence_;
    Sequence previous_generation_end_;
    Sequence unlisted_sequence_;  // An upper bound for the boundaries that are in neither generation.
};

// The requester's side. Read the ranges of a round in any order, pass each result to add_result, and then call
// plan_next_round. The ranges that are read again double each round, so a read of N pieces takes at most log2(N) + 2.
class SplitRead {
public:
    struct Range {
        uint64_t offset = 0;  // In the volume.
        uint64_t length = 0;  // At most kReadPieceSize in the first round.
    };

    SplitRead(uint64_t offset, uint64_t length);

    const std::vector<Range>& get_round_ranges() const { return round_ranges_; }
    // `result` is the successful result for get_round_ranges()[range_index].
    void add_result(size_t range_index, const IoResult& result);
    // Returns false if the data is consistent, so that no further round is needed.
    bool plan_next_round();
    // Only after plan_next_round has returned false.
    std::vector<Buffer> take_pieces();

private:
    size_t get_piece_index(uint64_t offset) const { return offset / kReadPieceSize - offset_ / kReadPieceSize; }
    uint64_t get_piece_offset(size_t piece_index) const;

    uint64_t offset_;
    uint64_t length_;
    std::vector<ReadVersion> piece_versions_;
    std::vector<Buffer> pieces_;  // Parallel to `piece_versions_`.
    std::vector<Range> round_ranges_;
    size_t retry_radius_ = 1;  // Pieces to read again on each side of an inconsistent boundary.
};

}  // namespace vdarray

#include "controller/data_path/split_read.h"

#include "common/mutation.h"

namespace vdarray {
namespace {

static_assert(kMaxRecordPayload <= kReadPieceSize, "an atomic record must cross at most one boundary");

// True if both pieces include every write across their common boundary that either of them can include.
bool are_consistent(const ReadVersion& lower, const ReadVersion& upper) {
    return std::max(lower.end_crossing_sequence, upper.start_crossing_sequence) <=
               std::min(lower.included_sequence, upper.included_sequence) ||
           !is_rule_enabled(Rule::kRereadInconsistentPieces);
}

}  // namespace

void CrossingWriteTable::add_record(const RecordHeader& header) {
    last_sequence_ = header.sequence;
    const uint64_t boundary = (header.offset / kReadPieceSize + 1) * kReadPieceSize;
    if (header.length > kMaxRecordPayload || header.offset + header.length <= boundary) return;
    current_generation_[{header.branch, boundary}] = header.sequence;
    if (current_generation_.size() < kGenerationSize) return;
    previous_generation_ = std::exchange(current_generation_, {});
    unlisted_sequence_ = std::exchange(previous_generation_end_, header.sequence);
}

Sequence CrossingWriteTable::get_crossing_sequence(BranchId branch, uint64_t offset) const {
    if (offset % kReadPieceSize != 0) return 0;
    for (const Generation* generation : {&current_generation_, &previous_generation_}) {
        if (const auto entry = generation->find({branch, offset}); entry != generation->end()) return entry->second;
    }
    return unlisted_sequence_;
}

ReadVersion CrossingWriteTable::get_read_version(const IoRequest& read, Sequence start_sequence) const {
    const BranchId branch = read.get_dataset().branch;
    return {.included_sequence = start_sequence,
            .start_crossing_sequence = get_crossing_sequence(branch, read.offset),
            .end_crossing_sequence = get_crossing_sequence(branch, read.offset + read.length)};
}

SplitRead::SplitRead(uint64_t offset, uint64_t length)
    : offset_(offset),
      length_(length),
      piece_versions_(get_piece_index(offset + length - 1) + 1),
      pieces_(piece_versions_.size()) {
    for (size_t index = 0; index < piece_versions_.size(); ++index) {
        round_ranges_.push_back({get_piece_offset(index), get_piece_offset(index + 1) - get_piece_offset(index)});
    }
}

uint64_t SplitRead::get_piece_offset(size_t piece_index) const {
    return std::clamp((offset_ / kReadPieceSize + piece_index) * kReadPieceSize, offset_, offset_ + length_);
}

void SplitRead::add_result(size_t range_index, const IoResult& result) {
    const Range& range = round_ranges_[range_index];
    const size_t first_index = get_piece_index(range.offset);
    const size_t last_index = get_piece_index(range.offset + range.length - 1);
    for (size_t index = first_index; index <= last_index; ++index) {
        const size_t begin = std::min(get_piece_offset(index) - range.offset, result.data.size());
        const size_t end = std::min(get_piece_offset(index + 1) - range.offset, result.data.size());
        pieces_[index] = result.data.get_slice(begin, end - begin);
    }

    const auto first = piece_versions_.begin() + first_index;
    const auto last = piece_versions_.begin() + last_index;
    // If a later round ends a range at one of the inner boundaries, its newer result reports the writes across it.
    std::fill(first, last + 1, ReadVersion{.included_sequence = result.version.included_sequence});
    first->start_crossing_sequence = result.version.start_crossing_sequence;
    last->end_crossing_sequence = result.version.end_crossing_sequence;
}

bool SplitRead::plan_next_round() {
    round_ranges_.clear();
    for (size_t index = 1; index < piece_versions_.size(); ++index) {
        if (are_consistent(piece_versions_[index - 1], piece_versions_[index])) continue;
        const uint64_t start = get_piece_offset(index - std::min(index, retry_radius_));
        if (round_ranges_.empty() || round_ranges_.back().offset + round_ranges_.back().length < start) {
            round_ranges_.push_back({.offset = start});
        }
        round_ranges_.back().length = get_piece_offset(index + retry_radius_) - round_ranges_.back().offset;
    }
    retry_radius_ *= 2;
    return !round_ranges_.empty();
}

std::vector<Buffer> SplitRead::take_pieces() {
    ASSERT_INVARIANT(round_ranges_.empty(), "the read at offset={} has {} unchecked ranges", offset_,
                     round_ranges_.size());
    return std::move(pieces_);
}

}  // namespace vdarray

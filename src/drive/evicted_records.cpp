#include "drive/evicted_records.h"

namespace vdarray {
namespace {

constexpr Sequence kWordLength = OffsetBitmap::kWordBitCount;

// Returns the bits, counted from `first_sequence`, that stand for sequences of at least `bound`.
uint64_t get_mask_from(Sequence first_sequence, Sequence bound) {
    if (bound <= first_sequence) return ~uint64_t{0};
    return bound - first_sequence >= kWordLength ? 0 : ~uint64_t{0} << (bound - first_sequence);
}

}  // namespace

uint64_t get_retained_mask(Epoch epoch, Sequence first_sequence, const Root& root, Sequence flushed_sequence) {
    const uint64_t unflushed_mask = get_mask_from(first_sequence, flushed_sequence + 1);
    if (epoch >= root.epoch) return unflushed_mask;
    uint64_t assigned_mask = 0;
    for (const EpochRange& range : root.ranges) {
        const uint64_t range_mask = get_mask_from(first_sequence, range.first_sequence);
        assigned_mask = range.epoch == epoch ? assigned_mask | range_mask : assigned_mask & ~range_mask;
    }
    return unflushed_mask & assigned_mask;
}

void EvictedRecords::Span::add_span(const Span& other) {
    first_position = std::min(first_position, other.first_position);
    last_position = std::max(last_position, other.last_position);
    highest_commit_sequence = std::max(highest_commit_sequence, other.highest_commit_sequence);
}

void EvictedRecords::add_records(Epoch epoch, Sequence first_sequence, uint64_t mask, const Span& span) {
    const BlockKey key = get_key(epoch, first_sequence);
    auto block = blocks_.upper_bound(key);
    const auto can_extend = [&](const auto& entry) {
        Span merged_span = entry.second.span;
        merged_span.add_span(span);
        return entry.first == key && entry.second.sequences.first_value <= first_sequence &&
               merged_span.last_position - merged_span.first_position <= max_span_size_;
    };
    const bool has_block = block != blocks_.begin() && can_extend(*std::prev(block));
    block = has_block ? std::prev(block) : blocks_.insert({key, {{first_sequence}}});
    block->second.sequences.insert_word(first_sequence, mask);
    block->second.span.add_span(span);
    total_span_.add_span(span);
}

void EvictedRecords::trim_records(const Root& root, Sequence flushed_sequence) {
    total_span_ = {};
    for (auto block = blocks_.begin(); block != blocks_.end();) {
        const Epoch epoch = block->first.first;
        auto& [first_sequence, words] = block->second.sequences;
        const auto get_mask = [&](size_t index) {
            return get_retained_mask(epoch, first_sequence + index * kWordLength, root, flushed_sequence);
        };
        bool has_records = (get_mask(0) & get_mask(words.size() - 1)) == ~uint64_t{0};
        if (!has_records) {
            for (size_t index = 0; index < words.size(); ++index) has_records |= (words[index] &= get_mask(index)) != 0;
        }
        if (has_records) total_span_.add_span(block->second.span);
        block = has_records ? std::next(block) : blocks_.erase(block);
    }
}

const EvictedRecords::Span* EvictedRecords::find_record(Epoch epoch, Sequence sequence) const {
    for (auto [block, end] = blocks_.equal_range(get_key(epoch, sequence)); block != end; ++block) {
        if (block->second.sequences.contains(sequence)) return &block->second.span;
    }
    return nullptr;
}

std::vector<HeldRecords> EvictedRecords::get_held_records() const {
    std::vector<HeldRecords> held;
    Sequence previous_sequence = 0;
    for (const auto& [key, block] : blocks_) {
        const auto [epoch, first_sequence] = key;
        if (held.empty() || held.back().records.epoch != epoch || first_sequence - previous_sequence > kMaxBlockLength)
            held.push_back({.records = {epoch, {first_sequence}}});
        HeldRecords& entry = held.back();
        for (Sequence sequence = block.sequences.first_value; const uint64_t word : block.sequences.words)
            entry.records.sequences.insert_word(std::exchange(sequence, sequence + kWordLength), word);
        entry.highest_commit_sequence = std::max(entry.highest_commit_sequence, block.span.highest_commit_sequence);
        previous_sequence = first_sequence;
    }
    return held;
}

}  // namespace vdarray

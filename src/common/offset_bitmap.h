// A set of integers that lie close together, in a form that can be stored and sent.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "common/types.h"

namespace vdarray {

struct OffsetBitmap {
    static constexpr uint64_t kWordBitCount = 64;

    uint64_t first_value = 0;
    std::vector<uint64_t> words;  // Bit `index % 64` of word `index / 64` stands for `first_value + index`.

    // `value` must be at least `first_value`.
    void insert(uint64_t value) { get_or_add_word(value) |= get_bit(value); }
    // Inserts `word_start + index` for each set bit of `word`. `word_start` must be the first value of a word.
    void insert_word(uint64_t word_start, uint64_t word) { get_or_add_word(word_start) |= word; }

    // Raises `first_value` by whole words, to at most `bound`.
    void drop_words_below(uint64_t bound) {
        if (bound < first_value) return;
        const uint64_t word_count = get_word_index(bound);
        words.erase(words.begin(), words.begin() + std::min<uint64_t>(word_count, words.size()));
        first_value += word_count * kWordBitCount;
    }

    bool contains(uint64_t value) const {
        return value >= first_value && get_word_index(value) < words.size() &&
               (words[get_word_index(value)] & get_bit(value)) != 0;
    }

    size_t count_values() const {
        size_t count = 0;
        for (const uint64_t word : words) count += std::popcount(word);
        return count;
    }

    // Both visit in ascending order.
    void visit_values(auto&& visitor) const {
        for (size_t word_index = 0; word_index < words.size(); ++word_index) visit_word(word_index, visitor);
    }
    void visit_word(size_t word_index, auto&& visitor) const {
        for (uint64_t word = words[word_index]; word != 0; word &= word - 1) {
            visitor(first_value + word_index * kWordBitCount + std::countr_zero(word));
        }
    }

    VDARRAY_FIELDS(first_value, words)

private:
    uint64_t get_word_index(uint64_t value) const { return (value - first_value) / kWordBitCount; }
    uint64_t get_bit(uint64_t value) const { return uint64_t{1} << (value - first_value) % kWordBitCount; }

    uint64_t& get_or_add_word(uint64_t value) {
        const uint64_t word_index = get_word_index(value);
        if (word_index >= words.size()) words.resize(word_index + 1);
        return words[word_index];
    }
};

}  // namespace vdarray

#pragma once

#include <vector>

#include "io/random.h"
#include "store/block.h"

namespace vdarray {

// A Bloom filter in which all the bits of a key lie in one word, so that a query costs one memory access. About 1% of
// absent keys pass. A filter without words passes every key.
struct BloomFilter {
    // What a query needs of its key. It is the same for every filter.
    struct Probe {
        explicit Probe(BlockKey key) {
            constexpr unsigned kBitCount = 6;
            SeededRandom hash(key);
            word_hash = hash.generate_uint64() >> 32;
            const uint64_t positions = hash.generate_uint64();
            for (unsigned index = 0; index < kBitCount; ++index) bits |= uint64_t{1} << (positions >> 6 * index & 63);
        }
        size_t get_word_index(size_t word_count) const { return word_hash * word_count >> 32; }

        uint64_t word_hash = 0;
        uint64_t bits = 0;
    };

    static BloomFilter make(std::span<const BlockKey> keys) {
        constexpr size_t kBitsPerKey = 12;
        BloomFilter filter{std::vector<uint64_t>(divide_rounding_up(keys.size() * kBitsPerKey, 64))};
        for (const BlockKey key : keys) {
            const Probe probe(key);
            filter.words[probe.get_word_index(filter.words.size())] |= probe.bits;
        }
        return filter;
    }
    bool may_contain(const Probe& probe) const {
        return words.empty() || (words[probe.get_word_index(words.size())] & probe.bits) == probe.bits;
    }

    std::vector<uint64_t> words;

    VDARRAY_FIELDS(words)
};

}  // namespace vdarray

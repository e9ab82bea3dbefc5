#include "bench/sector_pattern.h"

#include <array>
#include <cstring>

#include "io/random.h"

namespace vdarray {
namespace {

constexpr std::array<uint8_t, kSectorSize> kZeroSector{};

}  // namespace

SectorPattern::SectorPattern(uint64_t seed) : key_(SeededRandom(seed).generate_uint64()) {}

uint64_t SectorPattern::compute_mask(uint64_t offset) const { return SeededRandom(key_ + offset).generate_uint64(); }

// The first word is the masked tag, and it seeds the other words.
void SectorPattern::fill_sector(uint64_t offset, WriteTag tag, uint8_t* sector) const {
    uint64_t word = compute_mask(offset) ^ tag;
    SeededRandom random(word);
    for (size_t position = 0; position < kSectorSize; position += sizeof(word)) {
        std::memcpy(sector + position, &word, sizeof(word));
        word = random.generate_uint64();
    }
}

Buffer SectorPattern::generate_data(uint64_t offset, uint32_t length, WriteTag tag) const {
    Buffer data = Buffer::allocate(length);
    for (uint32_t position = 0; position < length; position += kSectorSize) {
        fill_sector(offset + position, tag, data.data() + position);
    }
    return data;
}

WriteTag SectorPattern::decode_tag(uint64_t offset, ByteSpan data) const {
    if (std::memcmp(data.data(), kZeroSector.data(), kSectorSize) == 0) return kZeroTag;
    uint64_t first_word = 0;
    std::memcpy(&first_word, data.data(), sizeof(first_word));
    const auto tag = static_cast<WriteTag>(first_word ^ compute_mask(offset));
    std::array<uint8_t, kSectorSize> expected;
    fill_sector(offset, tag, expected.data());
    return std::memcmp(data.data(), expected.data(), kSectorSize) == 0 ? tag : kInvalidTag;
}

}  // namespace vdarray

#include "bench/sector_pattern.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "io/random.h"

namespace vdarray {
namespace {

constexpr std::array<uint8_t, kSectorSize> kZeroSector{};

// The first word seeds the others.
[[gnu::always_inline]] inline void generate_words(uint64_t first_word, uint8_t* sector) {
    SeededRandom random(first_word);
    for (size_t position = 0; position < kSectorSize; position += sizeof(uint64_t)) {
        const uint64_t word = random.generate_uint64();
        std::memcpy(sector + position, &word, sizeof(word));
    }
    std::memcpy(sector, &first_word, sizeof(first_word));
}

#ifdef __x86_64__
// The compiler vectorizes this copy, as AVX-512 can multiply 64-bit words.
[[gnu::target("avx512dq")]] void generate_words_avx512(uint64_t first_word, uint8_t* sector) {
    generate_words(first_word, sector);
}
#endif

void fill_random_sector(uint64_t first_word, uint8_t* sector) {
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx512dq")) return generate_words_avx512(first_word, sector);
#endif
    generate_words(first_word, sector);
}

// Compressible data resembles table rows. Unlike one long run, its short matches cost a compressor a realistic time.
void fill_sector(uint64_t first_word, bool is_compressible, uint8_t* sector) {
    constexpr size_t kRowSize = 64;
    constexpr std::string_view kRowEnd = "|currency=EUR|state=settled|type=card";
    fill_random_sector(first_word, sector);
    for (size_t end = kRowSize; is_compressible && end <= kSectorSize; end += kRowSize) {
        std::ranges::copy(kRowEnd, reinterpret_cast<char*>(sector) + end - kRowEnd.size());
    }
}

}  // namespace

SectorPattern::SectorPattern(uint64_t seed, bool is_compressible)
    : key_(SeededRandom(seed).generate_uint64()), is_compressible_(is_compressible) {}

uint64_t SectorPattern::compute_mask(uint64_t offset) const { return SeededRandom(key_ + offset).generate_uint64(); }

Buffer SectorPattern::generate_data(uint64_t offset, uint32_t length, WriteTag tag) const {
    Buffer data = Buffer::allocate(length);
    for (uint32_t position = 0; position < length; position += kSectorSize) {
        fill_sector(compute_mask(offset + position) ^ tag, is_compressible_, data.data() + position);
    }
    return data;
}

WriteTag SectorPattern::decode_tag(uint64_t offset, ByteSpan data) const {
    if (std::memcmp(data.data(), kZeroSector.data(), kSectorSize) == 0) return kZeroTag;
    uint64_t first_word = 0;
    std::memcpy(&first_word, data.data(), sizeof(first_word));
    const uint64_t mask = compute_mask(offset);
    const auto tag = static_cast<WriteTag>(first_word ^ mask);
    std::array<uint8_t, kSectorSize> expected;
    fill_sector(mask ^ tag, is_compressible_, expected.data());
    return std::memcmp(data.data(), expected.data(), kSectorSize) == 0 ? tag : kInvalidTag;
}

}  // namespace vdarray

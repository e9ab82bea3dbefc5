#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "store/block_codec.h"
#include "store/bloom_filter.h"
#include "store/chunk.h"
#include "store/manifest.h"
#include "store/map_page.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

RC_GTEST_PROP(MapPage, FindsExactlyItsEntries, (uint64_t seed)) {
    SeededRandom random(seed);
    const auto generate_value = [&](unsigned bit_width) { return random.generate_uint64() >> (64 - bit_width); };
    const unsigned key_width = 1 + random.generate_below(64);
    const unsigned value_width = 1 + random.generate_below(31);
    std::map<BlockKey, ChunkLocation> expected;
    for (size_t count = 1 + random.generate_below(kMaxPageEntryCount); count > 0; --count) {
        expected[generate_value(key_width)] = {
            static_cast<uint32_t>(generate_value(value_width)), static_cast<uint32_t>(generate_value(value_width)),
            static_cast<uint32_t>(1 + generate_value(12)), static_cast<uint8_t>(generate_value(3))};
    }
    EntryList entries;
    for (const auto& [key, location] : expected) entries.push_back({{key, key + 1}, location});

    const Buffer bytes = encode_map_page(entries);
    RC_ASSERT(MapPage::is_well_formed(bytes, size_t{1} << value_width));
    const MapPage page(bytes);
    EntryList decoded;
    page.append_entries(decoded);
    RC_ASSERT(decoded.size() == entries.size());
    for (const MapEntry& entry : decoded) {
        RC_ASSERT(entry.location == expected.at(entry.keys.begin));
        RC_ASSERT(page.find_block(entry.keys.begin) == entry.location);
        RC_ASSERT(page.find_block(entry.keys.begin - 1).has_value() == expected.contains(entry.keys.begin - 1));
    }
}

TEST(MapPage, RejectsMalformedInput) {
    const EntryList entries{{{1, 2}, {0, 0, kBlockSize}}, {{5, 6}, {3, 4100, 10}}};
    const Buffer page = encode_map_page(entries);
    EXPECT_TRUE(MapPage::is_well_formed(page, 4));
    EXPECT_FALSE(MapPage::is_well_formed(page, 3));
    for (size_t size = 0; size < page.size(); ++size) EXPECT_FALSE(MapPage::is_well_formed(page.get_slice(0, size), 4));
    EXPECT_FALSE(MapPage::is_well_formed(encode_map_page(EntryList{entries[1], entries[0]}), 4));
}

RC_GTEST_PROP(MapEntries, NewestListWinsForEachKey, (uint64_t seed)) {
    constexpr BlockKey kKeyCount = 64;
    SeededRandom random(seed);
    std::vector<EntryList> lists(1 + random.generate_below(6));
    std::map<BlockKey, uint32_t> expected_lengths;
    for (EntryList& list : lists) {
        for (BlockKey key = random.generate_below(8); key < kKeyCount; key += random.generate_below(8)) {
            const uint32_t length = random.generate_below(2) * (1 + random.generate_below(kBlockSize));
            const BlockKey end = key + 1 + (length == 0 ? random.generate_below(12) : 0);
            list.push_back({{key, end}, {.length = length}});
            for (; key < end; ++key) expected_lengths.emplace(key, length);
        }
    }
    std::map<BlockKey, uint32_t> lengths;
    BlockKey previous_end = 0;
    for (const MapEntry& entry : overlay_entries(lists)) {
        RC_ASSERT(previous_end <= entry.keys.begin && entry.keys.begin < entry.keys.end);
        for (BlockKey key = entry.keys.begin; key < entry.keys.end; ++key) lengths[key] = entry.location.length;
        previous_end = entry.keys.end;
    }
    RC_ASSERT(lengths == expected_lengths);
}

TEST(BloomFilter, PassesEveryKeyAndFewOthers) {
    constexpr BlockKey kKeyCount = 8192;
    std::vector<BlockKey> keys;
    for (BlockKey key = 0; key < 2 * kKeyCount; key += 2) keys.push_back(key);
    const BloomFilter filter = BloomFilter::make(keys);
    size_t false_positive_count = 0;
    for (const BlockKey key : keys) {
        EXPECT_TRUE(filter.may_contain(BloomFilter::Probe(key)));
        false_positive_count += filter.may_contain(BloomFilter::Probe(key + 1));
    }
    EXPECT_LT(false_positive_count, kKeyCount / 50);
}

TEST(BlockCodec, CompressesOnlyWhatShrinks) {
    for (const size_t random_length : {0U, 1024U, 2048U, kBlockSize}) {
        const Buffer block = make_random_buffer(kBlockSize, 1);
        std::fill(block.begin() + random_length, block.end(), 0);
        BlockEncoder encoder;
        const BlockImage original{.data = block, .missing_sectors = 0};
        const Buffer encoded = Buffer::copy_from(encoder.encode_block(original).bytes);
        EXPECT_LE(encoded.size(), std::min<size_t>(random_length + 64, kBlockSize));
        BlockImage decoded;
        ASSERT_TRUE(decode_block(encoded, decoded).ok());
        EXPECT_TRUE(std::ranges::equal(decoded.data, block));
    }
}

TEST(BlockCodec, RejectsMalformedInput) {
    BlockImage image;
    EXPECT_EQ(decode_block(make_random_buffer(100, 1), image).code(), StatusCode::kDataLoss);
}

TEST(Chunk, ChecksumCoversKeyAndLocation) {
    const ChunkAddress address{{{1}, 2}, 3, 4100, kBlockSize};
    const std::set<uint32_t> checksums{
        compute_identity_checksum({1, 1}, {address, make_block_key(1, 0)}),
        compute_identity_checksum({2, 1}, {address, make_block_key(1, 0)}),
        compute_identity_checksum({1, 2}, {address, make_block_key(1, 0)}),
        compute_identity_checksum({1, 1}, {address, make_block_key(2, 0)}),
        compute_identity_checksum({1, 1}, {address, make_block_key(1, kBlockSize)}),
        compute_identity_checksum({1, 1}, {{{{2}, 2}, 3, 4100, kBlockSize}, make_block_key(1, 0)}),
        compute_identity_checksum({1, 1}, {{{{1}, 3}, 3, 4100, kBlockSize}, make_block_key(1, 0)}),
        compute_identity_checksum({1, 1}, {{{{1}, 2}, 4, 4100, kBlockSize}, make_block_key(1, 0)}),
        compute_identity_checksum({1, 1}, {{{{1}, 2}, 3, 8200, kBlockSize}, make_block_key(1, 0)})};
    EXPECT_EQ(checksums.size(), 9U);
}

// An owner would end when it commits such a state again.
TEST(ManifestState, DecodingRejectsAStateAboveTheCheckpointLimit) {
    ManifestState state;
    state.runs.resize(Manifest::kMaxRunCount);
    EXPECT_EQ(decode_manifest_state(encode_manifest_state(state)).status(), Status());
    state.runs.resize(2 * Manifest::kMaxRunCount);
    ASSERT_GT(encode_manifest_state(state).size(), StoreLog::kMaxCheckpointStateSize);
    EXPECT_EQ(decode_manifest_state(encode_manifest_state(state)).status().code(), StatusCode::kDataLoss);
}

}  // namespace
}  // namespace vdarray

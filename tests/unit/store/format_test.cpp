#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "encryption/block_cipher.h"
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
    const bool has_versions = random.generate_below(2) == 0;
    std::map<BlockKey, std::map<BlockVersion, ChunkLocation, std::greater<>>> expected;
    for (size_t count = 1 + random.generate_below(kMaxPageEntryCount); count > 0; --count) {
        expected[generate_value(key_width)][has_versions ? generate_value(2 * value_width) : 0] = {
            static_cast<uint32_t>(generate_value(value_width)), static_cast<uint32_t>(generate_value(value_width)),
            static_cast<uint32_t>(generate_value(12)), static_cast<uint8_t>(generate_value(3))};
    }
    EntryList entries;
    for (const auto& [key, stack] : expected) {
        for (const auto& [version, location] : stack) entries.push_back({{key, key + 1}, location, version});
    }

    const Buffer bytes = encode_map_page(entries);
    RC_ASSERT(MapPage::is_well_formed(bytes, size_t{1} << value_width));
    const MapPage page(bytes);
    EntryList decoded;
    page.append_entries(decoded);
    RC_ASSERT(decoded.size() == entries.size());
    for (size_t row = 0; row < entries.size(); ++row) {
        const auto& [keys, location, version] = entries[row];
        RC_ASSERT(decoded[row].keys.begin == keys.begin && decoded[row].version == version);
        RC_ASSERT(decoded[row].location == location && page.get_location(row) == location);
        const size_t end_row = page.find_first_row(keys.begin + 1);
        RC_ASSERT(row < end_row && end_row - page.find_first_row(keys.begin) == expected[keys.begin].size());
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

RC_GTEST_PROP(MapEntries, NewestListWinsForEachKeyAndVersion, (uint64_t seed)) {
    constexpr BlockKey kKeyCount = 64;
    SeededRandom random(seed);
    std::vector<EntryList> lists(1 + random.generate_below(6));
    const uint64_t version_count = 1 + random.generate_below(4);
    std::map<std::pair<BlockKey, BlockVersion>, uint32_t> expected_lengths;
    for (EntryList& list : lists) {
        for (KeyRange keys; keys.end < kKeyCount;) {
            const bool is_range = random.generate_below(2) == 0;
            keys.begin = keys.end + random.generate_below(8);
            keys.end = keys.begin + 1 + (is_range ? random.generate_below(12) : 0);
            for (BlockVersion version = version_count; version-- > 0;) {
                if (random.generate_below(3) == 0) continue;
                const uint32_t length = is_range ? 0 : random.generate_below(2) * random.generate_below(kBlockSize);
                list.push_back({keys, {.length = length}, version});
                for (BlockKey key = keys.begin; key < keys.end; ++key)
                    expected_lengths.insert({{key, version}, length});
            }
        }
    }
    std::map<std::pair<BlockKey, BlockVersion>, uint32_t> lengths;
    MapEntry previous;
    for (const MapEntry& entry : overlay_entries(lists)) {
        const KeyRange keys = entry.keys;
        const bool continues_stack =
            keys.begin == previous.keys.begin && keys.end == previous.keys.end && entry.version < previous.version;
        RC_ASSERT(keys.begin < keys.end && (continues_stack || previous.keys.end <= keys.begin));
        for (BlockKey key = keys.begin; key < keys.end; ++key) lengths[{key, entry.version}] = entry.location.length;
        previous = entry;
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

class BlockCodec : public testing::Test {
protected:
    KeyRing keys;
    SeededRandom random{1};
    BlockCipher cipher{keys, random};
};

TEST_F(BlockCodec, CompressesOnlyWhatShrinks) {
    for (const size_t random_length : {0U, 1024U, 2048U, kBlockSize}) {
        const Buffer block = make_random_buffer(kBlockSize, 1);
        std::fill(block.begin() + random_length, block.end(), 0);
        BlockEncoder encoder(cipher);
        const BlockImage original{.data = block, .missing_sectors = 0};
        const Buffer encoded = Buffer::copy_from(encoder.encode_block(original).bytes);
        EXPECT_LE(encoded.size(), std::min<size_t>(random_length + 64, kBlockSize));
        BlockImage decoded;
        ASSERT_TRUE(decode_block(1, encoded, cipher, decoded).ok());
        EXPECT_TRUE(std::ranges::equal(decoded.data, block));
    }
}

TEST_F(BlockCodec, RejectsMalformedInput) {
    BlockImage image;
    EXPECT_EQ(decode_block(1, make_random_buffer(100, 1), cipher, image).code(), StatusCode::kDataLoss);
}

TEST(Chunk, ChecksumCoversKeyAndLocation) {
    const ChunkAddress address{{{1}, 2}, 3, 4100, kBlockSize};
    const std::set<uint32_t> checksums{
        compute_identity_checksum({1, 1}, {address, make_block_key(FamilyId{1}, 0)}),
        compute_identity_checksum({2, 1}, {address, make_block_key(FamilyId{1}, 0)}),
        compute_identity_checksum({1, 2}, {address, make_block_key(FamilyId{1}, 0)}),
        compute_identity_checksum({1, 1}, {address, make_block_key(FamilyId{2}, 0)}),
        compute_identity_checksum({1, 1}, {address, make_block_key(FamilyId{1}, kBlockSize)}),
        compute_identity_checksum({1, 1}, {{{{2}, 2}, 3, 4100, kBlockSize}, make_block_key(FamilyId{1}, 0)}),
        compute_identity_checksum({1, 1}, {{{{1}, 3}, 3, 4100, kBlockSize}, make_block_key(FamilyId{1}, 0)}),
        compute_identity_checksum({1, 1}, {{{{1}, 2}, 4, 4100, kBlockSize}, make_block_key(FamilyId{1}, 0)}),
        compute_identity_checksum({1, 1}, {{{{1}, 2}, 3, 8200, kBlockSize}, make_block_key(FamilyId{1}, 0)})};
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

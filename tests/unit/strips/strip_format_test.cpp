#include <gtest/gtest.h>

#include <set>

#include "common/checksum.h"
#include "format/strip.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

constexpr StripKey kKey{0xabc, 13, 31, {Epoch{0x200000001}, 255}};

Buffer make_strip(size_t payload_size) {
    Buffer strip = make_random_buffer(payload_size + kStripTrailerSize, 1);
    write_strip_trailer(strip.get_span(), kKey, compute_crc32c({strip.data(), payload_size}));
    return strip;
}

TEST(StripFormat, NamesAreStableAndParseBack) {
    const std::string name = "0000000000000abc/strips/000d/001f/0000000200000001-00000000000000ff";
    EXPECT_EQ(format_object_key(kKey), name);
    EXPECT_TRUE(name.starts_with(get_shard_prefix(kKey.array_id, kKey.drive, kKey.shard)));
    EXPECT_EQ(parse_object_key(name), kKey);
    EXPECT_EQ(parse_file_name(format_file_name(kKey)), kKey);
}

TEST(StripFormat, RejectsOtherNames) {
    const std::string name = format_object_key(kKey);
    EXPECT_EQ(parse_object_key(""), std::nullopt);
    EXPECT_EQ(parse_object_key(name + "0"), std::nullopt);
    EXPECT_EQ(parse_file_name(name), std::nullopt);
    for (size_t offset = 0; offset < name.size(); ++offset) {
        EXPECT_EQ(parse_object_key(std::string(name).replace(offset, 1, "F")), std::nullopt) << offset;
    }
}

TEST(StripFormat, DetectsEveryFlippedBitAndTruncation) {
    const Buffer strip = make_strip(100);
    ASSERT_TRUE(is_valid_strip(strip, kKey));
    for (size_t bit = 0; bit < 8 * strip.size(); ++bit) {
        const Buffer damaged = Buffer::copy_from(strip);
        damaged.data()[bit / 8] ^= 1 << bit % 8;
        EXPECT_FALSE(is_valid_strip(damaged, kKey)) << bit;
        EXPECT_FALSE(is_valid_strip(strip.get_slice(0, bit / 8), kKey)) << bit;
    }
}

TEST(StripFormat, RejectsTheStripOfAnotherKey) {
    std::array<StripKey, 5> keys{kKey, kKey, kKey, kKey, kKey};
    ++keys[0].array_id;
    ++keys[1].drive;
    ++keys[2].shard;
    ++keys[3].segment.epoch.value;
    ++keys[4].segment.number;
    for (const StripKey& key : keys) EXPECT_FALSE(is_valid_strip(make_strip(100), key));
}

TEST(StripFormat, PlacementRotatesOverTheDriveGroup) {
    std::set<std::pair<size_t, size_t>> placements;
    for (uint64_t number = 0; number < kDriveGroupSize; ++number) {
        const SegmentKeys keys = get_segment_keys(1, 1, 5, {Epoch{1}, number});
        for (size_t index = 0; index < kDriveGroupSize; ++index) {
            EXPECT_EQ(keys[index].drive / kDriveGroupSize, 1);
            EXPECT_EQ(get_strip_index(keys[index]), index);
            EXPECT_EQ(get_segment_keys(keys[index]), keys);
            placements.emplace(index, keys[index].drive);
        }
    }
    EXPECT_EQ(placements.size(), kDriveGroupSize * kDriveGroupSize);
}

}  // namespace
}  // namespace vdarray

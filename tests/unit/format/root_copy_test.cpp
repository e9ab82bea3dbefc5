#include "format/root_copy.h"

#include <gtest/gtest.h>

#include "common/codec.h"

namespace vdarray {
namespace {

TEST(RootCopyTest, SurvivesAnyFlippedBitAndDetectsDamageInBothHalves) {
    Root root;
    root.array_id = 7;
    root.checkpoint.state = {1, 2, 3};
    const Buffer object = encode_root_copy(root);
    for (size_t bit_index = 0; bit_index < 8 * object.size(); ++bit_index) {
        Bytes bytes(object.begin(), object.end());
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        const Result<Root> decoded = decode_root_copy("key", bytes);
        ASSERT_TRUE(decoded.ok()) << "bit_index=" << bit_index;
        EXPECT_EQ(encode(*decoded), encode(root));
        bytes[(bit_index / 8 + bytes.size() / 2) % bytes.size()] ^= 1;
        EXPECT_FALSE(decode_root_copy("key", bytes).ok()) << "bit_index=" << bit_index;
    }
}

TEST(RootCopyTest, ParsesOnlyTheKeysThatItFormats) {
    for (const HoldId hold_id : {kNoHold, HoldId{0xabc}}) {
        const std::string name = format_root_copy_key({7, hold_id, kCatalogShard, Epoch{9}, 11});
        const RootCopyKey key = parse_root_copy_key(name).value();
        EXPECT_EQ(std::tuple(key.array_id, key.hold_id, key.shard, key.epoch.value, key.revision),
                  std::tuple(7U, hold_id, kCatalogShard, 9U, 11U));
        EXPECT_FALSE(parse_root_copy_key(name + "0"));
        for (size_t index = 0; index < name.size(); ++index) {
            EXPECT_FALSE(parse_root_copy_key(std::string(name).replace(index, 1, "z"))) << index;
        }
    }
}

}  // namespace
}  // namespace vdarray

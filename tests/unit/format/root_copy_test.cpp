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

}  // namespace
}  // namespace vdarray

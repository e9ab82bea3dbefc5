#include "common/offset_bitmap.h"

#include <gmock/gmock.h>

namespace vdarray {
namespace {

std::vector<uint64_t> list_values(const OffsetBitmap& bitmap) {
    std::vector<uint64_t> values;
    bitmap.visit_values([&](uint64_t value) { values.push_back(value); });
    return values;
}

TEST(OffsetBitmapTest, HoldsExactlyTheInsertedValues) {
    OffsetBitmap bitmap{.first_value = 10};
    for (const uint64_t value : {74, 10, 73, 74}) bitmap.insert(value);
    bitmap.insert_word(202, 0b101);
    const std::vector<uint64_t> expected{10, 73, 74, 202, 204};
    EXPECT_EQ(list_values(bitmap), expected);
    EXPECT_EQ(bitmap.count_values(), expected.size());
    for (uint64_t value = 0; value < 400; ++value) {
        EXPECT_EQ(bitmap.contains(value), std::ranges::binary_search(expected, value)) << value;
    }
}

TEST(OffsetBitmapTest, DropsOnlyWordsThatEndBelowTheBound) {
    OffsetBitmap bitmap{.first_value = 10};
    for (const uint64_t value : {73, 74}) bitmap.insert(value);
    for (const uint64_t bound : {0, 73}) bitmap.drop_words_below(bound);
    EXPECT_THAT(list_values(bitmap), testing::ElementsAre(73, 74));
    bitmap.drop_words_below(80);
    EXPECT_THAT(list_values(bitmap), testing::ElementsAre(74));
    bitmap.drop_words_below(6420);
    EXPECT_EQ(bitmap.first_value, 6410);
    EXPECT_TRUE(bitmap.words.empty());
}

}  // namespace
}  // namespace vdarray

#include "common/units.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace vdarray {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(UnitsTest, ParsesSizesInAnyLetterCase) {
    const std::pair<const char*, uint64_t> cases[] = {
        {"4096", 4096},         {"300GB", 300'000'000'000}, {"300gb", 300'000'000'000}, {"300G", 300 * kGiB},
        {"300g", 300 * kGiB},   {"1.5TiB", 1536 * kGiB},    {"1.5tib", 1536 * kGiB},    {" 2 MiB ", 2 * kMiB},
        {"0.1GB", 100'000'000}, {"10Gi", 10 * kGiB},        {"1.1KiB", 1126},           {"512b", 512},
    };
    for (const auto& [text, expected] : cases) EXPECT_EQ(parse_size(text).value_or(0), expected) << text;
}

TEST(UnitsTest, RejectsMalformedSizesAndNamesThem) {
    for (const char* text :
         {"", "GB", "-1GB", "1,5GB", "1e3", "3 0GB", "300GBs", "0x10", "99999999PiB", "1.GB", "0.1", "1.5B"}) {
        EXPECT_THAT(get_message(parse_size(text).status()), HasSubstr(fmt::format("\"{}\"", text)));
    }
}

TEST(UnitsTest, DurationsNeedAUnit) {
    EXPECT_EQ(*parse_duration("60us"), 60us);
    EXPECT_EQ(*parse_duration("1.5s"), 1500ms);
    EXPECT_EQ(*parse_duration("2m"), 2min);
    EXPECT_EQ(*parse_duration("0"), 0s);
    EXPECT_FALSE(parse_duration("100").ok());
}

TEST(UnitsTest, ParsesCpuLists) {
    EXPECT_THAT(*parse_cpu_list("0-2, 8"), ElementsAre(0, 1, 2, 8));
    EXPECT_THAT(*parse_cpu_list(""), ElementsAre());
    for (const char* text : {"3-1", "1-2-3", "a", "-1", "1024"}) EXPECT_FALSE(parse_cpu_list(text).ok()) << text;
}

RC_GTEST_PROP(UnitsTest, FormattingIsExact, (uint64_t bits)) {
    const uint64_t value = (bits >> 1) >> (bits % 60) << (bits % 60);
    RC_ASSERT(*parse_size(format_size(value)) == value);
    RC_ASSERT(*parse_duration(format_duration(Duration(value))) == Duration(value));
}

}  // namespace
}  // namespace vdarray

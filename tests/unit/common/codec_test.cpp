#include "common/codec.h"

#include <gtest/gtest.h>

#include "common/checksum.h"

namespace vdarray {
namespace {

struct Sample {
    uint16_t number = 0;
    std::optional<std::string> text;
    std::vector<SegmentId> segments;
    std::map<std::string, Duration> durations;

    bool operator==(const Sample&) const = default;
    VDARRAY_FIELDS(number, text, segments, durations)
};

Sample make_sample() { return {7, "text", {{Epoch{1}, 2}, {Epoch{3}, 4}}, {{"timeout", 5ms}}}; }

TEST(CodecTest, DecodesWhatItEncoded) { EXPECT_EQ(*decode<Sample>(encode(make_sample())), make_sample()); }

TEST(CodecTest, RejectsTruncatedAndOverlongInput) {
    Bytes bytes = encode(make_sample());
    for (size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(decode<Sample>({bytes.data(), size}).ok());
    bytes.push_back(0);
    EXPECT_FALSE(decode<Sample>(bytes).ok());
}

struct ExtendedSample {
    uint16_t number = 0;
    uint32_t addition = 9;

    bool operator==(const ExtendedSample&) const = default;
    VDARRAY_FIELDS(number, kSinceVersion2, addition)
};

TEST(CodecTest, KeepsTheDefaultsOfMembersThatAnOlderVersionLacks) {
    using Samples = std::vector<ExtendedSample>;
    EXPECT_EQ(*decode<Samples>(encode(std::vector<uint16_t>{1, 2}), 1), (Samples{{1, 9}, {2, 9}}));
    EXPECT_EQ(*decode<Samples>(encode(Samples{{1, 3}, {2, 4}})), (Samples{{1, 3}, {2, 4}}));
}

TEST(ChecksumTest, MatchesTheCrc32cCheckValueWhenContinued) {
    const Bytes digits{'1', '2', '3', '4', '5', '6', '7', '8', '9'};
    EXPECT_EQ(compute_crc32c(digits), 0xe3069283);
    EXPECT_EQ(compute_crc32c(ByteSpan(digits).subspan(4), compute_crc32c(ByteSpan(digits).first(4))), 0xe3069283);
}

}  // namespace
}  // namespace vdarray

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

struct OldSettings {
    uint16_t count = 1;
    std::string name;
    std::vector<SegmentId> segments;

    bool operator==(const OldSettings&) const = default;
    VDARRAY_TAGGED_FIELDS(count, name, kSinceVersion2, segments)
};

struct NewSettings {
    uint16_t count = 1;
    std::vector<SegmentId> segments;
    std::map<std::string, std::vector<uint32_t>> lists;
    uint64_t limit = 5;

    bool operator==(const NewSettings&) const = default;
    VDARRAY_TAGGED_FIELDS(count, kRemovedField<std::string>, kSinceVersion2, segments, kSinceVersion4, lists, limit)
};

TEST(TaggedFields, HaveTheDocumentedLayout) {
    EXPECT_EQ(encode(OldSettings{7, "ab"}), (Bytes{3, 1, 7, 2, 'a', 'b', 0}));
}

TEST(TaggedFields, RoundTripZerosAndLargeFields) {
    const NewSettings settings{0, {{Epoch{1}, 2}}, {{"a", std::vector<uint32_t>(10'000, 9)}, {"", {}}}, 0};
    EXPECT_EQ(decode<NewSettings>(encode(settings)).value(), settings);
}

TEST(TaggedFields, DecoderSkipsUnknownFieldsOfEachElement) {
    const std::vector<NewSettings> settings{{2, {{Epoch{1}, 2}}, {{"a", {1}}}, 9}, {3, {}, {}, 8}};
    EXPECT_EQ(decode<std::vector<OldSettings>>(encode(settings)).value(),
              (std::vector<OldSettings>{{2, "", {{Epoch{1}, 2}}}, {3}}));
}

TEST(TaggedFields, DecoderKeepsTheDefaultsOfAbsentFieldsInEveryFormatVersion) {
    const OldSettings settings{2, "name", {{Epoch{1}, 2}}};
    for (uint32_t version = 1; version <= kFormatVersion; ++version) {
        const NewSettings expected{2, version == 1 ? std::vector<SegmentId>() : settings.segments};
        EXPECT_EQ(decode<NewSettings>(encode(settings, version), version).value(), expected) << version;
    }
}

TEST(TaggedFields, DecoderRejectsMalformedInput) {
    const Bytes bytes = encode(NewSettings{2, {{Epoch{1}, 2}}, {{"a", {1}}}, 9});
    for (size_t size = 0; size < bytes.size(); ++size) {
        EXPECT_FALSE(decode<NewSettings>(ByteSpan(bytes).first(size)).ok()) << size;
        EXPECT_FALSE(decode<OldSettings>(ByteSpan(bytes).first(size)).ok()) << size;
    }
    EXPECT_FALSE(decode<OldSettings>(Bytes{1, 3, 1, 1, 1}).ok()) << "an integer that exceeds its type";
    EXPECT_FALSE(decode<OldSettings>(Bytes{3, 0, 0, 1, 1}).ok()) << "a partial element";
    EXPECT_FALSE(decode<OldSettings>(Bytes(8, 0xff)).ok()) << "an unterminated count";
}

}  // namespace
}  // namespace vdarray

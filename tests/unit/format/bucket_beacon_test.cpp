#include "format/bucket_beacon.h"

#include <gtest/gtest.h>

namespace vdarray {
namespace {

TEST(BucketBeaconTest, HasAFormatVersion) {
    const BucketBeacon beacon{1, 2, 3, 4, /*is_recorded=*/false};
    Bytes bytes = encode_bucket_beacon(beacon);
    EXPECT_EQ(decode_bucket_beacon(bytes).value(), beacon);
    bytes.at(8) = kFormatVersion + 1;
    EXPECT_TRUE(absl::IsFailedPrecondition(decode_bucket_beacon(bytes).status()));
}

TEST(BucketBeaconTest, DurationOfFormatVersion3AlsoSaysWhetherTheBeaconIsRecorded) {
    EXPECT_EQ(decode_bucket_beacon(encode(BucketBeacon{1, 2, 3, 4}, 3)).value(), (BucketBeacon{1, 2, 3, 4, true}));
    EXPECT_EQ(decode_bucket_beacon(encode(BucketBeacon{1, 2, 3, UINT32_MAX}, 3)).value(),
              (BucketBeacon{1, 2, 3, 0, false}));
}

}  // namespace
}  // namespace vdarray

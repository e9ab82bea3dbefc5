#include "format/bucket_token.h"

#include <gtest/gtest.h>

namespace vdarray {
namespace {

TEST(BucketTokenTest, HasAFormatVersion) {
    const BucketToken token{1, 2, 3, 4, /*is_recorded=*/false};
    Bytes bytes = encode_bucket_token(token);
    EXPECT_EQ(decode_bucket_token(bytes).value(), token);
    bytes.at(8) = kFormatVersion + 1;
    EXPECT_TRUE(absl::IsFailedPrecondition(decode_bucket_token(bytes).status()));
}

TEST(BucketTokenTest, DurationOfFormatVersion3AlsoSaysWhetherTheTokenIsRecorded) {
    EXPECT_EQ(decode_bucket_token(encode(BucketToken{1, 2, 3, 4}, 3)).value(), (BucketToken{1, 2, 3, 4, true}));
    EXPECT_EQ(decode_bucket_token(encode(BucketToken{1, 2, 3, UINT32_MAX}, 3)).value(),
              (BucketToken{1, 2, 3, 0, false}));
}

}  // namespace
}  // namespace vdarray

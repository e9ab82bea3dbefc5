#include "admin/request_fence.h"

#include <gtest/gtest.h>

namespace vdarray {
namespace {

TEST(RequestFenceTest, AStatusIdExpires) {
    const Instant start_time;
    RequestFence fence(UINT64_MAX, start_time);
    const uint64_t id = fence.make_status_id(start_time + 1s);
    EXPECT_TRUE(absl::IsAborted(fence.run_command(id, start_time + 12s, absl::OkStatus)));
    EXPECT_EQ(fence.run_command(id, start_time + 10s, absl::OkStatus), Status());
}

}  // namespace
}  // namespace vdarray

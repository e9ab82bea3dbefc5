#include <gtest/gtest.h>

#include "io/ring.h"

namespace vdarray {
namespace {

TEST(RingWakeTest, OwnerLeavesTheWakeCompletionUntilTheSubmitterIsAwake) {
    WakeSignal signal;
    const std::unique_ptr<Ring> ring = Ring::create(signal, Ring::Submitter::kOtherThread).value();
    ring->publish_entries();
    ring->bind_to_thread();
    signal.set_sleeping(true);
    signal.wake_if_sleeping();
    ring->submit_and_wait(10s);
    EXPECT_FALSE(ring->dispatch_completions());
    EXPECT_TRUE(ring->has_completions());
    signal.set_sleeping(false);
    EXPECT_TRUE(ring->dispatch_completions());
    EXPECT_FALSE(ring->has_completions());
}

}  // namespace
}  // namespace vdarray

#include "io/busy_meter.h"

#include <gtest/gtest.h>

#include <thread>

namespace vdarray {
namespace {

TEST(BusyMeterTest, CountsWorkButNeitherIdlePollsNorSleep) {
    BusyMeter meter("test");
    const auto get_times = [] { return BusyMeter::get_thread_times().at("test"); };
    const Duration initial_time = get_times().busy_time;
    std::this_thread::sleep_for(50ms);
    const Instant start_time = std::chrono::steady_clock::now();
    meter.record_iteration(start_time, /*is_polling=*/true);
    const Duration busy_time = get_times().busy_time;
    EXPECT_LT(busy_time - initial_time, 50ms);

    for (int count = 0; count < 1000; ++count)
        meter.finish_idle_poll(std::chrono::steady_clock::now(), /*follows_work=*/false);
    EXPECT_EQ(get_times().busy_time, busy_time);
    EXPECT_EQ(get_times().stall_time, 0ns);

    meter.record_iteration(start_time + 1ms, /*is_polling=*/true);
    meter.add_work(std::chrono::steady_clock::now() + 1ms);
    EXPECT_GE(get_times().busy_time, busy_time + 1ms);
    EXPECT_EQ(get_times().stall_time, 800us);
}

TEST(BusyMeterTest, RepeatedNameGetsASuffixUntilItsThreadEnds) {
    const BusyMeter meter("test");
    std::thread([] {
        BusyMeter::register_current_thread("test");
        EXPECT_TRUE(BusyMeter::get_thread_times().contains("test-1"));
    }).join();
    EXPECT_FALSE(BusyMeter::get_thread_times().contains("test-1"));
}

}  // namespace
}  // namespace vdarray

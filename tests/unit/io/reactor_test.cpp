#include "io/reactor.h"

#include <gmock/gmock.h>

#include <future>
#include <set>

#include "io/reactor_thread.h"
#include "support/system_test.h"

namespace vdarray {
namespace {

using testing::ElementsAre;
using ReactorTest = ReactorFixture;

TEST_F(ReactorTest, TimersFireInDeadlineOrderAndNeverEarly) {
    const Instant start = reactor->get_time();
    std::vector<int> order;
    const auto add_timer = [&](Duration delay, int label) {
        return reactor->add_timer(start + delay, [&, delay, label] {
            EXPECT_GE(reactor->get_time(), start + delay);
            order.push_back(label);
        });
    };
    add_timer(3ms, 3);
    add_timer(1ms, 1);
    add_timer(1ms, 2);
    reactor->cancel_timer(add_timer(2ms, -1));
    reactor->run_until([&] { return order.size() == 3; });
    EXPECT_THAT(order, ElementsAre(1, 2, 3));
}

TEST_F(ReactorTest, CancellingAFiredTimerDoesNotAffectALaterOneWithTheSameDeadline) {
    const Instant deadline = reactor->get_time();
    int fired_count = 0;
    const Executor::TimerId first = reactor->add_timer(deadline, [&] { ++fired_count; });
    reactor->run_until([&] { return fired_count == 1; });
    reactor->add_timer(deadline, [&] { ++fired_count; });
    reactor->cancel_timer(first);
    run_iterations(2);
    EXPECT_EQ(fired_count, 2);
}

TEST_F(ReactorTest, ExpiredTimersDoNotStarvePostedCallbacks) {
    bool has_run = false;
    Timer timer(*reactor);
    std::function<void()> restart = [&] {
        reactor->post([&] { has_run = true; });
        timer.start(Instant(), restart);
    };
    timer.start(Instant(), restart);
    reactor->run_until([&] { return has_run; });
}

TEST_F(ReactorTest, DestructionReleasesQueuedCallbacksWithoutCallingThem) {
    const auto token = std::make_shared<int>();
    reactor->defer([token] { FAIL(); });
    reactor->post([token] { FAIL(); });
    reactor->add_timer(Instant(), [token] { FAIL(); });
    reactor.reset();
    EXPECT_EQ(token.use_count(), 1);
}

class ReactorThreadTest : public ReactorFixture, public testing::WithParamInterface<ReactorOptions> {
protected:
    std::unique_ptr<ReactorThread> thread = ReactorThread::create({.name = "test", .reactor = GetParam()}).value();
};

TEST_P(ReactorThreadTest, RunsCallbacksThatWereQueuedBeforeStart) {
    std::promise<void> fired;
    Reactor& target = thread->get_reactor();
    target.defer([&] { target.add_timer(target.get_time(), [&] { fired.set_value(); }); });
    thread->start();
    fired.get_future().wait();
    thread->stop();
}

// A lost wake-up blocks this test.
TEST_P(ReactorThreadTest, EveryPostWakesItsTarget) {
    thread->start();
    for (int value = 0; value < 3000; ++value) {
        ASSERT_EQ(wait_for_result(run_on(thread->get_reactor(), [value] { return value; })), value);
    }
}

TEST_P(ReactorThreadTest, KeepsTheOrderOfEachProducer) {
    constexpr int kPostCount = 20000;
    std::array<int, 3> next_values{};
    thread->start();
    {
        std::vector<std::jthread> producers;
        producers.reserve(next_values.size());
        for (int& next_value : next_values) {
            producers.emplace_back([&] {
                for (int value = 0; value < kPostCount; ++value) {
                    thread->get_reactor().post([&next_value, value] { EXPECT_EQ(next_value++, value); });
                }
            });
        }
    }
    thread->stop();
    EXPECT_THAT(next_values, testing::Each(kPostCount));
}

INSTANTIATE_TEST_SUITE_P(SleepingAndPolling, ReactorThreadTest,
                         testing::Values(ReactorOptions{}, ReactorOptions{{20us, false}}, ReactorOptions{{1ms, true}}));

TEST(SystemRandomTest, ValuesDoNotRepeatAcrossRefillsOrInstances) {
    std::set<uint64_t> values;
    for (SystemRandom& random : std::array<SystemRandom, 2>()) {
        for (int index = 0; index < 500; ++index) ASSERT_TRUE(values.insert(random.generate_uint64()).second);
    }
}

}  // namespace
}  // namespace vdarray

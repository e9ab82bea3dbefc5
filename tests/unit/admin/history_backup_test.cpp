#include "admin/history_backup.h"

#include <gtest/gtest.h>

#include "common/codec.h"
#include "support/simulation.h"

namespace vdarray {
namespace {

TEST(HistoryBackupTest, DayOfHistoryOutlastsBothControllersInABoundedNumberOfObjects) {
    Simulation simulation;
    TrafficHistory history;
    TrafficHistory restarted_history;
    TaskScope tasks(simulation.get_executor());
    tasks.spawn(run_history_backup(simulation.get_runtime(), 1, history));
    for (uint64_t minute = 0; minute < 30h / 1min; ++minute) {
        for (int step = 0; step < 12; ++step) {
            if (minute % 30 >= 28)
                history.record_sample(simulation.get_executor().get_unix_time_ms(), {.waiting_count = minute});
            simulation.run_for(5s);
        }
    }
    const uint64_t end_time_ms = simulation.get_executor().get_unix_time_ms() - 70'000;
    const uint64_t start_time_ms = end_time_ms - 24 * TrafficHistory::kHourMs;
    tasks.cancel_all();
    EXPECT_EQ(simulation.get_bucket().objects.size(), TrafficHistory::kHourCount);

    simulation.get_bucket().faults.is_unreachable = true;
    tasks.spawn(run_history_backup(simulation.get_runtime(), 1, restarted_history));
    simulation.run_for(10s);
    simulation.get_bucket().faults = {};
    simulation.run_for(30s);
    EXPECT_GT(restarted_history.list_points(start_time_ms, end_time_ms).size(), 500);
    EXPECT_TRUE(encode(restarted_history.list_points(start_time_ms, end_time_ms)) ==
                encode(history.list_points(start_time_ms, end_time_ms)));
}

}  // namespace
}  // namespace vdarray

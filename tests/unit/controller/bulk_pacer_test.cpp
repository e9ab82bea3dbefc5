#include "controller/data_path/bulk_pacer.h"

#include <gtest/gtest.h>

#include "support/simulation.h"

namespace vdarray {
namespace {

class BulkPacerTest : public testing::Test {
protected:
    void record_requests(uint64_t length) {
        pacer.reserve_start_time(kMaxRecordPayload);
        for (int count = 0; count < 100; ++count) pacer.record_request({.length = length});
        simulation.run_for(20ms);
    }
    Duration reserve_delay() { return pacer.reserve_start_time(kMaxRecordPayload) - executor.get_time(); }

    Simulation simulation;
    Executor& executor = simulation.get_runtime().executor;
    int wake_count = 0;
    BulkPacer pacer{executor, [this] { ++wake_count; }};
};

TEST_F(BulkPacerTest, BulkRequestsAloneAreNotDelayed) {
    record_requests(kMiB);
    for (int count = 0; count < 10; ++count) EXPECT_EQ(reserve_delay(), 0ns);
}

TEST_F(BulkPacerTest, PiecesAreSpacedOnlyWhileSmallRequestsArrive) {
    record_requests(kBlockSize);
    EXPECT_EQ(reserve_delay(), 0ns);
    const Duration spacing = reserve_delay();
    EXPECT_GT(spacing, 100us);
    EXPECT_EQ(reserve_delay(), 2 * spacing);
    simulation.run_for(20ms);
    EXPECT_EQ(wake_count, 2);
    for (int count = 0; count < 10; ++count) EXPECT_EQ(reserve_delay(), 0ns);
}

}  // namespace
}  // namespace vdarray

#include "drive/hedged_object_store.h"

#include <gtest/gtest.h>

#include "support/simulation.h"

namespace vdarray {
namespace {

class HedgedObjectStoreTest : public testing::Test {
protected:
    HedgedObjectStoreTest() {
        set_latency(200ms);
        for (int count = 0; count < 300; ++count) {
            EXPECT_TRUE(wait_for_result(store.put_object("other", data)));
            EXPECT_TRUE(wait_for_result(store.delete_object("other")));
        }
    }

    void set_latency(Duration latency) { simulation.get_bucket().latency = {.minimum = latency, .maximum = latency}; }
    bool wait_for_result(const Future<Status>& result, Duration timeout = 600ms) {
        return simulation.run_until([&] { return result.is_ready(); }, timeout);
    }
    double get_hedge_count() {
        return simulation.get_runtime().metrics.get_counter("drive_hedged_object_requests_total", "").Value();
    }

    Simulation simulation;
    HedgedObjectStore store{simulation.get_runtime()};
    const Buffer data = Buffer::allocate_zeroed(kBlockSize);
};

TEST_F(HedgedObjectStoreTest, HidesASlowUploadAndDeletesOnlyAfterIt) {
    set_latency(10s);
    const Future<Status> upload = store.put_object("key", data);
    set_latency(200ms);
    EXPECT_TRUE(wait_for_result(upload));
    EXPECT_TRUE(simulation.get_bucket().objects.contains("key"));
    EXPECT_TRUE(wait_for_result(store.delete_object("key"), 30s));
    simulation.run_for(30s);
    EXPECT_FALSE(simulation.get_bucket().objects.contains("key"));
}

TEST_F(HedgedObjectStoreTest, HidesASlowDeletion) {
    set_latency(10s);
    const Future<Status> deletion = store.delete_object("key");
    set_latency(200ms);
    EXPECT_TRUE(wait_for_result(deletion));
}

TEST_F(HedgedObjectStoreTest, RepeatsFewRequestsInAnOutage) {
    const double initial_count = get_hedge_count();
    set_latency(10s);
    for (int index = 0; index < 100; ++index) std::ignore = store.put_object(std::to_string(index), data);
    simulation.run_for(30s);
    EXPECT_LE(get_hedge_count() - initial_count, 8);
}

}  // namespace
}  // namespace vdarray

#include <gtest/gtest.h>

#include "simulation/reservation_schedules.h"

namespace vdarray {
namespace {

// Replay: vdarray_simulator --schedule EnforceReservationBeforeReply --log info --seed N
TEST(ReservationFaultTest, NoWriteOfAPreemptedHostAppliesUnderRandomFaults) {
    for (uint64_t seed = 1; seed <= 10; ++seed)
        EXPECT_EQ(run_seed(seed, make_random_reservation_options()).violation, std::nullopt) << "seed " << seed;
}

}  // namespace
}  // namespace vdarray

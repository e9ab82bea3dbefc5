#include <gmock/gmock.h>

#include "simulation/log_stream_options.h"

namespace vdarray {
namespace {

constexpr uint64_t kSeedCount = 150;

TEST(SimulationTest, FixedSeedsPass) {
    for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
        EXPECT_EQ(run_seed(seed).violation, std::nullopt) << "replay: vdarray_simulator --log info --seed " << seed;
    }
}

TEST(SimulationTest, FixedSeedsPassWithAppendThreads) {
    for (uint64_t seed = 1; seed <= kSeedCount / 3; ++seed) {
        EXPECT_EQ(run_seed(seed, add_append_threads({}, 2)).violation, std::nullopt)
            << "replay: vdarray_simulator --log info --append-threads 2 --seed " << seed;
    }
}

// The child process has other addresses and hash seeds, and has run no other seed before.
TEST(SimulationTest, SeedReplaysExactlyInAnotherProcess) {
    for (uint64_t seed = 1; seed <= 10; ++seed) {
        const std::string command = fmt::format("'{}' --log trace --seed {} | tail -n 1", VDARRAY_SIMULATOR_PATH, seed);
        const std::unique_ptr<FILE, int (*)(FILE*)> child(popen(command.c_str(), "r"), pclose);
        ASSERT_NE(child, nullptr);
        std::array<char, 4096> summary{};
        ASSERT_NE(std::fgets(summary.data(), summary.size(), child.get()), nullptr);
        EXPECT_THAT(summary.data(), testing::HasSubstr(fmt::format("trace hash {:016x}", run_seed(seed).trace_hash)));
    }
}

}  // namespace
}  // namespace vdarray

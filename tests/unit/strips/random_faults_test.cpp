// Concurrent writes, reads and deletions under random faults of every kind.
#include <set>

#include "strip_cluster.h"

namespace vdarray {
namespace {

class RandomFaults : public StripCluster, public testing::WithParamInterface<uint64_t> {
public:
    RandomFaults() : StripCluster(GetParam()) { tasks_.emplace(get_executor()); }

    void start_operation() {
        const uint64_t choice = random_.generate_below(10);
        if (choice < 3 || live_segments_.empty()) {
            const uint64_t number = next_number_++;
            tasks_->spawn(forward_result(start_write(number), [this, number](Unit) { live_segments_.insert(number); }));
        } else if (const uint64_t number = select_live_segment(); choice < 5) {
            live_segments_.erase(number);
            tasks_->spawn(delete_in_batches({get_segment_id(number)}));
        } else {
            tasks_->spawn(forward_result(start_read(number, choice - 5), [this, number](const Result<Buffer>& bytes) {
                EXPECT_TRUE(bytes.ok() || !live_segments_.contains(number)) << bytes.status();
            }));
        }
    }

    void inject_fault() {
        const size_t drive = random_.generate_below(kDriveGroupSize);
        if (!drives[drive]) return start_drive(drive);
        switch (random_.generate_below(8)) {
            case 0:
                is_paused_[drive] = false;
                return crash_drive(drive, random_.generate_below(2) == 0 ? CrashMode::kKill : CrashMode::kPowerLoss);
            case 1:
                return set_paused(drive, true);
            case 2:
                return directories[drive]->files.clear();
            case 3:
                return directories[drive]->damage_files(0.2);
            case 4:
                return simulation.get_network().reset_connections("controller", config.drives[drive].host);
            case 5:
                if (random_.generate_below(4) == 0) replace_controller();
                return;
            default:
                return set_paused(drive, false);
        }
    }

    void end_faults() {
        bucket.faults = {};
        bucket.latency.spike_probability = 0;
        config.drive.scrub_interval = 5s;
        for (size_t drive = 0; drive < kDriveGroupSize; ++drive)
            drives[drive] ? set_paused(drive, false) : start_drive(drive);
        ASSERT_TRUE(simulation.run_until([&] { return tasks_->get_task_count() == 0; }));
    }

    const std::set<uint64_t>& get_live_segments() const { return live_segments_; }

private:
    uint64_t select_live_segment() {
        return *std::next(live_segments_.begin(), random_.generate_below(live_segments_.size()));
    }

    void set_paused(size_t drive, bool is_paused) {
        if (std::exchange(is_paused_[drive], is_paused) == is_paused) return;
        is_paused ? drives[drive]->get_process().pause() : drives[drive]->get_process().resume();
    }

    void replace_controller() {
        tasks_.reset();
        restart_controller();
        tasks_.emplace(get_executor());
    }

    SeededRandom random_{GetParam()};
    std::set<uint64_t> live_segments_;
    uint64_t next_number_ = 0;
    std::array<bool, kDriveGroupSize> is_paused_{};
    std::optional<TaskScope> tasks_;
};

TEST_P(RandomFaults, LiveSegmentsStayReadableAndEveryDriveConverges) {
    bucket.faults = {.error_probability = 0.05, .lost_reply_probability = 0.01, .late_effect_probability = 0.01};
    bucket.latency.spike_probability = 0.01;
    for (int step = 0; step < 1000; ++step) {
        start_operation();
        if (step % 10 == 0) inject_fault();
        simulation.run_for(simulation.get_random().generate_duration(0ms, step % 50 == 0 ? 2000ms : 10ms));
    }
    end_faults();
    simulation.run_for(20s);
    delete_orphans();
    simulation.run_for(20s);
    EXPECT_TRUE(wait_until_in_sync());
    EXPECT_EQ(count_strip_objects(), get_live_segments().size() * kDriveGroupSize);
    for (const uint64_t number : get_live_segments()) expect_readable(number, 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaults, testing::Range<uint64_t>(0, 30));

}  // namespace
}  // namespace vdarray

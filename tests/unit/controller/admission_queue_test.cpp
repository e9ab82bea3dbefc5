#include "controller/data_path/admission_queue.h"

#include <gtest/gtest.h>

#include "support/simulation.h"

namespace vdarray {
namespace {

class AdmissionQueueTest : public testing::Test, public AdmissionQueue::Listener {
protected:
    static constexpr VolumeId kHeavyVolume = 1;
    static constexpr VolumeId kLightVolume = 2;

    double get_backpressure() const override { return backpressure; }
    bool try_to_admit(Piece& piece) override {
        if (admitted_numbers.size() >= log_capacity) return false;
        admitted_numbers.push_back(piece.id.number);
        return true;
    }
    void submit_pieces(VolumeId volume, size_t count, ControllerIndex controller = 0) {
        for (; count > 0; --count) {
            queue.submit({.id = {.controller = controller, .number = next_number++},
                          .request = {.volume = volume, .data = block}});
        }
    }

    Simulation simulation;
    AdmissionQueue queue{simulation.add_process("controller", 1).get_runtime().executor, *this};
    const Buffer block = Buffer::allocate_zeroed(kBlockSize);
    double backpressure = 0;
    size_t log_capacity = std::numeric_limits<size_t>::max();
    uint64_t next_number = 0;
    std::vector<uint64_t> admitted_numbers;
};

TEST_F(AdmissionQueueTest, ThrottlesOnlyTheHeavyVolume) {
    backpressure = 0.5;
    submit_pieces(kHeavyVolume, 10000);
    for (int count = 0; count < 1000; ++count) {
        simulation.run_for(1ms);
        submit_pieces(kLightVolume, 1);
        ASSERT_EQ(admitted_numbers.back(), next_number - 1);
    }
    EXPECT_GT(admitted_numbers.size(), 2000U);
    EXPECT_LT(admitted_numbers.size(), 5000U);
    backpressure = 0;
    simulation.run_for(1ms);
    EXPECT_EQ(admitted_numbers.size(), next_number);
}

TEST_F(AdmissionQueueTest, TakesTurnsWhileTheLogIsFull) {
    log_capacity = 1;
    submit_pieces(kHeavyVolume, 4);
    submit_pieces(kLightVolume, 2);
    for (; log_capacity <= next_number; ++log_capacity) queue.resume_admission();
    EXPECT_EQ(admitted_numbers, (std::vector<uint64_t>{0, 1, 4, 2, 5, 3}));
}

TEST_F(AdmissionQueueTest, HoldsEveryPieceDuringAStallAndDiscardsThoseOfOneController) {
    backpressure = 1;
    submit_pieces(kHeavyVolume, 2, 1);
    submit_pieces(kHeavyVolume, 2, 0);
    submit_pieces(kLightVolume, 1, 1);
    simulation.run_for(1s);
    EXPECT_TRUE(admitted_numbers.empty());
    queue.discard_pieces(1);
    backpressure = 0;
    submit_pieces(kHeavyVolume, 1);
    simulation.run_for(10ms);
    EXPECT_EQ(admitted_numbers, (std::vector<uint64_t>{2, 3, 5}));
}

}  // namespace
}  // namespace vdarray

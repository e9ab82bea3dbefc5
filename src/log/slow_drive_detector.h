// Finds the drives that appends avoid, although they answer within array.failure_timeout. Only for reports.
#pragma once

#include <bitset>

#include "log/drive_group.h"

namespace vdarray {

class SlowDriveDetector {
public:
    static constexpr Duration kSampleInterval = 100ms;
    using Latencies = std::array<std::optional<Duration>, kDriveGroupSize>;  // Absent without a recent append.

    void add_sample(const Latencies& latencies) {
        std::array<Duration, kDriveGroupSize> sorted{};
        std::ranges::transform(latencies, sorted.begin(),
                               [](auto latency) { return latency.value_or(Duration::max()); });
        std::ranges::sort(sorted);
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            const Duration latency = latencies[slot].value_or(0ns);
            slow_samples_[slot] <<= 1;
            slow_samples_[slot][0] = latency > kMinSlowLatency && latency / kMinSlowFactor > sorted[kWriteQuorum - 1];
        }
    }

    // Those that were much slower than a write quorum in over half of the last kSampleCount samples.
    SlotMask get_slow_slots() const {
        SlotMask slots = 0;
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            if (slow_samples_[slot].count() > kSampleCount / 2) slots |= get_slot_bit(slot);
        }
        return slots;
    }

private:
    static constexpr size_t kSampleCount = 100;
    static constexpr Duration kMinSlowLatency = 10ms;
    static constexpr int kMinSlowFactor = 4;

    std::array<std::bitset<kSampleCount>, kDriveGroupSize> slow_samples_;
};

}  // namespace vdarray

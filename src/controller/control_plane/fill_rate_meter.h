#pragma once

#include "controller/array_status.h"

namespace vdarray {

// Measures how fast the logs fill. The rate of written bytes understates that, because small
// writes are padded. Flush hides part of the growth, so the rates are exact only while it has stopped.
class FillRateMeter {
public:
    explicit FillRateMeter(const Clock& clock) : clock_(clock) {}

    void record_drives(const std::vector<DriveStatus>& drives) {
        for (size_t index = 0; index < drives.size(); ++index)
            record_fill(logs_[index], drives[index].report.log_used_bytes);
    }
    void set_rates(ArrayStatus& status) {
        for (size_t index = 0; index < status.drives.size(); ++index)
            status.drives[index].log_fill_rate = logs_[index].rate;
    }

private:
    static constexpr double kAveragingSeconds = 1;

    struct Growth {
        std::optional<Instant> time;
        double fill = 0;
        double rate = 0;  // Per second.
    };

    void record_fill(Growth& growth, double fill) const {
        const Instant now = clock_.get_time();
        if (growth.time && now > *growth.time) {
            const double seconds = std::chrono::duration<double>(now - *growth.time).count();
            const double rate = std::max(fill - growth.fill, 0.0) / seconds;
            growth.rate += (rate - growth.rate) * std::min(seconds / kAveragingSeconds, 1.0);
        }
        growth.time = now;
        growth.fill = fill;
    }

    const Clock& clock_;
    std::map<size_t, Growth> logs_;
};

}  // namespace vdarray

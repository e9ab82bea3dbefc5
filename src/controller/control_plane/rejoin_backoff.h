// Keeps a controller in standby for longer each time that the link between two working controllers ends a session.
#pragma once

#include <utility>

#include "controller/control_plane/failback_delay.h"

namespace vdarray {

class RejoinBackoff {
public:
    void record_session_end(Instant now) {
        if (now > rejoin_time_ + std::max(kStableSessionTime, next_delay_)) next_delay_ = {};
        rejoin_time_ = now + std::exchange(next_delay_, double_failback_delay(next_delay_));
    }
    bool can_rejoin(Instant now) const { return now >= rejoin_time_; }

private:
    static constexpr Duration kStableSessionTime = 30s;

    Instant rejoin_time_;
    Duration next_delay_{};
};

}  // namespace vdarray

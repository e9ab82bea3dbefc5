#pragma once

#include "simulation/run_context.h"

namespace vdarray {

// Checks that no write is acknowledged while three or more drives of its drive group are down or paused.
class StallMonitor {
public:
    explicit StallMonitor(RunContext& context) : context_(context), outages_(context.config.drives.size()) {}

    // Calls nest.
    // Its outages no longer count, because another process may have its slot.
    void ignore_drive(size_t drive) { outages_[drive].is_ignored = true; }
    void begin_drive_outage(size_t drive);
    void end_drive_outage(size_t drive) { --outages_[drive].count; }
    // A paused controller cannot detect an outage.
    void begin_controller_pause() { ++controller_pause_count_; }
    void end_controller_pause();
    // What a drive sent before its outage can arrive now, and make it look alive.
    void restart_detection() { detection_start_time_ = context_.get_time(); }

    void check_acknowledgment(ShardId shard, Duration write_start_time);

private:
    struct Outage {
        bool is_ignored = false;
        int count = 0;
        Duration start_time{};
    };

    RunContext& context_;
    std::vector<Outage> outages_;
    int controller_pause_count_ = 0;
    Duration detection_start_time_{};
};

}  // namespace vdarray

#pragma once

#include "simulation/run_context.h"

namespace vdarray {

// Checks that no write is acknowledged while three or more drives of its group are down or paused.
class StallMonitor {
public:
    explicit StallMonitor(RunContext& context) : context_(context), outages_(context.config.drives.size()) {}

    // Calls nest.
    // Meanwhile the drive's outages do not count, because the duplicate may have its slot.
    void begin_duplicate_drive(size_t drive) { ++outages_[drive].duplicate_count; }
    void end_duplicate_drive(size_t drive);
    // A drive that has refused an append for lack of space counts as working until its silence is detected.
    void begin_drive_outage(size_t drive, bool had_full_log);
    void end_drive_outage(size_t drive) { --outages_[drive].count; }
    // A paused controller cannot detect an outage. Nor can one whose messages have unbounded delays.
    void begin_controller_pause() { ++controller_pause_count_; }
    void end_controller_pause();
    // What a drive sent before its outage can arrive now, and make it look alive.
    void restart_detection(size_t drive) { outages_[drive].detection_start_time = context_.get_time(); }

    void check_acknowledgment(ShardId shard, Duration write_start_time);

private:
    struct Outage {
        int duplicate_count = 0;
        int count = 0;
        bool had_full_log = false;
        Duration start_time{};
        Duration detection_start_time{};
    };

    RunContext& context_;
    std::vector<Outage> outages_;
    int controller_pause_count_ = 0;
};

}  // namespace vdarray

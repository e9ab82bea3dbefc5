#pragma once

#include "simulation/run_context.h"

namespace vdarray {

// Checks that no write is acknowledged while three or more drives of its drive group are down or paused.
class StallMonitor {
public:
    explicit StallMonitor(RunContext& context) : context_(context), outages_(context.config.drives.size()) {}

    // Calls nest.
    // Meanwhile the drive's outages do not count, because the duplicate may have its slot.
    void begin_duplicate_drive(size_t drive) { ++outages_[drive].duplicate_count; }
    void end_duplicate_drive(size_t drive);
    void begin_drive_outage(size_t drive);
    void end_drive_outage(size_t drive) { --outages_[drive].count; }

    void check_acknowledgment(ShardId shard, Duration write_start_time);

private:
    struct Outage {
        int duplicate_count = 0;
        int count = 0;
        Duration start_time{};
    };

    RunContext& context_;
    std::vector<Outage> outages_;
};

}  // namespace vdarray

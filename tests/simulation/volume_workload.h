#pragma once

#include "simulation/multipath_host.h"

namespace vdarray {

// The hosts that read, write and zero overlapping ranges of one volume.
class VolumeWorkload {
public:
    VolumeWorkload(RunContext& context, StallMonitor& stall_monitor, Volume volume);

    void start();
    // Abandons the requests in flight and disconnects.
    void stop();
    // The next requests are sent without think time.
    void start_burst(size_t request_count);
    bool has_progress_since(Duration time) const;
    // Returns the active range, read through a new connection that first tries `controller`.
    Task<Bytes> read_active_range(ControllerIndex controller);
    uint64_t get_active_offset() const { return active_offset_; }

    // `controller` has lost this volume's shard under a view that it did not join, and has been cut off from its peer
    // since `isolation_time`. With `must_be_silent`, not even writes that it had committed may be acknowledged.
    void mark_deposed(ControllerIndex controller, Duration isolation_time, bool must_be_silent);

    VolumeRecord& get_record() { return record_; }
    MultipathHost& add_host(ControllerIndex controller, bool has_client_id);

private:
    Task<> run_requests(MultipathHost& host);
    BlockRequest generate_request();
    void expire_deposed_writes();

    VolumeRecord record_;
    const WorkloadOptions& options_;
    SimulationRandom& random_;
    uint64_t active_offset_;
    uint64_t hot_offset_;  // Within the active range.
    std::deque<MultipathHost> hosts_;
    std::vector<RecordedConnection*> deposed_connections_;
    Duration deposition_time_{};
    size_t burst_request_count_ = 0;
    Condition burst_started_;
    TaskScope tasks_;
};

}  // namespace vdarray

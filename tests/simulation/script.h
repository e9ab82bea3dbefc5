#pragma once

#include "simulation/runner.h"

namespace vdarray {

// The steps of a directed schedule, for faults that random schedules rarely combine. There is no background load, no
// latency spike, and no flush unless the array needs one. Controller 0 leads, and owns the even shards.
//
// The steps assert nothing, because a correct array refuses many of the requests. The usual checks judge the result.
class Script {
public:
    using FaultId = FaultInjector::FaultId;
    using Drives = std::vector<size_t>;

    // A request that is not answered within this time is left in flight.
    static constexpr Duration kStepTimeout = 4s;

    explicit Script(Scenario& started_scenario);

    // Opens the volume of `shard`, on the other controller if `controller` refuses. Returns null after kStepTimeout.
    RecordedConnection* connect(ControllerIndex controller, ShardId shard = 0);
    // Each request covers `kMaxRecordPayload` bytes. They do nothing if `connection` is null. The first two wait only
    // until the request has had time to reach the drives, and the third does not wait.
    void start_write(RecordedConnection* connection, size_t range_index = 0);
    void start_read(RecordedConnection* connection, size_t range_index = 0);
    void submit_write(RecordedConnection* connection) { send_request(connection, BlockOperation::kWrite, 0, 0s); }
    void write(RecordedConnection* connection, size_t range_index = 0);
    void read(RecordedConnection* connection, size_t range_index = 0);
    // Writes through controller 0 so that no drive but `drives` receives the record.
    void write_only_to(const Drives& drives) { write_only_to(connect(0), drives); }
    void write_only_to(RecordedConnection* connection, const Drives& drives);

    FaultId partition(ControllerIndex controller, const Drives& drives, LinkDirection direction = LinkDirection::kBoth);
    FaultId partition_controllers(LinkDirection direction = LinkDirection::kBoth);
    FaultId crash_controller(ControllerIndex controller);
    // Waits until controller 1 acquires the catalog, and pauses it when its fence of shard 0 has reached every drive
    // but `unfenced_drives`. Returns the partition from those drives, and the pause.
    std::vector<FaultId> pause_next_takeover(const Drives& unfenced_drives);
    void restart_drives(const Drives& drives, LogDamage damage = LogDamage::kNone);
    // Crashes every node. Returns the faults of the drives, then those of the controllers.
    std::vector<FaultId> cut_power(const std::map<size_t, LogDamage>& damage = {});
    void set_log_latency(Duration latency);
    void set_bucket_reachable(bool is_reachable);
    void wait_for(Duration duration) { context.wait_for(duration); }

    Scenario& scenario;
    RunContext& context = scenario.context;
    FaultInjector& injector = scenario.injector;

private:
    void send_request(RecordedConnection* connection, BlockOperation operation, size_t range_index, Duration timeout);
};

struct DirectedSchedule {
    std::function<void(Script&)> steps;
    uint32_t shard_count = 1;
    size_t drive_group_count = 1;
    size_t added_drive_group_count = 0;  // See Tunables.
    Duration flush_age = 1h;
    std::optional<uint64_t> log_size;
    bool is_flush_waiting_for_bucket = false;  // See make_flush_wait_for_bucket.
    bool has_hosts = false;                    // For Scenario::start_load.
};

// After the steps, the run heals every fault and, unless too many logs were lost, reads back every volume.
RunOptions make_run_options(DirectedSchedule schedule);

}  // namespace vdarray

#pragma once

#include <set>

#include "bench/history.h"
#include "catalog/catalog.h"
#include "simulation/stall_monitor.h"

namespace vdarray {

// What the connections to one volume share.
struct VolumeRecord {
    VolumeRecord(RunContext& run_context, StallMonitor& monitor, Volume catalog_entry);

    RunContext& context;
    StallMonitor& stall_monitor;
    Volume volume;
    History history;
    // Writes on fenced connections. They must have no effect, so `history` does not know them or their data.
    History fenced_history;
    // The latest start of a request that succeeded.
    Duration last_read_start_time{};
    Duration last_write_start_time{};
    bool is_being_deleted = false;
};

// One NBD connection or NVMe association. It records every request and reply, also after its host has given up on them,
// and checks that the connection has no effect once it is fenced.
class RecordedConnection {
public:
    RecordedConnection(VolumeRecord& record, ControllerIndex controller, std::unique_ptr<BlockClient> client);

    Future<BlockResult> submit(BlockRequest request);
    void disconnect() { client_->disconnect(); }
    bool is_connected() const { return client_->is_connected(); }
    ControllerIndex get_controller() const { return controller_; }
    const Volume& get_volume() const { return record_.volume; }
    Duration get_open_time() const { return open_time_; }

    // Writes that are submitted from now on must neither take effect nor be acknowledged. `reason` is a literal.
    void mark_fenced(std::string_view reason);
    // In addition, no earlier write may be acknowledged.
    void forbid_acknowledgments() { are_acknowledgments_forbidden_ = true; }
    // The unanswered writes can no longer take effect.
    void expire_writes();

private:
    struct Submission {
        History::OperationId id;
        BlockOperation operation;
        Duration start_time;
        bool is_fenced_write;
    };

    void record_result(const Submission& submission, const BlockResult& result);
    void record_acknowledgment(const Submission& submission);
    std::string describe(const Submission& submission) const;

    VolumeRecord& record_;
    ControllerIndex controller_;
    Duration open_time_;
    std::set<History::OperationId> unanswered_writes_;
    std::optional<Duration> fence_time_;
    std::string_view fence_reason_;
    bool are_acknowledgments_forbidden_ = false;
    std::unique_ptr<BlockClient> client_;
};

}  // namespace vdarray

#pragma once

#include "simulation/recorded_connection.h"

namespace vdarray {

// A client that uses one controller at a time, and resends on the other after a timeout or a disconnection. It leaves
// some abandoned connections open, so that their late replies and late effects are checked.
class MultipathHost {
public:
    // With `has_generations`, each NBD connection has a higher generation than the one before, and an NVMe host
    // ends each association that it abandons. Either way, no abandoned write may follow a later acknowledged one.
    MultipathHost(VolumeRecord& record, ControllerIndex controller, std::string name, bool has_generations);

    // Returns the current connection, which it opens if there is none.
    Task<RecordedConnection*> acquire_connection();
    // Returns the first reply of a controller.
    Task<BlockResult> execute(BlockRequest request, std::optional<Duration> request_timeout = {});
    // Sends `request` on the previous connection, if that is still open, and does not wait for the reply.
    void submit_on_abandoned_connection(BlockRequest request);
    // Abandons the current connection, with any requests in flight.
    void switch_controller();
    void disconnect();
    // Every connection so far, in order of opening.
    std::deque<RecordedConnection>& get_connections() { return connections_; }

private:
    Task<> connect();
    Task<BlockClientResult> open_nbd_client();
    Task<BlockClientResult> open_nvme_client();
    void fence_older_generations(const RecordedConnection& connection);

    VolumeRecord& record_;
    ControllerIndex controller_;
    std::string name_;
    bool has_generations_;
    uint64_t generation_ = 0;
    std::deque<RecordedConnection> connections_;
    RecordedConnection* current_connection_ = nullptr;
    RecordedConnection* abandoned_connection_ = nullptr;
    Condition connected_;
    TaskScope connect_task_;
};

}  // namespace vdarray

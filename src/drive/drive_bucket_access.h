// Connects a drive's AccessMonitor, on the background thread, to the heartbeats on the foreground thread.
#pragma once

#include "bucket/access_monitor.h"
#include "drive/drive_node.h"
#include "format/log_messages.h"
#include "segment/bucket_guard.h"

namespace vdarray {

// If the drive cannot use the bucket but a controller can, the drive's requests fail at once, so that the controller
// makes them without waiting for a timeout. In an outage of the bucket they wait, because that would only double them.
class DriveBucketAccess {
public:
    DriveBucketAccess(const DriveOptions& options, BucketGuard& guard);

    // Returns `options` with the object store of the background thread protected and observed.
    DriveOptions observe_requests(const DriveOptions& options);
    // Reads the array id and the controllers of `reply`, and sets its `object_store`. Foreground thread.
    void complete_heartbeat(DriveHeartbeat::Reply& reply);

private:
    Task<> run_updates();

    Executor& foreground_;
    Runtime protected_runtime_;
    AccessMonitor monitor_;
    std::atomic<ArrayId> array_id_ = 0;
    std::atomic<bool> has_controller_access_ = false;
    ObjectStoreStatus foreground_status_;
    TaskScope tasks_;
};

}  // namespace vdarray

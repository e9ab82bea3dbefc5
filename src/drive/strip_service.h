// A drive's local disk: strip writes, uploads, reads, refill and scrub.
#pragma once

#include "drive/drive_node.h"
#include "format/log_messages.h"
#include "rpc/channel.h"
#include "segment/bucket_guard.h"

namespace vdarray {

// Serves the bulk port on the background thread. Its methods are called on the foreground thread.
class StripService {
public:
    virtual ~StripService() = default;

    // Called once, when the log device has an array id. Refill needs it.
    virtual void set_array_id(ArrayId array_id) = 0;
    // Handles a message from the log port that is not a log request. Closes `channel` if the type is unknown.
    virtual void handle_message(Channel& channel, const Message& message) = 0;
    // Cheap. Reports the time from the arrival of an append to its reply, which paces refill and scrub.
    virtual void record_append_latency(Duration latency) = 0;
    virtual LocalDiskStatus get_status() const = 0;
    // Waits for the removal of the strips that are dead, and erases the free space of the local disk. Retries on
    // errors.
    virtual Task<> erase_free_space() = 0;
};

// The arguments outlive the result. options.background reaches `unprotected_store` through `guard`.
Result<std::unique_ptr<StripService>> make_strip_service(const DriveOptions& options, BucketGuard& guard,
                                                         ObjectStore& unprotected_store);

}  // namespace vdarray

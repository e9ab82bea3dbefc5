#pragma once

#include <deque>

#include "format/replica_messages.h"
#include "io/semaphore.h"
#include "rpc/channel.h"

namespace vdarray {

// Sends ReplicateStrip to the strip's drive or, if that fails, to another one. It has its own channels, so that a slow
// replica never makes a drive look late to flush.
class StripDispatcher {
public:
    StripDispatcher(const Runtime& runtime, const Config& config, std::function<bool(size_t)> is_drive_responding);

    // Gives the drive that has uploaded the strip.
    Task<Result<size_t>> replicate_strip(StripKey key);
    // Other drives are preferred to `drive` for some time.
    void record_drive_fault(size_t drive, const Status& error);
    // Describes a fault that is still in effect, or returns an empty string.
    std::string describe_drive_fault() const;

private:
    struct Drive {
        std::unique_ptr<ChannelClient> client;
        Semaphore requests{ReplicateStrip::kMaxRequestCount};
        Instant fault_expiry_time = Instant::min();
        Status fault;
    };

    void add_new_drives();
    std::optional<size_t> choose_drive(const StripKey& key, const std::map<size_t, Status>& failures) const;
    Task<Status> call_drive(size_t drive, StripKey key);

    const Runtime runtime_;
    const Config& config_;
    std::function<bool(size_t)> is_drive_responding_;
    ChannelHandler handler_;
    std::deque<Drive> drives_;
};

}  // namespace vdarray

// Removes the plaintext that remains in a drive's free space after an existing array has been encrypted.
#pragma once

#include "drive/log_device.h"
#include "drive/strip_service.h"

namespace vdarray {

// Appends fillers until `end_position` is durable, and updates `remaining_bytes`. One lap overwrites the whole ring.
Task<> fill_log_ring(LogDevice& device, LogPosition end_position, uint64_t& remaining_bytes);

// Its progress is in memory only. After a restart, the controllers ask again until the catalog records the completion.
class FreeSpaceEraser {
public:
    FreeSpaceEraser(Executor& executor, LogDevice& device, StripService& strips)
        : device_(device), strips_(strips), remaining_bytes_(device.get_ring().get_size()), tasks_(executor) {}

    // No plaintext may be live, or be written later. Only the first call has an effect.
    void start_erasure();
    // Of the log device, which is erased after the local disk. Not 0 before the erasure is complete.
    uint64_t get_remaining_bytes() const { return remaining_bytes_; }

private:
    Task<> run_erasure();

    LogDevice& device_;
    StripService& strips_;
    bool has_started_ = false;
    uint64_t remaining_bytes_;
    TaskScope tasks_;
};

}  // namespace vdarray

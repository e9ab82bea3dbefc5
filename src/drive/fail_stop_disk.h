#pragma once

#include "io/disk.h"

namespace vdarray {

// A Disk whose first I/O error is final: it is reported once, and no operation completes after it. A failed sync can
// lose the data of other writes, so their success is not trusted either.
class FailStopDisk {
public:
    FailStopDisk(Disk& disk, Callback<Status> on_failure) : disk_(disk), on_failure_(std::move(on_failure)) {}

    uint64_t get_size() const { return disk_.get_size(); }
    Task<> write_and_sync(uint64_t offset, Buffer data);
    Task<Buffer> read(uint64_t offset, size_t length);

private:
    bool has_failed() const { return !on_failure_; }
    void check_result(const Status& status, const char* operation, uint64_t offset);

    Disk& disk_;
    Callback<Status> on_failure_;
};

}  // namespace vdarray

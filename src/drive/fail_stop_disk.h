#pragma once

#include <array>
#include <functional>

#include "io/async.h"
#include "io/disk.h"

namespace vdarray {

// A Disk whose first I/O error is final: it is reported once, and no operation completes after it. A failed sync can
// lose the data of other writes, so their success is not trusted either. A write that hangs is such an error, because
// the drive would otherwise answer heartbeats and count toward the failure budget while it stores nothing.
class FailStopDisk {
public:
    // A write fails after between one and two times this long.
    static constexpr Duration kWriteTimeout = 30s;
    static constexpr Duration kHangTimeout = 2s;

    FailStopDisk(Executor& executor, Disk& disk, Callback<Status> on_failure);

    uint64_t get_size() const { return disk_.get_size(); }
    DiskProperties get_properties() const { return disk_.get_properties(); }
    LogHead* get_external_head() const { return disk_.get_external_head(); }
    // True while writes are pending, and none has completed for kHangTimeout.
    bool is_hung() const;
    Task<> write_and_sync(uint64_t offset, Buffer data);
    Task<Buffer> read(uint64_t offset, size_t length);
    void report_failure(Status error);
    // A write that is requested after `deadline` waits for a later one.
    void set_write_deadline(Instant deadline);
    // `check` fails if another machine has opened the device.
    void set_lease_check(std::function<Task<Status>()> check) { lease_check_ = std::move(check); }
    // Runs that check, if there is one. Its failure is an I/O error.
    Task<> verify_lease();
    Future<> wait_for_next_write() { return write_requested_.wait(); }

private:
    bool has_failed() const { return !on_failure_; }
    bool has_pending_writes() const { return pending_write_counts_[0] + pending_write_counts_[1] > 0; }
    void check_result(const Status& status, const char* operation, uint64_t offset);
    Task<> detect_hung_writes();

    Disk& disk_;
    Callback<Status> on_failure_;
    // The incomplete writes that were issued in the current period of kWriteTimeout, and in the other one before it.
    std::array<size_t, 2> pending_write_counts_{};
    size_t current_period_ = 0;
    Instant progress_time_;  // Of the last completion, or of the write that ended an idle period.
    Instant write_deadline_ = Instant::max();
    Condition write_deadline_changed_;
    Condition write_requested_;
    std::function<Task<Status>()> lease_check_;
    TaskScope scope_;
};

}  // namespace vdarray

#include "drive/fail_stop_disk.h"

#include "common/mutation.h"

namespace vdarray {

FailStopDisk::FailStopDisk(Executor& executor, Disk& disk, Callback<Status> on_failure)
    : disk_(disk), on_failure_(std::move(on_failure)), scope_(executor) {
    scope_.spawn(detect_hung_writes());
}

bool FailStopDisk::is_hung() const {
    return has_pending_writes() && scope_.get_executor().get_time() - progress_time_ > kHangTimeout;
}

Task<> FailStopDisk::write_and_sync(uint64_t offset, Buffer data) {
    if (!has_pending_writes()) progress_time_ = scope_.get_executor().get_time();
    size_t& pending_count = pending_write_counts_[current_period_];
    ++pending_count;
    write_requested_.notify_all();
    while (scope_.get_executor().get_time() > write_deadline_) co_await write_deadline_changed_.wait();
    if (!has_failed()) check_result(co_await disk_.write_and_sync(offset, std::move(data)), "write", offset);
    --pending_count;
    progress_time_ = scope_.get_executor().get_time();
    if (has_failed()) co_await std::suspend_always{};
}

Task<Buffer> FailStopDisk::read(uint64_t offset, size_t length) {
    Result<Buffer> data = co_await disk_.read(offset, length);
    check_result(data.status(), "read", offset);
    if (has_failed()) co_await std::suspend_always{};
    co_return *std::move(data);
}

void FailStopDisk::check_result(const Status& status, const char* operation, uint64_t offset) {
    if (status.ok() || !is_rule_enabled(Rule::kStopAfterFailedLogWrite)) return;
    report_failure(make_error(status.code(), "log device {} at offset {} failed: {}; replace the device", operation,
                              offset, get_message(status)));
}

void FailStopDisk::report_failure(Status error) {
    if (!has_failed()) std::exchange(on_failure_, nullptr)(std::move(error));
}

void FailStopDisk::set_write_deadline(Instant deadline) {
    write_deadline_ = deadline;
    write_deadline_changed_.notify_all();
}

Task<> FailStopDisk::verify_lease() {
    if (!lease_check_) co_return;
    if (const Status status = co_await lease_check_(); !status.ok()) report_failure(status);
}

// A period is counted in several sleeps, so that a pause of the process uses up only one of them.
Task<> FailStopDisk::detect_hung_writes() {
    constexpr int kSleepCount = 10;
    do {
        current_period_ = 1 - current_period_;
        for (int count = 0; count < kSleepCount; ++count) co_await sleep_for(kWriteTimeout / kSleepCount);
    } while (pending_write_counts_[1 - current_period_] == 0);
    report_failure(make_error(StatusCode::kDeadlineExceeded,
                              "a log device write has taken more than {} s; check or replace the device",
                              kWriteTimeout / 1s));
}

}  // namespace vdarray

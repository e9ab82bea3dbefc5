#pragma once

#include <mutex>

#include "drive/local_disk.h"
#include "drive/overflow_strips.h"
#include "drive/strip_index.h"
#include "drive/strip_metrics.h"

namespace vdarray {

// The strips of the local disk. Keeps the index consistent with them. The caller holds the strip's lock.
class LocalStrips {
public:
    LocalStrips(Executor& executor, LocalDisk& disk, StripIndex& index, StripMetrics& metrics, uint64_t capacity)
        : disk_(disk), index_(index), metrics_(metrics), capacity_(capacity), changes_(executor) {}

    bool has_space_for(uint64_t size) const { return index_.get_stored_bytes() + writing_bytes_ + size <= capacity_; }
    Condition& get_removal_condition() { return strip_removed_; }

    // On failure the strip becomes missing. If it exceeds `capacity`, get_overflow() still serves reads of it.
    Task<Status> write_strip(StripKey key, Buffer strip);
    // Moves the strip from the overflow to the disk, if it is there and fits.
    Task<> store_overflow_strip(StripKey key);
    // These three need no lock.
    void add_overflow_strip(const StripKey& key, ByteSpan strip) { overflow_.add_strip(key, strip); }
    const OverflowStrips& get_overflow() const { return overflow_; }
    void remove_dead_overflow_strips();
    // Gives kNotFound if there is no local copy, and kDataLoss if it is damaged.
    Task<Result<Buffer>> read_verified_strip(StripKey key);
    // These two need no lock. The list includes the files of other arrays and drives.
    Future<Result<std::vector<StripEntry>>> list_strips() { return disk_.list_strips(); }
    std::vector<StripKey> list_recent_strips() const { return disk_.list_recent_strips(); }
    Task<bool> is_readable(StripKey key);
    Task<> remove_strip(StripKey key);
    // Stops at the first removal that fails again. Takes the locks itself, and must not run concurrently with itself.
    Task<> retry_failed_removals();
    bool has_failed_removals() const { return !failed_removals_.empty(); }
    Future<Status> erase_free_space() { return disk_.erase_free_space(); }
    // The error of the latest write that reached the disk, or an empty string if it succeeded. Any thread.
    std::string get_write_error() const;

private:
    // Fails after a timeout. The disk then counts as broken until that change ends, so no later one can pass it.
    Task<Status> change_disk(std::function<Future<Status>()> start_change);
    Task<> watch_change(Future<Status> change, Promise<Status> outcome);
    // Records the result even if it follows the timeout.
    Task<Status> write_to_disk(StripKey key, Buffer strip);
    void set_write_status(const Status& status);

    LocalDisk& disk_;
    StripIndex& index_;
    StripMetrics& metrics_;
    const uint64_t capacity_;
    uint64_t writing_bytes_ = 0;
    OverflowStrips overflow_;
    Condition strip_removed_;
    std::deque<StripKey> failed_removals_;
    mutable std::mutex write_status_mutex_;
    Status write_status_;
    size_t overdue_change_count_ = 0;
    Instant progress_deadline_ = Instant::min();  // One timeout after the last successful change.
    TaskScope changes_;
};

}  // namespace vdarray

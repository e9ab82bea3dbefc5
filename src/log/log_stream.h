// The append threads of a set of workers. Each has the connections to some of the drives, and merges the workers'
// batches, so that the number of messages does not grow with the workers. See journal/shared-log-stream.md.
#pragma once

#include "log/batch_sender.h"

namespace vdarray {

// Gives the batches of all workers the same send times and the same order of drives. Only speed depends on that.
class alignas(kCacheLineSize) BatchSchedule {
public:
    struct Entry {
        Instant send_time;
        size_t rotation = 0;  // The first slot.
    };

    // Returns the entry that has not been sent at `now`, or else a new one, at least `interval` after the last.
    Entry find_next_entry(Instant now, Duration interval) const;
    // Call if a batch uses the result of find_next_entry.
    void publish_entry(Entry entry);
    Instant get_last_send_time() const { return decode_entry(last_entry_.load(std::memory_order_relaxed)).send_time; }

private:
    static Entry decode_entry(int64_t value);

    std::atomic<int64_t> last_entry_ = 0;
};

// Any thread may call the methods.
class LogStream {
public:
    // By slot, when an append thread last received a report on an open connection, or Instant::min().
    struct alignas(kCacheLineSize) ReportTimes : std::array<std::atomic<Instant>, kDriveGroupSize> {};
    // Shared by the workers and the append threads.
    struct DriveGroupState {
        BatchSchedule append_schedule;
        BatchSchedule check_schedule;                           // For batches that have only view checks.
        std::array<ReportTimes, kDriveGroupSize> report_times;  // By append thread.
    };

    // `config` outlives the stream.
    LogStream(std::span<const Runtime> threads, const Config& config);
    ~LogStream();

    // Starts to connect to the drives, unless an earlier call has.
    DriveGroupState& connect_drives(size_t drive_group);
    // The slots whose append threads all run, and have a responding connection to the drive.
    SlotMask get_responding_slots(size_t drive_group, Instant now) const;
    // Requires an earlier call of connect_drives by this thread. `rotation` is that of the part's schedule entry.
    void post_part(size_t drive_group, size_t rotation, const BatchSender::BatchPart& part);

private:
    class DriveGroupSender;
    struct AppendThread;

    const Config& config_;
    std::array<DriveGroupState, kMaxDriveCount / kDriveGroupSize> drive_groups_;
    std::vector<std::unique_ptr<AppendThread>> threads_;
};

}  // namespace vdarray

#pragma once

#include "simulation/drive_observer.h"

namespace vdarray {

// What a fault does to the contents of a log device.
enum class LogLoss {
    kNone,
    kDetectable,    // The device is blank.
    kUndetectable,  // The device is old or damaged, and may look intact.
};

// Tracks which nodes count as failed, and so what the array must still do. A drive counts as failed from the start of
// a fault until every shard of its drive group has readmitted it and flushed the records that it may have missed.
class FailureBudget {
public:
    FailureBudget(RunContext& context, DriveObserver& observer);

    // These say whether a fault is within Tunables::fault_scope.
    bool can_fail_controller(ControllerIndex controller) const;
    bool can_fail_drive(size_t drive) const;
    bool can_lose_log(size_t drive, LogLoss loss) const;

    void begin_controller_fault(ControllerIndex controller) { ++controller_fault_counts_[controller]; }
    void end_controller_fault(ControllerIndex controller) { --controller_fault_counts_[controller]; }
    void begin_drive_fault(size_t drive);
    void end_drive_fault(size_t drive);
    // The current fault replaces the drive's process, which ends its membership.
    void record_drive_restart(size_t drive) { drives_[drive].needs_admission = true; }
    void record_log_loss(size_t drive, LogLoss loss) {
        drives_[drive].log_loss = std::max(drives_[drive].log_loss, loss);
    }

    bool are_both_controllers_failed() const { return std::ranges::count(controller_fault_counts_, 0) == 0; }
    bool is_progress_required() const;
    // True if some drive group has more than two failed drives. Their admission needs the bucket.
    bool has_excess_drive_failures() const;
    // True if some drive group has lost so many logs that it may stay offline.
    bool is_data_loss_possible() const;
    std::vector<size_t> list_failed_drives() const;

private:
    struct DriveState {
        bool is_failed = false;
        bool needs_admission = false;
        int fault_count = 0;
        uint64_t fault_serial = 0;
        LogLoss log_loss = LogLoss::kNone;
    };

    std::span<const DriveState> get_drive_group(size_t drive_group) const;
    Task<> track_recovery(size_t drive_group);
    Task<> update_recovery(size_t drive_group);
    bool has_recovered(size_t drive, Member member, const DriveObserver::SlotReplies& replies) const;

    RunContext& context_;
    DriveObserver& observer_;
    std::array<int, kControllerCount> controller_fault_counts_{};
    std::vector<DriveState> drives_;
    TaskScope tasks_;
};

}  // namespace vdarray

// The control thread's view of the drives, and through them, of the other controller.
#pragma once

#include "controller/array_status.h"
#include "format/topology.h"
#include "log/drive_group.h"

namespace vdarray {

// What the drives know at one moment.
struct DriveSurvey {
    bool is_complete = false;                // Every drive of the catalog's drive group answered.
    bool has_catalog_quorum = false;         // A fence quorum of the catalog's drive group answered.
    ArrayId array_id = 0;                    // The one that most drives report.
    bool has_array_quorum = false;           // A write quorum reports it.
    Epoch catalog_epoch;                     // The highest promised.
    std::optional<ControllerPresence> peer;  // Absent if no drive has heard from it within array.failure_timeout.
};

class DriveWatcher {
public:
    DriveWatcher(const Runtime& runtime, const Config& config, ControllerIndex controller);

    size_t get_drive_group_count() const { return drive_groups_.size(); }
    DriveGroup& get_drive_group(size_t index) const { return *drive_groups_[index]; }
    DriveGroup& get_catalog_drive_group() const { return get_drive_group(kCatalogDriveGroup); }
    // Until this is called, the drive groups are those of the configuration file.
    void set_drive_group_count(size_t count);
    // Null unless the drive responds.
    const NodeIdentity* find_process(size_t drive) const;
    // `cause` is the drive's problem until it responds.
    void record_refusal_to_start(size_t drive, std::string cause);
    // The drives get a change of the fitness, the activity or a hand-over at once, and others with the next heartbeat.
    void set_presence(Fitness fitness, const ControllerCapabilities& capabilities, bool is_active);
    void set_erasure_required(bool is_required) { is_erasure_required_ = is_required; }
    void set_lateness(Lateness lateness) { presence_.lateness = lateness; }
    void set_fork_detected(bool is_detected) { has_detected_fork_ = is_detected; }
    void announce_beacon_writes() { may_write_beacons_ = true; }
    // See ControllerPresence.
    bool has_recent_fault() const;

    // From the last heartbeats, which are old if this thread was paused.
    DriveSurvey get_last_survey() const;
    // From replies to requests sent after the call. Waits only briefly for drives beyond a fence quorum.
    Task<DriveSurvey> take_survey();
    std::vector<DriveStatus> get_statuses() const;

private:
    using Reports = std::array<std::optional<DriveHeartbeat::Reply>, kDriveGroupSize>;

    bool is_contact_overdue() const;
    Task<> run_contact_monitor();
    DriveHeartbeat make_heartbeat(size_t drive_group) const;
    uint8_t find_highest_peer_lateness() const;
    DriveSurvey make_survey(const Reports& reports) const;

    struct RefusalToStart {
        std::string cause;
        uint64_t connection_number = 0;  // The last one before the refusal.
    };

    Runtime runtime_;
    std::map<size_t, RefusalToStart> refusals_to_start_;  // By drive.
    const Config& config_;
    ControllerIndex controller_;
    ControllerPresence presence_;
    bool may_write_beacons_ = false;
    bool has_detected_fork_ = false;
    bool is_erasure_required_ = false;  // See DriveHeartbeat::must_erase_free_space.
    std::vector<std::unique_ptr<DriveGroup>> drive_groups_;
    Instant contact_time_ = runtime_.executor.get_time();  // With any drive of the catalog's drive group.
    Instant fault_expiry_time_ = Instant::min();
    TaskScope tasks_{runtime_.executor};
};

}  // namespace vdarray

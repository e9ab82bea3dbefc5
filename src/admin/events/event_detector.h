// Turns changes of the array's status into events.
//
// The catalog holds the last reported state of each subject, so a new leader reports what its predecessor could not,
// and repeats nothing.
#pragma once

#include "admin/events/event_recorder.h"
#include "controller/array_status.h"

namespace vdarray {

class EventDetector {
public:
    static constexpr Duration kPollInterval = 500ms;

    struct Observation {
        StateChange state;
        EventKind kind = EventKind::kFailure;
        std::string description;
        Duration min_duration{};  // A state that ends sooner is not reported.
    };

    EventDetector(ControllerIndex controller, EventRecorder& recorder) : controller_(controller), recorder_(recorder) {}

    // Call every kPollInterval.
    void add_status(const ArrayStatus& status, uint64_t time_ms);

private:
    struct UnreportedState {
        ReportedState state;
        std::string description;  // As of `state.start_time_ms`, which becomes the time of the event.
        Duration duration{};
    };

    bool is_reporter(const ArrayStatus& status) const;
    // True if no controller serves, and this one must report that stall.
    bool is_outage_reporter(const ArrayStatus& status) const;
    void detect_drive_restarts(const ArrayStatus& status);
    void detect_slot_assignments(const ArrayStatus& status);
    void add_observation(Observation observation, const ReportedState& reported, uint64_t time_ms);

    ControllerIndex controller_;
    EventRecorder& recorder_;
    std::map<std::string, UnreportedState> unreported_states_;  // By subject.
    std::optional<uint64_t> last_report_time_ms_;               // Absent unless this controller was the reporter.
    std::vector<Member> drive_members_;
    std::shared_ptr<const Catalog> previous_catalog_;
    Duration uptime_{};
    std::map<std::string, Duration> assignment_times_;  // By name, the `uptime_` at which a spare got its slot.
};

}  // namespace vdarray

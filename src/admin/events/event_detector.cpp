#include "admin/events/event_detector.h"

#include <fmt/format.h>

#include <ranges>

#include "admin/health_checks/assessment.h"
#include "admin/redundancy.h"
#include "common/units.h"
#include "controller/spare_plan.h"

namespace vdarray {
namespace {

using Observation = EventDetector::Observation;
using States = std::map<std::string, ReportedState>;

// A subject is the name of a node, or contains a space.
constexpr const char* kLeaderSubject = "array leader";
constexpr const char* kRefillingState = "refilling";

// The nodes of an array do not start at the same instant.
constexpr Duration kStartUpPeriod = 3s;
constexpr Duration kMinStandbyDuration = 2s;
constexpr Duration kMinStallDuration = 500ms;
constexpr Duration kMinOfflineDuration = 10s;  // Every start of the array begins without a serving controller.
constexpr Duration kMinDegradedDuration = 5s;
constexpr Duration kMinCatchUpDuration = 2s;  // A busy drive can miss a strip, and fetch it at once.

Observation make_recovery(std::string subject, std::string description) {
    return {{std::move(subject)}, EventKind::kRecovery, std::move(description)};
}

Observation observe_controller(const std::string& name, ControllerState state) {
    if (is_serving(state)) return make_recovery(name, name + " is up");
    if (state == ControllerState::kDown) return {{name, "down"}, EventKind::kFailure, name + " is down"};
    return {{name, "standby"}, EventKind::kFailure, name + " is on standby", kMinStandbyDuration};
}

std::optional<Observation> observe_drive(const std::string& name, const DriveStatus& drive,
                                         const std::string& reported) {
    const LocalDiskStatus& disk = drive.report.local_disk;
    if (!drive.is_responding) {
        return Observation{{name, "down"}, EventKind::kFailure, fmt::format("{} is down: {}", name, drive.problem)};
    }
    if (disk.refill_remaining_bytes > 0) {
        return Observation{
            {name, kRefillingState},
            EventKind::kRefill,
            fmt::format("{} is refilling {}", name, format_approximate_size(disk.refill_remaining_bytes)),
            reported.empty() ? kMinCatchUpDuration : 0s};
    }
    if (!disk.is_reconciled) return std::nullopt;
    if (reported == kRefillingState) return Observation{{name}, EventKind::kRefill, name + " has finished its refill"};
    return make_recovery(name, name + " is up");
}

Observation observe_leader(const ArrayStatus& status, ControllerIndex leader, const std::string& reported) {
    const std::vector<ControllerNodeConfig>& nodes = status.config->controllers;
    const std::string value =
        fmt::format("{} leads view {}", nodes[leader].name, status.catalog_shard.epoch.get_counter());
    const bool has_taken_over = !reported.empty() && !is_serving(status.controllers[1 - leader].state);
    return {{kLeaderSubject, value},
            EventKind::kTakeover,
            has_taken_over ? fmt::format("{}, and takes over the shards of {}", value, nodes[1 - leader].name) : value};
}

Observation observe_condition(const char* subject, bool is_present, std::string description, std::string recovery) {
    if (!is_present) return make_recovery(subject, std::move(recovery));
    return {{subject, "present"}, EventKind::kFailure, std::move(description)};
}

std::string get_first_cause(const HealthReport& report) {
    return report.problems.empty() ? "" : report.problems.front().description;
}

Observation observe_stall(const HealthReport& report, Duration min_duration) {
    Observation stall = observe_condition(
        "array stall", report.health == Health::kStalled,
        "the array is stalled: " + get_first_cause(report) + format_volume_names(report.stalled_volumes),
        "the stall has ended");
    stall.kind = EventKind::kStall;
    stall.min_duration = min_duration;
    return stall;
}

void observe_health(const ArrayStatus& status, std::vector<Observation>& observations) {
    const HealthReport report = assess_health(*status.config, status);
    observations.push_back(observe_stall(report, kMinStallDuration));
    if (report.health != Health::kStalled) {
        observations.push_back(observe_condition("array degradation", report.health == Health::kDegraded,
                                                 "the array is degraded: " + get_first_cause(report),
                                                 "the array is healthy"));
        if (report.health == Health::kDegraded) observations.back().min_duration = kMinDegradedDuration;
    }
    observations.push_back(observe_condition("object store outage", report.is_object_store_unavailable,
                                             "the object store is unavailable", "the object store is available"));
    // A shard without an owner reports neither of the following.
    if (!std::ranges::all_of(status.shards, [](const ShardStatus& shard) { return shard.owner.has_value(); })) return;
    observations.push_back(observe_condition("full array", std::ranges::any_of(status.shards, &ShardStatus::is_full),
                                             "the array is full and refuses writes", "the array has free space"));
    const RedundancySummary redundancy = summarize_redundancy(*status.config, status);
    observations.push_back(observe_condition(
        "unreadable data", redundancy.has_unreadable_data,
        fmt::format("data is unreadable in these volumes: {}", fmt::join(redundancy.unreadable_volumes, ", ")),
        "no data is known to be unreadable"));
}

void observe_spares(const ArrayStatus& status, States& states, std::vector<Observation>& observations) {
    for (const SpareStatus& spare : status.spares) {
        const std::string& name = spare.node.name;
        if (spare.state == SpareState::kAvailable) {
            observations.push_back(make_recovery(name, name + " is available as a spare"));
        } else if (spare.state == SpareState::kFaulty) {
            observations.push_back({{name, "faulty"},
                                    EventKind::kFailure,
                                    fmt::format("{} cannot serve as a spare: {}", name, spare.problem)});
        } else if (spare.state == SpareState::kDown && states[name].value.empty()) {
            observations.push_back({{name, "down"}, EventKind::kFailure, name + " is down", kMinCatchUpDuration});
        }
    }
    observations.push_back(observe_condition("spare shortage",
                                             !status.spares.empty() && count_available_spares(status) == 0,
                                             "no spare is left", "the shortage of spares has ended"));
}

std::vector<Observation> list_observations(const ArrayStatus& status, ControllerIndex reporter, States& states) {
    std::vector<Observation> observations = {
        observe_controller(status.config->controllers[0].name, status.controllers[0].state),
        observe_controller(status.config->controllers[1].name, status.controllers[1].state)};
    if (status.controllers[reporter].is_leader) {
        observations.push_back(observe_leader(status, reporter, states[kLeaderSubject].value));
    }
    for (size_t index = 0; index < status.drives.size(); ++index) {
        const std::string& name = status.config->drives[index].name;
        if (auto drive = observe_drive(name, status.drives[index], states[name].value)) observations.push_back(*drive);
    }
    observe_spares(status, states, observations);
    observe_health(status, observations);
    return observations;
}

}  // namespace

// While the catalog is offline, there can be no leader.
bool EventDetector::is_reporter(const ArrayStatus& status) const {
    const ControllerStatus& own = status.controllers[controller_];
    const ControllerStatus& peer = status.controllers[1 - controller_];
    if (!is_serving(own.state) || peer.is_leader) return false;
    return own.is_leader || controller_ == 0 || !is_serving(peer.state);
}

// A controller that is cut off cannot tell whether its peer serves. The drives of the catalog would show that.
bool EventDetector::is_outage_reporter(const ArrayStatus& status) const {
    if (std::ranges::any_of(status.controllers, is_serving, &ControllerStatus::state)) return false;
    const auto is_array_drive = [](const DriveStatus& drive) {
        return drive.is_responding && drive.report.array_id != 0;
    };
    const size_t drive_count = std::ranges::count_if(std::views::take(status.drives, kDriveGroupSize), is_array_drive);
    if (status.controllers[1 - controller_].state == ControllerState::kDown) return 2 * drive_count > kDriveGroupSize;
    return controller_ == 0 && (status.catalog || drive_count > 0);
}

// A restart, or the refill of a small disk, can begin and end between two polls.
void EventDetector::detect_drive_restarts(const ArrayStatus& status) {
    drive_members_.resize(status.drives.size());
    for (size_t index = 0; index < status.drives.size(); ++index) {
        if (!status.drives[index].is_responding) continue;
        const Member member = status.drives[index].report.member;
        const Member previous = std::exchange(drive_members_[index], member);
        if (previous.is_vacant() || previous == member || !is_reporter(status)) continue;
        const std::string& name = status.config->drives[index].name;
        if (previous.log_id != member.log_id) {
            recorder_.record_event(
                {.kind = EventKind::kRefill, .description = name + " has been replaced, and starts its refill"});
        } else if (!recorder_.get_states().contains(name)) {
            recorder_.record_event({.kind = EventKind::kFailure, .description = name + " has restarted"});
        }
    }
}

void EventDetector::detect_slot_assignments(const ArrayStatus& status) {
    const std::shared_ptr<const Catalog> previous = std::exchange(previous_catalog_, status.catalog);
    for (size_t index = 0; previous && index < previous->topology.drives.size(); ++index) {
        const Topology& topology = status.catalog->topology;
        if (topology.get_slot_generation(index) == previous->topology.get_slot_generation(index)) continue;
        drive_members_[index] = {};
        assignment_times_[topology.drives[index].name] = uptime_;
        if (!is_reporter(status)) continue;
        recorder_.record_event(
            {.kind = EventKind::kRefill,
             .description = fmt::format("{} replaces {}; spares left: {}", topology.drives[index].name,
                                        previous->topology.drives[index].name, count_available_spares(status))});
    }
}

void EventDetector::add_status(const ArrayStatus& status, uint64_t time_ms) {
    uptime_ += kPollInterval;
    detect_slot_assignments(status);
    detect_drive_restarts(status);
    if (!is_reporter(status)) {
        // A controller that is cut off sees every other node fail before it stands by.
        const uint64_t isolation_delay_ms = 3 * status.config->array.failure_timeout / 1ms;
        if (last_report_time_ms_) recorder_.discard_pending_states(*last_report_time_ms_ - isolation_delay_ms);
        last_report_time_ms_.reset();
    }
    States states = recorder_.get_states();
    std::vector<Observation> observations;
    if (is_reporter(status)) {
        last_report_time_ms_ = time_ms;
        observations = list_observations(status, controller_, states);
    } else if (is_outage_reporter(status)) {
        observations.push_back(observe_stall(assess_health(*status.config, status), kMinOfflineDuration));
    }
    // A state that cannot be observed may not last, as a degradation that turns into a stall.
    std::erase_if(unreported_states_, [&](const auto& entry) {
        return std::ranges::none_of(
            observations, [&](const Observation& observation) { return observation.state.subject == entry.first; });
    });
    for (Observation& observation : observations) {
        const ReportedState& reported = states[observation.state.subject];
        add_observation(std::move(observation), reported, time_ms);
    }
}

void EventDetector::add_observation(Observation observation, const ReportedState& reported, uint64_t time_ms) {
    const auto& [subject, value] = observation.state;
    const auto previous = unreported_states_.extract(subject);
    if (value == reported.value) return;
    UnreportedState unreported{{value, time_ms}, observation.description};
    if (previous && previous.mapped().state.value == value) {
        unreported = previous.mapped();
        unreported.duration += kPollInterval;
    }
    const bool may_be_start_up = uptime_ < kStartUpPeriod && !value.empty() && observation.kind != EventKind::kTakeover;
    const bool may_be_taking_slot =
        value == "down" && assignment_times_.contains(subject) && uptime_ < assignment_times_[subject] + kStartUpPeriod;
    if (may_be_start_up || may_be_taking_slot || unreported.duration < observation.min_duration) {
        unreported_states_[subject] = unreported;
        return;
    }
    const uint64_t start_time_ms = unreported.state.start_time_ms;
    if (value.empty() && start_time_ms > reported.start_time_ms) {
        unreported.description +=
            fmt::format(" after {} s", divide_rounding_up(start_time_ms - reported.start_time_ms, 1000));
    }
    recorder_.record_event({.time_ms = start_time_ms, .kind = observation.kind, .description = unreported.description},
                           observation.state);
}

}  // namespace vdarray

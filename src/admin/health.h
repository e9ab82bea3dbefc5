// Derives the health of the array, and the operator's next actions, from one controller's view.
#pragma once

#include <set>

#include "common/config.h"
#include "controller/drive_health.h"

namespace vdarray {

// In order of severity.
enum class Health { kHealthy, kDegraded, kStalled };

struct Problem {
    Health health = Health::kHealthy;  // kHealthy: a warning that does not reduce the failure budget.
    std::string description;
    std::string action;
};

struct HealthReport {
    Health health = Health::kHealthy;
    std::vector<Problem> problems;             // The most severe first.
    std::vector<std::string> stalled_volumes;  // Empty unless `health` is kStalled.
    std::vector<DriveHealth> drives;
    size_t tolerable_drive_failures = 0;  // In the drive group with the fewest members.
    size_t tolerable_controller_failures = 0;
    Duration restore_point_age{};  // Of the oldest acknowledged change that a restore from the bucket would lack.
    bool is_restore_point_known = false;  // If false, `restore_point_age` covers only some shards.
    bool is_restore_point_stale = false;
    bool is_object_store_unavailable = false;  // For every controller that serves.
    Duration replica_lag{};                    // Like `restore_point_age`, for the second bucket. An upper bound.
    bool is_replica_stale = false;
    // Names, or the quoted NQNs of unregistered hosts. The first is by the controller that the path leads to, and is
    // empty unless the other controller serves.
    std::array<std::vector<std::string>, kControllerCount> single_path_hosts;
    std::vector<std::string> slow_failover_hosts;
    // Nothing but a lack of capacity makes it unhealthy, so the next node of a rolling restart can stop.
    bool is_redundant = false;
    bool can_force_takeover = false;         // That would bring a shard back.
    std::set<OutageCause> forceable_causes;  // Of the shards that it would bring back.
    bool needs_copied_logs = false;          // One of those shards does.
};

HealthReport assess_health(const Config& config, const ArrayStatus& status);

// Names the first few.
std::string format_host_list(std::span<const std::string> labels);
size_t count_logs_to_move(const ArrayStatus& status);
// True if the controller accepts client requests.
bool is_serving(ControllerState state);
std::string_view get_name(Health health);
std::string_view get_name(ControllerState state);

}  // namespace vdarray

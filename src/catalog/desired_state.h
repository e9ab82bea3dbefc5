// The catalog edit of `vdarray apply`. See docs/automation.md.
#pragma once

#include "catalog/labels.h"
#include "catalog/volume_edits.h"

namespace vdarray {

// `prune` skips the volumes, hosts and schedules that have this label and are not listed.
constexpr const char* kManagerLabel = "managed-by";

// In these, an absent value leaves the array's value unchanged.
struct DesiredVolume {
    std::string name;
    std::optional<std::string> volume_group;
    VolumeChanges settings;
    std::optional<LabelChanges> labels;
};

struct DesiredVolumeGroup {
    std::string name;
    SpaceLimitChanges space_limits;
};

struct DesiredHost {
    std::string name;
    std::optional<std::string> nqn;
    std::optional<std::vector<std::string>> addresses;
    std::optional<bool> allows_multi_conn;
    std::optional<std::vector<std::string>> volumes;
    std::optional<LabelChanges> labels;
};

struct DesiredSchedule {
    std::string name;
    std::vector<std::string> volumes;  // Empty: those of `settings.volume_group`, or all.
    SnapshotSchedule settings;
    std::optional<LabelChanges> labels;
};

struct DesiredState {
    std::vector<DesiredVolume> volumes;
    std::vector<DesiredVolumeGroup> volume_groups;
    std::vector<DesiredHost> hosts;
    std::vector<DesiredSchedule> schedules;
    // Removes what a non-empty list of objects, or a present list of grants or labels, omits.
    bool should_prune = false;
};

enum class ChangeAction : uint8_t { kCreate, kChange, kDelete, kGrant, kRevoke };

struct PlannedChange {
    ChangeAction action = ChangeAction::kCreate;
    std::string kind;  // "volume", "group", "host" or "schedule".
    std::string name;
    std::string details;
    std::vector<std::string> volumes;  // Of a grant or revocation.
};

// Prefixes the message of an error with `pointer`, the JSON pointer of its cause in the request, such as /hosts/3/nqn.
Status add_error_location(const Status& status, std::string_view pointer);

// Returns the changes that it made. A removed host can remain, as after start_host_removal. Its time is about linear in
// the sizes of `state` and `catalog`, because it runs on the control thread.
Result<std::vector<PlannedChange>> apply_desired_state(Catalog& catalog, const DesiredState& state, uint64_t time_ms);

}  // namespace vdarray

// The checks behind assess_health(), and the state that they share.
#pragma once

#include "admin/health.h"

namespace vdarray {

// A problem with this action does not hold up the rolling restart that adds the capacity.
constexpr const char* kCapacityAction =
    "Discard data, delete volumes or snapshots, or enlarge the local disks and raise drive.data_capacity.";

constexpr const char* kAdmissionAction = "Wait. Admission needs a flush, so check the object store if this lasts.";

struct HealthAssessment {
    const Config& config;
    const ArrayStatus& status;
    HealthReport report;

    // `action` must work in the state that `status` describes.
    void add_problem(Health health, std::string description, std::string action);
    // The shards whose logs are on the drive group, including the catalog shard.
    std::vector<const ShardStatus*> list_drive_group_shards(size_t drive_group) const;
    // The slots of the drive group that only the peer of `controller` reaches.
    uint8_t get_cut_slots(size_t controller, size_t drive_group) const;
    // The nodes then neither verify nor probe the bucket, because that would change it.
    bool are_catalog_logs_copies() const {
        return !status.catalog_shard.problem.empty() && status.catalog_shard.outage.needs_copied_logs;
    }
};

// The end of a description that names volumes, or nothing if `names` is empty.
std::string format_volume_names(std::span<const std::string> names);

// Sets report.drives, which later checks read.
void check_membership(HealthAssessment& assessment);

void check_topology(HealthAssessment& assessment);

void check_spares(HealthAssessment& assessment);
// The end of the action for the failed `drive`, or nothing in an array without spares.
std::string describe_spare_action(const HealthAssessment& assessment, size_t drive);

void check_controllers(HealthAssessment& assessment);

void check_redundancy(HealthAssessment& assessment);

void check_local_disks(HealthAssessment& assessment);

void check_restore(HealthAssessment& assessment);

void check_encryption(HealthAssessment& assessment);

void check_upgrade(HealthAssessment& assessment);

void check_capacity(HealthAssessment& assessment);

void check_catalog_capacity(HealthAssessment& assessment);

void check_node_placement(HealthAssessment& assessment);

void check_hosts(HealthAssessment& assessment);
// Reports only what no earlier check has.
void check_degraded_volumes(HealthAssessment& assessment);

void check_shards(HealthAssessment& assessment);

// Sets the members of the report that concern the object store.
void check_object_store(HealthAssessment& assessment);

// Follows check_object_store, and sets the members of the report that concern the replica.
void check_replica(HealthAssessment& assessment);

void check_fitness(HealthAssessment& assessment);

void check_flush(HealthAssessment& assessment);

void check_progress(HealthAssessment& assessment);

}  // namespace vdarray

#include "admin/health_checks/assessment.h"

namespace vdarray {

void HealthAssessment::add_problem(Health health, std::string description, std::string action) {
    const auto position = std::ranges::upper_bound(report.problems, health, std::greater(), &Problem::health);
    report.problems.insert(position, {health, std::move(description), std::move(action)});
}

std::vector<const ShardStatus*> HealthAssessment::list_drive_group_shards(size_t group) const {
    std::vector<const ShardStatus*> shards;
    if (group == get_shard_group(kCatalogShard, config.get_group_count())) shards = {&status.catalog_shard};
    for (const ShardStatus& shard : status.shards) {
        if (shard.log_drive_group == group) shards.push_back(&shard);
    }
    return shards;
}

}  // namespace vdarray

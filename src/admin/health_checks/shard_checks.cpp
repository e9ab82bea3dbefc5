// Shards that accept no writes.
#include <fmt/format.h>

#include <bitset>

#include "admin/health_checks/assessment.h"

namespace vdarray {
namespace {

// A planned move leaves a shard without an owner for some milliseconds, which is not a stall.
bool is_moving_shards(const HealthAssessment& assessment) {
    return !assessment.status.is_balanced &&
           std::ranges::all_of(assessment.status.controllers, is_serving, &ControllerStatus::state);
}

std::string get_outage_reason(const HealthAssessment& assessment, const ShardStatus& shard) {
    if (!shard.problem.empty()) return shard.problem;
    if (!shard.owner) return is_moving_shards(assessment) ? "" : "takeover has not finished";
    if (std::bitset<kGroupSize>(shard.live_member_mask).count() < kFenceQuorum) {
        return "more than 2 drives of the group have failed";
    }
    return "";
}

}  // namespace

void check_shards(HealthAssessment& assessment) {
    std::map<std::string, std::vector<std::string>> shards_by_reason;
    shards_by_reason[get_outage_reason(assessment, assessment.status.catalog_shard)].emplace_back("catalog");
    for (const ShardStatus& shard : assessment.status.shards) {
        shards_by_reason[get_outage_reason(assessment, shard)].push_back(std::to_string(shard.shard));
    }
    shards_by_reason.erase("");
    for (const auto& [reason, shards] : shards_by_reason) {
        assessment.add_problem(
            Health::kStalled, fmt::format("shards {} accept no writes: {}", fmt::join(shards, ", "), reason),
            "Start any nodes that are down, and do not wipe their log devices. Service resumes unaided.");
    }
    if (!shards_by_reason.empty()) return;
    if (assessment.status.shards.empty()) {
        assessment.add_problem(Health::kStalled, "the catalog has not been read", "Wait for start-up to finish.");
    } else if (is_moving_shards(assessment)) {
        assessment.add_problem(Health::kDegraded, "shards are moving between the controllers", "Wait.");
    }
}

}  // namespace vdarray

// Free space.
#include <fmt/format.h>

#include "admin/health_checks/assessment.h"

namespace vdarray {
namespace {

constexpr double kCapacityWarningFraction = 0.75;

void check_drive_group_capacity(HealthAssessment& assessment, size_t group) {
    uint64_t live_bytes = 0;
    bool is_full = false;
    for (const ShardStatus* shard : assessment.list_drive_group_shards(group)) {
        live_bytes += shard->usage.live_bytes;
        is_full |= shard->is_full;
    }
    const double fraction = static_cast<double>(live_bytes) / assessment.config.get_group_capacity();
    if (!is_full && fraction < kCapacityWarningFraction) return;
    assessment.add_problem(is_full ? Health::kDegraded : Health::kHealthy,
                           is_full ? fmt::format("group {} is full and refuses writes", group)
                                   : fmt::format("group {} is {:.0f}% full", group, 100 * fraction),
                           kCapacityAction);
}

}  // namespace

void check_capacity(HealthAssessment& assessment) {
    for (size_t group = 0; group < assessment.config.get_group_count(); ++group) {
        check_drive_group_capacity(assessment, group);
    }
}

}  // namespace vdarray

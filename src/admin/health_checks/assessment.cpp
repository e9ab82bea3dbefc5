#include "admin/health_checks/assessment.h"

#include <fmt/format.h>

namespace vdarray {

void HealthAssessment::add_problem(Health health, std::string description, std::string action) {
    const auto position = std::ranges::upper_bound(report.problems, health, std::greater(), &Problem::health);
    report.problems.insert(position, {health, std::move(description), std::move(action)});
}

std::vector<const ShardStatus*> HealthAssessment::list_drive_group_shards(size_t drive_group) const {
    return vdarray::list_drive_group_shards(status, drive_group);
}

uint8_t HealthAssessment::get_cut_slots(size_t controller, size_t drive_group) const {
    const std::vector<uint8_t>& own_slots = status.controllers[controller].reachable_slots;
    const std::vector<uint8_t>& peer_slots = status.controllers[1 - controller].reachable_slots;
    return drive_group < std::min(own_slots.size(), peer_slots.size())
               ? peer_slots[drive_group] & ~own_slots[drive_group]
               : 0;
}

std::string format_volume_names(std::span<const std::string> names) {
    constexpr size_t kMaxNameCount = 20;
    if (names.empty()) return "";
    const std::span shown = names.first(std::min(names.size(), kMaxNameCount));
    const size_t hidden_count = names.size() - shown.size();
    return fmt::format("; volumes affected: {}{}", fmt::join(shown, ", "),
                       hidden_count > 0 ? fmt::format(" and {} more, listed in the JSON status", hidden_count) : "");
}

}  // namespace vdarray

#include "controller/spare_plan.h"

#include <ranges>

namespace vdarray {
namespace {

auto list_group_indexes(size_t drive) {
    const size_t first_index = drive / kDriveGroupSize * kDriveGroupSize;
    return std::views::iota(first_index, first_index + kDriveGroupSize);
}

DriveHealth assess_drive(const ArrayStatus& status, size_t drive) {
    return assess_drive_group(*status.config, status, drive / kDriveGroupSize).drives[drive % kDriveGroupSize];
}

// The smallest capacity in a drive group counts, so a smaller spare would shrink the array.
bool is_suitable(const ArrayStatus& status, const SpareStatus& spare, size_t drive) {
    return spare.state == SpareState::kAvailable && std::ranges::any_of(list_group_indexes(drive), [&](size_t index) {
               const uint64_t capacity = status.drives[index].report.local_disk.capacity_bytes;
               return capacity != 0 && capacity <= spare.data_capacity;
           });
}

// A spare would not repair the reporting controller's link.
bool is_reached_only_by_peer(const ArrayStatus& status, size_t drive) {
    return !status.drives[drive].is_responding &&
           std::ranges::any_of(status.controllers, [drive](const ControllerStatus& controller) {
               const std::vector<uint8_t>& slots = controller.reachable_slots;
               return drive / kDriveGroupSize < slots.size() &&
                      (slots[drive / kDriveGroupSize] >> drive % kDriveGroupSize & 1) != 0;
           });
}

// Writes then need the drive's log, and no spare can be assigned.
bool is_needed_for_writes(const ArrayStatus& status, size_t drive) {
    const auto is_other_member = [&](size_t index) { return index != drive && assess_drive(status, index).is_member; };
    const size_t member_count = std::ranges::count_if(list_group_indexes(drive), is_other_member);
    return status.drives[drive].is_responding && member_count < kFenceQuorum;
}

// Prefers a host without other drives of the drive group, and then a spare that has never failed.
std::optional<DriveNodeConfig> choose_spare(const ArrayStatus& status, const SparePlan& plan, size_t drive) {
    std::vector<SpareStatus> candidates;
    std::ranges::copy_if(status.spares, std::back_inserter(candidates), [&](const SpareStatus& spare) {
        return is_suitable(status, spare, drive) &&
               std::ranges::count(std::views::values(plan), spare.node.name, &NodeConfig::name) == 0;
    });
    if (candidates.empty()) return std::nullopt;
    const auto get_rank = [&](const SpareStatus& spare) {
        const auto shares_host = [&](size_t index) {
            return index != drive &&
                   (plan.contains(index) ? plan.at(index) : status.config->drives[index]).host == spare.node.host;
        };
        return std::pair(std::ranges::count_if(list_group_indexes(drive), shares_host), spare.was_replaced);
    };
    return std::ranges::min(candidates, {}, get_rank).node;
}

}  // namespace

std::string find_spare_obstacle(const ArrayStatus& status, size_t drive) {
    if (status.remaining_maintenance_duration > 0s) return "maintenance is announced";
    if (count_available_spares(status) == 0) return "none is available";
    if (!choose_spare(status, {}, drive)) return "each has a smaller drive.data_capacity than the drive group";
    if (is_reached_only_by_peer(status, drive)) return "the other controller reaches it";
    return assess_drive(status, drive).replacement_obstacle;
}

SparePlan plan_replacements(const ArrayStatus& status, std::vector<uint16_t> overdue_drives) {
    std::erase_if(overdue_drives, [&](uint16_t drive) {
        const bool is_evicted = std::ranges::count(status.catalog->topology.evicted_drives, drive) > 0;
        return is_evicted ? is_reached_only_by_peer(status, drive) || is_needed_for_writes(status, drive)
                          : !find_spare_obstacle(status, drive).empty();
    });
    SparePlan plan;
    const auto count_missing_members = [&](uint16_t drive) {
        return std::ranges::count_if(list_group_indexes(drive), [&](size_t index) {
            return !assess_drive(status, index).is_member && !plan.contains(index);
        });
    };
    while (!overdue_drives.empty()) {
        const auto drive = std::ranges::max_element(overdue_drives, {}, count_missing_members);
        if (const std::optional<DriveNodeConfig> spare = choose_spare(status, plan, *drive)) plan[*drive] = *spare;
        overdue_drives.erase(drive);
    }
    return plan;
}

size_t count_available_spares(const ArrayStatus& status) {
    return std::ranges::count(status.spares, SpareState::kAvailable, &SpareStatus::state);
}

}  // namespace vdarray

#include "catalog/space_limits.h"

#include <fmt/format.h>

#include <algorithm>

#include "catalog/catalog_size.h"
#include "catalog/snapshot_locks.h"
#include "catalog/volume_edits.h"
#include "common/units.h"

namespace vdarray {
namespace {

// The pool is full at 85%. The difference absorbs the block maps, and the writes that have yet to be counted.
constexpr double kReservableFraction = 0.8;

// No purge frees these bytes for a reservation.
uint64_t compute_locked_deleted_bytes(const Catalog& catalog, uint64_t time_ms, UsedBytesGetter get_used_bytes) {
    const std::set<VolumeId> locked_ids = list_locked_deleted_volumes(catalog, time_ms);
    uint64_t total_bytes = 0;
    for (const RecoverableVolume& deleted : catalog.recoverable_volumes)
        total_bytes += locked_ids.contains(deleted.volume.id) ? get_used_bytes(deleted.volume) : 0;
    return total_bytes;
}

// Sums the larger of the used and the reserved space. The reservation of a volume group includes those of its members.
double compute_committed_bytes(const Catalog& catalog, uint64_t time_ms, UsedBytesGetter get_used_bytes) {
    std::map<std::string_view, double> volume_group_sizes;
    for (const auto& [id, volume] : catalog.volumes) {
        if (volume.is_deleting) continue;
        volume_group_sizes[volume.volume_group] += std::max(get_used_bytes(volume), volume.space_limits.reserved_bytes);
    }
    for (const auto& [name, limits] : catalog.volume_group_space_limits)
        volume_group_sizes[name] = std::max<double>(volume_group_sizes[name], limits.reserved_bytes);
    double total_bytes = compute_locked_deleted_bytes(catalog, time_ms, get_used_bytes);
    for (const auto& [name, size] : volume_group_sizes) total_bytes += size;
    return total_bytes;
}

bool is_quota_reached(const SpaceLimits& limits, uint64_t used_bytes) {
    return limits.quota_bytes != 0 && used_bytes >= limits.quota_bytes;
}

}  // namespace

void SpaceLimitChanges::apply_to(SpaceLimits& limits) const {
    limits = {quota_bytes.value_or(limits.quota_bytes), reserved_bytes.value_or(limits.reserved_bytes)};
}

bool has_space_limits(const Catalog& catalog) {
    return !catalog.volume_group_space_limits.empty() || std::ranges::any_of(catalog.volumes, [](const auto& entry) {
        return entry.second.space_limits != SpaceLimits{};
    });
}

std::map<std::string, VolumeGroupSpace> summarize_volume_groups(const Catalog& catalog,
                                                                UsedBytesGetter get_used_bytes) {
    std::map<std::string, VolumeGroupSpace> volume_groups;
    for (const auto& [name, limits] : catalog.volume_group_space_limits) volume_groups[name].limits = limits;
    for (const auto& [id, volume] : catalog.volumes) {
        if (volume.is_deleting || volume.volume_group.empty()) continue;
        VolumeGroupSpace& volume_group = volume_groups[volume.volume_group];
        volume_group.volumes.push_back(id);
        volume_group.used_bytes += get_used_bytes(volume);
    }
    return volume_groups;
}

FullVolumes find_full_volumes(const Catalog& catalog, uint64_t capacity_bytes, uint64_t time_ms,
                              UsedBytesGetter get_used_bytes) {
    if (!has_space_limits(catalog)) return {};
    uint64_t total_used_bytes = compute_locked_deleted_bytes(catalog, time_ms, get_used_bytes);
    for (const auto& [id, volume] : catalog.volumes)
        total_used_bytes += volume.is_deleting ? 0 : get_used_bytes(volume);
    const double committed_bytes = compute_committed_bytes(catalog, time_ms, get_used_bytes);
    const bool is_remainder_reserved = capacity_bytes > 0 && committed_bytes > total_used_bytes &&
                                       committed_bytes >= kReservableFraction * capacity_bytes;
    std::map<std::string, VolumeGroupSpace> volume_groups = summarize_volume_groups(catalog, get_used_bytes);
    FullVolumes full_volumes;
    for (const auto& [id, volume] : catalog.volumes) {
        if (volume.is_deleting) continue;
        const uint64_t used_bytes = get_used_bytes(volume);
        const VolumeGroupSpace& volume_group = volume_groups[volume.volume_group];
        if (is_quota_reached(volume.space_limits, used_bytes) ||
            is_quota_reached(volume_group.limits, volume_group.used_bytes)) {
            full_volumes.at_quota.push_back(id);
        } else if (is_remainder_reserved && used_bytes >= volume.space_limits.reserved_bytes &&
                   volume_group.used_bytes >= volume_group.limits.reserved_bytes) {
            full_volumes.without_reservation.push_back(id);
        }
    }
    return full_volumes;
}

Status validate_space_limits(const SpaceLimits& limits) {
    if (limits.quota_bytes == 0) return {};
    if (limits.quota_bytes < kMiB) {
        return make_error(StatusCode::kInvalidArgument,
                          "a quota of {} is too small; use at least 1MiB, with its unit, or 0 for none",
                          format_size(limits.quota_bytes));
    }
    if (limits.reserved_bytes <= limits.quota_bytes) return {};
    return make_error(StatusCode::kInvalidArgument,
                      "the reservation of {} exceeds the quota of {}; change --quota or --reserve",
                      format_size(limits.reserved_bytes), format_size(limits.quota_bytes));
}

Status change_volume_group(Catalog& catalog, const std::string& name, const SpaceLimitChanges& changes) {
    const bool is_new = !catalog.volume_group_space_limits.contains(name);
    if (is_new) RETURN_IF_ERROR(get_volume_group_ids(catalog, name).status());
    SpaceLimits& limits = catalog.volume_group_space_limits[name];
    changes.apply_to(limits);
    RETURN_IF_ERROR(validate_space_limits(limits));
    if (limits == SpaceLimits{}) catalog.volume_group_space_limits.erase(name);
    return is_new ? check_provisioned_size(catalog) : Status();
}

Status check_reservations(const Catalog& catalog, const Catalog& previous, uint64_t capacity_bytes, uint64_t time_ms,
                          UsedBytesGetter get_used_bytes) {
    const double previous_bytes = compute_committed_bytes(previous, time_ms, get_used_bytes);
    const double free_bytes = std::max(0.0, kReservableFraction * capacity_bytes - previous_bytes);
    if (compute_committed_bytes(catalog, time_ms, get_used_bytes) <= previous_bytes + free_bytes) return {};
    return make_error(StatusCode::kResourceExhausted,
                      "only {} more can be reserved; lower --reserve, free space, or add drives",
                      format_size(static_cast<uint64_t>(free_bytes) / kMiB * kMiB));
}

uint64_t release_excess_reservation(Catalog& catalog, VolumeId id, uint64_t capacity_bytes, uint64_t time_ms,
                                    UsedBytesGetter get_used_bytes) {
    uint64_t& reserved_bytes = catalog.volumes.at(id).space_limits.reserved_bytes;
    if (reserved_bytes == 0) return 0;
    Catalog unreserved = catalog;
    unreserved.volumes.at(id).space_limits.reserved_bytes = 0;
    if (check_reservations(catalog, unreserved, capacity_bytes, time_ms, get_used_bytes).ok()) return 0;
    return std::exchange(reserved_bytes, 0);
}

Status check_keeps_reservations(const Catalog& catalog, const Catalog& previous, const std::string& subject,
                                uint64_t capacity_bytes, uint64_t time_ms, UsedBytesGetter get_used_bytes) {
    constexpr size_t kMaxNameCount = 8;
    if (check_reservations(catalog, previous, capacity_bytes, time_ms, get_used_bytes).ok()) return {};
    std::vector<std::string> holders;
    for (const auto& [id, volume] : previous.volumes) {
        if (!volume.is_deleting && volume.space_limits.reserved_bytes > get_used_bytes(volume))
            holders.push_back("volume " + volume.name);
    }
    for (const auto& [volume_group, space] : summarize_volume_groups(catalog, get_used_bytes)) {
        if (space.limits.reserved_bytes > space.used_bytes) holders.push_back("volume group " + volume_group);
    }
    if (holders.empty()) return {};
    const double excess_bytes =
        compute_committed_bytes(catalog, time_ms, get_used_bytes) - kReservableFraction * capacity_bytes;
    return make_error(StatusCode::kResourceExhausted,
                      "{} needs space that is reserved for {}{}; free {}, or lower the reservations by that "
                      "much with `vdarray volume limit --reserve`, and repeat the command",
                      subject, fmt::join(std::span(holders).first(std::min(holders.size(), kMaxNameCount)), ", "),
                      holders.size() > kMaxNameCount ? ", ..." : "",
                      format_size(round_up(static_cast<uint64_t>(excess_bytes) + 1, kMiB)));
}

}  // namespace vdarray

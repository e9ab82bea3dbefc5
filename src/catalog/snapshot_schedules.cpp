#include "catalog/snapshot_schedules.h"

#include <absl/container/flat_hash_map.h>

#include <ranges>

#include "catalog/catalog_size.h"
#include "catalog/snapshot_edits.h"
#include "catalog/volume_edits.h"
#include "common/names.h"

namespace vdarray {
namespace {

constexpr size_t kTimeSuffixLength = 17;
constexpr size_t kMaxScheduleNameLength = 63 - kTimeSuffixLength;
constexpr std::chrono::seconds kMaxInterval = 366 * 24h;

// `snapshot` is scheduled.
std::string_view get_schedule_name(const Snapshot& snapshot) {
    return std::string_view(snapshot.name).substr(0, snapshot.name.size() - kTimeSuffixLength);
}

bool is_volume_scheduled(const SnapshotSchedule& schedule, const Volume& volume) {
    if (schedule.volumes) return std::ranges::binary_search(*schedule.volumes, volume.id);
    return schedule.volume_group.empty() || schedule.volume_group == volume.volume_group;
}

Status validate_schedule(const std::string& name, const SnapshotSchedule& schedule) {
    RETURN_IF_ERROR(validate_name(name, "schedule name"));
    if (name.size() > kMaxScheduleNameLength) {
        return make_error(StatusCode::kInvalidArgument, "schedule name {} is too long; use at most {} characters", name,
                          kMaxScheduleNameLength);
    }
    if (schedule.interval_seconds == 0 || schedule.interval_seconds > static_cast<uint64_t>(kMaxInterval.count())) {
        return make_error(StatusCode::kInvalidArgument, "the interval of {} s is out of range; use 1 s to {} days",
                          schedule.interval_seconds, kMaxInterval / 24h);
    }
    if (schedule.keep_count > 0 && schedule.keep_count < kMaxVolumeSnapshotCount) return {};
    return make_error(StatusCode::kInvalidArgument, "a schedule cannot keep {} snapshots; use 1 to {}",
                      schedule.keep_count, kMaxVolumeSnapshotCount - 1);
}

}  // namespace

Status store_schedule(Catalog& catalog, const std::string& name, SnapshotSchedule schedule, bool may_replace) {
    RETURN_IF_ERROR(validate_schedule(name, schedule));
    if (const auto entry = catalog.schedules.find(name); entry != catalog.schedules.end()) {
        const SnapshotSchedule& stored = entry->second;
        const bool has_same_volumes =
            stored.volumes == schedule.volumes && stored.volume_group == schedule.volume_group;
        const bool is_unchanged = has_same_volumes && stored.interval_seconds == schedule.interval_seconds &&
                                  stored.keep_count == schedule.keep_count &&
                                  stored.lock_seconds == schedule.lock_seconds;
        if (!is_unchanged && !may_replace) {
            return make_error(StatusCode::kAlreadyExists,
                              "schedule {} exists with other settings; choose another name, or add --replace", name);
        }
        if (has_same_volumes) schedule.last_request_time_ms = stored.last_request_time_ms;
        schedule.labels = stored.labels;
    }
    catalog.schedules[name] = std::move(schedule);
    if (catalog.schedules.size() <= kMaxScheduleCount) return {};
    return make_error(StatusCode::kResourceExhausted, "the limit of {} schedules is reached; remove one first",
                      kMaxScheduleCount);
}

// Each schedule has one more snapshot than it keeps until the oldest is removed.
Status check_scheduled_snapshot_count(const Catalog& catalog) {
    absl::flat_hash_map<std::string, size_t> volume_counts;  // By volume group. The empty name counts all volumes.
    for (const VolumeId id : list_volume_ids(catalog)) {
        ++volume_counts[""];
        if (const std::string& name = catalog.volumes.at(id).volume_group; !name.empty()) ++volume_counts[name];
    }
    uint64_t total_count = 0;
    for (const auto& [name, schedule] : catalog.schedules) {
        total_count += (std::max(schedule.keep_count, schedule.lock_seconds / schedule.interval_seconds) + 1) *
                       (schedule.volumes ? schedule.volumes->size() : volume_counts[schedule.volume_group]);
    }
    if (total_count <= kMaxVolumeSnapshotCount) return {};
    return make_error(StatusCode::kResourceExhausted,
                      "the schedules would need {} volume snapshots, and the limit is {}; keep fewer", total_count,
                      kMaxVolumeSnapshotCount);
}

Status set_schedule(Catalog& catalog, const std::string& name, SnapshotSchedule schedule, bool may_replace) {
    RETURN_IF_ERROR(store_schedule(catalog, name, std::move(schedule), may_replace));
    RETURN_IF_ERROR(check_provisioned_size(catalog));
    return check_scheduled_snapshot_count(catalog);
}

Status remove_schedule(Catalog& catalog, const std::string& name) {
    return catalog.schedules.erase(name) > 0 ? Status() : check_schedule_exists(catalog, name);
}

Status check_schedule_exists(const Catalog& catalog, const std::string& name) {
    if (catalog.schedules.contains(name)) return {};
    return make_error(StatusCode::kNotFound,
                      "schedule {:?} does not exist; `vdarray snapshot schedules` shows the names", name);
}

std::vector<VolumeId> list_scheduled_volumes(const Catalog& catalog, const SnapshotSchedule& schedule) {
    std::vector<VolumeId> volumes = schedule.volumes ? *schedule.volumes : list_volume_ids(catalog);
    std::erase_if(volumes, [&](VolumeId id) {
        const Volume* volume = catalog.find_volume(id);
        return volume == nullptr || !is_volume_scheduled(schedule, *volume);
    });
    return volumes;
}

// A last request in the next interval is skew between the controllers. A later one is a clock that was wrong.
uint64_t get_next_request_time_ms(const SnapshotSchedule& schedule, uint64_t time_ms) {
    const uint64_t interval_ms = schedule.interval_seconds * 1000;
    const uint64_t last_index = schedule.last_request_time_ms / interval_ms;
    if (schedule.last_request_time_ms == 0 || last_index > time_ms / interval_ms + 1) return time_ms;
    return std::max(time_ms, (last_index + 1) * interval_ms);
}

void request_scheduled_snapshots(Catalog& catalog, uint64_t time_ms, bool is_catalog_full) {
    const std::string suffix = make_time_suffix(time_ms);
    std::set<std::string_view> postponed_names;
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        if ((snapshot.is_scheduled && snapshot.is_pending()) || snapshot.name.ends_with(suffix)) {
            postponed_names.insert(get_schedule_name(snapshot));
        }
    }
    std::vector<Snapshot> snapshots;
    size_t member_count = 0;
    for (auto& [name, schedule] : catalog.schedules) {
        if (get_next_request_time_ms(schedule, time_ms) > time_ms || postponed_names.contains(name)) continue;
        const std::vector<VolumeId> volumes = list_scheduled_volumes(catalog, schedule);
        schedule.is_at_limit = !volumes.empty() &&
                               (is_catalog_full || !check_snapshot_limits(catalog, member_count + volumes.size()).ok());
        if (volumes.empty() || schedule.is_at_limit) continue;
        schedule.last_request_time_ms = time_ms;
        member_count += volumes.size();
        snapshots.push_back(make_pending_snapshot(catalog, name + suffix, volumes, time_ms));
        snapshots.back().is_scheduled = true;
        if (schedule.lock_seconds > 0) snapshots.back().lock_end_time_ms = time_ms + 1000 * schedule.lock_seconds;
    }
    add_snapshots(catalog, std::move(snapshots));
}

std::set<VolumeDataset> find_expired_snapshots(const Catalog& catalog, const std::set<VolumeId>& attachment_ids,
                                               uint64_t time_ms) {
    std::set<VolumeId> used_ids = attachment_ids;
    for (const auto& [id, snapshot] : catalog.granted_snapshots) {
        if (!snapshot.is_deleting) used_ids.insert(snapshot.get_attachment_id());
    }
    absl::flat_hash_map<std::pair<const SnapshotSchedule*, VolumeId>, uint64_t> snapshot_counts;
    std::set<VolumeDataset> datasets;
    for (const Snapshot& snapshot : std::views::reverse(catalog.snapshots.get_entries())) {
        if (!snapshot.is_scheduled || !snapshot.is_active()) continue;
        const auto entry = catalog.schedules.find(std::string(get_schedule_name(snapshot)));
        if (entry == catalog.schedules.end()) continue;
        const SnapshotSchedule& schedule = entry->second;
        std::vector<VolumeDataset> expired_members;
        for (const SnapshotMember& member : snapshot.members) {
            if (++snapshot_counts[{&schedule, member.volume}] <= schedule.keep_count) continue;
            const Volume* volume = catalog.find_volume(member.volume);
            if (volume != nullptr && is_volume_scheduled(schedule, *volume))
                expired_members.push_back({member.branch, snapshot.generation});
        }
        const auto is_used = [&](const SnapshotMember& member) {
            return used_ids.contains(
                Volume{.branch = member.branch, .generation = snapshot.generation}.get_attachment_id());
        };
        if (!expired_members.empty() && snapshot.lock_end_time_ms <= time_ms &&
            std::ranges::none_of(snapshot.members, is_used))
            datasets.insert(expired_members.begin(), expired_members.end());
    }
    return datasets;
}

}  // namespace vdarray

#include "controller/snapshot_schedules.h"

#include <absl/container/flat_hash_map.h>

#include <ranges>

#include "common/names.h"
#include "controller/snapshot_edits.h"
#include "controller/volume_edits.h"

namespace vdarray {
namespace {

constexpr size_t kTimeSuffixLength = 17;
constexpr size_t kMaxScheduleNameLength = 63 - kTimeSuffixLength;
constexpr std::chrono::seconds kMaxInterval = 366 * 24h;

// `snapshot` is scheduled.
std::string_view get_schedule_name(const Snapshot& snapshot) {
    return std::string_view(snapshot.name).substr(0, snapshot.name.size() - kTimeSuffixLength);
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

// Each schedule has one more snapshot than it keeps until the oldest is removed.
Status check_scheduled_snapshot_count(const Catalog& catalog) {
    const size_t volume_count = list_volume_ids(catalog).size();
    uint64_t total_count = 0;
    for (const auto& [name, schedule] : catalog.schedules) {
        total_count += (schedule.keep_count + 1) * (schedule.volumes ? schedule.volumes->size() : volume_count);
    }
    if (total_count <= kMaxVolumeSnapshotCount) return {};
    return make_error(StatusCode::kResourceExhausted,
                      "the schedules would need {} volume snapshots, and the limit is {}; keep fewer", total_count,
                      kMaxVolumeSnapshotCount);
}

}  // namespace

Status set_schedule(Catalog& catalog, const std::string& name, SnapshotSchedule schedule) {
    RETURN_IF_ERROR(validate_schedule(name, schedule));
    SnapshotSchedule& stored = catalog.schedules[name];
    if (stored.volumes == schedule.volumes) schedule.last_request_time_ms = stored.last_request_time_ms;
    stored = std::move(schedule);
    if (catalog.schedules.size() <= kMaxScheduleCount) return check_scheduled_snapshot_count(catalog);
    return make_error(StatusCode::kResourceExhausted, "the limit of {} schedules is reached; remove one first",
                      kMaxScheduleCount);
}

Status remove_schedule(Catalog& catalog, const std::string& name) {
    if (catalog.schedules.erase(name) > 0) return {};
    return make_error(StatusCode::kNotFound,
                      "schedule {:?} does not exist; `vdarray snapshot schedules` shows the names", name);
}

std::vector<VolumeId> list_scheduled_volumes(const Catalog& catalog, const SnapshotSchedule& schedule) {
    if (!schedule.volumes) return list_volume_ids(catalog);
    std::vector<VolumeId> volumes = *schedule.volumes;
    std::erase_if(volumes, [&](VolumeId id) { return catalog.find_volume(id) == nullptr; });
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
    }
    add_snapshots(catalog, std::move(snapshots));
}

std::set<VolumeView> find_expired_snapshots(const Catalog& catalog, const std::set<VolumeId>& attachment_ids) {
    std::set<VolumeId> used_ids = attachment_ids;
    for (const auto& [id, snapshot] : catalog.granted_snapshots) used_ids.insert(snapshot.get_attachment_id());
    absl::flat_hash_map<std::string_view, int64_t> remaining_counts;
    for (const auto& [name, schedule] : catalog.schedules) remaining_counts[name] = schedule.keep_count;

    std::set<VolumeView> views;
    for (const Snapshot& snapshot : std::views::reverse(catalog.snapshots.get_entries())) {
        if (!snapshot.is_scheduled || !snapshot.is_active()) continue;
        const auto remaining_count = remaining_counts.find(get_schedule_name(snapshot));
        if (remaining_count == remaining_counts.end() || --remaining_count->second >= 0) continue;
        const auto is_used = [&](const SnapshotMember& member) {
            return used_ids.contains(
                Volume{.branch = member.branch, .generation = snapshot.generation}.get_attachment_id());
        };
        if (std::ranges::any_of(snapshot.members, is_used)) continue;
        for (const SnapshotMember& member : snapshot.members) views.insert({member.branch, snapshot.generation});
    }
    return views;
}

}  // namespace vdarray

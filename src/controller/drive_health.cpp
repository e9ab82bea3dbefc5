#include "controller/drive_health.h"

#include <fmt/format.h>

#include <bitset>

#include "controller/pool_status.h"

namespace vdarray {
namespace {

// A drive learns from the live sets which strips it has missed.
bool has_every_local_strip(const ArrayStatus& status, size_t index) {
    const auto is_unconfirmed = [index](const ShardStatus& shard) {
        return std::ranges::count(shard.redundancy.unsynchronized_drives, index) > 0;
    };
    const DriveStatus& drive = status.drives[index];
    const LocalDiskStatus& disk = drive.report.local_disk;
    return drive.is_responding && disk.is_reconciled && disk.refill_remaining_bytes == 0 &&
           std::ranges::none_of(status.shards, is_unconfirmed);
}

// A drive that cannot list the array's bucket counts no absent objects.
bool reaches_array_bucket(const DriveStatus& drive) {
    return drive.is_responding && drive.report.local_disk.bucket_identity == BucketIdentity::kVerified &&
           drive.report.object_store.error.empty();
}

bool can_read_every_strip(const ArrayStatus& status, size_t index) {
    const DriveStatus& drive = status.drives[index];
    return has_every_local_strip(status, index) ||
           (reaches_array_bucket(drive) && drive.report.local_disk.absent_object_count == 0 &&
            std::ranges::none_of(status.shards, &ShardStatus::has_upload_backlog));
}

// Whether those of `drives` that satisfy `predicate`, other than `index`, suffice to decode a segment.
bool has_enough_other_drives(const ArrayStatus& status, const SegmentDrives& drives, size_t index,
                             bool (*predicate)(const ArrayStatus&, size_t)) {
    size_t count = 0;
    for (size_t other_index = drives.first_drive; other_index < drives.first_drive + drives.count; ++other_index) {
        count += other_index != index && predicate(status, other_index);
    }
    return count >= drives.count - kParityStripCount;
}

std::string find_stop_obstacle(const Config& config, const ArrayStatus& status, size_t index, bool has_spare_member) {
    const size_t drive_group = index / kDriveGroupSize;
    const std::string& name = config.drives[index].name;
    if (!has_spare_member) {
        return fmt::format("without {}, drive group {} would exceed the failure budget of 2 drives, or is not serving",
                           name, drive_group);
    }
    const SegmentDrives drives = get_segment_drives(config, status, index);
    if (!status.drives[index].is_responding || has_enough_other_drives(status, drives, index, can_read_every_strip))
        return "";
    return fmt::format("without {}, fewer than {} drives of {} could read all their strips", name,
                       drives.count - kParityStripCount, drives.describe_drive_groups());
}

std::string find_replacement_obstacle(const Config& config, const ArrayStatus& status, size_t index) {
    const SegmentDrives drives = get_segment_drives(config, status, index);
    const std::string& name = config.drives[index].name;
    // Replacing a failed drive restores redundancy, so it does not wait for drives that have only just started.
    const auto is_verified = [](const DriveStatus& drive) {
        return drive.is_responding && drive.report.local_disk.bucket_identity == BucketIdentity::kVerified;
    };
    const bool needs_every_drive =
        status.drives[index].is_responding || std::ranges::none_of(drives.get_statuses(status), is_verified);
    for (const DriveStatus& drive : drives.get_statuses(status)) {
        if (!drive.is_responding) continue;
        if (drive.report.local_disk.absent_object_count > 0)
            return fmt::format("the bucket lacks strips of {}, so {} may hold their last copies",
                               drives.describe_drive_groups(), name);
        if (drive.report.local_disk.bucket_identity == BucketIdentity::kMismatched ||
            (needs_every_drive && !reaches_array_bucket(drive))) {
            return fmt::format(
                "not every drive of {} reaches the array's bucket, so {} may hold the last copies of "
                "strips",
                drives.describe_drive_groups(), name);
        }
    }
    // An absent object can go unnoticed for a long time, so the other local disks must suffice by themselves.
    if (!status.drives[index].is_responding || has_enough_other_drives(status, drives, index, has_every_local_strip))
        return "";
    return fmt::format("without {}, fewer than {} local disks of {} would be known to be complete", name,
                       drives.count - kParityStripCount, drives.describe_drive_groups());
}

}  // namespace

DriveGroupHealth assess_drive_group(const Config& config, const ArrayStatus& status, size_t drive_group) {
    std::bitset<kDriveGroupSize> members;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const DriveStatus& drive = status.drives[drive_group * kDriveGroupSize + slot];
        members[slot] = drive.is_responding && !drive.report.is_log_hung;
    }
    std::bitset<kDriveGroupSize> lagging_members;
    bool is_drive_group_owned = !status.shards.empty();
    // A shard without an owner admits no drive, and has a problem of its own.
    std::bitset<kDriveGroupSize> known_members = is_drive_group_owned ? members : 0;
    for (const ShardStatus* shard : list_drive_group_shards(status, drive_group)) {
        if (shard->shard != kCatalogShard) known_members &= shard->live_member_mask;
        if (shard->owner) members &= shard->live_member_mask;
        lagging_members |= shard->lagging_member_mask;
        is_drive_group_owned &= shard->owner.has_value();
    }
    DriveGroupHealth health{.voter_count = members.count()};
    members &= ~lagging_members;
    health.admitted_slots = members;
    if (is_drive_group_owned) health.tolerable_failure_count = std::max(members.count(), kFenceQuorum) - kFenceQuorum;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const size_t index = drive_group * kDriveGroupSize + slot;
        const size_t other_count = members.count() - members[slot];
        const std::string obstacle =
            find_stop_obstacle(config, status, index, is_drive_group_owned && other_count >= kFenceQuorum);
        health.drives[slot] = {members[slot] && known_members[slot], obstacle.empty(),
                               obstacle.empty() ? find_replacement_obstacle(config, status, index) : obstacle};
    }
    return health;
}

bool has_every_copy(const ArrayStatus& status) {
    for (size_t drive_group = 0, index = 0; index < status.drives.size(); ++drive_group) {
        const DriveGroupHealth health = assess_drive_group(*status.config, status, drive_group);
        for (const DriveHealth& drive : health.drives) {
            if (!drive.is_member || !drive.replacement_obstacle.empty() || !has_every_local_strip(status, index) ||
                status.drives[index].report.local_disk.lost_strip_count > 0)
                return false;
            ++index;
        }
    }
    return true;
}

std::vector<const ShardStatus*> list_drive_group_shards(const ArrayStatus& status, size_t drive_group) {
    std::vector<const ShardStatus*> shards;
    if (drive_group == kCatalogDriveGroup) shards = {&status.catalog_shard};
    for (const ShardStatus& shard : status.shards) {
        if (shard.log_drive_group == drive_group) shards.push_back(&shard);
    }
    return shards;
}

}  // namespace vdarray

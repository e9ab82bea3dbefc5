// The members of each drive group, and the failure budget that they leave.
#include <fmt/format.h>

#include <bitset>

#include "admin/health_checks/assessment.h"
#include "controller/pool_status.h"

namespace vdarray {
namespace {

bool is_avoided_by_writes(const HealthAssessment& assessment, size_t index) {
    return std::ranges::any_of(
        assessment.list_drive_group_shards(index / kDriveGroupSize), [index](const ShardStatus* shard) {
            return std::bitset<kDriveGroupSize>(shard->slow_member_mask).test(index % kDriveGroupSize);
        });
}

void check_drive(HealthAssessment& assessment, size_t index, size_t member_count, bool is_joining) {
    const DriveStatus& drive = assessment.status.drives[index];
    const DriveHealth& health = assessment.report.drives[index];
    const std::string& name = assessment.config.drives[index].name;
    if (drive.is_refused) return;
    const auto is_cut_off = [&](size_t controller) {
        return std::bitset<kDriveGroupSize>(assessment.get_cut_slots(controller, index / kDriveGroupSize))
            .test(index % kDriveGroupSize);
    };
    if (is_cut_off(0) || is_cut_off(1)) return;  // See check_progress.
    if (!drive.is_responding) {
        const std::string action_if_lost =
            health.replacement_obstacle.empty()
                ? fmt::format("If it is lost, run `vdarray drive replace {}`.", name)
                : fmt::format("Keep its log device; only if that is destroyed, start {} with a blank one.", name);
        assessment.add_problem(Health::kDegraded, fmt::format("{} is down: {}", name, drive.problem),
                               fmt::format("Start {}, or make it reachable if it runs. {}{}", name, action_if_lost,
                                           describe_spare_action(assessment, index)));
    } else if (drive.report.is_log_hung) {
        assessment.add_problem(Health::kDegraded, fmt::format("the log device of {} completes no writes", name),
                               "Check that device, and keep its contents. The drive exits if this lasts a minute.");
    } else if (assessment.status.catalog &&
               std::ranges::count(assessment.status.catalog->topology.evicted_drives, index) > 0) {
        assessment.add_problem(Health::kDegraded, fmt::format("{} is leaving its slot to a spare", name),
                               "Wait. That needs a flush, so check the object store if this lasts.");
    } else if (is_joining) {
        assessment.add_problem(Health::kDegraded, fmt::format("{} is joining its drive group", name),
                               member_count >= kWriteQuorum
                                   ? kAdmissionAction
                                   : "Start the other drives of its drive group: too few members run to admit it.");
    } else if (is_avoided_by_writes(assessment, index)) {
        assessment.add_problem(Health::kDegraded, fmt::format("{} is slow, so writes avoid it", name),
                               fmt::format("Check its VM, its links and its log device. If it stays slow, run "
                                           "`vdarray drive replace {}`.",
                                           name));
    }
}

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
           (reaches_array_bucket(drive) && drive.report.local_disk.absent_object_count == 0);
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

std::string find_stop_obstacle(const HealthAssessment& assessment, size_t index, bool has_spare_member) {
    const size_t drive_group = index / kDriveGroupSize;
    const std::string& name = assessment.config.drives[index].name;
    if (!has_spare_member) {
        return fmt::format("without {}, drive group {} would exceed the failure budget of 2 drives, or is not serving",
                           name, drive_group);
    }
    const SegmentDrives drives = get_segment_drives(assessment.config, assessment.status, index);
    if (!assessment.status.drives[index].is_responding ||
        has_enough_other_drives(assessment.status, drives, index, can_read_every_strip))
        return "";
    return fmt::format("without {}, fewer than {} drives of {} could read all their strips", name,
                       drives.count - kParityStripCount, drives.describe_drive_groups());
}

std::string find_replacement_obstacle(const HealthAssessment& assessment, size_t index) {
    const SegmentDrives drives = get_segment_drives(assessment.config, assessment.status, index);
    const std::string& name = assessment.config.drives[index].name;
    // Replacing a failed drive restores redundancy, so it does not wait for drives that have only just started.
    const auto is_verified = [](const DriveStatus& drive) {
        return drive.is_responding && drive.report.local_disk.bucket_identity == BucketIdentity::kVerified;
    };
    const bool needs_every_drive = assessment.status.drives[index].is_responding ||
                                   std::ranges::none_of(drives.get_statuses(assessment.status), is_verified);
    for (const DriveStatus& drive : drives.get_statuses(assessment.status)) {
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
    if (!assessment.status.drives[index].is_responding ||
        has_enough_other_drives(assessment.status, drives, index, has_every_local_strip))
        return "";
    return fmt::format("without {}, fewer than {} local disks of {} would be known to be complete", name,
                       drives.count - kParityStripCount, drives.describe_drive_groups());
}

void check_members(HealthAssessment& assessment, size_t drive_group) {
    std::bitset<kDriveGroupSize> members;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const DriveStatus& drive = assessment.status.drives[drive_group * kDriveGroupSize + slot];
        members[slot] = drive.is_responding && !drive.report.is_log_hung;
    }
    std::bitset<kDriveGroupSize> lagging_members;
    bool is_drive_group_owned = !assessment.status.shards.empty();
    // A shard without an owner admits no drive, and has a problem of its own.
    std::bitset<kDriveGroupSize> known_members = is_drive_group_owned ? members : 0;
    for (const ShardStatus* shard : assessment.list_drive_group_shards(drive_group)) {
        if (shard->shard != kCatalogShard) known_members &= shard->live_member_mask;
        if (shard->owner) members &= shard->live_member_mask;
        lagging_members |= shard->lagging_member_mask;
        is_drive_group_owned &= shard->owner.has_value();
    }
    const size_t voter_count = members.count();
    members &= ~lagging_members;
    const size_t spare_count = std::max(members.count(), kFenceQuorum) - kFenceQuorum;
    assessment.report.tolerable_drive_failures =
        std::min(assessment.report.tolerable_drive_failures, is_drive_group_owned ? spare_count : 0);
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const size_t index = drive_group * kDriveGroupSize + slot;
        const size_t other_count = members.count() - members[slot];
        const std::string obstacle =
            find_stop_obstacle(assessment, index, is_drive_group_owned && other_count >= kFenceQuorum);
        assessment.report.drives[index] = {members[slot] && known_members[slot], obstacle.empty()};
        assessment.report.drives[index].replacement_obstacle =
            obstacle.empty() ? find_replacement_obstacle(assessment, index) : obstacle;
        check_drive(assessment, index, voter_count, !members[slot]);
    }
}

void check_wide_segment_parity(HealthAssessment& assessment, size_t first_drive) {
    const SegmentDrives drives = get_segment_drives(assessment.config, assessment.status, first_drive);
    const size_t down_count =
        drives.count - std::ranges::count_if(drives.get_statuses(assessment.status), &DriveStatus::is_responding);
    if (drives.count != kWideSegmentWidth || down_count <= kParityStripCount) return;
    assessment.add_problem(Health::kDegraded,
                           fmt::format("{} drives of {} are down, so reads of their strips need the bucket", down_count,
                                       drives.describe_drive_groups()),
                           "Start or replace them.");
}

}  // namespace

void check_membership(HealthAssessment& assessment) {
    assessment.report.tolerable_drive_failures = kDriveGroupSize - kFenceQuorum;
    for (size_t drive_group = 0; drive_group < assessment.config.get_drive_group_count(); ++drive_group)
        check_members(assessment, drive_group);
    for (size_t drive = 0; drive < assessment.config.drives.size(); drive += kWideSegmentWidth)
        check_wide_segment_parity(assessment, drive);
}

}  // namespace vdarray

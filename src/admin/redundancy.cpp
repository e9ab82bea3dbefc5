#include "admin/redundancy.h"

#include <set>

#include "format/live_set_messages.h"

#include "catalog/lost_map.h"
#include "controller/pool_status.h"

namespace vdarray {
namespace {

void add_bucket_identity(RedundancySummary& summary, BucketIdentity identity, const std::string& node_name) {
    if (identity == BucketIdentity::kMismatched) summary.wrong_bucket_nodes.push_back(node_name);
    if (identity == BucketIdentity::kUnverified) summary.unverified_bucket_nodes.push_back(node_name);
}

bool is_unreadable(const Volume& volume, const ArrayStatus& status) {
    if (volume.shard >= status.shards.size()) return false;
    const ShardRedundancy& shard = status.shards[volume.shard].redundancy;
    return shard.may_affect_all_volumes || std::ranges::count(shard.unreadable_volumes, volume.id) > 0;
}

void add_volumes(RedundancySummary& summary, const ArrayStatus& status) {
    for (const auto& [id, volume] : status.catalog->volumes) {
        if (volume.is_deleting || volume.shard >= status.shards.size()) continue;
        const ShardRedundancy& shard = status.shards[volume.shard].redundancy;
        if (shard.has_missing_copies || shard.is_root_copy_absent) summary.degraded_volumes.push_back(volume.name);
        const bool has_unreadable_data = is_unreadable(volume, status);
        summary.has_unreadable_data |= has_unreadable_data;
        // A lost map has a health check of its own.
        if (has_unreadable_data ||
            has_lost_map(*status.catalog->version_tree, volume, status.shards[volume.shard].lost_map_volume_limit))
            summary.unreadable_volumes.push_back(volume.name);
    }
    for (const RecoverableVolume& deleted : status.catalog->recoverable_volumes) {
        if (!is_unreadable(deleted.volume, status)) continue;
        summary.has_unreadable_data = true;
        summary.unreadable_volumes.push_back(deleted.volume.name + " (deleted)");
    }
}

void add_unreadable_snapshots(RedundancySummary& summary, const ArrayStatus& status) {
    for (const ShardStatus& shard : status.shards) {
        const std::vector<VolumeDataset>& datasets = shard.redundancy.unreadable_snapshots;
        for (const VolumeDataset& dataset : std::set(datasets.begin(), datasets.end())) {
            const std::optional<Volume> snapshot = status.catalog->find_snapshot(dataset);
            if (!snapshot) continue;
            summary.has_unreadable_data = true;
            summary.unreadable_volumes.push_back(snapshot->name);
        }
    }
}

// Returns the reasons why the verification did not cover every live strip.
std::vector<std::string> list_verification_errors(const Config& config, const ArrayStatus& status, uint64_t id) {
    std::vector<std::string> errors;
    for (size_t index = 0; index < status.drives.size(); ++index) {
        const StripVerification& verification = status.drives[index].report.local_disk.verification;
        const std::string error = !status.drives[index].is_responding ? "it is down"
                                  : verification.id != id ? "it restarted, or another verification has started"
                                                          : verification.error;
        if (!error.empty()) errors.push_back(fmt::format("{} was not verified: {}", config.drives[index].name, error));
    }
    if (status.shards.empty()) errors.emplace_back("the catalog has not been read");
    if (!status.catalog_shard.owner) errors.emplace_back("the catalog was not verified: it has no owner");
    for (const ShardStatus& shard : status.shards) {
        if (!shard.owner) errors.push_back(fmt::format("shard {} was not verified: it has no owner", shard.shard));
    }
    return errors;
}

uint64_t count_lost_strips_of_drives(const ArrayStatus& status) {
    uint64_t count = 0;
    for (const DriveStatus& drive : status.drives) {
        if (drive.is_responding) count += drive.report.local_disk.lost_strip_count;
    }
    return count;
}

// A drive also counts the strips of segments that were deleted after its last live set. Only their owners know.
uint64_t count_lost_strips(const ArrayStatus& status) {
    uint64_t owner_count = 0;
    for (const ShardStatus& shard : status.shards) owner_count += shard.redundancy.lost_strip_count;
    const auto is_count_partial = [](const ShardStatus& shard) {
        return shard.redundancy.lost_strip_count >= UpdateLiveSet::Reply::kMaxLostSegmentCount ||
               (shard.redundancy.may_affect_all_volumes && shard.redundancy.lost_strip_count == 0) ||
               (!shard.owner && !shard.problem.empty());
    };
    const uint64_t drive_count = count_lost_strips_of_drives(status);
    return std::ranges::any_of(status.shards, is_count_partial) ? drive_count : std::min(owner_count, drive_count);
}

// The owners learn of a lost strip from the drive's next reply, and then scan their block maps.
bool are_owners_catching_up(const ArrayStatus& status) {
    uint64_t owner_count = 0;
    for (const ShardStatus& shard : status.shards) {
        if (shard.redundancy.is_pending || shard.redundancy.is_scanning_map) return true;
        owner_count += shard.redundancy.lost_strip_count;
    }
    return std::max(owner_count, count_lost_strips(status)) != count_lost_strips_of_drives(status);
}

bool are_root_copies_checked(const ArrayStatus& status, uint64_t verification_id) {
    const auto is_checked = [verification_id](const ShardStatus& shard) {
        return std::ranges::count(shard.redundancy.checked_verification_ids, verification_id) > 0;
    };
    return is_checked(status.catalog_shard) && std::ranges::all_of(status.shards, is_checked);
}

}  // namespace

RedundancySummary summarize_redundancy(const Config& config, const ArrayStatus& status) {
    RedundancySummary summary{.lost_strip_count = count_lost_strips(status)};
    for (size_t index = 0; index < kControllerCount; ++index) {
        add_bucket_identity(summary, status.controllers[index].bucket_identity, config.controllers[index].name);
    }
    for (size_t index = 0; index < status.drives.size(); ++index) {
        if (!status.drives[index].is_responding) continue;
        const LocalDiskStatus& disk = status.drives[index].report.local_disk;
        summary.absent_object_count += disk.absent_object_count;
        summary.has_verified_drive |= disk.bucket_identity == BucketIdentity::kVerified;
        add_bucket_identity(summary, disk.bucket_identity, config.drives[index].name);
    }
    for (const ShardStatus& shard : status.shards) {
        summary.absent_root_copy_count += shard.redundancy.is_root_copy_absent;
        summary.incomplete_segment_count += shard.redundancy.incomplete_segment_count;
        summary.unreadable_segment_count += shard.redundancy.unreadable_segment_count;
        summary.has_unreadable_data |= shard.redundancy.may_affect_all_volumes;
    }
    summary.absent_root_copy_count += status.catalog_shard.redundancy.is_root_copy_absent;
    if (status.catalog) {
        add_volumes(summary, status);
        add_unreadable_snapshots(summary, status);
    }
    return summary;
}

Status check_local_disks_suffice(const ArrayStatus& status) {
    std::vector<size_t> incomplete_counts(status.drives.size() / kDriveGroupSize);
    for (size_t index = 0; index < status.drives.size(); ++index) {
        const DriveStatus& drive = status.drives[index];
        if (drive.is_responding && drive.report.local_disk.is_complete) continue;
        const SegmentDrives drives = get_segment_drives(*status.config, status, index);
        if (++incomplete_counts[drives.first_drive / kDriveGroupSize] <= kParityStripCount) continue;
        return make_error(StatusCode::kFailedPrecondition,
                          "more than {} drives of {} lack valid strips or live sets, or are down", kParityStripCount,
                          drives.describe_drive_groups());
    }
    for (const ShardStatus& shard : status.shards) {
        if (shard.owner && !shard.redundancy.is_pending) continue;
        return make_error(StatusCode::kFailedPrecondition, "shard {} has not read its list of segments", shard.shard);
    }
    return {};
}

Json describe_redundancy(const Config& config, const ArrayStatus& status) {
    const RedundancySummary summary = summarize_redundancy(config, status);
    return {{"absent_object_count", summary.absent_object_count},
            {"lost_strip_count", summary.lost_strip_count},
            {"unreadable_segment_count", summary.unreadable_segment_count},
            {"unreadable_volumes", summary.unreadable_volumes},
            {"degraded_volumes", summary.degraded_volumes},
            {"wrong_bucket_nodes", summary.wrong_bucket_nodes}};
}

Json describe_verification(const Config& config, const ArrayStatus& status, uint64_t id) {
    const RedundancySummary summary = summarize_redundancy(config, status);
    const std::vector<std::string> errors = list_verification_errors(config, status, id);
    const bool awaits_owners = !are_root_copies_checked(status, id) || are_owners_catching_up(status);
    StripVerification total{.is_running = errors.empty() && awaits_owners};
    for (const DriveStatus& drive : status.drives) {
        const StripVerification& verification = drive.report.local_disk.verification;
        if (!drive.is_responding || verification.id != id) continue;
        total.is_running |= verification.is_running;
        total.remaining_bytes += verification.remaining_bytes;
        total.repaired_count += verification.repaired_count;
    }
    const bool is_whole = !total.is_running && errors.empty() && !summary.has_unreadable_data &&
                          summary.unreadable_volumes.empty() &&
                          summary.absent_object_count + summary.absent_root_copy_count == 0 &&
                          summary.incomplete_segment_count == summary.unreadable_segment_count;
    return {{"id", fmt::format("{:016x}", id)},
            {"is_running", total.is_running},
            {"remaining_bytes", total.remaining_bytes},
            {"is_whole", is_whole},
            {"repaired_copy_count", total.repaired_count},
            {"errors", errors},
            {"redundancy", describe_redundancy(config, status)}};
}

}  // namespace vdarray

#include "store/volume_usage_tracker.h"

#include <ranges>

#include "store/family_usage_counter.h"
#include "store/version_pruner.h"

namespace vdarray {
namespace {

// A volume is scanned after any change if it is small or cannot write, and otherwise once this fraction has changed.
constexpr uint64_t kMaxSmallVolumeBlockCount = 256 * 1024;
constexpr double kMaxChangedFraction = 0.03;
constexpr Duration kMinScanInterval = 2s;
constexpr Duration kMaxScanInterval = 1min;
constexpr int kIntervalToScanDurationRatio = 20;
// A stream of removals must not postpone a purge that writes wait for. The snapshots that were deleted before that wait
// leave the catalog in at most two updates.
constexpr size_t kMaxRemovalScanCount = 2;

void add_changes(const Run& run, auto& volumes) {
    for (const VolumeUsage& usage : run.footer.volumes) {
        volumes[usage.get_family()].changed_block_count += usage.block_count + usage.tombstone_block_count;
    }
}

struct BlockCounts {
    std::shared_ptr<const VersionTree> tree;
    std::vector<VolumeUsage> totals;
    FamilyUsageMap families;
    std::map<FamilyId, uint64_t> pruned_bytes;  // By the first family of each range.
};

Task<Result<BlockCounts>> count_blocks(const JobContext& context, const RunList& runs,
                                       std::span<const KeyRange> ranges) {
    RunMerger merger(context.reader, runs);
    VersionPruner pruner(*context.version_tree, context.reader.shard, /*is_base=*/true);
    FamilyUsageCounter usage_counter(*context.version_tree);
    BlockCounts counts{context.version_tree};
    for (const KeyRange& keys : ranges) {
        const uint64_t initial_pruned_bytes = pruner.get_pruned_bytes();
        for (merger.set_key_range(keys); !merger.is_finished(); co_await sleep_for(0ns)) {
            Result<EntryList> entries = co_await merger.read_next_entries();
            CO_RETURN_IF_ERROR(entries.status());
            pruner.prune_entries(*entries);
            usage_counter.add_entries(*entries);
            for (const MapEntry& entry : *entries) {
                if (!entry.is_tombstone()) count_volume_entry(entry, counts.totals);
            }
        }
        counts.pruned_bytes[get_block_family(keys.begin)] = pruner.get_pruned_bytes() - initial_pruned_bytes;
    }
    counts.families = usage_counter.take_usages();
    co_return counts;
}

}  // namespace

bool VolumeUsageTracker::VolumeCount::is_outdated(uint64_t fingerprint, bool is_dataset_scan_due, bool is_full) const {
    const bool is_small = usage.block_count <= kMaxSmallVolumeBlockCount;
    if ((needs_scan || family.fingerprint != fingerprint) && (is_small || is_dataset_scan_due)) return true;
    return changed_block_count > (is_small || is_full ? 0 : kMaxChangedFraction * usage.block_count);
}

VolumeUsageTracker::VolumeUsageTracker(const StoreOptions& options, JobRunner& jobs, Manifest& manifest)
    : jobs_(jobs), manifest_(manifest), scope_(options.runtime.executor) {
    manifest.set_flush_observer([this](const Run& run) { add_changes(run, volumes_); });
    scope_.spawn(track_runs());
}

std::vector<VolumeUsage> VolumeUsageTracker::get_usages() const {
    std::vector<VolumeUsage> usages;
    usages.reserve(volumes_.size());
    for (const auto& [volume, count] : volumes_) {
        const bool is_plain = count.family.fingerprint == VersionTree::kPlainFingerprint;
        if (is_plain && count.usage.block_count > 0)
            usages.emplace_back(count.usage).used_bytes = count.usage.stored_bytes;
        for (const auto& [member, usage] : count.family.volumes) usages.push_back(usage);
    }
    std::ranges::sort(usages, {}, &VolumeUsage::volume);
    return usages;
}

std::vector<SnapshotUsage> VolumeUsageTracker::get_snapshot_usages() const {
    std::vector<SnapshotUsage> usages;
    for (const auto& [volume, count] : volumes_) {
        for (const auto& [dataset, size] : count.family.exclusive_bytes) usages.push_back({dataset, size});
    }
    return usages;
}

uint64_t VolumeUsageTracker::get_snapshot_bytes() const {
    uint64_t total = 0;
    for (const auto& [volume, count] : volumes_) total += count.family.snapshot_bytes;
    return total;
}

uint64_t VolumeUsageTracker::get_released_bytes() const {
    uint64_t total = 0;
    for (const auto& [volume, count] : volumes_) total += count.released_bytes;
    return total > 0 && is_base_run_adopted() ? total : 0;
}

std::optional<uint64_t> VolumeUsageTracker::estimate_max_released_bytes(const std::set<FamilyId>& unflushed_drops,
                                                                        bool should_count_discards) const {
    if (!manifest_.is_loaded() || !is_base_run_adopted()) return std::nullopt;
    const RunList& runs = *manifest_.get_runs();
    std::map<FamilyId, uint64_t> discarded_sizes;
    std::set<FamilyId> dropped_families = unflushed_drops;
    for (const RunPointer& run : runs) {
        if (run == runs.back() || !run->is_upper()) continue;
        for (const VolumeUsage& usage : run->footer.volumes) {
            if (usage.is_dropped) dropped_families.insert(usage.get_family());
            if (should_count_discards && usage.tombstone_block_count > 0)
                discarded_sizes[usage.get_family()] += usage.tombstone_block_count * kBlockSize;
        }
    }
    uint64_t total = 0;
    for (const VolumeUsage& base : runs.back()->footer.volumes) {
        const FamilyId family = base.get_family();
        uint64_t size = dropped_families.contains(family) ? base.stored_bytes : 0;
        if (const auto discarded = discarded_sizes.find(family); discarded != discarded_sizes.end())
            size += discarded->second;
        if (const auto count = volumes_.find(family); count != volumes_.end())
            size += count->second.is_release_unknown ? base.stored_bytes : count->second.released_bytes;
        total += std::min(size, base.stored_bytes);
    }
    return total;
}

void VolumeUsageTracker::set_pool_space(const PoolSpace& pool, bool is_purge_awaited) {
    is_pool_nearly_full_ = is_pool_nearly_full(pool);
    full_volumes_ = pool.full_volumes;
    if (!is_purge_awaited) removal_scan_count_ = 0;
}

void VolumeUsageTracker::record_dataset_removals(const VersionTree& tree) {
    if (removal_scan_count_ >= kMaxRemovalScanCount) return;
    const VersionTree& previous_tree = *jobs_.get_version_tree();
    const auto is_removed = [&tree](const OwnedDataset& owned) { return tree.is_dataset_removed(owned.dataset); };
    for (auto& [family, count] : volumes_) {
        if (tree.get_fingerprint(family) == previous_tree.get_fingerprint(family)) continue;
        const DatasetRange range = previous_tree.get_family_datasets(family);
        if (std::ranges::any_of(previous_tree.get_datasets().subspan(range.begin, range.get_count()), is_removed))
            count.needs_scan = count.is_release_unknown = has_unscanned_removal_ = true;
    }
}

bool VolumeUsageTracker::has_full_volume(FamilyId family, const VolumeCount& count) const {
    const auto is_full = [this](VolumeId volume) { return std::ranges::binary_search(full_volumes_, volume); };
    return is_full(to_number(family)) || std::ranges::any_of(std::views::keys(count.family.volumes), is_full);
}

bool VolumeUsageTracker::is_base_run_adopted() const {
    const RunList& runs = *manifest_.get_runs();
    return !runs.empty() && runs.back()->reference.address == base_run_address_;
}

Task<> VolumeUsageTracker::track_runs() {
    co_await manifest_.wait_until_loaded();
    needs_full_scan_ = std::ranges::any_of(*manifest_.get_runs(),
                                           [](const RunPointer& run) { return run->reference.format_version == 1; });
    adopt_base_run();
    scope_.spawn(scan_periodically());
    for (;;) {
        co_await manifest_.wait_for_local_commit();
        if (!is_base_run_adopted()) adopt_base_run();
    }
}

// The oldest run shadows nothing, so its counts were exact when it was written.
void VolumeUsageTracker::adopt_base_run() {
    const RunList& runs = *manifest_.get_runs();
    if (!is_base_run_adopted()) {
        for (auto& [volume, count] : volumes_) {
            count.released_bytes = 0;
            count.have_datasets_changed = false;
        }
    }
    if (runs.empty()) return;
    base_run_address_ = runs.back()->reference.address;
    std::map<FamilyId, VolumeCount> counts;
    for (const VolumeUsage& usage : runs.back()->footer.volumes) {
        counts[usage.get_family()].usage = {usage.volume, usage.block_count, usage.stored_bytes};
    }
    for (const auto& [family, usage] : runs.back()->footer.families) counts[family].family = usage;
    for (const RunPointer& run : runs) {
        if (run != runs.back() && run->is_upper()) add_changes(*run, counts);
    }
    for (auto& [volume, count] : counts) {
        const uint64_t fingerprint = jobs_.get_version_tree()->get_fingerprint(volume);
        const bool has_other_datasets = count.family.fingerprint != fingerprint;
        const auto [entry, is_new] = volumes_.try_emplace(volume);
        VolumeCount& known = entry->second;
        if (is_new || (!has_other_datasets && count.changed_block_count < known.changed_block_count)) {
            known = std::move(count);
        }
        if (has_other_datasets) known.needs_scan = known.have_datasets_changed = known.is_release_unknown = true;
    }
}

Task<> VolumeUsageTracker::scan_periodically() {
    // A schedule changes the datasets of every volume with each snapshot, which must not keep a large map being read.
    for (Instant next_dataset_scan_time;;) {
        const Instant start_time = scope_.get_executor().get_time();
        const bool is_dataset_scan_due = is_pool_nearly_full_ || start_time >= next_dataset_scan_time;
        co_await scan_outdated_volumes(is_dataset_scan_due);
        const Duration duration = scope_.get_executor().get_time() - start_time;
        if (is_dataset_scan_due) next_dataset_scan_time = start_time + kIntervalToScanDurationRatio * duration;
        co_await sleep_for(std::clamp(kIntervalToScanDurationRatio * duration, kMinScanInterval, kMaxScanInterval));
    }
}

Task<> VolumeUsageTracker::scan_outdated_volumes(bool is_dataset_scan_due) {
    std::map<FamilyId, uint64_t> changed_block_counts;
    std::vector<KeyRange> ranges;
    if (std::exchange(has_unscanned_removal_, false)) ++removal_scan_count_;
    for (auto& [volume, count] : volumes_) {
        const uint64_t fingerprint = jobs_.get_version_tree()->get_fingerprint(volume);
        if (!count.is_outdated(fingerprint, is_dataset_scan_due, has_full_volume(volume, count)) && !needs_full_scan_)
            continue;
        count.needs_scan = false;
        count.have_datasets_changed |= count.family.fingerprint != fingerprint;
        changed_block_counts[volume] = std::exchange(count.changed_block_count, 0);
        ranges.push_back({make_block_key(volume, 0), make_end_key(volume)});
    }
    if (needs_full_scan_) ranges = {kAllKeys};
    has_scanned_ |= ranges.empty();
    if (ranges.empty()) co_return;
    const std::shared_ptr<const RunList> runs = manifest_.get_runs();
    Result<BlockCounts> counts = co_await jobs_.run_job(
        [runs, ranges](const JobContext& context) { return count_blocks(context, *runs, ranges); });
    // Damage must not keep the counts unknown for ever.
    if (counts.ok() || runs == manifest_.get_runs()) {
        has_scanned_ = true;
        for (const auto& [volume, count] : changed_block_counts)
            volumes_[volume].is_release_unknown &= volumes_[volume].needs_scan;
    }
    // A merge may have replaced the runs and deleted their segments. Reads and merges report real damage.
    if (!counts.ok()) {
        for (const auto& [volume, count] : changed_block_counts) volumes_[volume].changed_block_count += count;
        co_return adopt_base_run();
    }
    for (const auto& [volume, count] : changed_block_counts) {
        volumes_[volume].usage = {};
        volumes_[volume].family = {counts->tree->get_fingerprint(volume)};
    }
    for (const VolumeUsage& usage : counts->totals) volumes_[usage.get_family()].usage = usage;
    for (auto& [volume, usage] : counts->families) volumes_[volume].family = std::move(usage);
    for (const auto& [volume, size] : counts->pruned_bytes) {
        if (runs->empty() || runs->back()->reference.address != base_run_address_) break;
        // Otherwise these are overwritten blocks, which the collection policy expects anyway.
        if (volumes_[volume].have_datasets_changed || needs_full_scan_) volumes_[volume].released_bytes = size;
    }
    needs_full_scan_ = false;
    std::erase_if(volumes_, [](const auto& entry) { return entry.second.is_empty(); });
}

}  // namespace vdarray

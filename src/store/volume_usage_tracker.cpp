#include "store/volume_usage_tracker.h"

namespace vdarray {
namespace {

// A volume is scanned after any change if it is small, and otherwise once this fraction of it has changed.
constexpr uint64_t kMaxSmallVolumeBlockCount = 256 * 1024;
constexpr double kMaxChangedFraction = 0.03;
constexpr Duration kMinScanInterval = 2s;
constexpr Duration kMaxScanInterval = 1min;
constexpr int kIntervalToScanDurationRatio = 20;

void add_changes(const Run& run, auto& volumes) {
    for (const VolumeUsage& usage : run.footer.volumes) {
        volumes[usage.volume].changed_block_count += usage.block_count + usage.tombstone_block_count;
    }
}

Task<Result<std::vector<VolumeUsage>>> count_blocks(const JobContext& context, const RunList& runs,
                                                    std::span<const KeyRange> ranges) {
    RunMerger merger(context.reader, runs);
    std::vector<VolumeUsage> volumes;
    for (const KeyRange& keys : ranges) {
        for (merger.set_key_range(keys); !merger.is_finished(); co_await sleep_for(0ns)) {
            const Result<EntryList> entries = co_await merger.read_next_entries();
            CO_RETURN_IF_ERROR(entries.status());
            for (const MapEntry& entry : *entries) {
                if (!entry.is_tombstone()) count_volume_entry(entry, volumes);
            }
        }
    }
    co_return volumes;
}

}  // namespace

bool VolumeUsageTracker::VolumeCount::is_outdated() const {
    return changed_block_count >
           (usage.block_count <= kMaxSmallVolumeBlockCount ? 0 : kMaxChangedFraction * usage.block_count);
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
        if (count.usage.block_count > 0) usages.push_back(count.usage);
    }
    return usages;
}

Task<> VolumeUsageTracker::track_runs() {
    co_await manifest_.wait_until_loaded();
    needs_full_scan_ = std::ranges::any_of(*manifest_.get_runs(),
                                           [](const RunPointer& run) { return run->reference.format_version == 1; });
    adopt_base_run();
    scope_.spawn(scan_periodically());
    for (;;) {
        co_await manifest_.wait_for_commit();
        const RunList& runs = *manifest_.get_runs();
        if (!runs.empty() && runs.back()->reference.address != base_run_address_) adopt_base_run();
    }
}

// The oldest run shadows nothing, so its counts were exact when it was written.
void VolumeUsageTracker::adopt_base_run() {
    const RunList& runs = *manifest_.get_runs();
    if (runs.empty()) return;
    base_run_address_ = runs.back()->reference.address;
    std::map<VolumeId, VolumeCount> counts;
    for (const VolumeUsage& usage : runs.back()->footer.volumes) {
        counts[usage.volume].usage = {usage.volume, usage.block_count, usage.stored_bytes};
    }
    for (const RunPointer& run : runs) {
        if (run != runs.back() && run->is_upper()) add_changes(*run, counts);
    }
    for (const auto& [volume, count] : counts) {
        VolumeCount& known = volumes_.try_emplace(volume, count).first->second;
        if (count.changed_block_count < known.changed_block_count) known = count;
    }
}

Task<> VolumeUsageTracker::scan_periodically() {
    for (;;) {
        const Instant start_time = scope_.get_executor().get_time();
        co_await scan_outdated_volumes();
        const Duration duration = scope_.get_executor().get_time() - start_time;
        co_await sleep_for(std::clamp(kIntervalToScanDurationRatio * duration, kMinScanInterval, kMaxScanInterval));
    }
}

Task<> VolumeUsageTracker::scan_outdated_volumes() {
    std::map<VolumeId, uint64_t> changed_block_counts;
    std::vector<KeyRange> ranges;
    for (auto& [volume, count] : volumes_) {
        if (!count.is_outdated() && !needs_full_scan_) continue;
        changed_block_counts[volume] = std::exchange(count.changed_block_count, 0);
        ranges.push_back({make_block_key(volume, 0), make_block_key(volume + 1, 0)});
    }
    if (needs_full_scan_) ranges = {kAllKeys};
    if (ranges.empty()) co_return;
    const Result<std::vector<VolumeUsage>> usages =
        co_await jobs_.run_job([runs = manifest_.get_runs(), ranges](const JobContext& context) {
            return count_blocks(context, *runs, ranges);
        });
    // A merge may have replaced the runs and deleted their segments. Reads and merges report real damage.
    if (!usages.ok()) {
        for (const auto& [volume, count] : changed_block_counts) volumes_[volume].changed_block_count += count;
        co_return adopt_base_run();
    }
    needs_full_scan_ = false;
    for (const auto& [volume, count] : changed_block_counts) volumes_[volume].usage = {};
    for (const VolumeUsage& usage : *usages) volumes_[usage.volume].usage = usage;
    std::erase_if(volumes_, [](const auto& entry) {
        return entry.second.usage.block_count == 0 && entry.second.changed_block_count == 0;
    });
}

}  // namespace vdarray

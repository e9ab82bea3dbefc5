#include "store/family_usage_counter.h"

#include <algorithm>

namespace vdarray {

void FamilyUsageCounter::add_entries(std::span<const MapEntry> entries) {
    while (!entries.empty()) {
        const FamilyId family = get_block_family(entries.front().keys.begin);
        if (family != family_) start_family(family);
        const auto is_in_family = [family](const MapEntry& entry) {
            return get_block_family(entry.keys.begin) == family;
        };
        const size_t count = std::ranges::partition_point(entries.subspan(1), is_in_family) - entries.begin();
        if (usage_ != nullptr) visit_stacks(entries.first(count), [this](EntryStack stack) { add_stack(stack); });
        entries = entries.subspan(count);
    }
}

FamilyUsageMap FamilyUsageCounter::take_usages() {
    finish_family();
    return std::move(usages_);
}

void FamilyUsageCounter::start_family(FamilyId family) {
    finish_family();
    family_ = family;
    const uint64_t fingerprint = tree_.get_fingerprint(family);
    if (fingerprint == VersionTree::kPlainFingerprint) return;
    usage_ = &usages_.try_emplace(family, FamilyUsage{fingerprint}).first->second;
    datasets_ = tree_.get_family_datasets(family);
    counts_.assign(datasets_.get_count() + 1, {});
    for (uint32_t index = 0; index < datasets_.get_count(); ++index) {
        counts_[index + 1].preceding_head_count =
            counts_[index].preceding_head_count + tree_.get_datasets()[datasets_.begin + index].dataset.is_head();
    }
    for (uint32_t index = datasets_.get_count(); index-- > 0;) {
        uint32_t next_index = index + 1;
        while (next_index < datasets_.get_count() && get_volume(next_index) >= get_volume(index))
            next_index = counts_[next_index].next_older_index;
        counts_[index].next_older_index = next_index;
    }
}

uint32_t FamilyUsageCounter::find_oldest_dataset(DatasetRange datasets) const {
    uint32_t index = datasets.begin - datasets_.begin;
    while (counts_[index].next_older_index < datasets.end - datasets_.begin) index = counts_[index].next_older_index;
    return index;
}

void FamilyUsageCounter::add_stack(EntryStack stack) {
    resolver_.resolve_stack(stack);
    const std::span nodes = resolver_.get_nodes();
    is_seen_by_head_.assign(nodes.size(), false);
    oldest_datasets_.assign(nodes.size(), std::nullopt);
    for (const auto& [node_index, datasets] : resolver_.get_assignments()) {
        const MapEntry& entry = stack[nodes[node_index].entry_index];
        if (entry.is_tombstone()) continue;
        DatasetCounts& first = counts_[datasets.begin - datasets_.begin];
        DatasetCounts& end = counts_[datasets.end - datasets_.begin];
        ++first.block_count_change;
        --end.block_count_change;
        first.stored_bytes_change += entry.location.length;
        end.stored_bytes_change -= entry.location.length;
        if (nodes[node_index].dataset_count == 1) first.exclusive_bytes += entry.location.length;
        is_seen_by_head_[node_index] |= end.preceding_head_count > first.preceding_head_count;
        const uint32_t dataset_index = find_oldest_dataset(datasets);
        std::optional<uint32_t>& oldest_dataset = oldest_datasets_[node_index];
        if (!oldest_dataset || get_volume(dataset_index) < get_volume(*oldest_dataset)) oldest_dataset = dataset_index;
    }
    for (size_t index = 0; index < nodes.size(); ++index) {
        const uint32_t length = stack[nodes[index].entry_index].location.length;
        if (!is_seen_by_head_[index]) usage_->snapshot_bytes += length;
        if (oldest_datasets_[index]) counts_[*oldest_datasets_[index]].used_bytes += length;
    }
}

void FamilyUsageCounter::finish_family() {
    if (usage_ == nullptr) return;
    VolumeUsage seen;
    for (uint32_t index = 0; index < datasets_.get_count(); ++index) {
        const auto& [dataset, volume] = tree_.get_datasets()[datasets_.begin + index];
        seen.block_count += counts_[index].block_count_change;
        seen.stored_bytes += counts_[index].stored_bytes_change;
        if (counts_[index].used_bytes > 0)
            usage_->volumes.try_emplace(volume, VolumeUsage{volume}).first->second.used_bytes +=
                counts_[index].used_bytes;
        if (dataset.is_head() && seen.block_count > 0) {
            VolumeUsage& total = usage_->volumes.try_emplace(volume, VolumeUsage{volume}).first->second;
            total.block_count += seen.block_count;
            total.stored_bytes += seen.stored_bytes;
        } else if (counts_[index].exclusive_bytes > 0) {
            usage_->exclusive_bytes[dataset] += counts_[index].exclusive_bytes;
        }
    }
    usage_ = nullptr;
}

}  // namespace vdarray

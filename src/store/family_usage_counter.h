#pragma once

#include "store/stack_resolver.h"

namespace vdarray {

// Counts what the datasets of each family see. Skips the plain families, whose one dataset sees every entry.
class FamilyUsageCounter {
public:
    // Continues `usages`, which covers lower keys.
    explicit FamilyUsageCounter(const VersionTree& tree, FamilyUsageMap usages = {})
        : tree_(tree), resolver_(tree), usages_(std::move(usages)) {}

    // Takes whole stacks, in ascending order.
    void add_entries(std::span<const MapEntry> entries);
    FamilyUsageMap take_usages();

private:
    struct DatasetCounts {
        uint32_t preceding_head_count = 0;
        int64_t block_count_change = 0;  // From the previous dataset.
        int64_t stored_bytes_change = 0;
        uint64_t exclusive_bytes = 0;
        uint64_t used_bytes = 0;
        uint32_t next_older_index = 0;  // Of the next dataset whose volume has a lower id, or of the end.
    };

    void start_family(FamilyId family);
    VolumeId get_volume(uint32_t index) const { return tree_.get_datasets()[datasets_.begin + index].volume; }
    // Returns the index in `counts_` of a dataset of the oldest volume in `datasets`.
    uint32_t find_oldest_dataset(DatasetRange datasets) const;
    void add_stack(EntryStack stack);
    void finish_family();

    const VersionTree& tree_;
    StackResolver resolver_;
    FamilyUsageMap usages_;
    std::optional<FamilyId> family_;
    FamilyUsage* usage_ = nullptr;  // Of `family_`, unless it is plain.
    DatasetRange datasets_;
    std::vector<DatasetCounts> counts_;                     // For each of `datasets_`, and for its end.
    std::vector<uint8_t> is_seen_by_head_;                  // By node.
    std::vector<std::optional<uint32_t>> oldest_datasets_;  // By node.
};

}  // namespace vdarray

#pragma once

#include <map>

#include "io/async.h"
#include "store/store.h"
#include "store/version_tree.h"

namespace vdarray {

// The client reads of one shard that failed with kDataLoss. Each is repeated until it succeeds, which follows a repair,
// an overwrite or the removal of the dataset.
class FailedReads {
public:
    explicit FailedReads(Executor& executor) : retries_(executor) {}

    // `store` must outlive this object.
    void add_read(Store& store, VolumeDataset dataset, uint64_t offset, uint32_t length) {
        std::map<uint64_t, uint32_t>& ranges = entries_[dataset].ranges;
        const bool is_first = ranges.empty();
        if (ranges.size() < kMaxRangesPerDataset) ranges.emplace(offset, length);
        if (is_first) retries_.spawn(retry_reads(store, dataset));
    }

    ShardRedundancy add_datasets(ShardRedundancy redundancy, const VersionTree& tree) const {
        for (const auto& [dataset, entry] : entries_) {
            if (const OwnedDataset* owned = tree.find_dataset(dataset); dataset.is_head()) {
                redundancy.unreadable_volumes.push_back(owned != nullptr ? owned->volume : to_number(dataset.branch));
            } else if (redundancy.unreadable_snapshots.size() < ShardRedundancy::kMaxReportedSnapshotCount) {
                redundancy.unreadable_snapshots.push_back(dataset);
            }
        }
        return redundancy;
    }

    // True if no read of some listed dataset has started at or after `time` and failed.
    bool has_failure_before(Instant time) const {
        return std::ranges::any_of(entries_, [time](const auto& item) { return item.second.attempt_time < time; });
    }

private:
    struct Entry {
        std::map<uint64_t, uint32_t> ranges;    // Lengths by offset.
        Instant attempt_time = Instant::min();  // The start of the last retry that failed.
    };

    static constexpr size_t kMaxRangesPerDataset = 64;
    static constexpr Duration kRetryInterval = 2s;

    Task<> retry_reads(Store& store, VolumeDataset dataset) {
        for (Entry& entry = entries_[dataset]; !entry.ranges.empty();) {
            const auto [offset, length] = *entry.ranges.begin();
            const Instant start_time = retries_.get_executor().get_time();
            if (absl::IsDataLoss((co_await store.read(dataset, offset, length)).status())) {
                entry.attempt_time = start_time;
                co_await sleep_for(kRetryInterval);
            } else {
                entry.ranges.erase(offset);
            }
        }
        entries_.erase(dataset);
    }

    std::map<VolumeDataset, Entry> entries_;
    TaskScope retries_;
};

}  // namespace vdarray

#pragma once

#include <map>

#include "io/async.h"
#include "store/store.h"

namespace vdarray {

// The client reads of one shard that failed with kDataLoss. Each is repeated until it succeeds, which follows a repair,
// an overwrite or the deletion of the volume.
class FailedReads {
public:
    explicit FailedReads(Executor& executor) : retries_(executor) {}

    // `store` must outlive this object.
    void add_read(Store& store, VolumeId volume, uint64_t offset, uint32_t length) {
        std::map<uint64_t, uint32_t>& ranges = ranges_[volume];
        const bool is_first = ranges.empty();
        if (ranges.size() < kMaxRangesPerVolume) ranges.emplace(offset, length);
        if (is_first) retries_.spawn(retry_reads(store, volume));
    }

    ShardRedundancy add_volumes(ShardRedundancy redundancy) const {
        for (const auto& [volume, ranges] : ranges_) redundancy.unreadable_volumes.push_back(volume);
        return redundancy;
    }

private:
    static constexpr size_t kMaxRangesPerVolume = 64;
    static constexpr Duration kRetryInterval = 2s;

    Task<> retry_reads(Store& store, VolumeId volume) {
        for (std::map<uint64_t, uint32_t>& ranges = ranges_[volume]; !ranges.empty();) {
            const auto [offset, length] = *ranges.begin();
            while (!(co_await store.read(volume, offset, length)).ok()) co_await sleep_for(kRetryInterval);
            ranges.erase(offset);
        }
        ranges_.erase(volume);
    }

    std::map<VolumeId, std::map<uint64_t, uint32_t>> ranges_;  // Lengths by offset.
    TaskScope retries_;
};

}  // namespace vdarray

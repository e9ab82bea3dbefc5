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
        std::map<uint64_t, uint32_t>& ranges = volumes_[volume].ranges;
        const bool is_first = ranges.empty();
        if (ranges.size() < kMaxRangesPerVolume) ranges.emplace(offset, length);
        if (is_first) retries_.spawn(retry_reads(store, volume));
    }

    ShardRedundancy add_volumes(ShardRedundancy redundancy) const {
        for (const auto& [volume, entry] : volumes_) redundancy.unreadable_volumes.push_back(volume);
        return redundancy;
    }

    // True if no read of some listed volume has started at or after `time` and failed.
    bool has_failure_before(Instant time) const {
        return std::ranges::any_of(volumes_, [time](const auto& item) { return item.second.attempt_time < time; });
    }

private:
    struct Entry {
        std::map<uint64_t, uint32_t> ranges;    // Lengths by offset.
        Instant attempt_time = Instant::min();  // The start of the last retry that failed.
    };

    static constexpr size_t kMaxRangesPerVolume = 64;
    static constexpr Duration kRetryInterval = 2s;

    Task<> retry_reads(Store& store, VolumeId volume) {
        for (Entry& entry = volumes_[volume]; !entry.ranges.empty();) {
            const auto [offset, length] = *entry.ranges.begin();
            const Instant start_time = retries_.get_executor().get_time();
            if ((co_await store.read(volume, offset, length)).ok()) {
                entry.ranges.erase(offset);
            } else {
                entry.attempt_time = start_time;
                co_await sleep_for(kRetryInterval);
            }
        }
        volumes_.erase(volume);
    }

    std::map<VolumeId, Entry> volumes_;
    TaskScope retries_;
};

}  // namespace vdarray

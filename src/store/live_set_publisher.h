#pragma once

#include "store/segment_deleter.h"

namespace vdarray {

// Sends the segments of the committed manifest to the drives, from a background thread, and derives the shard's
// redundancy from their replies.
class LiveSetPublisher {
public:
    // What the worker and the background thread exchange.
    struct SharedState;

    LiveSetPublisher(const StoreOptions& options, JobRunner& jobs, Manifest& manifest, SegmentDeleter& deleter);

    ShardRedundancy get_redundancy() const;

private:
    Task<> follow_commits(uint32_t shard_count);
    Task<> run_job(uint32_t shard_count);
    Task<> request_sweeps(SegmentDeleter& deleter);

    const ShardId shard_;
    JobRunner& jobs_;
    Manifest& manifest_;
    std::shared_ptr<SharedState> shared_;
    TaskScope scope_;
};

}  // namespace vdarray

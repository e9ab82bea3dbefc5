#pragma once

#include "store/segment_deleter.h"

namespace vdarray {

// Sends the segments of the latest checkpoint to the drives, from a background thread, and derives the shard's
// redundancy from their replies.
class LiveSetPublisher {
public:
    // What the worker and the background thread exchange.
    struct SharedState;

    LiveSetPublisher(const StoreOptions& options, JobRunner& jobs, Manifest& manifest, SegmentDeleter& deleter);

    void set_version_tree(std::shared_ptr<const VersionTree> tree);
    ShardRedundancy get_redundancy() const;

private:
    Task<> follow_commits(uint32_t shard_count);
    Task<> run_job(uint32_t shard_count);
    Task<> request_publications(SegmentDeleter& deleter);
    Task<> request_sweeps(SegmentDeleter& deleter);

    const size_t thread_index_;
    JobRunner& jobs_;
    Manifest& manifest_;
    std::shared_ptr<SharedState> shared_;
    TaskScope scope_;
};

}  // namespace vdarray

// The redundancy of flushed data, summed over the drives and shards.
#pragma once

#include "admin/json.h"
#include "controller/array_status.h"

namespace vdarray {

struct RedundancySummary {
    uint64_t absent_object_count = 0;
    uint64_t absent_root_copy_count = 0;
    uint64_t lost_strip_count = 0;
    uint64_t incomplete_segment_count = 0;
    uint64_t unreadable_segment_count = 0;
    bool has_unreadable_data = false;
    std::vector<std::string> unreadable_volumes;  // And snapshots.
    std::vector<std::string> degraded_volumes;    // Their shard has a strip that lacks a copy.
    bool has_verified_drive = false;
    std::vector<std::string> wrong_bucket_nodes;
    std::vector<std::string> unverified_bucket_nodes;
};

RedundancySummary summarize_redundancy(const Config& config, const ArrayStatus& status);

// Fails unless every shard has compared its segments with the local disks, and those suffice to rebuild each segment.
Status check_local_disks_suffice(const ArrayStatus& status);

// The `redundancy` member of the status.
Json describe_redundancy(const Config& config, const ArrayStatus& status);
// The progress or result of the verification `id`.
Json describe_verification(const Config& config, const ArrayStatus& status, uint64_t id);

}  // namespace vdarray

#pragma once

#include "store/manifest.h"

namespace vdarray {

// Keeps the flushed size of each volume of a shard current. Flush cannot tell new blocks from overwritten ones, so the
// counts come from the last collection pass, or from a scan of the volume's part of the map if it has changed since.
class VolumeUsageTracker {
public:
    VolumeUsageTracker(const StoreOptions& options, JobRunner& jobs, Manifest& manifest);

    std::vector<VolumeUsage> get_usages() const;

private:
    struct VolumeCount {
        bool is_outdated() const;

        VolumeUsage usage;
        uint64_t changed_block_count = 0;  // Flushed or discarded since `usage` was counted.
    };

    void adopt_base_run();
    Task<> track_runs();
    Task<> scan_periodically();
    Task<> scan_outdated_volumes();

    JobRunner& jobs_;
    Manifest& manifest_;
    std::map<VolumeId, VolumeCount> volumes_;
    std::optional<ChunkAddress> base_run_address_;
    bool needs_full_scan_ = false;  // A run of format version 1 does not list its volumes.
    TaskScope scope_;
};

}  // namespace vdarray

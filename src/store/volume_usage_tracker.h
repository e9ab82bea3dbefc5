#pragma once

#include <set>

#include "store/manifest.h"

namespace vdarray {

// Keeps the flushed size of each volume of a shard current. Flush cannot tell new blocks from overwritten ones, so the
// counts come from the last collection pass, or from a scan of the volume's part of the map if it has changed since.
// A family is counted as a whole, and again whenever its datasets change.
class VolumeUsageTracker {
public:
    VolumeUsageTracker(const StoreOptions& options, JobRunner& jobs, Manifest& manifest);

    std::vector<VolumeUsage> get_usages() const;
    std::vector<SnapshotUsage> get_snapshot_usages() const;
    uint64_t get_snapshot_bytes() const;
    // False until the first scan has applied the upper runs to the counts of the base run.
    bool has_scanned() const { return has_scanned_; }
    // What the scans have found that the next pass frees, because its datasets are removed.
    uint64_t get_released_bytes() const;
    // Adds all that flushed discards and drops, `unflushed_drops` and unscanned removals can free. Gives nullopt until
    // the base run is loaded.
    std::optional<uint64_t> estimate_max_released_bytes(const std::set<FamilyId>& unflushed_drops,
                                                        bool should_count_discards) const;
    // `is_purge_awaited` is true while the pool is full and writes wait for a purge.
    void set_pool_space(const PoolSpace& pool, bool is_purge_awaited);
    // Call before `tree` replaces the version tree of the jobs.
    void record_dataset_removals(const VersionTree& tree);

private:
    struct VolumeCount {
        bool is_outdated(uint64_t fingerprint, bool is_dataset_scan_due, bool is_full) const;
        bool is_empty() const { return usage.block_count + changed_block_count + released_bytes == 0 && !needs_scan; }

        VolumeUsage usage;  // Of all versions.
        FamilyUsage family;
        uint64_t changed_block_count = 0;    // Flushed or discarded since `usage` was counted.
        bool needs_scan = false;             // Although `usage` may be current.
        bool have_datasets_changed = false;  // Since the base run was written.
        uint64_t released_bytes = 0;
        bool is_release_unknown = false;  // It may have lost a dataset since the base run, and no scan has followed.
    };

    bool has_full_volume(FamilyId family, const VolumeCount& count) const;
    bool is_base_run_adopted() const;
    void adopt_base_run();
    Task<> track_runs();
    Task<> scan_periodically();
    Task<> scan_outdated_volumes(bool is_dataset_scan_due);

    JobRunner& jobs_;
    Manifest& manifest_;
    std::map<FamilyId, VolumeCount> volumes_;  // By family.
    std::optional<ChunkAddress> base_run_address_;
    bool needs_full_scan_ = false;  // A run of format version 1 does not list its volumes.
    bool has_scanned_ = false;
    bool is_pool_nearly_full_ = false;
    bool has_unscanned_removal_ = false;
    size_t removal_scan_count_ = 0;  // The scans that removals have required since writes began to wait for a purge.
    std::vector<VolumeId> full_volumes_;  // See PoolSpace.
    TaskScope scope_;
};

}  // namespace vdarray

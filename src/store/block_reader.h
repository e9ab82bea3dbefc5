#pragma once

#include "store/block_fetch.h"
#include "store/block_map.h"
#include "store/log_replay.h"
#include "store/manifest.h"

namespace vdarray {

// The read path. Each attempt takes the write buffer and the list of runs in one step, which makes it atomic.
class BlockReader {
public:
    BlockReader(const StoreOptions& options, JobRunner& jobs, WriteBuffer& buffer, LogReplay& replay,
                Manifest& manifest);
    ~BlockReader() { jobs_.dispose_value(std::move(map_)); }

    // Fills the missing sectors of `images`, which are parallel to `keys`, as of `last_sequence`, after which no record
    // is in the manifest yet. An image stays unchanged if it is unreadable, or if the task is cancelled first.
    Task<> read_blocks(std::span<const BlockKey> keys, Sequence last_sequence, std::span<BlockImage> images);
    // See the methods of Store.
    Task<Result<Buffer>> read_range(VolumeRange range, TrafficClass traffic_class);
    // Without `base_dataset`, compares with an empty volume, which gives the allocation.
    Task<Result<std::vector<AllocationExtent>>> get_changes(VolumeRange range,
                                                            std::optional<VolumeDataset> base_dataset);
    void set_map_cache_size(size_t size);
    void forget_restore_sources() { chunk_reader_.shard.lineage.source_ids = {}; }

private:
    bool is_dataset_removed(VolumeDataset dataset) const {
        return jobs_.get_version_tree()->is_dataset_removed(dataset);
    }
    // Appends the blocks that `range` overlaps to `fetch`, as of `last_sequence`. Only `sectors` are needed.
    Task<Status> plan_fetch(VolumeRange range, Sequence last_sequence, BlockFetch& fetch,
                            SectorMask sectors = kAllSectors);
    Task<Status> plan_blocks(std::span<const BlockKey> keys, Sequence last_sequence, std::span<const BlockImage> images,
                             BlockFetch& fetch);
    // Reads the incomplete chunk that `lookup` has found, and as many older chunks as `image` needs.
    Task<Status> fill_from_incomplete_block(const RunList& runs, const VersionFilter& filter, BlockKey key,
                                            BlockLookup lookup, BlockImage& image);
    Task<Result<Buffer>> try_read_range(VolumeRange range, TrafficClass traffic_class);
    Task<Result<Buffer>> fetch_range_in_background(BlockFetch fetch, VolumeRange range) const;
    Task<Result<BlockFetch::Images>> try_read_blocks(std::span<const BlockKey> keys, Sequence last_sequence,
                                                     std::span<const BlockImage> images);
    Task<Result<std::vector<AllocationExtent>>> compare_datasets(VolumeRange range,
                                                                 std::span<const VersionFilter> filters);
    // `filters` are of the family of `range`. Returns at least the entries that they see.
    Task<Result<MapScan>> scan_entries(KeyRange range, std::span<const VersionFilter> filters);
    // Returns false if the manifest is unreadable.
    Task<bool> try_open_manifest();
    // Returns true if `error` is transient, or may have been caused by a merge after `merge_count`.
    Task<bool> is_retryable(Status error, uint64_t merge_count, int& not_found_count);

    StoreLog& log_;
    BlockCipher& cipher_;
    JobRunner& jobs_;
    const std::span<const BackgroundThread> bulk_read_threads_;
    WriteBuffer& buffer_;
    LogReplay& replay_;
    Manifest& manifest_;
    ChunkReader chunk_reader_;
    BlockMap map_;
    bool has_logged_error_ = false;
};

}  // namespace vdarray

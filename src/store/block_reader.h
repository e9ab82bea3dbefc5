#pragma once

#include <absl/container/inlined_vector.h>

#include "store/block_map.h"
#include "store/log_replay.h"
#include "store/manifest.h"

namespace vdarray {

// The read path. Each attempt takes the write buffer and the list of runs in one step, which makes it a snapshot.
class BlockReader {
public:
    using BlockImages = absl::InlinedVector<BlockImage, 1>;

    BlockReader(const StoreOptions& options, const StoreMetrics& metrics, WriteBuffer& buffer, LogReplay& replay,
                Manifest& manifest);

    // Returns the blocks that `range` overlaps, as of `last_sequence`, the end of a memtable that is not yet in the
    // manifest. Sectors of `range` that no source can provide are left missing.
    Task<BlockImages> read_blocks(VolumeRange range, Sequence last_sequence);
    // See Store::read and Store::get_allocation.
    Task<Result<Buffer>> read_range(VolumeRange range);
    Task<Result<std::vector<AllocationExtent>>> get_allocation(VolumeRange range);
    void set_map_cache_size(size_t size);
    void forget_restore_sources() { chunk_reader_.shard.lineage.source_ids = {}; }

private:
    Task<Status> fill_from_segments(const RunList& runs, BlockKey first_key, std::span<BlockImage> images);
    // Continues below the newest chunk of `key`, which lacks sectors that `image` needs.
    Task<Status> fill_from_older_chunks(std::span<const RunPointer> runs, BlockKey key, BlockImage& image);
    Task<Result<MapScan>> scan_snapshot(KeyRange range);
    // Returns false if the manifest is unreadable.
    Task<bool> try_open_manifest();
    // Returns true if `error` is transient, or may have been caused by a merge after `merge_count`.
    Task<bool> is_retryable(Status error, uint64_t merge_count, int& not_found_count);

    StoreLog& log_;
    const StoreMetrics& metrics_;
    WriteBuffer& buffer_;
    LogReplay& replay_;
    Manifest& manifest_;
    ChunkReader chunk_reader_;
    BlockMap map_;
    bool has_logged_error_ = false;
};

}  // namespace vdarray

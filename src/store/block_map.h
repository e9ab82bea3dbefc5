// Queries of the block map on the shard's worker, through a bounded cache.
#pragma once

#include <deque>

#include "store/run.h"
#include "store/store_metrics.h"
#include "store/version_tree.h"

namespace vdarray {

struct EntryPosition {
    // The entries that one dataset sees are ordered by descending version, and then from the newest run to the oldest.
    bool is_newer_than(const EntryPosition& other) const {
        return version != other.version ? version > other.version : run_index < other.run_index;
    }

    BlockVersion version = 0;
    size_t run_index = 0;
};

struct BlockLookup {
    bool is_within_bound(EntryPosition entry) const { return !bound || bound->is_newer_than(entry); }

    bool is_pending = true;
    std::optional<EntryPosition> bound;     // Only older entries are searched.
    std::optional<EntryPosition> position;  // Of the newest visible entry so far.
    std::optional<ChunkAddress> address;    // Absent for a block that reads as zeros.
};

// The entries of a prefix of a requested range.
struct MapScan {
    EntryList entries;
    BlockKey end = 0;
};

class BlockMap {
public:
    BlockMap(const ChunkReader& reader, size_t cache_size, const StoreMetrics& metrics);

    // Resolves the pending ones of `lookups`, which are of the keys from `first_key` on. Suspends only on a cache miss.
    Task<Status> find_blocks(const RunList& runs, const VersionFilter& filter, BlockKey first_key,
                             std::span<BlockLookup> lookups);
    // Covers a non-empty prefix of `range`, which is of one family, and reads one page or stack of each run. Locations
    // are not usable.
    Task<Result<MapScan>> scan_entries(const RunList& runs, KeyRange range);
    // Each call evicts a bounded number of items, so that an idle shard shrinks over several calls.
    void set_cache_size(const RunList& runs, size_t size);

private:
    // Identifies one cached partition or page.
    struct CacheItem {
        std::weak_ptr<const Run> run;
        uint32_t partition_index = 0;
        uint32_t page_index = 0;
        size_t size = 0;
    };
    // Items are evicted in the order of insertion, so that a hit writes no memory.
    struct CacheQueue {
        void push_item(CacheItem item);
        CacheItem pop_item();

        std::deque<CacheItem> items;
        size_t size = 0;
    };

    Task<Result<std::shared_ptr<Partition>>> get_partition(const RunPointer& run, size_t index);
    Task<Result<Buffer>> get_page(const RunPointer& run, size_t partition_index, const Partition& partition,
                                  size_t page_index);
    Task<Result<MapScan>> scan_run(const RunPointer& run, KeyRange range);
    void evict_items(std::span<const RunPointer> runs, size_t max_count);

    const ChunkReader& reader_;
    size_t cache_size_;
    const StoreMetrics& metrics_;
    CacheQueue partitions_;
    CacheQueue pages_;
    bool may_exceed_capacity_ = false;
};

}  // namespace vdarray

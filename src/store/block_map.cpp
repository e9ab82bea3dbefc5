#include "store/block_map.h"

#include "common/mutation.h"
#include "store/map_page.h"

namespace vdarray {
namespace {

// A partition serves 32 times the keys of a page, so pages are evicted first, down to this fraction of the cache.
constexpr size_t kMinPageShareDivisor = 8;
constexpr size_t kItemOverhead = 128;  // Bookkeeping and allocator rounding.
constexpr size_t kMaxEvictionsPerQuery = 64;
constexpr size_t kMaxEvictionsPerResize = 512;

// The search of one run for the highest version of a block that a dataset sees.
struct StackSearch {
    void search_page(const MapPage& page, BlockKey key, const VersionFilter& filter) {
        for (size_t row = page.find_first_row(key); row < page.get_row_count() && page.get_key(row) == key; ++row) {
            has_rows = true;
            if (const BlockVersion version = page.get_version(row);
                filter.is_visible(version) && lookup.is_within_bound({version, run_index})) {
                entry = {.location = page.get_location(row), .version = version};
                return;
            }
        }
    }

    const BlockLookup& lookup;
    size_t run_index = 0;
    bool has_rows = false;
    std::optional<MapEntry> entry;
};

// The partition and page of one run that a search of ascending keys has reached. The cache can evict them while the
// search is suspended, so they are pinned first.
struct LookupCursor {
    // Returns false if `key` is below the first partition. Leaves `partition` null if it is not cached.
    bool seek_partition(const Run& run, BlockKey key) {
        if (key < partition_end) return partition_index.has_value();
        const std::vector<IndexEntry>& index = run.footer.partitions;
        const size_t count = count_index_entries_up_to(index, key);
        partition_end = count < index.size() ? index[count].first_key : kAllKeys.end;
        if (count == 0) return false;
        partition_index = count - 1;
        partition = run.cached_partitions[count - 1].get();
        pinned_partition.reset();
        page.reset();
        return true;
    }
    // If this returns false, the caller must set `page`.
    bool seek_cached_page(size_t index) {
        if (std::exchange(page_index, index) == index && page) return true;
        const Buffer* bytes = partition->find_cached_page(index);
        if (bytes != nullptr) page.emplace(*bytes);
        return bytes != nullptr;
    }

    BlockKey partition_end = 0;
    std::optional<size_t> partition_index;
    const Partition* partition = nullptr;
    size_t page_index = 0;
    std::optional<MapPage> page;
    std::shared_ptr<Partition> pinned_partition;
    Buffer pinned_page;
};

void update_lookup(BlockLookup& lookup, const MapEntry& entry, const RunFooter& footer, size_t run_index) {
    lookup.is_pending = footer.has_superseded_versions && is_rule_enabled(Rule::kFindNewerVersionInBase);
    const EntryPosition position{entry.version, run_index};
    if (lookup.position && lookup.position->is_newer_than(position)) return;
    lookup.position = position;
    lookup.address = entry.is_tombstone() ? std::nullopt : std::optional(footer.get_address(entry.location));
}

}  // namespace

BlockMap::BlockMap(const ChunkReader& reader, size_t cache_size, const StoreMetrics& metrics)
    : reader_(reader), cache_size_(cache_size), metrics_(metrics) {}

// Each run is searched for all keys at once, as they mostly share its partition and page.
Task<Status> BlockMap::find_blocks(const RunList& runs, const VersionFilter& filter, BlockKey first_key,
                                   std::span<BlockLookup> lookups) {
    evict_items(runs, kMaxEvictionsPerQuery);
    size_t pending_count = std::ranges::count(lookups, true, &BlockLookup::is_pending);
    for (const RunPointer& run : runs) {
        if (pending_count == 0) break;
        if (run->is_partial()) continue;
        CO_RETURN_IF_ERROR(run->check_loaded());
        const size_t run_index = &run - runs.data();
        LookupCursor cursor;
        for (size_t index = 0; index < lookups.size(); ++index) {
            BlockLookup& lookup = lookups[index];
            const BlockKey key = first_key + index;
            if (!lookup.is_pending || !cursor.seek_partition(*run, key)) continue;
            if (cursor.partition == nullptr) {
                Result<std::shared_ptr<Partition>> partition = co_await get_partition(run, *cursor.partition_index);
                CO_RETURN_IF_ERROR(partition.status());
                cursor.pinned_partition = *std::move(partition);
                cursor.partition = cursor.pinned_partition.get();
            }
            const Partition& partition = *cursor.partition;
            const KeyRange* tombstone = partition.find_tombstone(key);
            const BlockKey row_key = tombstone != nullptr ? tombstone->begin : key;
            const bool may_have_rows = partition.filter.may_contain(BloomFilter::Probe(row_key));
            const Partition::PageRange pages = may_have_rows ? partition.find_pages(row_key) : Partition::PageRange();
            StackSearch search{lookup, run_index};
            for (size_t page_index = pages.begin; page_index < pages.end && !search.entry; ++page_index) {
                if (!cursor.seek_cached_page(page_index)) {
                    if (!cursor.pinned_partition)
                        cursor.pinned_partition = run->cached_partitions[*cursor.partition_index];
                    Result<Buffer> page = co_await get_page(run, *cursor.partition_index, partition, page_index);
                    CO_RETURN_IF_ERROR(page.status());
                    cursor.page.emplace(cursor.pinned_page = *std::move(page));
                }
                search.search_page(*cursor.page, row_key, filter);
            }
            if (tombstone != nullptr && !search.has_rows && lookup.is_within_bound({0, run_index}))
                search.entry.emplace();
            if (!search.entry) continue;
            update_lookup(lookup, *search.entry, run->footer, run_index);
            pending_count -= !lookup.is_pending;
        }
    }
    if (pending_count > 0 && is_map_lost(reader_.shard, first_key)) {
        co_return make_error(StatusCode::kDataLoss, "{} map entries from block key={} on were missing at a restore",
                             pending_count, first_key);
    }
    co_return Status();
}

Task<Result<MapScan>> BlockMap::scan_entries(const RunList& runs, KeyRange range) {
    evict_items(runs, kMaxEvictionsPerQuery);
    std::vector<EntryList> lists;
    for (const RunPointer& run : runs) {
        if (run->is_partial()) continue;
        CO_RETURN_IF_ERROR(run->check_loaded());
        Result<MapScan> scan = co_await scan_run(run, range);
        CO_RETURN_IF_ERROR(scan.status());
        range.end = scan->end;
        lists.push_back(std::move(scan->entries));
        if (find_volume_usage(run->footer.volumes, get_block_family(range.begin)).is_dropped) break;
    }
    for (EntryList& list : lists) list = clip_entries(list, range);
    co_return MapScan{overlay_entries(std::move(lists)), range.end};
}

Task<Result<MapScan>> BlockMap::scan_run(const RunPointer& run, KeyRange range) {
    // Returns the number of entries up to range.begin, and ends `range` where the next one starts.
    const auto narrow_range = [&range](std::span<const IndexEntry> index) {
        const size_t count = count_index_entries_up_to(index, range.begin);
        if (count < index.size()) range.end = std::min(range.end, index[count].first_key);
        return count;
    };
    const size_t partition_count = narrow_range(run->footer.partitions);
    if (partition_count == 0) co_return MapScan{.end = range.end};
    const Result<std::shared_ptr<Partition>> partition = co_await get_partition(run, partition_count - 1);
    CO_RETURN_IF_ERROR(partition.status());
    narrow_range((*partition)->pages);
    EntryList rows;
    const Partition::PageRange pages = (*partition)->find_pages(range.begin);
    for (size_t page_index = pages.begin; page_index < pages.end; ++page_index) {
        const Result<Buffer> page = co_await get_page(run, partition_count - 1, **partition, page_index);
        CO_RETURN_IF_ERROR(page.status());
        MapPage(*page).append_entries(rows);
    }
    co_return MapScan{(*partition)->add_tombstones(std::move(rows)), range.end};
}

Task<Result<std::shared_ptr<Partition>>> BlockMap::get_partition(const RunPointer& run, size_t index) {
    std::shared_ptr<Partition>& cached = run->cached_partitions[index];
    if (cached) co_return cached;
    metrics_.map_reads.Increment();
    const Result<PartitionList> loaded = co_await load_partitions(reader_, *run, index, 1);
    CO_RETURN_IF_ERROR(loaded.status());
    if (!cached) {
        cached = loaded->front();
        partitions_.push_item({run, static_cast<uint32_t>(index), 0, cached->get_memory_size() + kItemOverhead});
        may_exceed_capacity_ = true;
    }
    co_return cached;
}

Task<Result<Buffer>> BlockMap::get_page(const RunPointer& run, size_t partition_index, const Partition& partition,
                                        size_t page_index) {
    if (const Buffer* page = partition.find_cached_page(page_index)) co_return *page;
    metrics_.map_reads.Increment();
    const IndexEntry entry = partition.pages[page_index];
    const Result<std::vector<Chunk>> chunks = co_await load_pages(reader_, *run, {&entry, 1});
    CO_RETURN_IF_ERROR(chunks.status());
    // A copy, because the chunk may be a slice of a much larger buffer.
    const Buffer page = Buffer::copy_from(chunks->front().bytes);
    Partition* cached = run->cached_partitions[partition_index].get();
    if (cached != nullptr && cached->find_cached_page(page_index) == nullptr) {
        cached->cached_pages.push_back({page_index, page});
        pages_.push_item({run, static_cast<uint32_t>(partition_index), static_cast<uint32_t>(page_index),
                          page.size() + kItemOverhead});
        may_exceed_capacity_ = true;
    }
    co_return page;
}

void BlockMap::set_cache_size(const RunList& runs, size_t size) {
    may_exceed_capacity_ |= size < std::exchange(cache_size_, size);
    evict_items(runs, kMaxEvictionsPerResize);
}

void BlockMap::evict_items(std::span<const RunPointer> runs, size_t max_count) {
    if (!may_exceed_capacity_) return;
    size_t resident_bytes = 0;
    for (const RunPointer& run : runs) resident_bytes += run->resident_bytes;
    const size_t capacity = cache_size_ - std::min(resident_bytes, cache_size_ / 2);
    for (size_t count = 0; count < max_count; ++count) {
        may_exceed_capacity_ = partitions_.size + pages_.size > capacity;
        if (!may_exceed_capacity_) return;
        const bool is_page = pages_.size > capacity / kMinPageShareDivisor;
        const CacheItem item = is_page ? pages_.pop_item() : partitions_.pop_item();
        const RunPointer run = item.run.lock();
        if (!run || run->cached_partitions.empty()) continue;  // See Manifest::dispose_retired_runs.
        std::shared_ptr<Partition>& partition = run->cached_partitions[item.partition_index];
        if (!is_page) {
            partition.reset();
        } else if (partition) {
            std::erase_if(partition->cached_pages, [&](const auto& page) { return page.index == item.page_index; });
        }
    }
}

void BlockMap::CacheQueue::push_item(CacheItem item) {
    size += item.size;
    items.push_back(std::move(item));
}

BlockMap::CacheItem BlockMap::CacheQueue::pop_item() {
    CacheItem item = std::move(items.front());
    items.pop_front();
    size -= item.size;
    return item;
}

}  // namespace vdarray

#include "store/block_map.h"

#include "store/map_page.h"

namespace vdarray {
namespace {

// A partition serves 32 times the keys of a page, so pages are evicted first, down to this fraction of the cache.
constexpr size_t kMinPageShareDivisor = 8;
constexpr size_t kItemOverhead = 128;  // Bookkeeping and allocator rounding.
constexpr size_t kMaxEvictionsPerQuery = 64;
constexpr size_t kMaxEvictionsPerResize = 512;

}  // namespace

BlockMap::BlockMap(const ChunkReader& reader, size_t cache_size, const StoreMetrics& metrics)
    : reader_(reader), cache_size_(cache_size), metrics_(metrics) {}

Task<Result<std::optional<FoundBlock>>> BlockMap::find_block(std::span<const RunPointer> runs, BlockKey key) {
    evict_items(runs, kMaxEvictionsPerQuery);
    const BloomFilter::Probe probe(key);
    for (const RunPointer& run : runs) {
        if (run->is_partial()) continue;
        const size_t partition_count = count_index_entries_up_to(run->footer.partitions, key);
        if (partition_count == 0) {
            CO_RETURN_IF_ERROR(run->check_loaded());
            continue;
        }
        const size_t partition_index = partition_count - 1;
        Result<std::shared_ptr<Partition>> loaded_partition = nullptr;
        const Partition* partition = run->cached_partitions[partition_index].get();
        if (partition == nullptr) {
            loaded_partition = co_await get_partition(run, partition_index);
            CO_RETURN_IF_ERROR(loaded_partition.status());
            partition = loaded_partition->get();
        }
        if (partition->is_in_tombstone(key)) co_return std::nullopt;
        if (!partition->filter.may_contain(probe)) continue;
        const size_t page_count = count_index_entries_up_to(partition->pages, key);
        if (page_count == 0) continue;
        Result<Buffer> loaded_page = Buffer();
        const Buffer* page = partition->find_cached_page(page_count - 1);
        if (page == nullptr) {
            loaded_page = co_await get_page(run, partition_index, *partition, page_count - 1);
            CO_RETURN_IF_ERROR(loaded_page.status());
            page = &*loaded_page;
        }
        if (const auto location = MapPage(*page).find_block(key)) {
            co_return FoundBlock{run->footer.get_address(*location), static_cast<size_t>(&run - runs.data())};
        }
    }
    if (is_map_lost(reader_.shard, key)) {
        co_return make_error(StatusCode::kDataLoss, "the map entry of block key={} was missing at a restore", key);
    }
    co_return std::nullopt;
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
    std::vector<EntryList> lists{(*partition)->get_tombstone_entries()};
    if (const size_t page_count = narrow_range((*partition)->pages); page_count > 0) {
        const Result<Buffer> page = co_await get_page(run, partition_count - 1, **partition, page_count - 1);
        CO_RETURN_IF_ERROR(page.status());
        MapPage(*page).append_entries(lists.emplace_back());
    }
    co_return MapScan{overlay_entries(std::move(lists)), range.end};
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

// `partition` can be evicted during the read, so it is used only before it.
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
        if (!run) continue;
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

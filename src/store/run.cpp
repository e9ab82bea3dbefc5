#include "store/run.h"

#include <algorithm>

#include "common/codec.h"

namespace vdarray {
namespace {

Task<Result<Bytes>> read_concatenated_chunks(const ChunkReader& reader, std::span<const ChunkAddress> addresses) {
    std::vector<ChunkIdentity> identities;
    for (const ChunkAddress& address : addresses) identities.push_back({.address = address});
    const Result<std::vector<Chunk>> chunks = co_await reader.read_chunks(std::move(identities));
    CO_RETURN_IF_ERROR(chunks.status());
    Bytes bytes;
    for (const Chunk& chunk : *chunks) bytes.insert(bytes.end(), chunk.bytes.begin(), chunk.bytes.end());
    co_return bytes;
}

}  // namespace

size_t count_index_entries_up_to(std::span<const IndexEntry> index, BlockKey key) {
    return std::ranges::upper_bound(index, key, {}, &IndexEntry::first_key) - index.begin();
}

bool Partition::is_in_tombstone(BlockKey key) const {
    const auto tombstone = std::ranges::upper_bound(tombstones, key, {}, &KeyRange::end);
    return tombstone != tombstones.end() && tombstone->begin <= key;
}

EntryList Partition::get_tombstone_entries() const {
    EntryList entries;
    for (const KeyRange& keys : tombstones) entries.push_back({.keys = keys});
    return entries;
}

const Buffer* Partition::find_cached_page(size_t index) const {
    if (index < cached_pages.size() && cached_pages[index].index == index) return &cached_pages[index].bytes;
    const auto page = std::ranges::find(cached_pages, index, &CachedPage::index);
    return page == cached_pages.end() ? nullptr : &page->bytes;
}

size_t Partition::get_memory_size() const {
    return sizeof(Partition) + std::span(filter.words).size_bytes() + std::span(tombstones).size_bytes() +
           std::span(pages).size_bytes();
}

ChunkLocation RunFooter::register_chunk(const ChunkAddress& address) {
    if (segments.empty() || segments.back().id != address.segment) segments.push_back({.id = address.segment});
    uint32_t& stored_bytes = segments.back().stored_bytes;
    stored_bytes = std::max<uint32_t>(stored_bytes, kDataStripCount * address.get_end_offset());
    return {static_cast<uint32_t>(segments.size() - 1), address.offset, address.length, address.strip_index};
}

Run::Run(RunReference reference, RunFooter stored_footer, std::span<const ChunkAddress> footer_chunks)
    : reference(reference), footer(std::move(stored_footer)), cached_partitions(footer.partitions.size()) {
    for (const ChunkAddress& address : footer_chunks) {
        footer.register_chunk(address);
        footer.segments.back().live_bytes += address.length + kChunkTrailerSize;
    }
    for (const SegmentUsage& segment : footer.segments) {
        usage.stored_bytes += segment.stored_bytes;
        usage.live_bytes += segment.live_bytes;
    }
}

Task<Result<RunPointer>> load_run(const ChunkReader& reader, RunReference reference) {
    std::vector<ChunkAddress> footer_chunks{reference.address};
    Result<Bytes> bytes = co_await read_concatenated_chunks(reader, footer_chunks);
    for (size_t level = 0; level < reference.depth && bytes.ok(); ++level) {
        const auto addresses = decode<std::vector<ChunkAddress>>(*bytes);
        CO_RETURN_IF_ERROR(addresses.status());
        footer_chunks.insert(footer_chunks.begin(), addresses->begin(), addresses->end());
        bytes = co_await read_concatenated_chunks(reader, *addresses);
    }
    CO_RETURN_IF_ERROR(bytes.status());
    Result<RunFooter> footer = decode<RunFooter>(*bytes);
    CO_RETURN_IF_ERROR(footer.status());
    co_return std::make_shared<const Run>(reference, *std::move(footer), footer_chunks);
}

Task<Result<std::shared_ptr<Partition>>> load_partition(const ChunkReader& reader, const Run& run, size_t index) {
    const ChunkAddress address = run.footer.get_address(run.footer.partitions[index].location);
    const Result<Buffer> bytes = co_await reader.read_map_chunk(address);
    CO_RETURN_IF_ERROR(bytes.status());
    Result<Partition> partition = decode<Partition>(*bytes);
    CO_RETURN_IF_ERROR(partition.status());
    co_return std::make_shared<Partition>(*std::move(partition));
}

}  // namespace vdarray

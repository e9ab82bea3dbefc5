#include "store/run.h"

#include <algorithm>

#include "common/codec.h"
#include "store/map_page.h"

namespace vdarray {
namespace {

constexpr size_t kMaxFooterDepth = 3;

bool is_index_well_formed(std::span<const IndexEntry> index, const RunFooter& footer, auto is_misordered) {
    return std::ranges::adjacent_find(index, is_misordered, &IndexEntry::first_key) == index.end() &&
           std::ranges::all_of(index,
                               [&](auto& entry) { return entry.location.segment_index < footer.segments.size(); });
}

bool are_incomplete_blocks_well_formed(const RunFooter& footer) {
    const auto is_in_table = [&](const ChunkLocation& chunk) { return chunk.segment_index < footer.segments.size(); };
    return std::ranges::is_sorted(footer.incomplete_blocks, {}, &IncompleteBlock::get_sort_key) &&
           std::ranges::all_of(footer.incomplete_blocks,
                               [&](auto& block) { return std::ranges::all_of(block.older_chunks, is_in_table); });
}

bool are_ranges_ascending(std::span<const KeyRange> ranges) {
    BlockKey previous_end = 0;
    return std::ranges::all_of(ranges, [&](const KeyRange& range) {
        return std::exchange(previous_end, range.end) <= range.begin && range.begin < range.end;
    });
}

Status make_structure_error(std::string_view part, const RunReference& reference) {
    return make_error(StatusCode::kDataLoss, "the run in segment epoch={:x} number={} has a malformed {}",
                      reference.address.segment.epoch.value, reference.address.segment.number, part);
}

Task<Result<Bytes>> read_concatenated_chunks(const ChunkReader& reader, std::span<const ChunkAddress> addresses) {
    std::vector<ChunkIdentity> identities;
    for (const ChunkAddress& address : addresses) identities.push_back({.address = address});
    const Result<std::vector<Chunk>> chunks = co_await reader.read_chunks(std::move(identities));
    CO_RETURN_IF_ERROR(chunks.status());
    Bytes bytes;
    for (const Chunk& chunk : *chunks) bytes.insert(bytes.end(), chunk.bytes.begin(), chunk.bytes.end());
    co_return bytes;
}

Task<Result<std::vector<Chunk>>> read_indexed_chunks(const ChunkReader& reader, const Run& run,
                                                     std::span<const IndexEntry> index) {
    std::vector<ChunkIdentity> identities;
    identities.reserve(index.size());
    for (const IndexEntry& entry : index) identities.push_back({run.footer.get_address(entry.location)});
    return reader.read_chunks(std::move(identities));
}

}  // namespace

size_t count_index_entries_up_to(std::span<const IndexEntry> index, BlockKey key) {
    return std::ranges::upper_bound(index, key, {}, &IndexEntry::first_key) - index.begin();
}

const KeyRange* Partition::find_tombstone(BlockKey key) const {
    const auto tombstone = std::ranges::upper_bound(tombstones, key, {}, &KeyRange::end);
    return tombstone != tombstones.end() && tombstone->begin <= key ? &*tombstone : nullptr;
}

Partition::PageRange Partition::find_pages(BlockKey key) const {
    const size_t end = count_index_entries_up_to(pages, key);
    size_t begin = end;
    while (begin > 0 && pages[begin - 1].first_key == pages[end - 1].first_key) --begin;
    return {begin, end};
}

EntryList Partition::add_tombstones(EntryList rows) const {
    if (tombstones.empty()) return rows;
    EntryList entries;
    entries.reserve(rows.size() + tombstones.size());
    auto row = rows.begin();
    for (const KeyRange& keys : tombstones) {
        for (; row != rows.end() && row->keys.begin < keys.begin; ++row) entries.push_back(*row);
        if (row == rows.end() || row->keys.begin >= keys.end) entries.push_back({.keys = keys});
        for (; row != rows.end() && row->keys.begin < keys.end; ++row) {
            entries.push_back({.keys = keys, .version = row->version});
        }
    }
    entries.insert(entries.end(), row, rows.end());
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

IncompleteBlock RunFooter::get_incomplete_block(BlockKey key, BlockVersion version) const {
    const IncompleteBlock unlisted_block{.key = key, .fallback = IncompleteBlock::Fallback::kNone, .version = version};
    const auto blocks =
        std::ranges::equal_range(incomplete_blocks, unlisted_block.get_sort_key(), {}, &IncompleteBlock::get_sort_key);
    return blocks.empty() ? unlisted_block : blocks.front();
}

ChunkLocation RunFooter::register_chunk(const ChunkAddress& address) {
    if (segments.empty() || segments.back().id != address.segment)
        segments.push_back({.id = address.segment, .has_plaintext = false});
    uint32_t& stored_bytes = segments.back().stored_bytes;
    stored_bytes = std::max<uint32_t>(stored_bytes, address.segment.get_data_strip_count() * address.get_end_offset());
    return {static_cast<uint32_t>(segments.size() - 1), address.offset, address.length, address.strip_index};
}

Run::Run(const ShardAddress& shard, RunReference reference, RunFooter stored_footer,
         std::span<const ChunkAddress> footer_chunks)
    : reference(reference), footer(std::move(stored_footer)), cached_partitions(footer.partitions.size()) {
    for (const ChunkAddress& address : footer_chunks) {
        footer.register_chunk(address);
        footer.segments.back().live_bytes += address.length + kChunkTrailerSize;
    }
    for (const SegmentUsage& segment : footer.segments) {
        usage.stored_bytes += segment.stored_bytes;
        usage.live_bytes += segment.live_bytes;
        drive_group_bytes.add_segment_bytes(shard.get_drive_groups(segment.id), segment.stored_bytes);
        if (segment.live_block_count > 0 && !is_partial()) {
            segment_sizes.push_back(segment.stored_bytes);
            if (!segment.id.is_wide()) ++narrow_segment_counts[shard.get_drive_groups(segment.id).front()];
        }
        if (segment.has_plaintext && !segment.is_released()) {
            ++plaintext_segment_count;
            plaintext_bytes += segment.stored_bytes;
        }
    }
    std::ranges::sort(segment_sizes);
}

Status Run::check_loaded() const {
    if (!is_placeholder()) return {};
    return make_error(StatusCode::kDataLoss, "the footers of the {} oldest runs are not loaded",
                      unloaded_references.size());
}

Task<Result<RunPointer>> load_run(const ChunkReader& reader, RunReference reference) {
    if (reference.depth > kMaxFooterDepth) co_return make_structure_error("reference", reference);
    std::vector<ChunkAddress> footer_chunks{reference.address};
    Result<Bytes> bytes = co_await read_concatenated_chunks(reader, footer_chunks);
    for (size_t level = 0; level < reference.depth && bytes.ok(); ++level) {
        const auto addresses = decode<std::vector<ChunkAddress>>(*bytes);
        CO_RETURN_IF_ERROR(addresses.status());
        footer_chunks.insert(footer_chunks.begin(), addresses->begin(), addresses->end());
        bytes = co_await read_concatenated_chunks(reader, *addresses);
    }
    CO_RETURN_IF_ERROR(bytes.status());
    Result<RunFooter> footer = decode<RunFooter>(*bytes, reference.format_version);
    CO_RETURN_IF_ERROR(footer.status());
    if (footer->partitions.empty() || !is_index_well_formed(footer->partitions, *footer, std::greater_equal()) ||
        !are_incomplete_blocks_well_formed(*footer)) {
        co_return make_structure_error("footer", reference);
    }
    if (reference.format_version < kSinceVersion4.version) {
        for (VolumeUsage& usage : footer->volumes)
            usage.is_dropped = usage.tombstone_block_count == kMaxAddressableVolumeSize / kBlockSize;
    }
    co_return std::make_shared<const Run>(reader.shard, reference, *std::move(footer), footer_chunks);
}

Task<Result<PartitionList>> load_partitions(const ChunkReader& reader, const Run& run, size_t first_index,
                                            size_t count) {
    const auto chunks =
        co_await read_indexed_chunks(reader, run, std::span(run.footer.partitions).subspan(first_index, count));
    CO_RETURN_IF_ERROR(chunks.status());
    PartitionList partitions;
    for (const Chunk& chunk : *chunks) {
        Result<Partition> partition = decode<Partition>(chunk.bytes, run.reference.format_version);
        CO_RETURN_IF_ERROR(partition.status());
        if (!is_index_well_formed(partition->pages, run.footer, std::greater()) ||
            !are_ranges_ascending(partition->tombstones)) {
            co_return make_structure_error("partition", run.reference);
        }
        partitions.push_back(std::make_shared<Partition>(*std::move(partition)));
    }
    co_return partitions;
}

Task<Result<std::vector<Chunk>>> load_pages(const ChunkReader& reader, const Run& run,
                                            std::span<const IndexEntry> pages) {
    Result<std::vector<Chunk>> chunks = co_await read_indexed_chunks(reader, run, pages);
    CO_RETURN_IF_ERROR(chunks.status());
    for (const Chunk& chunk : *chunks) {
        if (!MapPage::is_well_formed(chunk.bytes, run.footer.segments.size()))
            co_return make_structure_error("page", run.reference);
    }
    co_return chunks;
}

}  // namespace vdarray

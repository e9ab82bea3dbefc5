#include "store/run_writer.h"

#include "common/checksum.h"
#include "store/map_page.h"

namespace vdarray {
namespace {

// Together these keep a partition below 16 KiB, so that it fits in any strip.
constexpr size_t kMaxPartitionPageCount = 32;
constexpr size_t kMaxPartitionTombstoneCount = 128;

}  // namespace

RunWriter::RunWriter(const JobContext& context, const SegmentCounters& counters, Options options)
    : packer_(context, counters, options.placement, options.min_pipeline_bytes),
      shard_(context.reader.shard),
      is_base_(options.is_base),
      max_resident_bytes_(options.partial_run ? 0 : context.max_resident_run_size),
      inherited_segment_count_(options.inherited_segments.size()) {
    if (options.partial_run) {
        footer_ = options.partial_run->footer;
        footer_.progress.reset();
        for (size_t index = 0; index < inherited_segment_count_; ++index) {
            footer_.segments[index].stored_bytes = options.inherited_segments[index].stored_bytes;
        }
    } else {
        footer_.segments = std::move(options.inherited_segments);
    }
    footer_.tier = options.tier;
}

ChunkLocation RunWriter::write_block(BlockKey key, ByteSpan bytes, uint32_t checksum) {
    return footer_.register_chunk(packer_.append_chunk(key, bytes, checksum));
}

void RunWriter::add_entry(const MapEntry& entry) {
    if (entry.is_tombstone() && is_base_ && !is_map_lost(shard_, entry.keys.begin)) return;
    if (!partition_first_key_) partition_first_key_ = entry.keys.begin;
    count_volume_entry(entry, footer_.volumes);
    if (entry.is_tombstone()) {
        add_tombstone(entry.keys);
    } else {
        count_live_block(entry.location);
        ++footer_.entry_count;
        page_entries_.push_back(entry);
        if (!is_base_) partition_keys_.push_back(entry.keys.begin);
        if (page_entries_.size() == kMaxPageEntryCount) write_page();
    }
    if (partition_.pages.size() == kMaxPartitionPageCount ||
        partition_.tombstones.size() == kMaxPartitionTombstoneCount) {
        write_partition();
    }
}

void RunWriter::add_incomplete_block(IncompleteBlock block) {
    for (const ChunkLocation& location : block.older_chunks) count_live_block(location);
    footer_.incomplete_blocks.push_back(std::move(block));
}

void RunWriter::count_live_block(const ChunkLocation& location) {
    SegmentUsage& segment = footer_.segments[location.segment_index];
    segment.live_bytes += location.length + kChunkTrailerSize;
    ++segment.live_block_count;
}

void RunWriter::add_tombstone(KeyRange keys) {
    footer_.tombstone_block_count += keys.get_block_count();
    if (!partition_.tombstones.empty() && partition_.tombstones.back().end == keys.begin) {
        partition_.tombstones.back().end = keys.end;
    } else {
        partition_.tombstones.push_back(keys);
        ++footer_.entry_count;
    }
}

void RunWriter::mark_block_shadowed(const ChunkLocation& location) {
    SegmentUsage& segment = footer_.segments[location.segment_index];
    segment.live_bytes -= location.length + kChunkTrailerSize;
    --segment.live_block_count;
}

ChunkLocation RunWriter::write_map_chunk(ByteSpan bytes) {
    const ChunkLocation location = write_block(kMapChunkKey, bytes, compute_crc32c(bytes));
    footer_.segments[location.segment_index].live_bytes += location.length + kChunkTrailerSize;
    resident_bytes_ += bytes.size();
    return location;
}

void RunWriter::write_page() {
    if (page_entries_.empty()) return;
    Buffer page = encode_map_page(page_entries_);
    partition_.pages.push_back({page_entries_.front().keys.begin, write_map_chunk(page)});
    partition_.cached_pages.push_back({partition_.cached_pages.size(), std::move(page)});
    page_entries_.clear();
}

void RunWriter::write_partition() {
    if (!partition_first_key_) return;
    write_page();
    partition_.filter = BloomFilter::make(partition_keys_);
    footer_.partitions.push_back({*partition_first_key_, write_map_chunk(encode(partition_))});
    resident_partitions_.push_back(std::make_shared<Partition>(std::exchange(partition_, {})));
    if (resident_bytes_ > max_resident_bytes_) resident_partitions_.clear();
    partition_first_key_.reset();
    partition_keys_.clear();
}

RunReference RunWriter::write_footer(std::vector<ChunkAddress>& footer_chunks) {
    Bytes bytes = encode(footer_);
    for (uint8_t depth = 0;; ++depth) {
        std::vector<ChunkAddress> addresses;
        for (ByteSpan remaining = bytes; !remaining.empty();) {
            const ByteSpan part = remaining.first(std::min(remaining.size(), packer_.get_max_chunk_length()));
            addresses.push_back(packer_.append_chunk(kMapChunkKey, part, compute_crc32c(part)));
            remaining = remaining.subspan(part.size());
        }
        footer_chunks.insert(footer_chunks.end(), addresses.begin(), addresses.end());
        if (addresses.size() == 1) return {addresses.front(), depth, kFormatVersion};
        bytes = encode(addresses);
    }
}

RunPointer RunWriter::finish_run(std::vector<SegmentUsage>& released) {
    write_partition();
    for (SegmentUsage& segment : footer_.segments) {
        if (segment.live_bytes > 0) continue;
        released.push_back(segment);
        segment.stored_bytes = 0;
    }
    return seal_run();
}

RunPointer RunWriter::suspend_run(std::optional<PassProgress> progress) {
    write_partition();
    for (SegmentUsage& segment : std::span(footer_.segments).first(inherited_segment_count_)) segment.stored_bytes = 0;
    footer_.tier = kPartialTier;
    footer_.progress = std::move(progress);
    resident_partitions_.clear();
    return seal_run();
}

RunPointer RunWriter::seal_run() {
    if (footer_.partitions.empty()) return nullptr;
    std::vector<ChunkAddress> footer_chunks;
    const RunReference reference = write_footer(footer_chunks);
    packer_.seal_segment();
    const auto run = std::make_shared<Run>(shard_, reference, std::move(footer_), footer_chunks);
    if (!resident_partitions_.empty()) {
        run->cached_partitions = std::move(resident_partitions_);
        run->resident_bytes = resident_bytes_;
    }
    return run;
}

}  // namespace vdarray

#include "store/run_writer.h"

#include "common/checksum.h"
#include "encryption/block_cipher.h"
#include "store/block_codec.h"
#include "store/map_page.h"

namespace vdarray {
namespace {

// Together these keep a partition below 16 KiB, so that it fits in any strip.
constexpr size_t kMaxPartitionPageCount = 32;
constexpr size_t kMaxPartitionTombstoneCount = 128;

}  // namespace

RunWriter::RunWriter(const JobContext& context, const SegmentCounters& counters, Options options)
    : packer_(context, counters, options.placement, options.min_pipeline_bytes),
      cipher_(context.cipher),
      shard_(context.reader.shard),
      is_base_(options.is_base),
      max_resident_bytes_(options.partial_run ? 0 : context.max_resident_run_size),
      inherited_segment_count_(options.inherited_segments.size()),
      dropped_families_(std::move(options.dropped_families)) {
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
    bool is_plaintext = !is_encrypted_block(bytes);
    std::array<uint8_t, kMaxEncodedBlockSize> encrypted;
    if (is_plaintext && cipher_.is_active()) {
        cipher_.encrypt_block(bytes, get_block_position(key), encrypted.data());
        bytes = ByteSpan(encrypted).first(bytes.size() + kEncryptionOverhead);
        checksum = compute_crc32c(bytes);
        is_plaintext = false;
    }
    const ChunkLocation location = footer_.register_chunk(packer_.append_chunk(key, bytes, checksum));
    footer_.segments[location.segment_index].has_plaintext |= is_plaintext;
    return location;
}

void RunWriter::add_entry(const MapEntry& entry) {
    if (stack_index_ < rows_.size() && rows_.back().keys.begin != entry.keys.begin) finish_stack();
    rows_.push_back(entry);
    count_volume_entry(entry, footer_.volumes);
    if (entry.is_tombstone()) {
        footer_.tombstone_block_count += entry.keys.get_block_count();
    } else {
        count_live_block(entry.location);
    }
    // A shortcut through finish_stack for a block without versions in the middle of a page.
    const bool is_whole_stack = entry.version == 0 && stack_index_ + 1 == rows_.size();
    if (!is_whole_stack || entry.is_tombstone() || stack_index_ == 0 || stack_index_ + 1 == kMaxPageEntryCount) return;
    ++stack_index_;
    ++footer_.entry_count;
    if (!is_base_) partition_keys_.push_back(entry.keys.begin);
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

void RunWriter::finish_stack() {
    const KeyRange keys = rows_.back().keys;
    const bool is_tombstone = !has_block(get_last_stack());
    if (is_tombstone && try_extend_tombstone(get_last_stack())) return rows_.resize(stack_index_);
    footer_.entry_count += get_last_stack().size();
    if (is_tombstone && rows_[stack_index_].version == 0) rows_.resize(stack_index_);
    if (rows_.size() > kMaxPageEntryCount) {
        write_pages(std::exchange(stack_index_, 0));
        const size_t page_count = divide_rounding_up(rows_.size(), kMaxPageEntryCount);
        if (partition_.pages.size() + page_count > kMaxPartitionPageCount) write_partition();
    }
    if (!partition_first_key_) partition_first_key_ = keys.begin;
    if (is_tombstone) partition_.tombstones.push_back(keys);
    if (!is_base_ && stack_index_ < rows_.size()) partition_keys_.push_back(keys.begin);
    const bool has_max_tombstones = partition_.tombstones.size() == kMaxPartitionTombstoneCount;
    if (rows_.size() >= kMaxPageEntryCount || has_max_tombstones) {
        write_pages(rows_.size());
        if (partition_.pages.size() >= kMaxPartitionPageCount || has_max_tombstones) write_partition();
    }
    stack_index_ = rows_.size();
}

bool RunWriter::try_extend_tombstone(EntryStack stack) {
    const KeyRange keys = stack.front().keys;
    std::vector<KeyRange>& tombstones = partition_.tombstones;
    if (!tombstones.empty() && tombstones.back().end == keys.begin && get_block_offset(keys.begin) != 0 &&
        std::ranges::equal(stack, last_tombstone_stack_, {}, &MapEntry::version, &MapEntry::version)) {
        tombstones.back().end = keys.end;
        return true;
    }
    last_tombstone_stack_.assign(stack.begin(), stack.end());
    return false;
}

void RunWriter::mark_block_shadowed(const ChunkLocation& location) {
    SegmentUsage& segment = footer_.segments[location.segment_index];
    segment.live_bytes -= location.length + kChunkTrailerSize;
    --segment.live_block_count;
}

ChunkLocation RunWriter::write_map_chunk(ByteSpan bytes) {
    const ChunkLocation location =
        footer_.register_chunk(packer_.append_chunk(kMapChunkKey, bytes, compute_crc32c(bytes)));
    footer_.segments[location.segment_index].live_bytes += location.length + kChunkTrailerSize;
    resident_bytes_ += bytes.size();
    return location;
}

void RunWriter::write_pages(size_t row_count) {
    for (size_t first = 0; first < row_count; first += kMaxPageEntryCount) {
        Buffer page = encode_map_page(std::span(rows_).subspan(first, std::min(kMaxPageEntryCount, row_count - first)));
        partition_.pages.push_back({rows_[first].keys.begin, write_map_chunk(page)});
        partition_.cached_pages.push_back({partition_.cached_pages.size(), std::move(page)});
    }
    rows_.erase(rows_.begin(), rows_.begin() + row_count);
}

void RunWriter::write_remaining_entries() {
    if (stack_index_ < rows_.size()) finish_stack();
    write_pages(std::exchange(stack_index_, 0));
    write_partition();
}

void RunWriter::write_partition() {
    if (!partition_first_key_) return;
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
    write_remaining_entries();
    for (SegmentUsage& segment : footer_.segments) {
        if (segment.live_bytes > 0) continue;
        released.push_back(segment);
        segment.stored_bytes = 0;
    }
    return seal_run();
}

RunPointer RunWriter::suspend_run(std::optional<PassProgress> progress) {
    write_remaining_entries();
    for (SegmentUsage& segment : std::span(footer_.segments).first(inherited_segment_count_)) segment.stored_bytes = 0;
    footer_.tier = kPartialTier;
    footer_.progress = std::move(progress);
    resident_partitions_.clear();
    return seal_run();
}

RunPointer RunWriter::seal_run() {
    if (footer_.partitions.empty()) return nullptr;
    for (VolumeUsage& usage : footer_.volumes) usage.is_dropped = dropped_families_.contains(usage.get_family());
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

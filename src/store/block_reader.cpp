#include "store/block_reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "store/block_codec.h"

namespace vdarray {
namespace {

constexpr size_t kBlocksPerStep = 32;
constexpr size_t kMaxScansPerAllocationQuery = 32;
constexpr size_t kMaxMemtableEntriesPerAllocationQuery = 1024;

bool is_complete(std::span<const BlockImage> images) {
    return std::ranges::all_of(images, [](const BlockImage& image) { return image.missing_sectors == 0; });
}

Buffer assemble_range(const VolumeRange& range, std::span<const BlockImage> images) {
    const size_t offset = range.offset % kBlockSize;
    if (images.size() == 1 && !images.front().data.empty()) return images.front().data.get_slice(offset, range.length);
    const Buffer blocks = Buffer::allocate(images.size() * kBlockSize);
    uint8_t* destination = blocks.data();
    for (const BlockImage& image : images) {
        destination = image.data.empty() ? std::fill_n(destination, kBlockSize, 0)
                                         : std::copy_n(image.data.data(), kBlockSize, destination);
    }
    return blocks.get_slice(offset, range.length);
}

std::vector<AllocationExtent> make_extents(const VolumeRange& range, const MapScan& scan) {
    const BlockKey volume_key = make_block_key(range.volume, 0);
    std::vector<AllocationExtent> extents;
    uint64_t position = range.offset;
    const auto extend_to = [&](BlockKey key, bool is_allocated) {
        const uint64_t end = std::min((key - volume_key) * kBlockSize, range.offset + range.length);
        if (end <= position) return;
        if (extents.empty() || extents.back().is_allocated != is_allocated) extents.push_back({0, is_allocated});
        extents.back().length += end - std::exchange(position, end);
    };
    for (const MapEntry& entry : scan.entries) {
        extend_to(entry.keys.begin, false);
        extend_to(entry.keys.end, !entry.is_tombstone());
    }
    extend_to(scan.end, false);
    return extents;
}

Status make_data_loss_error(const VolumeRange& range) {
    return make_error(StatusCode::kDataLoss,
                      "volume={} offset={} length={} is unreadable on the drives and in the object store", range.volume,
                      range.offset, range.length);
}

}  // namespace

BlockReader::BlockReader(const StoreOptions& options, const StoreMetrics& metrics, WriteBuffer& buffer,
                         LogReplay& replay, Manifest& manifest)
    : log_(options.log),
      metrics_(metrics),
      buffer_(buffer),
      replay_(replay),
      manifest_(manifest),
      chunk_reader_{.storage = options.storage, .shard = options.address, .has_retry_limit = true},
      map_(chunk_reader_, options.map_cache_size, metrics) {}

void BlockReader::set_map_cache_size(size_t size) {
    if (manifest_.is_open()) map_.set_cache_size(*manifest_.get_runs(), size);
}

Task<Result<Buffer>> BlockReader::read_range(VolumeRange range) {
    const BlockImages images = co_await read_blocks(range, std::numeric_limits<Sequence>::max());
    if (!is_complete(images) || std::ranges::any_of(images, &BlockImage::lost_sectors))
        co_return make_data_loss_error(range);
    co_return assemble_range(range, images);
}

Task<BlockReader::BlockImages> BlockReader::read_blocks(VolumeRange range, Sequence last_sequence) {
    if (!replay_.has_all_headers()) co_await replay_.wait_for_headers();
    const KeyRange keys = range.get_overlapped_keys();
    FetchedRecords fetched;
    for (int not_found_count = 0;;) {
        BlockImages images(keys.get_block_count());
        for (size_t index = 0; index < images.size(); ++index) {
            images[index].missing_sectors = range.get_sectors(keys.begin + index);
        }
        buffer_.fill_blocks(keys.begin, images, last_sequence, fetched);
        if (!fetched.missing_sequences.empty()) {
            co_await buffer_.fetch_missing_records(fetched);
            continue;
        }
        if (is_complete(images)) co_return images;
        if (!manifest_.is_open() || manifest_.is_loading()) {
            if (co_await try_open_manifest()) continue;
            co_return images;
        }
        const std::shared_ptr<const RunList> runs = manifest_.get_runs();
        const uint64_t merge_count = manifest_.get_merge_count();
        const Status status = co_await fill_from_segments(*runs, keys.begin, images);
        if (status.ok() || !co_await is_retryable(status, merge_count, not_found_count)) co_return images;
    }
}

Task<Status> BlockReader::fill_from_segments(const RunList& runs, BlockKey first_key, std::span<BlockImage> images) {
    std::vector<ChunkIdentity> identities;
    for (size_t index = 0; index < images.size(); ++index) {
        if ((index + 1) % kBlocksPerStep == 0) co_await sleep_for(0ns);
        if (images[index].missing_sectors == 0) continue;
        const Result<std::optional<FoundBlock>> found = co_await map_.find_block(runs, first_key + index);
        CO_RETURN_IF_ERROR(found.status());
        if (found->has_value()) {
            identities.push_back({(*found)->address, first_key + index});
        } else {
            images[index].fill_zeros();
        }
    }
    if (identities.empty()) co_return Status();
    const Result<std::vector<Chunk>> chunks = co_await chunk_reader_.read_chunks(identities);
    CO_RETURN_IF_ERROR(chunks.status());
    for (size_t index = 0; index < identities.size(); ++index) {
        if ((index + 1) % kBlocksPerStep == 0) co_await sleep_for(0ns);
        const BlockKey key = identities[index].key;
        BlockImage& image = images[key - first_key];
        CO_RETURN_IF_ERROR(decode_block((*chunks)[index].bytes, image));
        if (image.missing_sectors != 0) CO_RETURN_IF_ERROR(co_await fill_from_older_chunks(runs, key, image));
    }
    co_return Status();
}

Task<Status> BlockReader::fill_from_older_chunks(std::span<const RunPointer> runs, BlockKey key, BlockImage& image) {
    for (bool is_newest = true;; is_newest = false) {
        const Result<std::optional<FoundBlock>> found = co_await map_.find_block(runs, key);
        CO_RETURN_IF_ERROR(found.status());
        if (!found->has_value()) break;
        const auto& [address, run_index] = **found;
        if (!is_newest) CO_RETURN_IF_ERROR(co_await fill_from_chunk(chunk_reader_, {address, key}, image));
        if (image.missing_sectors == 0) co_return Status();
        const RunFooter& footer = runs[run_index]->footer;
        const IncompleteBlock block = footer.get_incomplete_block(key);
        for (const ChunkLocation& location : block.older_chunks) {
            CO_RETURN_IF_ERROR(co_await fill_from_chunk(chunk_reader_, {footer.get_address(location), key}, image));
            if (image.missing_sectors == 0) co_return Status();
        }
        if (block.fallback == IncompleteBlock::Fallback::kZeros) break;
        if (block.fallback != IncompleteBlock::Fallback::kOlderRuns) {
            co_return make_error(StatusCode::kDataLoss, "block key={} was stored with lost sectors", key);
        }
        runs = runs.subspan(run_index + 1);
    }
    image.fill_zeros();
    co_return Status();
}

Task<Result<std::vector<AllocationExtent>>> BlockReader::get_allocation(VolumeRange range) {
    // A copying tool would write zeros for a range that is reported as unallocated.
    if (is_map_lost(chunk_reader_.shard, make_block_key(range.volume, 0))) {
        co_return std::vector{AllocationExtent{range.length, true}};
    }
    co_await replay_.wait_for_headers();
    if (!co_await try_open_manifest()) co_return make_data_loss_error(range);
    for (int not_found_count = 0;;) {
        const uint64_t merge_count = manifest_.get_merge_count();
        const Result<MapScan> scan = co_await scan_snapshot(range.get_overlapped_keys());
        if (scan.ok()) co_return make_extents(range, *scan);
        if (!co_await is_retryable(scan.status(), merge_count, not_found_count)) co_return make_data_loss_error(range);
    }
}

Task<Result<MapScan>> BlockReader::scan_snapshot(KeyRange range) {
    const WriteBuffer::MemtableQueue memtables = buffer_.get_memtables();
    const std::shared_ptr<const RunList> runs = manifest_.get_runs();
    std::vector<EntryList> lists;
    for (auto memtable = memtables.rbegin(); memtable != memtables.rend(); ++memtable) {
        lists.push_back((*memtable)->collect_entries(range, kMaxMemtableEntriesPerAllocationQuery));
        co_await sleep_for(0ns);
    }
    EntryList& flushed = lists.emplace_back();
    BlockKey end = range.begin;
    for (size_t count = 0; count < kMaxScansPerAllocationQuery && end < range.end; ++count) {
        const Result<MapScan> scan = co_await map_.scan_entries(*runs, {end, range.end});
        CO_RETURN_IF_ERROR(scan.status());
        flushed.insert(flushed.end(), scan->entries.begin(), scan->entries.end());
        end = scan->end;
        co_await sleep_for(0ns);
    }
    for (EntryList& list : lists) list = clip_entries(list, {range.begin, end});
    co_return MapScan{overlay_entries(std::move(lists)), end};
}

Task<bool> BlockReader::try_open_manifest() {
    while (manifest_.is_loading()) co_await manifest_.get_change_condition().wait();
    co_return manifest_.is_open();
}

Task<bool> BlockReader::is_retryable(Status error, uint64_t merge_count, int& not_found_count) {
    const bool has_merged = manifest_.get_merge_count() != merge_count;
    // A successor may have deleted the segment, in which case this does not return.
    co_await log_.confirm_epoch();
    if (has_merged || absl::IsUnavailable(error)) co_return true;
    if (absl::IsNotFound(error) && ++not_found_count < ChunkReader::kNotFoundAttemptCount) co_return true;
    metrics_.read_errors.Increment();
    if (!std::exchange(has_logged_error_, true)) {
        spdlog::error("shard {}: flushed data is unreadable: {}", chunk_reader_.shard.shard, get_message(error));
    }
    co_return false;
}

}  // namespace vdarray

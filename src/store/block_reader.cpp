#include "store/block_reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "store/block_codec.h"

namespace vdarray {
namespace {

constexpr size_t kBlocksPerStep = 32;
constexpr size_t kMaxConcurrentLookupCount = 64;
constexpr size_t kMinBackgroundChunkCount = 8;  // Fewer cost the worker less than it takes to wake another thread.
// A scan keeps to one background thread for this many bytes, so that the thread is mostly awake.
constexpr uint64_t kBackgroundStripeSize = 4 * kMiB;
constexpr size_t kMaxScansPerAllocationQuery = 32;
constexpr size_t kMaxMemtableEntriesPerAllocationQuery = 1024;

// Returns null if the dataset reads zeros.
const MapEntry* find_visible_block(EntryStack stack, const VersionFilter& filter) {
    const auto entry =
        std::ranges::find_if(stack, [&](const MapEntry& next) { return filter.is_visible(next.version); });
    return entry == stack.end() || entry->is_tombstone() ? nullptr : &*entry;
}

// Compares the first of `filters` with the second, or with zeros if there is only one.
std::vector<AllocationExtent> make_extents(const VolumeRange& range, const MapScan& scan,
                                           std::span<const VersionFilter> filters) {
    const BlockKey volume_key = make_block_key(filters.front().get_family(), 0);
    std::vector<AllocationExtent> extents;
    uint64_t position = range.offset;
    const auto extend_to = [&](BlockKey key, bool is_allocated) {
        const uint64_t end = std::min((key - volume_key) * kBlockSize, range.offset + range.length);
        if (end <= position) return;
        if (extents.empty() || extents.back().is_allocated != is_allocated) extents.push_back({0, is_allocated});
        extents.back().length += end - std::exchange(position, end);
    };
    visit_stacks(scan.entries, [&](EntryStack stack) {
        const MapEntry* base_block = filters.size() > 1 ? find_visible_block(stack, filters.back()) : nullptr;
        extend_to(stack.front().keys.begin, false);
        extend_to(stack.front().keys.end, find_visible_block(stack, filters.front()) != base_block);
    });
    extend_to(scan.end, false);
    return extents;
}

Status make_data_loss_error(const VolumeRange& range) {
    return make_error(StatusCode::kDataLoss,
                      "branch={} offset={} length={} is unreadable on the drives and in the object store",
                      to_number(range.branch), range.offset, range.length);
}

Status make_removed_dataset_error(VolumeDataset dataset) {
    return make_error(StatusCode::kNotFound, "branch={} has no dataset with generation={}", to_number(dataset.branch),
                      dataset.generation);
}

}  // namespace

BlockReader::BlockReader(const StoreOptions& options, JobRunner& jobs, WriteBuffer& buffer, LogReplay& replay,
                         Manifest& manifest)
    : log_(options.log),
      cipher_(options.cipher),
      jobs_(jobs),
      bulk_read_threads_(options.bulk_read_threads),
      buffer_(buffer),
      replay_(replay),
      manifest_(manifest),
      chunk_reader_{.storage = options.storage,
                    .shard = options.address,
                    .has_retry_limit = true,
                    .upload_backlog = jobs.get_upload_backlog(),
                    .current_runs = manifest.get_current_runs()},
      map_(chunk_reader_, options.map_cache_size, jobs.get_metrics()) {}

void BlockReader::set_map_cache_size(size_t size) {
    if (manifest_.is_open()) map_.set_cache_size(*manifest_.get_runs(), size);
}

Task<Result<Buffer>> BlockReader::read_range(VolumeRange range, TrafficClass traffic_class) {
    Result<Buffer> data;
    int not_found_count = 0;
    for (bool should_try = true; should_try;) {
        const uint64_t merge_count = manifest_.get_merge_count();
        data = co_await try_read_range(range, traffic_class);
        should_try = !data.ok() && co_await is_retryable(data.status(), merge_count, not_found_count);
    }
    // A merge can have dropped versions of the dataset during the read.
    if (is_dataset_removed(range.get_dataset())) co_return make_removed_dataset_error(range.get_dataset());
    if (!data.ok() || data->empty()) co_return make_data_loss_error(range);
    co_return data;
}

Task<Result<Buffer>> BlockReader::try_read_range(VolumeRange range, TrafficClass traffic_class) {
    BlockFetch fetch;
    CO_RETURN_IF_ERROR(co_await plan_fetch(range, std::numeric_limits<Sequence>::max(), fetch));
    if (traffic_class == TrafficClass::kBulk && fetch.identities.size() >= kMinBackgroundChunkCount)
        co_return co_await fetch_range_in_background(std::move(fetch), range);
    co_return co_await fetch_range(chunk_reader_, cipher_, std::move(fetch), range);
}

Task<Result<Buffer>> BlockReader::fetch_range_in_background(BlockFetch fetch, VolumeRange range) const {
    const BackgroundThread& thread =
        bulk_read_threads_[(to_number(range.branch) + range.offset / kBackgroundStripeSize) %
                           bulk_read_threads_.size()];
    return run_task_on(*thread.tasks,
                       [reader = ChunkReader{*thread.storage, chunk_reader_.shard, chunk_reader_.has_retry_limit,
                                             chunk_reader_.upload_backlog, chunk_reader_.current_runs},
                        cipher = thread.cipher, fetch = std::move(fetch),
                        range]() mutable { return fetch_range(reader, *cipher, std::move(fetch), range); });
}

Task<> BlockReader::read_blocks(std::span<const BlockKey> keys, Sequence last_sequence, std::span<BlockImage> images) {
    for (int not_found_count = 0;;) {
        const uint64_t merge_count = manifest_.get_merge_count();
        Result<BlockFetch::Images> result = co_await try_read_blocks(keys, last_sequence, images);
        if (result.ok()) {
            std::ranges::move(*result, images.begin());
            co_return;
        }
        if (keys.size() > 1) break;
        if (!co_await is_retryable(result.status(), merge_count, not_found_count)) co_return;
    }
    // One unreadable chunk fails a whole fetch, and must not take the other blocks with it.
    for (size_t index = 0; index < keys.size();) {
        std::vector<Task<>> reads;
        for (; index < keys.size() && reads.size() < kBlocksPerStep; ++index) {
            reads.push_back(read_blocks(keys.subspan(index, 1), last_sequence, images.subspan(index, 1)));
        }
        co_await await_all(std::move(reads));
        co_await sleep_for(0ns);
    }
}

Task<Result<BlockFetch::Images>> BlockReader::try_read_blocks(std::span<const BlockKey> keys, Sequence last_sequence,
                                                              std::span<const BlockImage> images) {
    // Each part is a run of consecutive keys, so that sequential writes read a map page once.
    const size_t part_size = std::max(kBlocksPerStep, divide_rounding_up(keys.size(), kMaxConcurrentLookupCount));
    std::vector<BlockFetch> parts(divide_rounding_up(keys.size(), part_size));
    std::vector<Task<Status>> plans;
    for (size_t first = 0; first < keys.size(); first += part_size) {
        const size_t count = std::min(part_size, keys.size() - first);
        plans.push_back(plan_blocks(keys.subspan(first, count), last_sequence, images.subspan(first, count),
                                    parts[first / part_size]));
    }
    for (const Status& status : co_await await_all(std::move(plans))) CO_RETURN_IF_ERROR(status);
    BlockFetch fetch;
    fetch.images.reserve(keys.size());
    for (BlockFetch& part : parts) {
        for (const size_t index : part.image_indexes) fetch.image_indexes.push_back(fetch.images.size() + index);
        std::ranges::move(part.identities, std::back_inserter(fetch.identities));
        std::ranges::move(part.images, std::back_inserter(fetch.images));
    }
    if (fetch.identities.size() < kMinBackgroundChunkCount)
        co_return co_await fetch_images(chunk_reader_, cipher_, std::move(fetch));
    co_return co_await jobs_.run_job([fetch = std::move(fetch)](const JobContext& context) {
        return fetch_images(context.reader, context.cipher, fetch);
    });
}

Task<Status> BlockReader::plan_blocks(std::span<const BlockKey> keys, Sequence last_sequence,
                                      std::span<const BlockImage> images, BlockFetch& fetch) {
    for (size_t index = 0; index < keys.size(); ++index) {
        co_await sleep_for(0ns);  // The concurrent parts together make one step.
        const VolumeRange range{get_block_branch(keys[index]), get_block_offset(keys[index]), kBlockSize};
        CO_RETURN_IF_ERROR(co_await plan_fetch(range, last_sequence, fetch, images[index].missing_sectors));
    }
    co_return Status();
}

Task<Status> BlockReader::plan_fetch(VolumeRange range, Sequence last_sequence, BlockFetch& fetch, SectorMask sectors) {
    if (!replay_.has_all_headers()) co_await replay_.wait_for_headers();
    const KeyRange keys = range.get_overlapped_keys();
    const size_t first_index = fetch.images.size();
    fetch.images.resize(first_index + keys.get_block_count());
    const std::span images = std::span(fetch.images).subspan(first_index);
    const std::optional<VersionFilter> filter = jobs_.get_version_tree()->make_filter(range.get_dataset());
    if (!filter) co_return Status();
    for (FetchedRecords fetched;;) {
        for (size_t index = 0; index < images.size(); ++index) {
            images[index] = {.missing_sectors =
                                 static_cast<SectorMask>(range.get_sectors(keys.begin + index) & sectors)};
        }
        buffer_.fill_blocks(*filter, range.offset, images, last_sequence, fetched);
        if (!fetched.missing_sequences.empty()) {
            co_await buffer_.fetch_missing_records(fetched);
            continue;
        }
        if (std::ranges::none_of(images, &BlockImage::missing_sectors)) co_return Status();
        if (manifest_.is_open() && !manifest_.is_loading()) break;
        if (!co_await try_open_manifest()) co_return Status();
    }

    const std::shared_ptr<const RunList> runs = manifest_.get_runs();
    fetch.identities.reserve(images.size());
    for (size_t first = 0; first < images.size(); first += kBlocksPerStep) {
        if (first > 0) co_await sleep_for(0ns);
        const BlockKey first_key = make_block_key(filter->get_family(), range.offset) + first;
        absl::InlinedVector<BlockLookup, 4> lookups(std::min(kBlocksPerStep, images.size() - first));
        for (size_t index = 0; index < lookups.size(); ++index) {
            lookups[index].is_pending = images[first + index].missing_sectors != 0;
        }
        CO_RETURN_IF_ERROR(co_await map_.find_blocks(*runs, *filter, first_key, lookups));
        for (size_t index = 0; index < lookups.size(); ++index) {
            BlockImage& image = images[first + index];
            if (const std::optional<ChunkAddress>& address = lookups[index].address; !address) {
                image.fill_zeros();
            } else if (is_incomplete_block_length(address->length)) {
                CO_RETURN_IF_ERROR(
                    co_await fill_from_incomplete_block(*runs, *filter, first_key + index, lookups[index], image));
            } else {
                fetch.identities.push_back({*address, first_key + index});
                fetch.image_indexes.push_back(first_index + first + index);
            }
        }
    }
    co_return Status();
}

Task<Status> BlockReader::fill_from_incomplete_block(const RunList& runs, const VersionFilter& filter, BlockKey key,
                                                     BlockLookup lookup, BlockImage& image) {
    while (lookup.address) {
        const RunFooter& footer = runs[lookup.position->run_index]->footer;
        const IncompleteBlock block = footer.get_incomplete_block(key, lookup.position->version);
        std::vector<ChunkAddress> addresses{*lookup.address};
        for (const ChunkLocation& location : block.older_chunks) addresses.push_back(footer.get_address(location));
        for (const ChunkAddress& address : addresses) {
            CO_RETURN_IF_ERROR(co_await fill_from_chunk(chunk_reader_, {address, key}, cipher_, image));
            if (image.missing_sectors == 0) co_return Status();
        }
        if (block.fallback == IncompleteBlock::Fallback::kNone) image.mark_sectors_lost(kAllSectors);
        if (block.fallback != IncompleteBlock::Fallback::kOlderEntries) break;
        lookup = {.bound = lookup.position};
        CO_RETURN_IF_ERROR(co_await map_.find_blocks(runs, filter, key, {&lookup, 1}));
    }
    image.fill_zeros();
    co_return Status();
}

Task<Result<std::vector<AllocationExtent>>> BlockReader::get_changes(VolumeRange range,
                                                                     std::optional<VolumeDataset> base_dataset) {
    std::vector<VolumeDataset> datasets{range.get_dataset()};
    if (base_dataset) datasets.push_back(*base_dataset);
    std::vector<VersionFilter> filters;
    for (const VolumeDataset dataset : datasets) {
        std::optional<VersionFilter> filter = jobs_.get_version_tree()->make_filter(dataset);
        if (!filter) co_return make_removed_dataset_error(dataset);
        filters.push_back(*std::move(filter));
    }
    Result<std::vector<AllocationExtent>> extents = co_await compare_datasets(range, filters);
    for (const VolumeDataset dataset : datasets) {
        if (is_dataset_removed(dataset)) co_return make_removed_dataset_error(dataset);
    }
    co_return extents;
}

Task<Result<std::vector<AllocationExtent>>> BlockReader::compare_datasets(VolumeRange range,
                                                                          std::span<const VersionFilter> filters) {
    const FamilyId family = filters.front().get_family();
    const KeyRange keys = range.get_overlapped_keys().replace_prefix(range.branch, family);
    // A copying tool would skip a range that is reported as unchanged, or write zeros for an unallocated one.
    if (is_map_lost(chunk_reader_.shard, keys.begin) || filters.back().get_family() != family) {
        co_return std::vector{AllocationExtent{range.length, true}};
    }
    co_await replay_.wait_for_headers();
    if (!co_await try_open_manifest()) co_return make_data_loss_error(range);
    for (int not_found_count = 0;;) {
        const uint64_t merge_count = manifest_.get_merge_count();
        const Result<MapScan> scan = co_await scan_entries(keys, filters);
        if (scan.ok()) co_return make_extents(range, *scan, filters);
        if (!co_await is_retryable(scan.status(), merge_count, not_found_count)) co_return make_data_loss_error(range);
    }
}

Task<Result<MapScan>> BlockReader::scan_entries(KeyRange range, std::span<const VersionFilter> filters) {
    const WriteBuffer::MemtableQueue memtables = buffer_.get_memtables();
    const std::shared_ptr<const RunList> runs = manifest_.get_runs();
    const FamilyId family = filters.front().get_family();
    std::vector<EntryList> lists;
    for (auto memtable = memtables.rbegin(); memtable != memtables.rend(); ++memtable) {
        BranchId scanned_branch = kNoBranch;
        for (const VersionFilter& filter : filters) {
            const BranchId branch = filter.find_visible_branch((*memtable)->get_generation());
            if (branch == kNoBranch || std::exchange(scanned_branch, branch) == branch) continue;
            KeyRange keys = range.replace_prefix(family, branch);
            lists.push_back((*memtable)->collect_entries(keys, kMaxMemtableEntriesPerAllocationQuery));
            for (MapEntry& entry : lists.back()) entry.keys = entry.keys.replace_prefix(branch, family);
            range = keys.replace_prefix(branch, family);
            co_await sleep_for(0ns);
        }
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
    jobs_.get_metrics().read_errors.Increment();
    if (!std::exchange(has_logged_error_, true)) {
        spdlog::error("shard {}: flushed data is unreadable: {}", chunk_reader_.shard.shard, get_message(error));
    }
    co_return false;
}

}  // namespace vdarray

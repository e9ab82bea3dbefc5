#include "export/volume_export.h"

#include <spdlog/spdlog.h>

#include "common/unix_time.h"
#include "export/exported_volume.h"
#include "io/async.h"
#include "restore/restore_point.h"
#include "store/block_codec.h"
#include "store/manifest.h"

namespace vdarray {
namespace {

// The blocks of one window are read in the order of their addresses, so a larger one needs fewer requests.
constexpr size_t kWindowBlockCount = size_t{4} << 20;
constexpr int kMaxAttemptCount = 3;
constexpr Duration kRestorePointPollInterval = 250ms;
constexpr Duration kRestorePointTimeout = 20s;  // In addition to store.flush_age.
constexpr Duration kCatalogSearchTimeout = 30s;

bool selects_newest_point(const ArraySelection& selection) {
    return selection.hold_name.empty() && !selection.max_time_ms && !selection.skips_incomplete_points;
}

// An export from the replica must succeed while the first bucket fails, even if that bucket still answers listings.
Task<ArraySummary> search_later_catalogs(Runtime runtime, ArraySummary array) {
    std::optional<ArraySummary> searched =
        co_await await_with_timeout(search_conflicting_arrays(runtime, array), kCatalogSearchTimeout);
    if (searched) co_return *std::move(searched);
    spdlog::warn("the other buckets were not read within {} s, so a later reuse of the name is not detected",
                 kCatalogSearchTimeout / 1s);
    co_return array;
}

class VolumeExport {
public:
    VolumeExport(const BucketTaskRunner& run_task, const Config& config, const ExportOptions& options, ImageFile& file)
        : run_task_(run_task), config_(config), options_(options), file_(file) {}

    const ExportReport& get_report() const { return report_; }

    // A running array deletes the objects of a restore point once it has a later one.
    Task<Status> export_newest_point(Runtime runtime) {
        Result<RestorePoint> point = co_await inspect_point(runtime);
        CO_RETURN_IF_ERROR(point.status());
        for (int attempt_count = 1;; ++attempt_count) {
            const Status status = co_await export_point(runtime, *point);
            if (!absl::IsDataLoss(status)) co_return status;
            Result<RestorePoint> later_point = co_await inspect_point(runtime);
            if (!later_point.ok() || later_point->shards.at(shard_).root.checkpoint.state ==
                                         point->shards.at(shard_).root.checkpoint.state) {
                co_return make_error(StatusCode::kDataLoss,
                                     "{} cannot be exported: {}; put the objects back, or select another restore point "
                                     "with --hold or --newest-complete",
                                     options_.name, get_message(status));
            }
            if (attempt_count == kMaxAttemptCount) {
                co_return make_error(StatusCode::kAborted,
                                     "array {:016x} is running, and replaced its restore point while it was read; run "
                                     "`vdarray array hold NAME`, and add --hold NAME",
                                     point->catalog.array_id);
            }
            spdlog::warn("the array has replaced the restore point, so the export starts again");
            point = std::move(later_point);
        }
    }

private:
    // The restore point can precede a change of what the name stands for, which the copy of the catalog has.
    Result<bool> is_name_outdated(const SelectedState& selected) const {
        if (!selects_newest_point(options_.selection) || !selected.catalog_state || selected.later_catalogs.empty())
            return false;
        const Result<Catalog> catalog = decode_catalog(selected.catalog_state->catalog_root.checkpoint.state);
        RETURN_IF_ERROR(catalog.status());
        return has_name_changed(*catalog, selected.later_catalogs.back(), options_.name, options_.volume_id);
    }

    Task<Result<ArraySummary>> select_array(Runtime runtime) const {
        const Instant start_time = runtime.executor.get_time();
        while (true) {
            Result<std::vector<ArraySummary>> copies = co_await select_one_array(runtime, options_.selection);
            CO_RETURN_IF_ERROR(copies.status());
            Duration timeout = config_.store.flush_age + kRestorePointTimeout;
            if (copies->front().is_replica()) {
                timeout += config_.replica.interval;
                // A replica has no copy of the catalog.
                if (selects_newest_point(options_.selection) && !options_.selection.bucket.empty())
                    copies->front() = co_await search_later_catalogs(runtime, copies->front());
            }
            const SelectedState& selected = copies->front().selected;
            const Result<bool> is_outdated = is_name_outdated(selected);
            CO_RETURN_IF_ERROR(is_outdated.status());
            if (!*is_outdated) co_return std::move(copies->front());
            if (runtime.executor.get_time() >= start_time + timeout) {
                co_return make_error(StatusCode::kFailedPrecondition,
                                     "{0} was created, replaced or removed after the newest restore point; repeat this "
                                     "command once the array has a later one, or add --before {1} for {0} as of then",
                                     options_.name, format_unix_time(selected.catalog_state->time_ms));
            }
            co_await sleep_for(kRestorePointPollInterval);
        }
    }

    Task<Result<RestorePoint>> inspect_point(Runtime runtime) {
        const Result<ArraySummary> array = co_await select_array(runtime);
        CO_RETURN_IF_ERROR(array.status());
        source_.bucket = find_bucket_member(runtime, array->object_store);
        co_return co_await inspect_restore_point(
            runtime, config_, *array, {.extends_volumes = true, .volume_name = get_volume_name(options_.name)});
    }

    void set_source(const Runtime& runtime, const RestorePoint& point, const ExportedVolume& exported) {
        const Volume& volume = exported.volume;
        const Catalog& catalog = point.catalog;
        const InspectedShard& shard = point.shards.at(volume.shard);
        shard_ = volume.shard;
        source_.address = {catalog.array_id, volume.shard, catalog.topology.original_drive_group_count,
                           point.catalog_root.lineage};
        source_.drive_count = catalog.topology.drives.size();
        source_.ancestors.clear();
        for (const auto& [object_store, array_id] : shard.other_locations)
            source_.ancestors.emplace_back(find_bucket_member(runtime, object_store), array_id);
        source_.keys.set_keys(point.data_keys, /*active_number=*/0,
                              catalog.encryption.plaintext_stage == PlaintextStage::kInSegments);
        report_ = {.array_id = catalog.array_id,
                   .bucket = point.bucket,
                   .hold_name = point.hold ? point.hold->get_qualified_name() : "",
                   .time_ms = point.instant_ms.value_or(shard.root.checkpoint.restore_point_ms),
                   .is_deleted = exported.is_deleted,
                   .size_bytes = volume.size_bytes};
        for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
            if (snapshot.generation == volume.generation) report_.time_ms = snapshot.creation_time_ms;
        }
    }

    Task<Status> export_point(Runtime runtime, const RestorePoint& point) {
        CO_RETURN_IF_ERROR(point.omission);
        const Result<ExportedVolume> exported = find_exported_volume(point.catalog, options_.name, options_.volume_id);
        CO_RETURN_IF_ERROR(exported.status());
        set_source(runtime, point, *exported);
        const Volume& volume = exported->volume;
        if (!volume.is_snapshot() && point.shards.at(shard_).damaged_volumes.contains(volume.id))
            co_return absl::FailedPreconditionError(
                fmt::format("a forced takeover has damaged volume {}; export one of its snapshots, or select an "
                            "earlier restore point with --hold or --before",
                            volume.name));
        const Root& root = point.shards.at(shard_).root;
        const VersionFilter filter = *make_version_tree(point.catalog)->make_filter(volume.get_dataset());
        if (to_number(filter.get_family()) < root.lineage.lost_map_volume_limit)
            co_return make_error(StatusCode::kDataLoss,
                                 "objects with the block map of its shard {} are missing or damaged", shard_);
        CO_RETURN_IF_ERROR(file_.reset_contents(volume.size_bytes));
        ShardReader reader(runtime, source_);
        CO_RETURN_IF_ERROR(co_await reader.list_ancestor_strips());
        const Result<RunList> runs = co_await load_runs(reader.chunks, root);
        CO_RETURN_IF_ERROR(runs.status());
        co_return co_await copy_dataset(reader, *runs, filter);
    }

    static Task<Result<RunList>> load_runs(const ChunkReader& reader, const Root& root) {
        const Result<ManifestState> state = decode_manifest_state(root.checkpoint.state);
        CO_RETURN_IF_ERROR(state.status());
        std::vector<Task<Result<RunPointer>>> loads;
        loads.reserve(state->runs.size());
        for (const RunReference& reference : state->runs) loads.push_back(load_run(reader, reference));
        RunList runs;
        for (const Result<RunPointer>& run : co_await await_all(std::move(loads))) {
            CO_RETURN_IF_ERROR(run.status());
            runs.push_back(*run);
        }
        co_return runs;
    }

    Task<Status> copy_dataset(ShardReader& reader, const RunList& runs, const VersionFilter& filter) {
        RunMerger merger(reader.chunks, runs);
        merger.set_key_range({make_block_key(filter.get_family(), 0),
                              make_block_key(filter.get_family(), round_up(report_.size_bytes, kBlockSize))});
        std::vector<ChunkIdentity> window;
        double start_fraction = 0;
        while (!merger.is_finished()) {
            const Result<EntryList> entries = co_await merger.read_next_entries();
            CO_RETURN_IF_ERROR(entries.status());
            std::vector<EntryStack> incomplete_stacks;
            visit_stacks(*entries, [&](EntryStack stack) {
                const auto entry =
                    std::ranges::find_if(stack, [&](const MapEntry& next) { return filter.is_visible(next.version); });
                if (entry == stack.end() || entry->is_tombstone()) return;
                report_.data_bytes += kBlockSize;
                entry->is_incomplete() ? incomplete_stacks.push_back(stack)
                                       : window.push_back(make_identity(merger, entry->location, entry->keys.begin));
            });
            for (const EntryStack stack : incomplete_stacks)
                CO_RETURN_IF_ERROR(co_await copy_incomplete_block(reader, merger, filter, stack));
            if (window.size() < kWindowBlockCount && !merger.is_finished()) continue;
            const double end_fraction =
                merger.is_finished() ? 1
                                     : static_cast<double>(get_block_offset(window.back().key)) / report_.size_bytes;
            CO_RETURN_IF_ERROR(co_await copy_window(window, std::exchange(start_fraction, end_fraction), end_fraction));
            window.clear();
        }
        co_return Status();
    }

    static ChunkIdentity make_identity(const RunMerger& merger, const ChunkLocation& location, BlockKey key) {
        return {
            {merger.get_segments()[location.segment_index].id, location.strip_index, location.offset, location.length},
            key};
    }

    // The offsets of consecutive calls ascend.
    void record_lost_sector(uint64_t offset) {
        const auto last = report_.lost_ranges.rbegin();
        const bool is_adjacent = last != report_.lost_ranges.rend() && last->first + last->second == offset;
        report_.lost_ranges[is_adjacent ? last->first : offset] += kSectorSize;
    }

    // See IncompleteBlock.
    Task<Status> copy_incomplete_block(ShardReader& reader, const RunMerger& merger, const VersionFilter& filter,
                                       EntryStack stack) {
        const BlockKey key = stack.front().keys.begin;
        BlockImage block;
        for (const MapEntry& entry : stack) {
            if (!filter.is_visible(entry.version)) continue;
            if (entry.is_tombstone()) break;
            IncompleteBlock sources = entry.is_incomplete() ? merger.get_incomplete_block(entry) : IncompleteBlock();
            sources.older_chunks.insert(sources.older_chunks.begin(), entry.location);
            for (const ChunkLocation& location : sources.older_chunks) {
                if (block.missing_sectors == 0) break;
                CO_RETURN_IF_ERROR(co_await fill_from_chunk(reader.chunks, make_identity(merger, location, key),
                                                            reader.cipher, block));
            }
            if (sources.fallback == IncompleteBlock::Fallback::kNone) block.mark_sectors_lost(kAllSectors);
            if (sources.fallback != IncompleteBlock::Fallback::kOlderEntries) break;
        }
        if (block.lost_sectors != 0 && !options_.skips_lost_sectors) {
            co_return make_error(StatusCode::kDataLoss,
                                 "the array lost sectors of the block at offset {}, for which --skip-lost-sectors "
                                 "writes zeros",
                                 get_block_offset(key));
        }
        for (size_t sector = 0; sector < kBlockSize / kSectorSize; ++sector) {
            if ((block.lost_sectors >> sector & 1) != 0)
                record_lost_sector(get_block_offset(key) + sector * kSectorSize);
        }
        co_return has_nonzero_byte(block) ? file_.write_bytes(get_block_offset(key), block.data) : Status();
    }

    // The fractions are those of the volume's size at which `window` starts and ends.
    Task<Status> copy_window(std::span<ChunkIdentity> window, double start_fraction, double end_fraction) {
        const std::vector<ChunkBatch> batches = plan_reads(window);
        uint64_t total_bytes = 0;
        for (const ChunkBatch batch : batches) total_bytes += get_request_size(batch);
        const auto report_progress = [&](uint64_t read_bytes) {
            const double done_fraction = total_bytes == 0 ? 1 : static_cast<double>(read_bytes) / total_bytes;
            options_.on_progress(std::lerp(start_fraction, end_fraction, done_fraction),
                                 report_.read_bytes + read_bytes);
        };
        CO_RETURN_IF_ERROR(co_await copy_blocks(run_task_, source_, batches, file_, report_progress));
        report_.read_bytes += total_bytes;
        report_.request_count += batches.size();
        co_return Status();
    }

    const BucketTaskRunner& run_task_;
    const Config& config_;
    const ExportOptions& options_;
    ImageFile& file_;
    ShardId shard_ = 0;
    ShardSource source_;
    ExportReport report_;
};

}  // namespace

Result<ExportReport> export_volume(const BucketTaskRunner& run_task, const Config& config, const ExportOptions& options,
                                   ImageFile& file) {
    VolumeExport volume_export(run_task, config, options, file);
    RETURN_IF_ERROR(run_task(std::bind_front(&VolumeExport::export_newest_point, &volume_export)));
    return volume_export.get_report();
}

}  // namespace vdarray

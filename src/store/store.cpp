#include "store/store.h"

#include "store/compactor.h"
#include "store/discard_cutoff.h"
#include "store/flusher.h"
#include "store/live_set_publisher.h"
#include "store/space_forecast.h"
#include "store/volume_usage_tracker.h"

namespace vdarray {
namespace {

// This part of the map cache is divided equally among all shards, and the rest among the owned ones by their size.
constexpr double kEqualMapCacheFraction = 1.0 / 8;

class ShardStore final : public Store {
public:
    explicit ShardStore(const StoreOptions& options)
        : applied_sequence_(options.last_recovered_sequence),
          equal_map_cache_size_(options.map_cache_size),
          total_map_cache_size_(options.config.controller.map_cache_size),
          may_defer_uploads_(
              ((options.config.injection.upload_wait_controller_mask >> options.epoch.get_controller()) & 1U) == 0),
          jobs_(options),
          buffer_(options, jobs_),
          replay_(options, buffer_),
          manifest_(options, jobs_),
          reader_(options, jobs_, buffer_, replay_, manifest_),
          deleter_(options, jobs_, manifest_),
          publisher_(options, jobs_, manifest_, deleter_),
          flusher_(options, jobs_, buffer_, manifest_, reader_),
          compactor_(options, jobs_, manifest_, deleter_),
          volume_usage_(options, jobs_, manifest_),
          scope_(options.runtime.executor) {
        jobs_.get_upload_backlog()->set_open(may_defer_uploads_);
        scope_.spawn(run_background_work());
    }

    void apply(Record record) override {
        ASSERT_INVARIANT(record.header.sequence == applied_sequence_ + 1, "sequence={} does not follow {}",
                         record.header.sequence, applied_sequence_);
        ++applied_sequence_;
        replay_.record_overwrite(record.header);
        buffer_.add_record(std::move(record));
        if (manifest_.is_capture_pending(applied_sequence_)) buffer_.end_active_memtable();
    }
    Task<Result<Buffer>> read(VolumeDataset dataset, uint64_t offset, uint32_t length,
                              TrafficClass traffic_class) override {
        return reader_.read_range({dataset.branch, offset, length, dataset.generation}, traffic_class);
    }
    Task<Result<std::vector<AllocationExtent>>> get_allocation(VolumeDataset dataset, uint64_t offset,
                                                               uint64_t length) override {
        return reader_.get_changes({dataset.branch, offset, length, dataset.generation}, std::nullopt);
    }
    Task<Result<std::vector<AllocationExtent>>> get_changes(VolumeDataset dataset, VolumeDataset base_dataset,
                                                            uint64_t offset, uint64_t length) override {
        return reader_.get_changes({dataset.branch, offset, length, dataset.generation}, base_dataset);
    }
    void set_version_tree(std::shared_ptr<const VersionTree> tree) override {
        publisher_.set_version_tree(tree);
        volume_usage_.record_dataset_removals(*tree);
        jobs_.set_version_tree(std::move(tree));
        buffer_.get_change_condition().notify_all();
    }
    Generation get_generation() const override { return buffer_.get_generation(); }
    std::vector<SnapshotUsage> get_snapshot_usages() const override { return volume_usage_.get_snapshot_usages(); }
    void request_flush() override { flusher_.request_flush(applied_sequence_); }
    CaptureId capture_checkpoint(Sequence sequence, Callback<CapturedCheckpoint> on_capture) override {
        ASSERT_INVARIANT(sequence >= applied_sequence_, "sequence={} is below applied_sequence={}", sequence,
                         applied_sequence_);
        const CaptureId id = manifest_.capture_checkpoint(sequence, std::move(on_capture));
        if (manifest_.is_capture_pending(applied_sequence_)) buffer_.end_active_memtable();
        return id;
    }
    void cancel_capture(CaptureId id) override { manifest_.cancel_capture(id); }
    void retry_retained_deletions() override { deleter_.retry_retained_deletions(); }
    void request_orphan_sweep() override { deleter_.request_sweep(); }
    Task<> wait_until_plaintext_is_deleted() override {
        co_await replay_.wait_for_headers();
        co_await manifest_.wait_until_open();
        while (manifest_.get_plaintext_bytes() > 0) co_await manifest_.get_change_condition().wait();
        co_await deleter_.delete_unreferenced_segments();
    }
    void forget_restore_sources() override { reader_.forget_restore_sources(); }

    double get_backpressure() const override { return std::max(buffer_.get_backpressure(), space_backpressure_); }
    bool is_full() const override { return is_full_; }
    void set_pool_space(const PoolSpace& space) override {
        is_full_ = is_pool_full(space);
        // Only the bucket can then free space, so writes continue in the log instead of waiting for it.
        const bool does_space_need_bucket =
            manifest_.has_local_checkpoint() || (space.is_bucket_lost && get_stored_fraction(space) >= 1);
        space_backpressure_ = does_space_need_bucket ? 0 : get_space_backpressure(space);
        buffer_.set_pool_space(space);
        if (space.controller_stored_bytes > 0) resize_map_cache(space.controller_stored_bytes);
        manifest_.dispose_retired_runs();
        jobs_.set_pool_space(space);
        jobs_.get_upload_backlog()->set_open(may_defer_uploads_ && get_stored_fraction(space) < 1);
        manifest_.start_uploads();
        deleter_.release_dead_segments();
        compactor_.update_redundancy(publisher_.get_redundancy());
        const bool is_purge_awaited = is_full_ && space.purge_threshold_bytes != 0 && replay_.has_all_headers();
        volume_usage_.set_pool_space(space, is_purge_awaited);
        discard_cutoff_.update_progress(is_purge_awaited, applied_sequence_, buffer_, manifest_);
        const PoolSpace expected_space = forecast_.predict_space(space, compactor_.get_usage());
        flusher_.set_pool_space(expected_space, /*may_exceed_credit=*/!does_space_need_bucket);
        compactor_.set_released_bytes(volume_usage_.get_released_bytes());
        compactor_.update_conditions(expected_space, applied_sequence_);
    }

    StoreStatus get_status() const override {
        StoreStatus status{.usage = compactor_.get_usage(),
                           .replay_remaining_bytes = replay_.get_remaining_bytes(),
                           .write_buffer_fill = 1.0 * buffer_.get_memory_size() / buffer_.get_capacity(),
                           .is_full = is_full_,
                           .volumes = volume_usage_.get_usages(),
                           .snapshot_bytes = volume_usage_.get_snapshot_bytes()};
        status.usage.unflushed_bytes = buffer_.get_size() + replay_.estimate_unindexed_bytes();
        status.usage.released_bytes = estimate_released_bytes(status.usage.live_bytes);
        status.are_volumes_uncounted = !volume_usage_.has_scanned();
        status.usage.outage_bytes = buffer_.get_outage_bytes();
        status.usage.deferred_bytes = buffer_.get_size() - buffer_.get_flushable_size();
        status.unuploaded_bytes = flusher_.get_local_bytes();
        status.has_local_checkpoint = manifest_.has_local_checkpoint();
        const Instant now = scope_.get_executor().get_time();
        Instant oldest_time = std::min(now, flusher_.get_oldest_local_time());
        if (const auto& memtables = buffer_.get_memtables(); !memtables.empty())
            oldest_time = std::min(oldest_time, memtables.front()->get_creation_time());
        status.oldest_unflushed_age = now - oldest_time;
        status.redundancy = get_redundancy();
        status.plaintext_bytes = manifest_.get_plaintext_bytes();
        return status;
    }

private:
    // A purge is final, so this errs on the high side, and does not depend on what an earlier owner knew.
    uint64_t estimate_released_bytes(uint64_t live_bytes) const {
        if (!replay_.has_all_headers()) return live_bytes;
        const bool should_count_discards = !discard_cutoff_.is_reached();
        std::set<FamilyId> dropped_families;
        uint64_t discarded_bytes = 0;
        for (const auto& memtable : buffer_.get_memtables()) {
            dropped_families.insert(memtable->get_dropped_families().begin(), memtable->get_dropped_families().end());
            if (should_count_discards) discarded_bytes += std::min(live_bytes, memtable->get_discarded_bytes());
        }
        const std::optional<uint64_t> flushed_bytes =
            volume_usage_.estimate_max_released_bytes(dropped_families, should_count_discards);
        return std::min(live_bytes, discarded_bytes + flushed_bytes.value_or(live_bytes));
    }

    // The publisher learns of a lost write only after a flush and a scan of the map.
    ShardRedundancy get_redundancy() const {
        ShardRedundancy redundancy = publisher_.get_redundancy();
        redundancy.is_pending |= !replay_.has_all_headers();
        std::set<VolumeId> volumes(redundancy.unreadable_volumes.begin(), redundancy.unreadable_volumes.end());
        const VersionTree& tree = *jobs_.get_version_tree();
        for (const BranchId branch : replay_.list_branches_with_lost_writes()) {
            if (const OwnedDataset* head = tree.find_dataset({branch})) {
                volumes.insert(head->volume);
            } else if (branch < kFirstDerivedBranchId && !tree.is_dataset_removed({branch})) {
                volumes.insert(to_number(branch));
            }
        }
        redundancy.unreadable_volumes = {volumes.begin(), volumes.end()};
        return redundancy;
    }

    void resize_map_cache(uint64_t controller_stored_bytes) {
        const double share = std::min(1.0, 1.0 * manifest_.get_usage().stored_bytes / controller_stored_bytes);
        reader_.set_map_cache_size(
            std::lerp(share * total_map_cache_size_, equal_map_cache_size_, kEqualMapCacheFraction));
    }

    // They count as stored until the durable checkpoint omits them too.
    Task<> delete_inherited_segments(std::shared_ptr<const RunList> opened_runs) {
        SegmentList segments = co_await manifest_.load_durable_runs(std::move(opened_runs));
        if (!segments.empty()) deleter_.schedule_deletion(std::move(segments));
    }

    Task<> run_background_work() {
        co_await replay_.wait_for_headers();
        manifest_.start_commits();
        flusher_.start_flushing();
        co_await manifest_.wait_until_open();
        scope_.spawn(delete_inherited_segments(manifest_.get_runs()));
        compactor_.start_compacting();
        co_await manifest_.wait_until_loaded();
        co_await deleter_.sweep_orphans();
    }

    Sequence applied_sequence_;
    const uint64_t equal_map_cache_size_;
    const uint64_t total_map_cache_size_;
    const bool may_defer_uploads_;
    bool is_full_ = false;
    double space_backpressure_ = 0;
    SpaceForecast forecast_;
    DiscardCutoff discard_cutoff_;
    JobRunner jobs_;
    WriteBuffer buffer_;
    LogReplay replay_;
    Manifest manifest_;
    BlockReader reader_;
    SegmentDeleter deleter_;
    LiveSetPublisher publisher_;
    Flusher flusher_;
    Compactor compactor_;
    VolumeUsageTracker volume_usage_;
    TaskScope scope_;
};

}  // namespace

std::unique_ptr<Store> make_store(StoreOptions options) { return std::make_unique<ShardStore>(options); }

}  // namespace vdarray

// Serves one shard under one epoch: orders its writes in the log, applies them to the store, and answers reads.
#pragma once

#include <list>

#include "controller/data_path/access_cache.h"
#include "controller/data_path/admission_queue.h"
#include "controller/data_path/applied_piece_table.h"
#include "controller/data_path/failed_reads.h"
#include "controller/data_path/load_meter.h"
#include "controller/data_path/local_mutation_counter.h"
#include "controller/data_path/refusal_table.h"
#include "controller/data_path/reservation_check.h"
#include "controller/data_path/shard_barrier.h"
#include "controller/data_path/shard_datasets.h"
#include "controller/data_path/shard_markers.h"
#include "controller/data_path/split_read.h"
#include "controller/data_path/writer_table.h"
#include "log/shard_log.h"
#include "store/payload_arena.h"

namespace vdarray {

class ShardOwner final : ShardLog::Listener, StoreLog {
public:
    class Listener {
    public:
        virtual ~Listener() = default;
        // Never called from inside submit(). May call submit().
        virtual void on_piece_result(const PieceId& id, IoResult result) = 0;
    };

    // The references outlive the owner.
    struct Options {
        Runtime runtime;
        const Config& config;
        AppendBatcher& batcher;
        Takeover& takeover;
        SegmentStorage& storage;
        BlockCipher& cipher;
        WriteCache& write_cache;
        std::span<const BackgroundThread> background_threads;
        std::span<const BackgroundThread> bulk_read_threads;
        std::shared_ptr<CollectionBudget> collection_budget;
        const CatalogSnapshot& catalog;  // Not null. Changes as the worker receives newer ones.
        Listener& listener;
    };

    ShardOwner(const Options& options, RecoveredShard shard);

    LogChange get_log_progress() const { return log_.get_last_change(); }
    Epoch get_epoch() const { return log_.get_root().epoch; }
    // `piece.id.epoch` must be this owner's.
    void submit(Piece piece);
    // Drops the mutations of `controller` that are not in the log yet.
    void discard_waiting_pieces(ControllerIndex controller);

    Task<> flush() { return log_.flush(); }
    // Holds new writes and flushes every record. After half of array.failure_timeout, it gives up and writes resume.
    Task<> empty_log();
    Future<> wait_until_lost() const { return log_.wait_until_lost(); }
    void set_pool_space(const PoolSpace& space) {
        full_volumes_ = space.full_volumes;
        locked_deleted_volume_count_ = space.locked_deleted_volume_count;
        store_->set_pool_space(space);
    }
    // Called when Options::catalog has changed.
    void apply_catalog();
    bool has_pending_marker() const { return markers_->has_pending_marker(); }
    MarkerReport serve_marker_request(const MarkerRequest& request) {
        return markers_->serve_request(request, log_.get_queue().get_last_sequence());
    }
    ShardStatus get_status() const;

private:
    void on_commit(Record record) override;
    void on_flush_request() override { store_->request_flush(); }

    Task<> scan_recovered_headers(HeaderConsumer consumer) override;
    Task<std::vector<Record>> read_records(std::vector<Sequence> sequences) override;
    Task<std::vector<Record>> load_records(RecordRun run) override;
    Task<> commit_checkpoint(Checkpoint checkpoint, bool is_latest) override;
    Task<> commit_local_checkpoint(Checkpoint checkpoint) override;
    void return_to_durable_checkpoint(std::string_view cause) override { log_.return_to_durable_checkpoint(cause); }
    Task<> wait_until_checkpoint_is_copied() override;
    Task<Result<Checkpoint>> read_copied_checkpoint() override;
    Task<> find_holds() override;
    Task<> confirm_epoch() override;
    bool is_nearly_full() const override { return log_.get_backpressure() > 0; }
    bool is_segment_held(const SegmentId& segment) const override { return holds_->is_segment_held(segment); }
    bool is_segment_retained(const SegmentId& segment) const override { return markers_->is_segment_retained(segment); }

    // Sets the members of `checkpoint` that the store does not know. Returns the applied pieces for its root.
    AppliedPieceTable::Entries complete_checkpoint(Checkpoint& checkpoint, ShardDatasets& datasets,
                                                   const Catalog& retained_catalog);
    // Between 0 and 1. The routers' schedulers apply it as a rate limit. At 1, nothing is admitted.
    double get_backpressure() const;
    // Returns false, and leaves `piece` unchanged, if it has to wait.
    bool try_to_admit(Piece& piece);
    void submit_mutation(Piece&& piece);
    void resolve_waiting_piece(const Piece& resolution);
    void release_deferred_pieces();
    // `token` is 0 if the piece needs no proof.
    void refuse_piece(const Piece& piece, uint64_t token);
    void add_early_result(const PieceId& id, IoResult result);
    bool are_mutations_waiting() const;
    void record_mutation_progress();
    void admit_waiting_pieces();
    void report_mutation_result(const PieceId& id, IoResult&& result);
    const BackgroundThread& select_background_thread();
    bool depends_on_unrepaired_record(const IoRequest& request) const;
    std::optional<IoResult> find_early_result(const Piece& piece);
    Task<> enforce_catalog(Piece piece);
    bool has_open_mutations() const;
    ShardWait get_wait() const;
    const VersionTree& get_version_tree() const { return *catalog_->version_tree; }
    bool needs_later_catalog(const IoRequest& request) const;
    bool must_defer_mutation(const Piece& piece) const;
    bool is_waiting_for_space() const {
        return store_->is_full() && catalog_->can_reclaim_space(locked_deleted_volume_count_);
    }
    Task<> serve_read(Piece piece);
    bool can_order_marker(Generation generation) const;
    Task<> serve_control_request(Piece piece);
    Task<> deliver_early_results();
    Task<> remove_plaintext();

    Executor& executor_;
    const CatalogSnapshot& catalog_;
    Listener& listener_;
    BlockCipher& cipher_;
    PayloadArena encrypted_payloads_;
    const std::span<const BackgroundThread> background_threads_;
    size_t background_thread_number_;
    AppliedPieceTable applied_pieces_;
    WriterTable writers_;
    RefusalTable refusals_;
    LocalMutationCounter local_mutations_;
    CrossingWriteTable crossing_writes_;
    LoadMeter load_;
    std::vector<VolumeId> full_volumes_;      // See PoolSpace.
    size_t locked_deleted_volume_count_ = 0;  // Likewise.
    std::vector<VolumeId> last_deletions_;    // Cached for Checkpoint::deleted_volumes.
    std::optional<uint64_t> deletions_catalog_version_;
    AccessCache access_;
    ReservationCheck reservations_;
    Condition catalog_changed_;
    uint64_t highest_request_catalog_version_ = 0;  // The other controller can know a new size before this worker does.

    // Until the recovered headers are in applied_pieces_, newer records and retried pieces wait.
    bool is_replaying_headers_;
    std::vector<RecordHeader> deferred_headers_;
    std::vector<RecordHeader> unrepaired_headers_;  // See RecoveredShard.

    Duration max_write_pause_;
    Timer write_pause_;              // Pending while writes are held.
    AdmissionQueue waiting_pieces_;  // Each router bounds its open pieces.
    Timer admission_timer_;
    std::vector<std::pair<PieceId, IoResult>> early_results_;  // Of pieces that need no record.
    Condition early_result_added_;
    bool has_cancellation_since_progress_ = false;
    // Of the last result, or of the arrival or marker that ended an idle period.
    Instant mutation_progress_time_ = executor_.get_time();
    std::list<Instant> read_arrival_times_;  // Of the open reads, ascending.

    enum class PlaintextRemoval { kNotStarted, kFlushing, kRewritingSegments, kComplete };
    PlaintextRemoval plaintext_removal_ = PlaintextRemoval::kNotStarted;

    ShardLog log_;
    ShardBarrier barrier_;
    ShardDatasets datasets_{log_.get_root(), *catalog_};
    std::unique_ptr<Store> store_;
    FailedReads failed_reads_;
    MarkerGate marker_gate_;
    std::optional<StoredRootReader> stored_roots_;
    std::optional<ShardHolds> holds_;
    std::optional<ShardMarkers> markers_;
    TaskScope tasks_;
};

}  // namespace vdarray

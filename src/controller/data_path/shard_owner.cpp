#include "controller/data_path/shard_owner.h"

#include <numeric>

#include "common/mutation.h"
#include "store/manifest.h"
#include "store/record_encoder.h"

namespace vdarray {
namespace {

constexpr Duration kRootBackupDelay = 2s;
constexpr Duration kAdmissionRetryInterval = 5ms;

// The tails of all of a drive group's shards must fit in the part of a log device that is reserved for repair.
// Logs move one at a time, so the limit stays that of the original drive groups. A device can be smaller than this
// controller's log.device_size.
size_t compute_window_size(const Config& config, const Catalog& catalog, const DriveGroup& drives) {
    uint64_t reserve = config.log.device_size / 16;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (const uint64_t capacity = drives.get_report(slot).log_capacity_bytes)
            reserve = std::min(reserve, capacity / 4);
    }
    const size_t shards_per_drive_group =
        divide_rounding_up(catalog.shard_count, catalog.topology.original_drive_group_count);
    return std::min<size_t>(kMaxUncommittedFragmentBytes, reserve / shards_per_drive_group);
}

// Its payload size is an upper bound until encode_payload has run.
RecordHeader make_header(const Piece& piece, bool is_encrypted) {
    const IoRequest& request = piece.request;
    return {.offset = request.offset,
            .length = request.length,
            .is_encrypted = is_encrypted,
            .origin_session = piece.id.session,
            .origin_piece = piece.id.number,
            .volume = request.get_view().branch,
            .origin_open_piece_span = piece.open_piece_span,
            .origin_controller = piece.id.controller,
            .operation = request.operation == IoOperation::kWrite ? Operation::kWrite : Operation::kZeroRange};
}

// Returns the highest generation whose marker a snapshot or a branch relies on.
Generation find_last_marked_generation(const Catalog& catalog) {
    Generation generation = 0;
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        if (!snapshot.is_pending()) generation = std::max(generation, snapshot.generation);
    }
    for (const auto& [branch, origin] : catalog.branches.origins) generation = std::max(generation, origin.generation);
    return generation;
}

IoResult make_read_failure(const Status& error) {
    return {absl::IsNotFound(error) ? IoStatus::kNoVolume : IoStatus::kDataLoss};
}

}  // namespace

ShardOwner::ShardOwner(const Options& options, RecoveredShard shard)
    : executor_(options.runtime.executor),
      catalog_(options.catalog),
      listener_(options.listener),
      cipher_(options.cipher),
      background_threads_(options.background_threads),
      background_thread_number_(shard.root.shard / kControllerCount),
      applied_pieces_(shard.root.applied_pieces),
      writers_(options.runtime.random),
      crossing_writes_(shard.root.commit_sequence),
      load_(executor_, options.config.array.heartbeat_interval),
      is_replaying_headers_(!shard.holders.slots.empty()),
      max_write_hold_(options.config.array.failure_timeout / 2),
      write_hold_(executor_),
      admission_timer_(executor_),
      log_({options.runtime, options.batcher, options.takeover,
            compute_window_size(options.config, *catalog_, options.batcher.get_drives()), kRootBackupDelay},
           std::move(shard), *this),
      barrier_(executor_, log_.get_queue(), [this] { admit_waiting_pieces(); }),
      failed_reads_(executor_),
      tasks_(executor_) {
    const Root& root = log_.get_root();
    const Config::Controller& limits = options.config.controller;
    ShardAddress address{root.array_id, root.shard, catalog_->topology.original_drive_group_count, root.lineage};
    if (catalog_->restore.needed_source_ids.empty()) address.lineage.source_ids = {};
    store_ = make_store(
        {.runtime = options.runtime,
         .config = options.config,
         .log = *this,
         .storage = options.storage,
         .cipher = options.cipher,
         .write_cache = options.write_cache,
         .background_threads = options.background_threads,
         .bulk_read_threads = options.bulk_read_threads,
         .address = address,
         .log_drive_group = options.batcher.get_drives().get_index(),
         .shard_count = catalog_->shard_count,
         .epoch = root.epoch,
         .checkpoint = root.checkpoint,
         .last_recovered_sequence = root.commit_sequence,
         .write_buffer_size = limits.write_buffer_size / divide_rounding_up(catalog_->shard_count, kControllerCount),
         .map_cache_size = limits.map_cache_size / catalog_->shard_count});
    holds_.emplace(ShardHolds::Options{options.runtime, log_, *store_, address,
                                       options.background_threads[root.shard % options.background_threads.size()]});
    // A takeover from old log devices can have lost markers. New writes would then belong to existing snapshots.
    if (const Generation flushed = get_checkpoint_generation(root.checkpoint);
        flushed + 1 < catalog_->branches.next_generation) {
        if (const Generation last = find_last_marked_generation(*catalog_); last > flushed)
            barrier_.repeat_marker(last);
    }
    apply_catalog();
    tasks_.spawn(deliver_early_results());
}

void ShardOwner::apply_catalog() {
    holds_->apply_catalog(*catalog_);
    if (catalog_->restore.needed_source_ids.empty()) store_->forget_restore_sources();
    store_->set_version_tree(catalog_->version_tree);
    if (catalog_->encryption.plaintext_stage == PlaintextStage::kInSegments && cipher_.is_active() &&
        plaintext_removal_ == PlaintextRemoval::kNotStarted) {
        plaintext_removal_ = PlaintextRemoval::kFlushing;
        tasks_.spawn(remove_plaintext());
    }
    submit_deferred_pieces();
}

bool ShardOwner::must_defer(const Piece& piece) const {
    const VersionTree& tree = get_version_tree();
    return (piece.id.is_mutation && piece.is_retry && is_replaying_headers_) ||
           !tree.can_resolve_view(piece.request.view) || !tree.can_resolve_view(piece.request.base_view);
}

void ShardOwner::submit_deferred_pieces() {
    for (Piece& piece : std::exchange(deferred_pieces_, {})) submit(std::move(piece));
}

void ShardOwner::submit(Piece piece) {
    if (must_defer(piece)) return deferred_pieces_.push_back(std::move(piece));
    if (is_control_operation(piece.request.operation)) return tasks_.spawn(serve_control_request(std::move(piece)));
    load_.record_piece(piece);
    if (!piece.id.is_mutation) {
        tasks_.spawn(serve_read(std::move(piece)));
    } else if (!waiting_pieces_.empty() || !try_to_admit(piece)) {
        waiting_pieces_.push_back(std::move(piece));
        admit_waiting_pieces();
    }
}

void ShardOwner::discard_waiting_pieces(ControllerIndex controller) {
    const auto is_discarded = [controller](const Piece& piece) { return piece.id.controller == controller; };
    std::erase_if(deferred_pieces_, is_discarded);
    std::erase_if(waiting_pieces_, is_discarded);
}

void ShardOwner::admit_waiting_pieces() {
    while (!waiting_pieces_.empty() && try_to_admit(waiting_pieces_.front())) waiting_pieces_.pop_front();
    if (waiting_pieces_.empty() || admission_timer_.is_pending()) return;
    admission_timer_.start(kAdmissionRetryInterval, [this] { admit_waiting_pieces(); });
}

void ShardOwner::report_mutation_result(const PieceId& id, IoResult result) {
    result.backpressure = static_cast<uint8_t>(get_backpressure() * UINT8_MAX);
    listener_.on_piece_result(id, std::move(result));
}

Task<> ShardOwner::empty_log() {
    const Instant deadline = executor_.get_time() + max_write_hold_;
    write_hold_.start(deadline, [] {});
    while (log_.get_queue().has_uncommitted_records() && write_hold_.is_pending()) co_await sleep_for(200us);
    co_await await_with_timeout(log_.flush(), deadline - executor_.get_time());
}

double ShardOwner::get_backpressure() const {
    if (write_hold_.is_pending()) return 1;
    // On a full array, the operations that free space must get through.
    return std::max(log_.get_backpressure(), store_->is_full() ? 0 : store_->get_backpressure());
}

bool ShardOwner::try_to_admit(Piece& piece) {
    if (get_backpressure() >= 1 || !barrier_.try_prepare_append()) return false;
    std::optional<IoResult> result = find_early_result(piece);
    if (result && result->status == IoStatus::kNoSpace && catalog_->can_reclaim_space()) return false;
    if (!result) {
        const RecordHeader header = make_header(piece, cipher_.is_active() && !piece.request.data.empty());
        if (!log_.get_queue().has_room_for(header)) return false;
        // This check must be where the order of writes is decided.
        const uint64_t token = writers_.admit_write(piece.request.volume, piece.request.writer);
        if (token == 0 || !is_rule_enabled(Rule::kHoldAbandonedWrite)) {
            Record record{header, std::move(piece.request.data)};
            encode_payload(record, cipher_, encrypted_payloads_,
                           /*defers_compression=*/log_.get_queue().is_behind_schedule());
            log_.get_queue().append(std::move(record));
            return true;
        }
        result = {.status = IoStatus::kNeedsProof, .proof_token = token};
    }
    add_early_result(piece.id, *std::move(result));
    return true;
}

void ShardOwner::add_early_result(const PieceId& id, IoResult result) {
    early_results_.emplace_back(id, std::move(result));
    early_result_added_.notify_all();
}

// A piece reaches each epoch once, so the original of a retry is in the recovered log, which is committed, or nowhere.
std::optional<IoResult> ShardOwner::find_early_result(const Piece& piece) const {
    const IoRequest& request = piece.request;
    if (piece.is_retry && applied_pieces_.contains(piece.id) && is_rule_enabled(Rule::kApplyWriteOnce))
        return IoResult{};
    if (!request.view.is_head() || get_version_tree().is_view_removed(request.get_view()))
        return IoResult{.status = IoStatus::kNoVolume};
    if (request.operation == IoOperation::kWrite && store_->is_full()) return IoResult{.status = IoStatus::kNoSpace};
    return std::nullopt;
}

void ShardOwner::on_commit(Record record) {
    const RecordHeader header = record.header;
    if (is_replaying_headers_) {
        deferred_headers_.push_back(header);
    } else {
        applied_pieces_.add_record(header);
    }
    crossing_writes_.add_record(header);
    store_->apply(std::move(record));
    barrier_.record_commit(header);
    admit_waiting_pieces();
    if (header.operation == Operation::kMarker) return;
    report_mutation_result(
        {header.origin_controller, header.origin_session, header.shard, header.epoch, true, header.origin_piece}, {});
}

Task<> ShardOwner::serve_read(Piece piece) {
    const IoRequest& request = piece.request;
    const VolumeView view = request.get_view();
    Future<> confirmation = log_.get_queue().confirm_epoch();
    IoResult result;
    if (request.operation == IoOperation::kRead) {
        const Sequence start_sequence = crossing_writes_.get_last_sequence();
        const TrafficClass traffic_class = piece.is_backlogged ? TrafficClass::kBulk : TrafficClass::kLowLatency;
        Result<Buffer> data = co_await store_->read(view, request.offset, request.length, traffic_class);
        if (absl::IsDataLoss(data.status())) failed_reads_.add_read(*store_, view, request.offset, request.length);
        result = data.ok() ? IoResult{.data = *std::move(data)} : make_read_failure(data.status());
        result.version = crossing_writes_.get_read_version(request, start_sequence);
    } else {
        auto extents = co_await (request.operation == IoOperation::kGetChanges
                                     ? store_->get_changes(view, request.base_view, request.offset, request.length)
                                     : store_->get_allocation(view, request.offset, request.length));
        result = extents.ok() ? IoResult{.extents = *std::move(extents)} : make_read_failure(extents.status());
    }
    if (is_rule_enabled(Rule::kConfirmEpochBeforeRead)) {
        co_await confirmation;
    } else {
        co_await sleep_for(0ns);
    }
    listener_.on_piece_result(piece.id, std::move(result));
}

// A request that was repeated for a new owner can find its marker in the recovered log.
bool ShardOwner::can_order_marker(Generation generation) const {
    return !is_replaying_headers_ && generation > store_->get_generation() && barrier_.can_order_marker(generation) &&
           get_backpressure() < 1;
}

Task<> ShardOwner::serve_control_request(Piece piece) {
    const IoRequest& request = piece.request;
    const Generation generation = request.view.generation;
    IoResult result;
    if (request.operation == IoOperation::kGetSnapshotUsage) {
        result.data = Buffer::copy_from(encode(store_->get_snapshot_usages()));
    } else if (request.operation == IoOperation::kReleaseMarker) {
        if (!co_await barrier_.release_writes(generation)) result.status = IoStatus::kCancelled;
    } else if (!can_order_marker(generation) || !log_.describe_stall().empty()) {
        result.status = IoStatus::kCancelled;
    } else if (request.operation == IoOperation::kOrderMarker) {
        barrier_.order_marker(generation, request.hold_timeout_ms * 1ms);
    }
    add_early_result(piece.id, std::move(result));
}

// Runs within the executor's iteration. After a failover a host's whole backlog needs a proof, and one window of
// refusals per iteration would hold up its first admitted write for over a second.
Task<> ShardOwner::deliver_early_results() {
    while (true) {
        while (early_results_.empty()) co_await early_result_added_.wait();
        for (auto& [id, result] : std::exchange(early_results_, {})) report_mutation_result(id, std::move(result));
    }
}

Task<> ShardOwner::remove_plaintext() {
    const Sequence last_plaintext_sequence = log_.get_queue().get_last_sequence();
    do {
        co_await sleep_for(kAdmissionRetryInterval);
    } while (log_.get_queue().get_commit_sequence() < last_plaintext_sequence);
    co_await log_.flush();
    plaintext_removal_ = PlaintextRemoval::kRewritingSegments;
    co_await store_->wait_until_plaintext_is_deleted();
    plaintext_removal_ = PlaintextRemoval::kComplete;
}

const BackgroundThread& ShardOwner::select_background_thread() {
    return background_threads_[background_thread_number_++ % background_threads_.size()];
}

Task<> ShardOwner::scan_recovered_headers(HeaderConsumer consumer) {
    if (!is_replaying_headers_) co_return;
    const auto applied_pieces = std::make_shared<AppliedPieceTable>(applied_pieces_);
    const auto add_header = [applied_pieces, consumer = std::move(consumer)](const RecordHeader& header) {
        applied_pieces->add_record(header);
        consumer(header);
    };
    const BackgroundThread& thread = select_background_thread();
    co_await log_.scan_recovered_headers(add_header, *thread.tasks, *thread.log_reader);
    applied_pieces_ = *applied_pieces;
    is_replaying_headers_ = false;
    for (const RecordHeader& header : std::exchange(deferred_headers_, {})) applied_pieces_.add_record(header);
    submit_deferred_pieces();
}

Task<std::vector<Record>> ShardOwner::read_records(std::vector<Sequence> sequences) {
    return log_.get_reader().read_records(std::move(sequences));
}

Task<std::vector<Record>> ShardOwner::load_records(RecordRun run) {
    const BackgroundThread& thread = select_background_thread();
    return log_.load_records(run, *thread.tasks, *thread.log_reader);
}

Task<> ShardOwner::commit_checkpoint(Checkpoint checkpoint) {
    ASSERT_INVARIANT(!is_replaying_headers_, "checkpoint at sequence={} before the recovered headers were read",
                     checkpoint.flushed_sequence);
    ASSERT_INVARIANT(checkpoint.state.size() <= kMaxCheckpointStateSize, "checkpoint state size={}",
                     checkpoint.state.size());
    co_await log_.commit_checkpoint(std::move(checkpoint), applied_pieces_.get_entries());
}

Task<> ShardOwner::confirm_epoch() { co_await log_.get_queue().confirm_epoch(); }

ShardStatus ShardOwner::get_status() const {
    StoreStatus store = store_->get_status();
    store.redundancy.is_root_copy_absent = log_.is_root_copy_absent();
    store.redundancy.is_root_copy_superseded = log_.is_root_copy_superseded();
    return {.shard = log_.get_root().shard,
            .owner = get_epoch().get_controller(),
            .epoch = get_epoch(),
            .live_member_mask = log_.get_live_members(),
            .problem = log_.describe_stall(),
            .usage = store.usage,
            .volumes = store.volumes,
            .replay_remaining_bytes = store.replay_remaining_bytes,
            .oldest_unflushed_age = store.oldest_unflushed_age,
            .restore_point_age = log_.get_restore_point_age(),
            .write_buffer_fill = store.write_buffer_fill,
            .backpressure = std::max(log_.get_backpressure(), store_->get_backpressure()),
            .is_full = store.is_full,
            .redundancy = failed_reads_.add_views(store.redundancy, get_version_tree()),
            .has_inherited_records = log_.has_inherited_records(),
            .load = load_.get_load(),
            .outage = log_.get_outage(),
            .holds = holds_->get_status(),
            .lost_map_volume_limit = log_.get_root().lineage.lost_map_volume_limit,
            .snapshot_bytes = store.snapshot_bytes,
            .plaintext_bytes = store.plaintext_bytes +
                               (plaintext_removal_ <= PlaintextRemoval::kFlushing ? store.usage.unflushed_bytes : 0),
            .is_plaintext_removed = plaintext_removal_ == PlaintextRemoval::kComplete};
}

}  // namespace vdarray

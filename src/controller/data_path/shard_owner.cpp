#include "controller/data_path/shard_owner.h"

#include <numeric>

#include "common/mutation.h"
#include "controller/data_path/scheduler/rate_limits.h"
#include "store/manifest.h"
#include "store/record_encoder.h"

namespace vdarray {
namespace {

constexpr Duration kRootBackupDelay = 2s;
constexpr Duration kAdmissionRetryInterval = 5ms;
constexpr size_t kReservedRootSize = 11 * kKiB;  // For epoch ranges and holds, which can be added after a checkpoint.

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
            .branch = request.get_dataset().branch,
            .origin_open_piece_span = piece.open_piece_span,
            .origin_controller = piece.id.controller,
            .operation = request.operation == IoOperation::kWrite       ? Operation::kWrite
                         : request.operation == IoOperation::kZeroRange ? Operation::kZeroRange
                                                                        : Operation::kDropVolume};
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

std::vector<VolumeId> list_last_deletions(const Catalog& catalog, ShardId shard) {
    std::vector<VolumeId> ids;
    for (const DeletedVolume& volume : catalog.recent_deletions) {
        if (volume.shard == shard) ids.push_back(volume.id);
    }
    for (const auto& [id, volume] : catalog.volumes) {
        if (volume.is_deleting && volume.shard == shard) ids.push_back(id);
    }
    ids.erase(ids.begin(), ids.end() - std::min(ids.size(), Checkpoint::kMaxDeletedVolumeCount));
    return ids;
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
      crossing_writes_(shard.holders.get_last_sequence()),
      load_(executor_, options.config.array.heartbeat_interval),
      is_replaying_headers_(shard.holders.get_last_sequence() > shard.root.get_latest_checkpoint().flushed_sequence),
      max_write_pause_(options.config.array.failure_timeout / 2),
      write_pause_(executor_),
      admission_timer_(executor_),
      log_({options.runtime, options.batcher, options.takeover,
            compute_window_size(options.config, *catalog_, options.batcher.get_drives()), kRootBackupDelay},
           std::move(shard), *this),
      barrier_(executor_, log_.get_queue(), [this] { admit_waiting_pieces(); }),
      failed_reads_(executor_),
      marker_gate_(executor_,
                   [this](const PieceId& id, IoResult&& result) {
                       if (id.is_mutation) return report_mutation_result(id, std::move(result));
                       listener_.on_piece_result(id, std::move(result));
                   }),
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
         .checkpoint = root.get_latest_checkpoint(),
         .durable_checkpoint = root.local_checkpoint ? std::optional(root.checkpoint) : std::nullopt,
         .last_recovered_sequence = log_.get_last_recovered_sequence(),
         .write_buffer_size = limits.write_buffer_size / divide_rounding_up(catalog_->shard_count, kControllerCount),
         .map_cache_size = limits.map_cache_size / catalog_->shard_count,
         .collection_budget = options.collection_budget});
    stored_roots_.emplace(options.runtime, address,
                          options.background_threads[root.shard % options.background_threads.size()]);
    holds_.emplace(ShardHolds::Options{*stored_roots_, log_, *store_, catalog_->shard_count});
    markers_.emplace(ShardMarkers::Options{*stored_roots_, log_, *store_, marker_gate_, *holds_, catalog_});
    // A takeover from old log devices can have lost markers. New writes would then belong to existing snapshots.
    if (const Generation flushed = get_checkpoint_generation(root.get_latest_checkpoint());
        flushed + 1 < catalog_->branches.next_generation) {
        if (const Generation last = find_last_marked_generation(*catalog_); last > flushed)
            barrier_.repeat_marker(last);
    }
    apply_catalog();
    tasks_.spawn(deliver_early_results());
}

Task<> ShardOwner::wait_until_checkpoint_is_copied() { return log_.get_backup().wait_until_copied(); }

Task<Result<Checkpoint>> ShardOwner::read_copied_checkpoint() { return log_.get_backup().read_copied_checkpoint(); }

Task<> ShardOwner::find_holds() {
    TaskScope scope(executor_);
    Future<Unit> search = start_task(scope, holds_->find_unlisted_holds());
    Future<Unit> restore_point_search = start_task(scope, markers_->find_restore_points());
    co_await log_.get_backup().wait_until_no_foreign_copy();
    co_await search;
    co_await restore_point_search;
}

void ShardOwner::apply_catalog() {
    markers_->apply_catalog(*catalog_);
    holds_->apply_catalog(*catalog_);
    if (catalog_->restore.needed_source_ids.empty()) store_->forget_restore_sources();
    store_->set_version_tree(catalog_->version_tree);
    if (catalog_->encryption.plaintext_stage == PlaintextStage::kInSegments && cipher_.is_active() &&
        plaintext_removal_ == PlaintextRemoval::kNotStarted) {
        plaintext_removal_ = PlaintextRemoval::kFlushing;
        tasks_.spawn(remove_plaintext());
    }
    catalog_changed_.notify_all();
    release_deferred_pieces();
}

bool ShardOwner::needs_later_catalog(const IoRequest& request) const {
    const VersionTree& tree = get_version_tree();
    if (!tree.can_resolve_dataset(request.dataset) || !tree.can_resolve_dataset(request.base_dataset)) return true;
    // The request's catalog can have an undeletion.
    return request.catalog_version > catalog_->version && request.dataset.is_head() &&
           request.volume < catalog_->next_volume_id && catalog_->find_volume(request.volume) == nullptr;
}

bool ShardOwner::must_defer_mutation(const Piece& piece) const {
    return (piece.is_retry && is_replaying_headers_) || needs_later_catalog(piece.request);
}

void ShardOwner::submit(Piece piece) {
    if (piece.is_cancellation || piece.is_confirmation) return resolve_waiting_piece(piece);
    if (is_control_operation(piece.request.operation)) return tasks_.spawn(serve_control_request(std::move(piece)));
    load_.record_piece(piece);
    if (!are_mutations_waiting()) record_mutation_progress();
    if (piece.id.is_mutation) return submit_mutation(std::move(piece));
    if (piece.request.operation == IoOperation::kEnforceCatalog) return tasks_.spawn(enforce_catalog(std::move(piece)));
    tasks_.spawn(serve_read(std::move(piece)));
}

void ShardOwner::submit_mutation(Piece&& piece) {
    const AdmissionQueue::Holds holds{local_mutations_.record_arrival(piece), must_defer_mutation(piece)};
    if (!holds.is_held() && waiting_pieces_.is_empty() && try_to_admit(piece)) return;
    // Its writer is suspended until this result arrives. A retry can have been applied.
    if (!piece.is_retry && refusals_.has_missed_refusal(piece)) return refuse_piece(piece, 0);
    if (holds.needs_confirmation) add_early_result(piece.id, {.status = IoStatus::kNeedsConfirmation});
    waiting_pieces_.add_piece(std::move(piece), holds);
    admit_waiting_pieces();
}

void ShardOwner::resolve_waiting_piece(const Piece& resolution) {
    if (!are_mutations_waiting()) record_mutation_progress();
    if (!resolution.is_cancellation) {
        waiting_pieces_.confirm_piece(resolution.id);
    } else if (waiting_pieces_.remove_piece(resolution.id)) {
        has_cancellation_since_progress_ = true;
        add_early_result(resolution.id, {.status = IoStatus::kCancelled});
    }
    admit_waiting_pieces();
}

void ShardOwner::release_deferred_pieces() {
    waiting_pieces_.release_deferred_pieces([this](const Piece& piece) { return must_defer_mutation(piece); });
    admit_waiting_pieces();
}

void ShardOwner::refuse_piece(const Piece& piece, uint64_t token) {
    add_early_result(
        piece.id,
        {.status = IoStatus::kNeedsProof, .proof_id = token, .refusal_number = refusals_.record_refusal(piece)});
}

void ShardOwner::add_early_result(const PieceId& id, IoResult result) {
    early_results_.emplace_back(id, std::move(result));
    early_result_added_.notify_all();
}

// Hosts that time out and reconnect must not hide a stall.
bool ShardOwner::are_mutations_waiting() const {
    return has_open_mutations() || (has_cancellation_since_progress_ && get_backpressure() >= 1);
}

void ShardOwner::record_mutation_progress() {
    mutation_progress_time_ = executor_.get_time();
    has_cancellation_since_progress_ = false;
}

void ShardOwner::discard_waiting_pieces(ControllerIndex controller) {
    if (!are_mutations_waiting()) record_mutation_progress();
    waiting_pieces_.remove_pieces(controller);
    admit_waiting_pieces();
}

void ShardOwner::admit_waiting_pieces() {
    if (!waiting_pieces_.has_ready_pieces()) return;
    // Writes that wait for space must not block the records that free it.
    if (is_waiting_for_space()) {
        waiting_pieces_.admit_pieces_out_of_order(
            [this](Piece& piece) { return piece.request.operation != IoOperation::kWrite && try_to_admit(piece); });
    }
    waiting_pieces_.admit_pieces([this](Piece& piece) { return try_to_admit(piece); });
    if (!waiting_pieces_.has_ready_pieces() || admission_timer_.is_pending()) return;
    admission_timer_.start(kAdmissionRetryInterval, [this] { admit_waiting_pieces(); });
}

void ShardOwner::report_mutation_result(const PieceId& id, IoResult&& result) {
    if (id.is_mutation && result.status != IoStatus::kCancelled && result.status != IoStatus::kNeedsConfirmation)
        record_mutation_progress();
    result.local_mutation_count = local_mutations_.get_count();
    result.backpressure = static_cast<uint8_t>(get_backpressure() * UINT8_MAX);
    if (const std::optional<double> rate = log_.get_bulk_rate_limit())
        result.bulk_backpressure = static_cast<uint8_t>(compute_limiting_backpressure(*rate) * UINT8_MAX);
    listener_.on_piece_result(id, std::move(result));
}

Task<> ShardOwner::empty_log() {
    const Instant deadline = executor_.get_time() + max_write_pause_;
    write_pause_.start(deadline, [] {});
    while (log_.get_queue().has_uncommitted_records() && write_pause_.is_pending()) co_await sleep_for(200us);
    co_await await_with_timeout(log_.flush(), deadline - executor_.get_time());
}

double ShardOwner::get_backpressure() const {
    if (write_pause_.is_pending() || log_.has_unrepaired_tail()) return 1;
    // On a full array, the operations that free space must get through.
    return std::max(log_.get_backpressure(), store_->is_full() ? 0 : store_->get_backpressure());
}

bool ShardOwner::try_to_admit(Piece& piece) {
    if (get_backpressure() >= 1 || !barrier_.try_prepare_append()) return false;
    std::optional<IoResult> result = find_early_result(piece);
    if (result && result->status == IoStatus::kNoSpace && is_waiting_for_space()) return false;
    if (!result) {
        const RecordHeader header = make_header(piece, cipher_.is_active() && !piece.request.data.empty());
        if (!log_.get_queue().has_room_for(header)) return false;
        if (refusals_.has_missed_refusal(piece)) {
            refuse_piece(piece, 0);
            return true;
        }
        // This check must be where the order of writes is decided.
        const uint64_t token = writers_.admit_write(piece.request.volume, piece.request.writer, executor_.get_time());
        if (token == 0 || !is_rule_enabled(Rule::kHoldAbandonedWrite)) {
            highest_request_catalog_version_ =
                std::max(highest_request_catalog_version_, piece.request.catalog_version);
            Record record{header, std::move(piece.request.data)};
            encode_payload(record, get_version_tree().get_family(header.branch), cipher_, encrypted_payloads_,
                           /*defers_compression=*/log_.get_queue().is_behind_schedule());
            log_.get_queue().append(std::move(record));
            return true;
        }
        refuse_piece(piece, token);
        return true;
    }
    add_early_result(piece.id, *std::move(result));
    return true;
}

// A piece reaches each epoch once, so the original of a retry is in the recovered log, which is committed, or nowhere.
std::optional<IoResult> ShardOwner::find_early_result(const Piece& piece) {
    const IoRequest& request = piece.request;
    if (piece.is_retry && applied_pieces_.contains(piece.id) && is_rule_enabled(Rule::kApplyWriteOnce))
        return IoResult{};
    if (piece.is_cancelled) return IoResult{.status = IoStatus::kCancelled};
    if (request.operation == IoOperation::kDropVolume) return std::nullopt;
    if (!access_.is_request_allowed(*catalog_, request)) return IoResult{.status = IoStatus::kNoVolume};
    if (!request.dataset.is_head() || get_version_tree().is_dataset_removed(request.get_dataset()))
        return IoResult{.status = IoStatus::kNoVolume};
    if (const IoStatus status = reservations_.check_request(*catalog_, request); status != IoStatus::kOk)
        return IoResult{.status = status};
    if (request.operation == IoOperation::kWrite &&
        (store_->is_full() || std::ranges::binary_search(full_volumes_, request.volume)))
        return IoResult{.status = IoStatus::kNoSpace};
    return std::nullopt;
}

Task<> ShardOwner::enforce_catalog(Piece piece) {
    while (catalog_->version < piece.request.catalog_version) co_await catalog_changed_.wait();
    const Sequence last_sequence = log_.get_queue().get_last_sequence();
    while (log_.get_queue().get_commit_sequence() < last_sequence) co_await sleep_for(1ms);
    co_await confirm_epoch();
    listener_.on_piece_result(piece.id, {});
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
    if (header.is_marker()) return;
    marker_gate_.pass_result(
        header.sequence,
        {header.origin_controller, header.origin_session, header.shard, header.epoch, true, header.origin_piece}, {});
}

// The records that a branch inherits precede a committed marker, so every later takeover recovers them.
bool ShardOwner::depends_on_unrepaired_record(const IoRequest& request) const {
    return std::ranges::any_of(unrepaired_headers_, [&](const RecordHeader& header) {
        return !header.is_marker() && header.branch == request.get_dataset().branch &&
               (header.operation == Operation::kDropVolume || request.operation != IoOperation::kRead ||
                (header.offset < request.offset + request.length && request.offset < header.offset + header.length));
    });
}

Task<> ShardOwner::serve_read(Piece piece) {
    const IoRequest& request = piece.request;
    const VolumeDataset dataset = request.get_dataset();
    while (needs_later_catalog(request)) co_await catalog_changed_.wait();
    while (log_.has_unrepaired_tail() && is_replaying_headers_) co_await sleep_for(kAdmissionRetryInterval);
    if (depends_on_unrepaired_record(request)) {
        co_await sleep_for(0ns);  // The listener must not be called from inside submit().
        co_return listener_.on_piece_result(piece.id, {.status = IoStatus::kDeferred});
    }
    const auto arrival = read_arrival_times_.insert(read_arrival_times_.end(), executor_.get_time());
    Future<> confirmation = log_.get_queue().confirm_epoch();
    IoResult result;
    if (request.operation == IoOperation::kRead) {
        const Sequence start_sequence = crossing_writes_.get_last_sequence();
        const TrafficClass traffic_class = piece.is_backlogged ? TrafficClass::kBulk : TrafficClass::kLowLatency;
        Result<Buffer> data = co_await store_->read(dataset, request.offset, request.length, traffic_class);
        if (absl::IsDataLoss(data.status())) failed_reads_.add_read(*store_, dataset, request.offset, request.length);
        result = data.ok() ? IoResult{.data = *std::move(data)} : make_read_failure(data.status());
        result.version = crossing_writes_.get_read_version(request, start_sequence);
    } else {
        auto extents =
            co_await (request.operation == IoOperation::kGetChanges
                          ? store_->get_changes(dataset, request.base_dataset, request.offset, request.length)
                          : store_->get_allocation(dataset, request.offset, request.length));
        result = extents.ok() ? IoResult{.extents = *std::move(extents)} : make_read_failure(extents.status());
    }
    // The store has awaited the recovered markers.
    if (result.status == IoStatus::kOk && !is_replaying_headers_ &&
        (datasets_.is_dataset_damaged(dataset) || datasets_.is_dataset_damaged(request.base_dataset)))
        result = {.status = IoStatus::kDataLoss};
    if (is_rule_enabled(Rule::kConfirmEpochBeforeRead)) {
        co_await confirmation;
    } else {
        co_await sleep_for(0ns);
    }
    read_arrival_times_.erase(arrival);
    if (const IoStatus status = reservations_.check_request(*catalog_, request); status != IoStatus::kOk)
        result = {.status = status};
    if (!access_.is_request_allowed(*catalog_, request)) result = {.status = IoStatus::kNoVolume};
    marker_gate_.pass_result(log_.get_queue().get_commit_sequence(), piece.id, std::move(result));
}

// A request that was repeated for a new owner can find its marker in the recovered log.
bool ShardOwner::can_order_marker(Generation generation) const {
    return !is_replaying_headers_ && generation > store_->get_generation() && barrier_.can_order_marker(generation) &&
           get_backpressure() < 1;
}

Task<> ShardOwner::serve_control_request(Piece piece) {
    const IoRequest& request = piece.request;
    const Generation generation = request.dataset.generation;
    IoResult result;
    if (request.operation == IoOperation::kGetSnapshotUsage) {
        result.data = Buffer::copy_from(encode(store_->get_snapshot_usages()));
    } else if (request.operation == IoOperation::kListDamagedSnapshots) {
        while (is_replaying_headers_ || catalog_->version < request.catalog_version)
            co_await sleep_for(kAdmissionRetryInterval);
        std::vector<VolumeDataset> snapshots = datasets_.list_damaged_datasets(*catalog_);
        std::erase_if(snapshots, std::mem_fn(&VolumeDataset::is_head));
        result.data = Buffer::copy_from(encode(PackedDatasets::pack_datasets(std::move(snapshots))));
    } else if (request.operation == IoOperation::kReleaseMarker) {
        if (!co_await barrier_.release_writes(generation)) result.status = IoStatus::kCancelled;
    } else if (!can_order_marker(generation) || !log_.describe_stall().empty()) {
        result.status = IoStatus::kCancelled;
    } else if (request.operation == IoOperation::kOrderMarker) {
        if (!are_mutations_waiting()) record_mutation_progress();
        barrier_.order_marker(generation, request.pause_timeout_ms * 1ms);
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
    const auto unrepaired_headers = std::make_shared<std::vector<RecordHeader>>();
    const auto marked_generations = std::make_shared<std::vector<Generation>>();
    const auto add_header = [applied_pieces, marked_generations, unrepaired_headers,
                             commit_sequence = log_.get_root().commit_sequence,
                             consumer = std::move(consumer)](const RecordHeader& header) {
        if (header.sequence <= commit_sequence) {
            applied_pieces->add_record(header);
        } else {
            unrepaired_headers->push_back(header);
        }
        if (header.operation == Operation::kMarker) marked_generations->push_back(header.get_marker_generation());
        consumer(header);
    };
    const BackgroundThread& thread = select_background_thread();
    co_await log_.scan_recovered_headers(add_header, *thread.tasks, *thread.log_reader);
    applied_pieces_ = *applied_pieces;
    unrepaired_headers_ = std::move(*unrepaired_headers);
    for (const Generation generation : *marked_generations) datasets_.record_recovered_marker(generation);
    is_replaying_headers_ = false;
    for (const RecordHeader& header : std::exchange(deferred_headers_, {})) applied_pieces_.add_record(header);
    release_deferred_pieces();
}

Task<std::vector<Record>> ShardOwner::read_records(std::vector<Sequence> sequences) {
    return log_.get_reader().read_records(std::move(sequences));
}

Task<std::vector<Record>> ShardOwner::load_records(RecordRun run) {
    const BackgroundThread& thread = select_background_thread();
    return log_.load_records(run, *thread.tasks, *thread.log_reader);
}

Task<> ShardOwner::commit_checkpoint(Checkpoint checkpoint, bool is_latest) {
    AppliedPieceTable::Entries pieces = complete_checkpoint(checkpoint, datasets_, markers_->get_retained_catalog());
    co_await log_.commit_checkpoint(std::move(checkpoint), std::move(pieces), is_latest);
}

// It can follow a marker whose durable checkpoint must still retain the datasets of an earlier catalog.
Task<> ShardOwner::commit_local_checkpoint(Checkpoint checkpoint) {
    ShardDatasets datasets = datasets_;
    AppliedPieceTable::Entries pieces = complete_checkpoint(checkpoint, datasets, *catalog_);
    co_await log_.commit_local_checkpoint(std::move(checkpoint), std::move(pieces));
}

AppliedPieceTable::Entries ShardOwner::complete_checkpoint(Checkpoint& checkpoint, ShardDatasets& datasets,
                                                           const Catalog& retained_catalog) {
    ASSERT_INVARIANT(!is_replaying_headers_, "checkpoint at sequence={} before the recovered headers were read",
                     checkpoint.flushed_sequence);
    ASSERT_INVARIANT(checkpoint.state.size() <= kMaxCheckpointStateSize, "checkpoint state size={}",
                     checkpoint.state.size());
    checkpoint.catalog_version = std::max(catalog_->version, highest_request_catalog_version_);
    if (std::exchange(deletions_catalog_version_, catalog_->version) != catalog_->version)
        last_deletions_ = list_last_deletions(*catalog_, log_.get_root().shard);
    checkpoint.deleted_volumes = last_deletions_;
    AppliedPieceTable applied_pieces = applied_pieces_;
    for (const RecordHeader& header : unrepaired_headers_) {
        if (header.sequence <= checkpoint.flushed_sequence) applied_pieces.add_record(header);
    }
    checkpoint.highest_data_key = cipher_.get_active_key_number();
    const size_t used_size =
        encode(checkpoint).size() + encode(applied_pieces.get_entries()).size() + kReservedRootSize;
    datasets.describe_checkpoint(checkpoint, retained_catalog,
                                 kMaxDataRootSize - std::min(kMaxDataRootSize, used_size));
    return applied_pieces.get_entries();
}

Task<> ShardOwner::confirm_epoch() { co_await log_.get_queue().confirm_epoch(); }

bool ShardOwner::has_open_mutations() const {
    return log_.get_queue().has_uncommitted_records() || waiting_pieces_.has_ready_pieces() ||
           waiting_pieces_.has_deferred_pieces();
}

ShardWait ShardOwner::get_wait() const {
    const Instant now = executor_.get_time();
    const Duration mutation_wait = are_mutations_waiting() ? now - mutation_progress_time_ : 0s;
    const Duration read_wait = read_arrival_times_.empty() ? 0s : now - read_arrival_times_.front();
    if (read_wait > mutation_wait) return {read_wait, is_replaying_headers_ ? WaitCause::kReplay : WaitCause::kReads};
    const RecordQueue& queue = log_.get_queue();
    if (const SlotMask slots = queue.get_awaited_slots()) return {mutation_wait, WaitCause::kLogWrites, slots};
    if (is_replaying_headers_) return {mutation_wait, WaitCause::kReplay};
    const bool is_log_full = log_.get_backpressure() >= 1 || queue.has_uncommitted_records();
    return {mutation_wait, is_log_full ? WaitCause::kLogSpace : WaitCause::kFlush};
}

ShardStatus ShardOwner::get_status() const {
    StoreStatus store = store_->get_status();
    store.redundancy.is_root_copy_absent = log_.is_root_copy_absent();
    store.redundancy.is_root_copy_superseded = log_.is_root_copy_superseded();
    store.redundancy.is_fork_running = log_.is_fork_running();
    store.redundancy.root_revision = log_.get_root().revision;
    store.redundancy.copied_root_revision = log_.get_copied_revision();
    std::vector<VolumeDataset> damaged_snapshots;
    if (!is_replaying_headers_) {
        for (const VolumeDataset dataset : datasets_.list_damaged_datasets(*catalog_)) {
            if (!dataset.is_head() && damaged_snapshots.size() < ShardRedundancy::kMaxReportedSnapshotCount)
                damaged_snapshots.push_back(dataset);
            if (dataset.is_head()) {
                store.redundancy.unreadable_volumes.push_back(get_version_tree().find_dataset(dataset)->volume);
            } else if (store.redundancy.unreadable_snapshots.size() < ShardRedundancy::kMaxReportedSnapshotCount) {
                store.redundancy.unreadable_snapshots.push_back(dataset);
            }
        }
    }
    // A verification waits for a retry of the failed reads, unless that is stuck.
    constexpr Duration kReadRetryTimeout = 20s;
    const Instant verification_time = log_.get_last_verification_time();
    if (!failed_reads_.has_failure_before(verification_time) ||
        verification_time + kReadRetryTimeout < executor_.get_time())
        store.redundancy.checked_verification_ids = log_.list_checked_verifications();
    return {.shard = log_.get_root().shard,
            .owner = get_epoch().get_controller(),
            .epoch = get_epoch(),
            .live_member_mask = log_.get_live_members(),
            .problem = log_.describe_stall(),
            .usage = store.usage,
            .volumes = store.volumes,
            .replay_remaining_bytes = store.replay_remaining_bytes,
            .unuploaded_bytes = store.unuploaded_bytes,
            .oldest_unflushed_age = store.oldest_unflushed_age,
            .restore_point_age = log_.get_restore_point_age(),
            .write_buffer_fill = store.write_buffer_fill,
            .backpressure = std::max(log_.get_backpressure(), store_->get_backpressure()),
            .is_full = store.is_full,
            .redundancy = failed_reads_.add_datasets(store.redundancy, get_version_tree()),
            .has_inherited_records = log_.has_inherited_records(),
            .lagging_member_mask = log_.get_root().get_lagging_slots(),
            .slow_member_mask = log_.get_slow_members(),
            .vacated_slot_mask = log_.get_vacated_slots(),
            .load = load_.get_load(),
            .outage = log_.get_outage(),
            .holds = holds_->get_status(),
            .lost_map_volume_limit = log_.get_root().lineage.lost_map_volume_limit,
            .wait = get_wait(),
            .snapshot_bytes = store.snapshot_bytes,
            .damaged_snapshots = std::move(damaged_snapshots),
            .plaintext_bytes = store.plaintext_bytes + (plaintext_removal_ <= PlaintextRemoval::kFlushing
                                                            ? store.usage.unflushed_bytes + store.unuploaded_bytes
                                                            : 0),
            .is_plaintext_removed = plaintext_removal_ == PlaintextRemoval::kComplete,
            .has_local_checkpoint = store.has_local_checkpoint,
            .are_volumes_uncounted = store.are_volumes_uncounted};
}

}  // namespace vdarray

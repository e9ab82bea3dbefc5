#include "controller/data_path/shard_owner.h"

#include <numeric>

#include "common/mutation.h"
#include "format/compression.h"

namespace vdarray {
namespace {

constexpr Duration kRootBackupDelay = 2s;
constexpr Duration kAdmissionRetryInterval = 5ms;

// The tails of all of a group's shards must fit in the part of a log device that is reserved for repair.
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

RecordHeader make_header(const Piece& piece) {
    const IoRequest& request = piece.request;
    return {.offset = request.offset,
            .length = request.length,
            .origin_session = piece.id.session,
            .origin_piece = piece.id.number,
            .volume = request.volume,
            .payload_checksum = piece.data_checksum,
            .origin_open_piece_span = piece.open_piece_span,
            .origin_controller = piece.id.controller,
            .operation = request.operation == IoOperation::kWrite       ? Operation::kWrite
                         : request.operation == IoOperation::kZeroRange ? Operation::kZeroRange
                                                                        : Operation::kDropVolume};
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
      background_threads_(options.background_threads),
      background_thread_number_(shard.root.shard / kControllerCount),
      applied_pieces_(shard.root.applied_pieces),
      writers_(options.runtime.random),
      crossing_writes_(shard.holders.get_last_sequence()),
      load_(executor_, options.config.array.heartbeat_interval),
      is_replaying_headers_(!shard.holders.slots.empty()),
      max_write_hold_(options.config.array.failure_timeout / 2),
      write_hold_(executor_),
      admission_timer_(executor_),
      log_({options.runtime, options.batcher, options.takeover,
            compute_window_size(options.config, *catalog_, options.batcher.get_drives()), kRootBackupDelay},
           std::move(shard), *this),
      failed_reads_(executor_),
      marker_gate_(executor_,
                   [this](const PieceId& id, IoResult result) {
                       if (id.is_mutation) return report_mutation_result(id, std::move(result));
                       listener_.on_piece_result(id, std::move(result));
                   }),
      tasks_(executor_) {
    last_appended_sequence_ = log_.get_queue().get_commit_sequence();
    const Root& root = log_.get_root();
    const Config::Controller& limits = options.config.controller;
    ShardAddress address{root.array_id, root.shard, catalog_->topology.original_drive_group_count, root.lineage};
    if (catalog_->restore.needed_source_ids.empty()) address.lineage.source_ids = {};
    store_ = make_store(
        {.runtime = options.runtime,
         .config = options.config,
         .log = *this,
         .storage = options.storage,
         .write_cache = options.write_cache,
         .background_threads = options.background_threads,
         .address = address,
         .shard_count = catalog_->shard_count,
         .epoch = root.epoch,
         .checkpoint = root.checkpoint,
         .last_recovered_sequence = log_.get_last_recovered_sequence(),
         .write_buffer_size = limits.write_buffer_size / divide_rounding_up(catalog_->shard_count, kControllerCount),
         .map_cache_size = limits.map_cache_size / catalog_->shard_count});
    stored_roots_.emplace(options.runtime, address,
                          options.background_threads[root.shard % options.background_threads.size()]);
    holds_.emplace(ShardHolds::Options{*stored_roots_, log_, *store_, catalog_->shard_count});
    markers_.emplace(ShardMarkers::Options{*stored_roots_, log_, *store_, marker_gate_, *holds_});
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
    catalog_changed_.notify_all();
    markers_->apply_catalog(*catalog_);
    holds_->apply_catalog(*catalog_);
    if (catalog_->restore.needed_source_ids.empty()) store_->forget_restore_sources();
}

void ShardOwner::submit(Piece piece) {
    const PieceId id = piece.id;
    if (piece.is_cancellation || piece.is_confirmation) {
        start_pieces(confirmations_.resolve_piece(id, piece.is_cancellation));
        if (piece.is_cancellation) cancel_waiting_piece(id);
        return;
    }
    using Decision = ConfirmationQueue::Decision;
    const Decision decision = id.is_mutation ? confirmations_.add_mutation(piece) : Decision::kPass;
    if (decision == Decision::kPass) return start_piece(std::move(piece));
    if (decision == Decision::kHoldForConfirmation) add_early_result(id, {.status = IoStatus::kNeedsConfirmation});
}

void ShardOwner::start_pieces(std::vector<Piece> pieces) {
    for (Piece& piece : pieces) start_piece(std::move(piece));
}

void ShardOwner::start_piece(Piece piece) {
    load_.record_piece(piece);
    if (!are_mutations_waiting()) record_mutation_progress();
    if (piece.request.operation == IoOperation::kEnforceCatalog) {
        tasks_.spawn(enforce_catalog(std::move(piece)));
    } else if (!piece.id.is_mutation) {
        tasks_.spawn(serve_read(std::move(piece)));
    } else if (is_replaying_headers_ && (piece.is_retry || overlaps_earlier_piece(piece, deferred_retries_))) {
        deferred_retries_.push_back(std::move(piece));
    } else if (!waiting_pieces_.empty() || !try_to_admit(piece)) {
        waiting_pieces_.push_back(std::move(piece));
        admit_waiting_pieces();
    }
}

void ShardOwner::cancel_waiting_piece(const PieceId& id) {
    if (const auto retry = std::ranges::find(deferred_retries_, id, &Piece::id); retry != deferred_retries_.end())
        retry->is_cancelled = true;
    const auto piece = std::ranges::find(waiting_pieces_, id, &Piece::id);
    if (piece == waiting_pieces_.end()) return;
    waiting_pieces_.erase(piece);
    has_cancellation_since_progress_ = true;
    add_early_result(id, {.status = IoStatus::kCancelled});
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
    const auto is_discarded = [controller](const Piece& piece) { return piece.id.controller == controller; };
    std::erase_if(deferred_retries_, is_discarded);
    std::erase_if(waiting_pieces_, is_discarded);
    start_pieces(confirmations_.discard_pieces(controller));
}

void ShardOwner::admit_waiting_pieces() {
    while (!waiting_pieces_.empty() && try_to_admit(waiting_pieces_.front())) waiting_pieces_.pop_front();
    if (waiting_pieces_.empty() || admission_timer_.is_pending()) return;
    admission_timer_.start(kAdmissionRetryInterval, [this] { admit_waiting_pieces(); });
}

void ShardOwner::report_mutation_result(const PieceId& id, IoResult result) {
    if (result.status != IoStatus::kCancelled && result.status != IoStatus::kNeedsConfirmation)
        record_mutation_progress();
    result.local_mutation_count = confirmations_.get_local_mutation_count();
    result.refusal_version = writers_.get_refusal_version();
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
    if (write_hold_.is_pending() || log_.has_unrepaired_tail()) return 1;
    // On a full array, the operations that free space must get through.
    return std::max(log_.get_backpressure(), store_->is_full() ? 0 : store_->get_backpressure());
}

bool ShardOwner::try_to_admit(Piece& piece) {
    if (get_backpressure() >= 1) return false;
    std::optional<IoResult> result = find_early_result(piece);
    if (!result) {
        const RecordHeader header = make_header(piece);
        if (!log_.get_queue().has_room_for(header)) return false;
        // This check must be where the order of writes is decided.
        const uint64_t token = writers_.admit_write(piece.request.volume, piece.request.writer, executor_.get_time());
        if (token == 0 || !is_rule_enabled(Rule::kHoldAbandonedWrite)) {
            highest_request_catalog_version_ =
                std::max(highest_request_catalog_version_, piece.request.catalog_version);
            Record record{header, std::move(piece.request.data)};
            // A busy worker leaves compression to flush.
            if (!log_.get_queue().is_behind_schedule()) compress_record(record);
            log_.get_queue().append(std::move(record));
            ++last_appended_sequence_;
            return true;
        }
        result = {.status = IoStatus::kNeedsProof, .proof_token = token};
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
    if (request.operation == IoOperation::kWrite && store_->is_full()) return IoResult{.status = IoStatus::kNoSpace};
    return std::nullopt;
}

Task<> ShardOwner::enforce_catalog(Piece piece) {
    while (catalog_->version < piece.request.catalog_version) co_await catalog_changed_.wait();
    const Sequence last_sequence = last_appended_sequence_;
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
    admit_waiting_pieces();
    marker_gate_.pass_result(
        header.sequence,
        {header.origin_controller, header.origin_session, header.shard, header.epoch, true, header.origin_piece}, {});
}

bool ShardOwner::depends_on_unrepaired_record(const IoRequest& request) const {
    return std::ranges::any_of(unrepaired_headers_, [&](const RecordHeader& header) {
        return header.volume == request.volume &&
               (header.operation == Operation::kDropVolume || request.operation != IoOperation::kRead ||
                (header.offset < request.offset + request.length && request.offset < header.offset + header.length));
    });
}

Task<> ShardOwner::serve_read(Piece piece) {
    const IoRequest& request = piece.request;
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
        Result<Buffer> data = co_await store_->read(request.volume, request.offset, request.length);
        if (!data.ok()) failed_reads_.add_read(*store_, request.volume, request.offset, request.length);
        result = data.ok() ? IoResult{.data = *std::move(data)} : IoResult{IoStatus::kDataLoss};
        result.version = crossing_writes_.get_read_version(request, start_sequence);
    } else {
        auto extents = co_await store_->get_allocation(request.volume, request.offset, request.length);
        result = extents.ok() ? IoResult{.extents = *std::move(extents)} : IoResult{IoStatus::kDataLoss};
    }
    if (is_rule_enabled(Rule::kConfirmEpochBeforeRead)) {
        co_await confirmation;
    } else {
        co_await sleep_for(0ns);
    }
    read_arrival_times_.erase(arrival);
    if (!access_.is_request_allowed(*catalog_, request)) result = {.status = IoStatus::kNoVolume};
    marker_gate_.pass_result(log_.get_queue().get_commit_sequence(), piece.id, std::move(result));
}

// Runs within the executor's iteration. After a failover a host's whole backlog needs a proof, and one window of
// refusals per iteration would hold up its first admitted write for over a second.
Task<> ShardOwner::deliver_early_results() {
    while (true) {
        while (early_results_.empty()) co_await early_result_added_.wait();
        for (auto& [id, result] : std::exchange(early_results_, {})) report_mutation_result(id, std::move(result));
    }
}

const BackgroundThread& ShardOwner::select_background_thread() {
    return background_threads_[background_thread_number_++ % background_threads_.size()];
}

Task<> ShardOwner::scan_recovered_headers(HeaderConsumer consumer) {
    if (!is_replaying_headers_) co_return;
    const auto applied_pieces = std::make_shared<AppliedPieceTable>(applied_pieces_);
    const auto unrepaired_headers = std::make_shared<std::vector<RecordHeader>>();
    const auto add_header = [applied_pieces, unrepaired_headers, commit_sequence = log_.get_root().commit_sequence,
                             consumer = std::move(consumer)](const RecordHeader& header) {
        if (header.sequence <= commit_sequence) {
            applied_pieces->add_record(header);
        } else {
            unrepaired_headers->push_back(header);
        }
        consumer(header);
    };
    const BackgroundThread& thread = select_background_thread();
    co_await log_.scan_recovered_headers(add_header, *thread.tasks, *thread.log_reader);
    applied_pieces_ = *applied_pieces;
    unrepaired_headers_ = std::move(*unrepaired_headers);
    is_replaying_headers_ = false;
    for (const RecordHeader& header : std::exchange(deferred_headers_, {})) applied_pieces_.add_record(header);
    start_pieces(std::exchange(deferred_retries_, {}));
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
    checkpoint.catalog_version = std::max(catalog_->version, highest_request_catalog_version_);
    checkpoint.deleted_volumes = list_last_deletions(*catalog_, log_.get_root().shard);
    AppliedPieceTable applied_pieces = applied_pieces_;
    for (const RecordHeader& header : unrepaired_headers_) {
        if (header.sequence <= checkpoint.flushed_sequence) applied_pieces.add_record(header);
    }
    co_await log_.commit_checkpoint(std::move(checkpoint), applied_pieces.get_entries());
}

Task<> ShardOwner::confirm_epoch() { co_await log_.get_queue().confirm_epoch(); }

bool ShardOwner::has_open_mutations() const {
    return log_.get_queue().has_uncommitted_records() || !waiting_pieces_.empty() || !deferred_retries_.empty();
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
    store.redundancy.is_clone_running = log_.is_clone_running();
    store.redundancy.root_revision = log_.get_root().revision;
    store.redundancy.copied_root_revision = log_.get_copied_revision();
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
            .oldest_unflushed_age = store.oldest_unflushed_age,
            .restore_point_age = log_.get_restore_point_age(),
            .write_buffer_fill = store.write_buffer_fill,
            .backpressure = std::max(log_.get_backpressure(), store_->get_backpressure()),
            .is_full = store.is_full,
            .redundancy = failed_reads_.add_volumes(store.redundancy),
            .has_inherited_records = log_.has_inherited_records(),
            .lagging_member_mask = log_.get_root().get_lagging_slots(),
            .slow_member_mask = log_.get_slow_members(),
            .load = load_.get_load(),
            .outage = log_.get_outage(),
            .holds = holds_->get_status(),
            .lost_map_volume_limit = log_.get_root().lineage.lost_map_volume_limit,
            .wait = get_wait()};
}

}  // namespace vdarray

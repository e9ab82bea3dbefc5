#include "controller/control_plane/catalog_service.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "catalog/catalog_size.h"
#include "common/mutation.h"
#include "encryption/data_keys.h"

namespace vdarray {
namespace {

constexpr size_t kMaxBatchSize = 4096;  // Heartbeats share this thread.
constexpr Duration kVersionAdvanceInterval = 30s;
// The follower can hang while it stores its events. Admin requests must not time out meanwhile, whatever the value of
// `array.failure_timeout`.
constexpr Duration kMaxLockDuration = 5s;
// Other drive groups can have the volumes and snapshots of a lost catalog. The gap is random, as a loss can be
// repeated.
constexpr uint32_t kMinIdGap = 1U << 17;

void skip_lost_ids(Catalog& catalog, Random& random) {
    const uint32_t id_gap = kMinIdGap + random.generate_below(kMinIdGap);
    catalog.next_volume_id += id_gap;
    catalog.branches.skip_ids(id_gap);
    skip_data_key_numbers(catalog.encryption);
}

Status make_role_error() { return make_error(StatusCode::kUnavailable, "the catalog is changing owner; try again"); }

Status make_timeout_error() {
    return make_error(StatusCode::kUnavailable, "the catalog is unavailable; `vdarray status` gives the cause");
}

// An exception would end this controller, and the client's retry would end the other one.
Status run_edit(const CatalogUpdate& edit, Catalog& catalog) {
    try {
        return edit(catalog);
    } catch (const std::exception& error) {
        spdlog::error("an edit of catalog version {} has thrown an exception: {}", catalog.version, error.what());
        return make_error(StatusCode::kInternal, "the change failed with the exception {:?}; nothing was changed",
                          std::string_view(error.what()));
    }
}

// Both controllers would exit at every start once an invalid catalog is committed.
Status check_is_loadable(const Catalog& catalog) {
    const Status status = validate_catalog(catalog);
    if (status.ok()) return {};
    spdlog::error("refusing catalog version {}: {}", catalog.version, get_message(status));
    return make_error(StatusCode::kInternal, "the result of the change is invalid: {}; nothing was changed",
                      get_message(status));
}

}  // namespace

CatalogService::CatalogService(const Runtime& runtime, const Config& config, DriveGroup& drives, Takeover& takeover,
                               PeerLink& peer, const WorkerPool& workers, Callback<const Catalog&> on_catalog)
    : runtime_(runtime),
      config_(config),
      takeover_(takeover),
      peer_(peer),
      workers_(workers),
      on_catalog_(std::move(on_catalog)),
      batcher_(runtime.executor, drives, config.log.batch_interval),
      commits_(runtime.executor),
      updates_(runtime.executor),
      leader_tasks_(runtime.executor) {}

void CatalogService::start_leading(RecoveredShard shard, Catalog catalog) {
    if (shard.root.checkpoint.may_be_outdated) skip_lost_ids(catalog, runtime_.random);
    const bool is_stored = shard.root.checkpoint.state == encode_catalog(catalog);
    view_ = shard.root.epoch;
    log_ = std::make_unique<ShardLog>(ShardLog::Options{runtime_, batcher_, takeover_}, std::move(shard),
                                      static_cast<ShardLog::Listener&>(*this));
    publish_catalog(catalog);
    if (is_rule_enabled(Rule::kAdvanceIdleCatalog)) leader_tasks_.spawn(advance_version_periodically());
    if (is_stored) return;
    ++catalog.version;
    commits_.spawn(commit_catalog(catalog, encode_catalog(catalog)));
}

void CatalogService::start_following(Epoch view) {
    view_ = view;
    changed_.notify_all();
}

void CatalogService::stop() {
    leader_tasks_.cancel_all();
    commits_.cancel_all();
    lock_timer_.cancel();
    log_.reset();
    start_following({});
    stopped_.notify_all();
}

void CatalogService::start_timeline() {
    if (log_) std::ignore = log_->start_timeline();
}

void CatalogService::publish_catalog(Catalog catalog) {
    changed_.notify_all();
    if (snapshot_ && catalog.version <= snapshot_->version) return;
    catalog.version_tree = make_version_tree(catalog);
    catalog.access_rules = catalog.select_access_rules(config_);
    std::erase_if(replaced_snapshots_, [](const CatalogSnapshot& replaced) { return replaced.use_count() <= 1; });
    replaced_snapshots_.push_back(std::exchange(snapshot_, std::make_shared<const Catalog>(std::move(catalog))));
    on_catalog_(*snapshot_);
    workers_.post_to_all([snapshot = snapshot_](Worker& worker) { worker.set_catalog(snapshot); });
}

template <typename T>
Task<Result<T>> CatalogService::limit_duration(Task<Result<T>> task) const {
    auto result = co_await await_with_timeout(std::move(task), 3 * config_.array.failure_timeout);
    if (result) co_return *std::move(result);
    co_return make_timeout_error();
}

Task<Result<CatalogSnapshot>> CatalogService::read() { return limit_duration(join_next_read(reads_)); }

Task<Result<CatalogSnapshot>> CatalogService::read_committed() {
    return limit_duration(join_next_read(committed_reads_));
}

Task<Result<CatalogSnapshot>> CatalogService::join_next_read(ReadQueue& queue) {
    Future<Result<CatalogSnapshot>> result = queue.readers.emplace_back().get_future();
    if (queue.tasks.get_task_count() == 0) queue.tasks.spawn(run_pending_reads(queue));
    co_return co_await result;
}

// A read that is in flight may miss an update that completed since it began, so later callers share the next one.
Task<> CatalogService::run_pending_reads(ReadQueue& queue) {
    while (!queue.readers.empty()) {
        const size_t reader_count = queue.readers.size();
        const Result<ConfirmedCatalog> current = co_await limit_duration(read_with_retries(queue.mode));
        const Result<CatalogSnapshot> catalog =
            current.ok() ? Result<CatalogSnapshot>(current->catalog) : current.status();
        for (size_t index = 0; index < reader_count; ++index, queue.readers.pop_front()) {
            queue.readers.front().set_value(catalog);
        }
    }
}

// The deadline does not cancel an attempt, because the leader could still grant the lock to it.
Task<Result<CatalogService::ConfirmedCatalog>> CatalogService::read_with_retries(ReadMode mode) {
    const Instant deadline = runtime_.executor.get_time() + 3 * config_.array.failure_timeout;
    while (runtime_.executor.get_time() < deadline) {
        const Epoch view = view_;
        if (view != Epoch{}) {
            const Result<uint64_t> lock_id =
                co_await limit_duration(log_ ? read_as_leader(view, mode) : read_as_follower(view, mode));
            if (lock_id.ok() && view_ == view && snapshot_) co_return ConfirmedCatalog{snapshot_, view, *lock_id};
        }
        if (view_ == view) co_await changed_.wait_for(config_.array.heartbeat_interval);
    }
    co_return make_timeout_error();
}

Task<Result<uint64_t>> CatalogService::read_as_leader(Epoch view, ReadMode mode) {
    CO_RETURN_IF_ERROR(co_await confirm_leadership(view));
    if (mode == ReadMode::kCommitted) co_return 0;
    const bool should_lock = mode == ReadMode::kLocking;
    const uint64_t awaited_lock_id = lock_id_;
    while (view == view_ && (lock_timer_.is_pending() || commits_.get_task_count() > 0) &&
           (should_lock || lock_id_ == awaited_lock_id)) {
        co_await changed_.wait();
    }
    if (view != view_) co_return make_role_error();
    if (!should_lock) co_return 0;
    lock_timer_.start(std::min(2 * config_.array.failure_timeout, kMaxLockDuration), [this] { changed_.notify_all(); });
    co_return ++lock_id_;
}

Task<Result<uint64_t>> CatalogService::read_as_follower(Epoch view, ReadMode mode) {
    auto reply = co_await peer_.call(ReadCatalog{view, snapshot_ ? snapshot_->version : 0, mode == ReadMode::kLocking,
                                                 mode == ReadMode::kCommitted});
    CO_RETURN_IF_ERROR(reply.status());
    if (reply->catalog) publish_catalog(*std::move(reply->catalog));
    co_return reply->lock_id;
}

Task<Status> CatalogService::fetch_from_leader(Epoch view) {
    co_return (co_await read_as_follower(view, ReadMode::kAfterLockHolder)).status();
}

Task<Status> CatalogService::confirm_leadership(Epoch view) {
    if (!log_ || view != view_) co_return make_role_error();
    // A log that is destroyed never answers, so the end of the role must end the wait.
    const auto outcome = co_await await_with_timeout(await_either(log_->get_queue().confirm_epoch(), stopped_.wait()),
                                                     config_.array.failure_timeout);
    co_return outcome.has_value() && view == view_ ? Status() : make_role_error();
}

Task<Result<CatalogSnapshot>> CatalogService::update(CatalogUpdate edit) {
    const Instant deadline = runtime_.executor.get_time() + 5 * config_.array.failure_timeout;
    pending_updates_.push_back({std::move(edit), deadline, kMaxBatchSize});
    Future<Result<CatalogSnapshot>> result = pending_updates_.back().result.get_future();
    if (updates_.get_task_count() == 0) updates_.spawn(run_pending_updates());
    co_return co_await result;
}

// Batches matter after a failover, when every NBD client records a new generation.
Task<> CatalogService::run_pending_updates() {
    while (!pending_updates_.empty()) {
        std::vector<PendingUpdate> batch;
        const size_t max_batch_size = pending_updates_.front().max_batch_size;
        for (; !pending_updates_.empty() && batch.size() < max_batch_size; pending_updates_.pop_front()) {
            PendingUpdate& update = pending_updates_.front();
            if (runtime_.executor.get_time() > update.deadline) {
                update.result.set_value(make_role_error());
            } else {
                batch.push_back(std::move(update));
            }
        }
        co_await run_batch(batch);
    }
}

Task<> CatalogService::run_batch(std::span<PendingUpdate> batch) {
    const Status commit_status = co_await commit_updates(batch);
    // Only the updates that do not fit in the catalog, or that make it invalid, may fail.
    if ((absl::IsResourceExhausted(commit_status) || absl::IsInternal(commit_status)) && batch.size() > 1) {
        for (PendingUpdate& update : std::views::reverse(batch)) {
            update.max_batch_size = batch.size() / 2;
            pending_updates_.push_front(std::move(update));
        }
        co_return;
    }
    for (const PendingUpdate& update : batch) {
        const Status& status = commit_status.ok() ? update.edit_status : commit_status;
        update.result.set_value(status.ok() ? Result<CatalogSnapshot>(snapshot_) : status);
    }
}

// Edits share one copy. One that fails may have changed it, so the others then start again without that one.
Task<Catalog> CatalogService::apply_edits(CatalogSnapshot base, std::span<PendingUpdate> updates) {
    for (PendingUpdate& update : updates) update.edit_status = {};
    while (true) {
        Catalog edited = *base;
        const auto try_edit = [&edited](PendingUpdate& update) {
            if (update.result.is_abandoned() || !update.edit_status.ok()) return true;
            update.edit_status = run_edit(update.edit, edited);
            return update.edit_status.ok();
        };
        if (std::ranges::all_of(updates, try_edit)) co_return edited;
        co_await sleep_for(0ns);
    }
}

Task<Status> CatalogService::commit_updates(std::span<PendingUpdate> updates) {
    const Instant deadline = runtime_.executor.get_time() + 7 * config_.array.failure_timeout;
    const Result<ConfirmedCatalog> current = co_await read_with_retries(ReadMode::kLocking);
    CO_RETURN_IF_ERROR(current.status());
    // Only a pause of this process takes that long, and its callers may have given up meanwhile.
    if (runtime_.executor.get_time() > deadline) co_return make_timeout_error();
    ReplaceCatalog request{current->view, current->lock_id};
    if (Catalog edited = co_await apply_edits(current->catalog, updates); encode(edited) != encode(*current->catalog)) {
        ++edited.version;
        request.catalog = std::move(edited);
    }
    const auto reply = co_await limit_duration(log_ ? replace_as_leader(request) : peer_.call(request));
    if (!request.catalog) co_return Status();
    if (reply.ok()) publish_catalog(*std::move(request.catalog));
    co_return reply.status();
}

Task<Result<ReadCatalog::Reply>> CatalogService::serve(ReadCatalog request) {
    const ReadMode unlocked_mode = request.ignores_lock ? ReadMode::kCommitted : ReadMode::kAfterLockHolder;
    // This expires before the follower's timeout, so that a lock is granted only while the follower waits for it.
    const std::optional<Result<uint64_t>> lock_id = co_await await_with_timeout(
        read_as_leader(request.view, request.should_lock ? ReadMode::kLocking : unlocked_mode),
        2 * config_.array.failure_timeout);
    if (!lock_id) co_return make_timeout_error();
    CO_RETURN_IF_ERROR(lock_id->status());
    ReadCatalog::Reply reply{.lock_id = **lock_id};
    if (snapshot_->version != request.known_version) reply.catalog = *snapshot_;
    co_return reply;
}

Task<Result<ReplaceCatalog::Reply>> CatalogService::serve(ReplaceCatalog request) {
    return limit_duration(replace_as_leader(std::move(request)));
}

Task<Result<EmptyReply>> CatalogService::replace_as_leader(ReplaceCatalog request) {
    if (!log_ || request.view != view_) co_return make_role_error();
    if (request.lock_id != lock_id_ || !lock_timer_.is_pending())
        co_return make_error(StatusCode::kUnavailable,
                             "the catalog's update lock expired before the commit; try again");
    lock_timer_.cancel();
    changed_.notify_all();
    if (!request.catalog) co_return EmptyReply{};
    const uint64_t version = request.catalog->version;
    if (version != snapshot_->version + 1) co_return make_role_error();
    if (const std::string stall = log_->describe_stall(); !stall.empty()) {
        co_return make_read_only_catalog_error(stall);
    }
    CO_RETURN_IF_ERROR(check_is_loadable(*request.catalog));
    Bytes state = encode_catalog(*request.catalog);
    CO_RETURN_IF_ERROR(check_catalog_size(*request.catalog, state.size(), *snapshot_));
    commits_.spawn(commit_catalog(*std::move(request.catalog), std::move(state)));
    while (request.view == view_ && snapshot_->version < version) co_await changed_.wait();
    if (request.view != view_) co_return make_role_error();
    co_return EmptyReply{};
}

// Outdates every copy of the log devices even if the array is idle, so that log/stale_log_check.h refuses a fork.
Task<> CatalogService::advance_version_periodically() {
    while (true) {
        co_await sleep_for(kVersionAdvanceInterval);
        const Result<uint64_t> lock_id = co_await read_as_leader(view_, ReadMode::kLocking);
        if (!lock_id.ok()) continue;
        ReplaceCatalog request{view_, *lock_id, *snapshot_};
        ++request.catalog->version;
        request.catalog->min_base_version = request.catalog->version;  // Expires abandoned admin requests.
        (co_await replace_as_leader(std::move(request))).IgnoreError();
    }
}

Task<> CatalogService::commit_catalog(Catalog catalog, Bytes state) {
    // A fork from memory snapshots has no takeover, and its holds must not share a timeline with the original's.
    if (!std::ranges::includes(std::views::keys(snapshot_->holds), std::views::keys(catalog.holds))) start_timeline();
    co_await log_->commit_checkpoint(
        {.state = std::move(state), .restore_point_ms = runtime_.executor.get_unix_time_ms()}, {});
    publish_catalog(std::move(catalog));
}

}  // namespace vdarray

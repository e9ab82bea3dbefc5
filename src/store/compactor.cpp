#include "store/compactor.h"

#include <spdlog/spdlog.h>

#include "encryption/block_cipher.h"
#include "store/segment_packer.h"

namespace vdarray {
namespace {

constexpr size_t kMergeFanIn = 12;
constexpr Duration kIdleDelay = 2s;
constexpr Duration kMinCooldown = 500ms;
constexpr int kCooldownToPassDurationRatio = 3;
constexpr Duration kFailedPassRetryDelay = 1min;
constexpr Duration kUnreadableSegmentRetryDelay = 2min;
constexpr Duration kReclaimRetryDelay = 10s;
constexpr Duration kCompletionRetryDelay = 10min;
constexpr double kSmoothing = 1.0 / 16;  // The weight of one heartbeat.
// A pass may have this much of the shard's writes in flight. At an upload latency of 200 ms, it then relocates 5 times
// as fast as the shard is written, and the passes of all shards together take memory in proportion to the write rate.
constexpr double kPipelineSeconds = 1;
// The rate is unknown after a takeover, and 0 while flush waits for the pass. Shards then divide this one by size.
constexpr double kMinPoolBytesPerSecond = 500e6;
// Of the pool's stored bytes. One shard's segments that only the bucket still holds count as free up to this.
constexpr double kMaxDroppedShare = 0.01;

}  // namespace

Compactor::Compactor(const StoreOptions& options, JobRunner& jobs, Manifest& manifest, SegmentDeleter& deleter)
    : random_(options.runtime.random),
      cipher_(options.cipher),
      jobs_(jobs),
      manifest_(manifest),
      deleter_(deleter),
      shard_(options.address.shard),
      budget_(options.collection_budget),
      strip_size_(options.config.store.strip_size),
      segment_block_capacity_(get_segment_block_capacity(options.config.store.strip_size)),
      combines_small_segments_(options.config.injection.flush_block_count == 0),
      max_step_block_count_(std::max(options.config.store.collection_step_size / kBlockSize, segment_block_capacity_)),
      write_buffer_size_(options.config.controller.write_buffer_size),
      heartbeat_interval_(options.config.array.heartbeat_interval),
      rebalancer_(random_, kNarrowDataStripCount * options.config.store.strip_size),
      last_activity_time_(options.runtime.executor.get_time()),
      draw_timer_(options.runtime.executor),
      scope_(options.runtime.executor) {}

// The next pass replaces this upper bound with what it counts.
void Compactor::reset_history() {
    const ShardSummary shard = ShardSummary::make(get_collectable_runs());
    history_.reclaimable_bytes = shard.stored_bytes - shard.upper_stored_bytes - shard.live_bytes;
    history_.idle_reclaimable_bytes = history_.reclaimable_bytes;
}

void Compactor::start_compacting() {
    reset_history();
    unmerged_bytes_ = get_usage().unmerged_bytes;
    flushed_bytes_per_second_ = 0;
    scope_.spawn(schedule_merges());
}

void Compactor::update_conditions(const PoolSpace& pool, Sequence applied_sequence) {
    pool_ = pool;
    other_stored_bytes_ = pool.usage.stored_bytes - std::min(pool.usage.stored_bytes, get_usage().stored_bytes);
    mean_unflushed_bytes_ += kSmoothing * (pool.usage.unflushed_bytes - mean_unflushed_bytes_);
    const uint64_t previous_bytes = std::exchange(unmerged_bytes_, get_usage().unmerged_bytes);
    if (unmerged_bytes_ >= previous_bytes) {
        const double rate = (unmerged_bytes_ - previous_bytes) / (heartbeat_interval_ / 1.0s);
        flushed_bytes_per_second_ += kSmoothing * (rate - flushed_bytes_per_second_);
    }
    if (std::exchange(applied_sequence_, applied_sequence) != applied_sequence) last_activity_time_ = get_time();
    if (!unreadable_segments_.empty() && !newest_collected_run_ && get_time() >= unreadable_expiry_time_) {
        unreadable_segments_.clear();
        reset_history();
    }
    rebalancer_.update_conditions(pool, manifest_.get_drive_group_bytes(), get_time());
    if (other_stored_bytes_ > 0 && !draw_timer_.is_pending()) schedule_start_draw();
    manifest_.get_change_condition().notify_all();
}

void Compactor::update_redundancy(const ShardRedundancy& redundancy) {
    has_unused_lost_segments_ = redundancy.lost_strip_count > 0 && redundancy.unreadable_segment_count > 0 &&
                                !redundancy.may_affect_all_volumes && redundancy.unreadable_volumes.empty();
}

// The delay spreads the starts of the shards' passes over the heartbeat interval.
void Compactor::schedule_start_draw() {
    draw_timer_.start(Duration(random_.generate_below(heartbeat_interval_.count())), [this] {
        start_draw_ = random_.generate_fraction();
        manifest_.get_change_condition().notify_all();
    });
}

SpaceUsage Compactor::get_usage() const {
    SpaceUsage usage = manifest_.get_usage_with_jobs();
    usage.add_usage(get_deletion_usage());
    usage.rebalance_remaining_bytes = rebalancer_.get_remaining_bytes();
    return usage;
}

SpaceUsage Compactor::get_deletion_usage() const {
    return deleter_.get_usage(kMaxDroppedShare * (other_stored_bytes_ + manifest_.get_usage().stored_bytes));
}

Task<> Compactor::schedule_merges() {
    for (;;) {
        start_due_step();
        if (RunList runs = select_tier(); runs.size() >= kMergeFanIn) {
            co_await merge_tier(std::move(runs));
        } else {
            co_await manifest_.get_change_condition().wait();
        }
    }
}

// A step that waits is planned again at each heartbeat, because the pool's free space changes.
void Compactor::start_due_step() {
    std::optional<CollectionPlan> plan = plan_next_pass();
    if (!plan) {
        // Whether a step is due also depends on a random draw, which must not cost the position in the queue.
        if (pending_reservation_ && pending_reservation_->is_granted()) pending_reservation_.reset();
        return;
    }
    plan->pool = pool_;
    plan->max_step_block_count = max_step_block_count_;
    plan->min_pipeline_bytes = get_min_pipeline_bytes();
    if (!pending_reservation_) {
        pending_reservation_ = std::make_shared<CollectionBudget::Reservation>(
            budget_, estimate_step_memory(*plan, ShardSummary::make(*manifest_.get_runs()), strip_size_));
    }
    if (pending_reservation_->is_granted())
        scope_.spawn(collect_garbage(*std::move(plan), std::exchange(pending_reservation_, nullptr)));
}

uint64_t Compactor::get_min_pipeline_bytes() const {
    const double stored_bytes = get_usage().stored_bytes;
    const double share = stored_bytes / (stored_bytes + other_stored_bytes_);
    return kPipelineSeconds * std::max(flushed_bytes_per_second_, share * kMinPoolBytesPerSecond);
}

RunList Compactor::get_collectable_runs() const {
    RunList runs = *manifest_.get_runs();
    const bool is_retry_due = manifest_.is_loaded() && get_time() >= retry_time_;
    const auto is_unreadable = [&](const RunPointer& run) {
        return run->is_placeholder() || (run == unreadable_run_ && !is_retry_due);
    };
    auto end = std::ranges::find_if(runs, is_unreadable);
    // Relocated blocks are merged only with the run below them, which has their old entries and their later versions.
    if (end != runs.begin() && end != runs.end()) {
        const RunFooter& footer = (*std::prev(end))->footer;
        if (footer.tier == kBottomTier && footer.input_run_count == 0) --end;
    }
    runs.erase(end, runs.end());
    return runs;
}

std::optional<CollectionPlan> Compactor::plan_next_pass() const {
    const Instant now = get_time();
    if (newest_collected_run_) return std::nullopt;
    const RunList runs = get_collectable_runs();
    // Only a pass over all the runs frees the blocks that newer runs shadow in one that was left out.
    const bool has_all_runs = runs.size() == manifest_.get_runs()->size();
    // The older chunks of incomplete blocks count as live until a pass can read them.
    const bool is_completion_due =
        now >= (is_pool_full(pool_) ? pass_end_time_ + kReclaimRetryDelay
                                    : std::max(pass_end_time_, cooldown_end_time_) + kCompletionRetryDelay);
    const auto has_older_chunks = [](const IncompleteBlock& block) { return !block.older_chunks.empty(); };
    const auto needs_pass = [&](const RunPointer& run) {
        if (is_completion_due && std::ranges::any_of(run->footer.incomplete_blocks, has_older_chunks)) return true;
        return run->is_partial() || (has_all_runs && (run == unreadable_run_ || run->footer.input_run_count > 0));
    };
    if (std::ranges::any_of(runs, needs_pass)) return CollectionPlan();
    if (has_unused_lost_segments_ && has_all_runs && now >= cooldown_end_time_ &&
        std::ranges::any_of(runs, &Run::is_upper))
        return CollectionPlan();
    PoolSpace pool = pool_;
    pool.usage.stored_bytes = other_stored_bytes_ + get_usage().stored_bytes;
    ShardSummary shard = ShardSummary::make(runs);
    shard.released_bytes = has_all_runs ? released_bytes_ : 0;
    const uint64_t bytes_flushed_during_deletion = flushed_bytes_per_second_ * (deleter_.get_last_duration() / 1.0s);
    std::optional<CollectionPlan> plan = plan_collection(
        {.shard = shard,
         .history = now < reclaim_retry_time_ || !combines_small_segments_ ? CollectionHistory() : history_,
         .pool = pool,
         .mean_pool_unflushed_bytes = mean_unflushed_bytes_,
         .segment_block_capacity = segment_block_capacity_,
         .pending_deletion_bytes = get_deletion_usage().stored_bytes,
         .is_idle = now - last_activity_time_ >= kIdleDelay,
         .is_cooldown_over = now >= cooldown_end_time_,
         .jitter = jitter_,
         .start_draw = start_draw_,
         .small_segment_count = combines_small_segments_ ? count_small_segments(runs) : 0,
         .bytes_to_move = has_all_runs ? rebalancer_.get_bytes_to_move(now) : DriveGroupBytes(),
         .bytes_flushed_during_pass = bytes_flushed_during_pass_,
         .bytes_flushed_during_deletion = bytes_flushed_during_deletion,
         .write_buffer_size = write_buffer_size_,
         .has_plaintext_to_encrypt = has_plaintext_to_encrypt(runs),
         .has_segments_to_widen = has_segments_to_widen(runs)});
    // The policy waits for pending deletions, which can need the bucket. A pass without relocation still ends ENOSPC.
    if (!plan && manifest_.has_local_checkpoint() && is_pool_full(pool) && now >= cooldown_end_time_ &&
        shard.upper_tombstone_block_count + shard.released_bytes > 0)
        return CollectionPlan();
    return plan;
}

size_t Compactor::count_small_segments(const RunList& runs) const {
    size_t count = 0;
    for (const RunPointer& run : runs) {
        count += std::ranges::lower_bound(run->segment_sizes, get_small_segment_size(segment_block_capacity_)) -
                 run->segment_sizes.begin();
    }
    return count - std::min(count, unreadable_segments_.size());
}

bool Compactor::has_plaintext_to_encrypt(const RunList& runs) const {
    size_t segment_count = 0;
    for (const RunPointer& run : runs) segment_count += run->plaintext_segment_count;
    return cipher_.is_active() && segment_count > unreadable_segments_.size();
}

bool Compactor::has_segments_to_widen(const RunList& runs) const {
    size_t segment_count = 0;
    for (const RunPointer& run : runs) {
        for (const auto& [drive_group, count] : run->narrow_segment_counts) {
            if (needs_wide_segments(pool_, drive_group)) segment_count += count;
        }
    }
    return segment_count > unreadable_segments_.size();
}

// Returns the longest series of adjacent runs of one tier.
RunList Compactor::select_tier() const {
    const RunList& runs = *manifest_.get_runs();
    const auto end = std::ranges::find_if(runs, [this](const RunPointer& run) {
        return !run->is_upper() || run == newest_collected_run_ || run == newest_unmergeable_run_ ||
               run == unreadable_run_;
    });
    std::span<const RunPointer> longest;
    for (auto first = runs.begin(); first != end;) {
        const uint8_t tier = (*first)->footer.tier;
        const auto last = std::find_if(first, end, [tier](const RunPointer& run) { return run->footer.tier != tier; });
        if (last - first > std::ssize(longest)) longest = {first, last};
        first = last;
    }
    return {longest.begin(), longest.end()};
}

Task<> Compactor::merge_tier(RunList runs) {
    Result<MergeOutput> output;
    {
        const Manifest::JobPin pin(manifest_);
        output = co_await jobs_.run_job([runs](const JobContext& context) { return merge_runs(context, runs); },
                                        pin.get_size(), manifest_.get_pruning_tree());
    }
    const Status status = output.ok() ? install_output(runs, *std::move(output)) : output.status();
    if (status.ok()) co_return;
    newest_unmergeable_run_ = runs.front();
    co_await report_unreadable_run(status);
}

PassInput Compactor::make_pass_input(const CollectionPlan& plan) const {
    const RunList& runs = *manifest_.get_runs();
    PassInput input{get_collectable_runs(), plan, unreadable_segments_};
    if (std::ranges::none_of(input.runs, &Run::is_partial)) {
        if (input.runs.size() < runs.size()) input.input_run_count = input.runs.size();
        return input;
    }
    const auto partial = std::ranges::find_if(runs, &Run::is_partial);
    const auto first_input = std::ranges::find_if_not(partial, runs.end(), &Run::is_partial);
    input.input_run_count = (*std::prev(first_input))->footer.input_run_count;
    input.runs.assign(partial, input.input_run_count == 0
                                   ? runs.end()
                                   : std::ranges::next(first_input, input.input_run_count, runs.end()));
    return input;
}

void Compactor::abandon_pass(const RunList& runs, const Run* unreadable_run) {
    const auto first_input = std::ranges::find_if_not(runs, &Run::is_partial);
    const auto unreadable = std::ranges::find(runs, unreadable_run, &RunPointer::get);
    retry_time_ = cooldown_end_time_ + kFailedPassRetryDelay;
    unreadable_run_ = unreadable != runs.end() ? *unreadable : *std::min(first_input, std::prev(runs.end()));
    if (first_input != runs.begin()) {
        const RunList partial_runs(runs.begin(), first_input);
        MergeOutput output;
        for (const RunPointer& run : partial_runs) {
            std::ranges::remove_copy_if(run->footer.segments, std::back_inserter(output.released_segments),
                                        &SegmentUsage::is_released);
        }
        if (!install_output(partial_runs, std::move(output)).ok()) unreadable_run_ = runs.front();
    }
    reset_history();
    deleter_.request_sweep();
}

Task<> Compactor::collect_garbage(CollectionPlan plan, std::shared_ptr<CollectionBudget::Reservation> reservation) {
    // Their padding counts as garbage, and would make the small segments victims.
    if (!combines_small_segments_) plan.max_victim_live_fraction = 0;
    const Instant start_time = get_time();
    if (plan.is_rebalancing()) rebalancer_.record_pass_start(start_time);
    const PassInput input = make_pass_input(plan);
    if (!input.runs.front()->is_partial()) {
        pass_start_time_ = start_time;
        is_idle_pass_ = plan.max_victim_live_fraction < kMaxVictimLiveFraction;
    }
    const auto unreadable_run = std::make_shared<const Run*>();
    newest_collected_run_ = input.runs.front();
    Result<PassOutput> output;
    {
        const Manifest::JobPin pin(manifest_, plan.max_relocated_bytes);
        // The job owns the reservation, because it can outlive this object.
        auto job = [input, unreadable_run, reservation = std::move(reservation)](const JobContext& context) {
            return run_collection_step(context, input, unreadable_run.get());
        };
        output = co_await jobs_.run_job(std::move(job), pin.get_size(), manifest_.get_pruning_tree());
    }
    newest_collected_run_ = nullptr;
    pass_end_time_ = get_time();
    cooldown_end_time_ =
        get_time() + std::max(kMinCooldown, kCooldownToPassDurationRatio * (get_time() - pass_start_time_));
    const Status status = output.ok() ? install_output(input.runs, std::move(output->merge)) : output.status();
    if (!status.ok()) {
        abandon_pass(input.runs, *unreadable_run);
        co_return co_await report_unreadable_run(status);
    }
    if (output->history) {
        history_ = *output->history;
        // A pass without progress would only repeat itself. An idle one has not tried the fuller segments.
        if (!output->has_progress) history_.idle_reclaimable_bytes = 0;
        // Less than a segment can be the padding of the pass's own output.
        if (!output->has_progress && history_.reclaimable_bytes < segment_block_capacity_ * kBlockSize) history_ = {};
        reclaim_retry_time_ =
            output->has_progress || is_idle_pass_ ? get_time() : cooldown_end_time_ + kReclaimRetryDelay;
        jitter_ = random_.generate_fraction();
        newest_unmergeable_run_ = nullptr;
        if (input.input_run_count == 0) unreadable_run_ = nullptr;
        bytes_flushed_during_pass_ = ShardSummary::make(get_collectable_runs()).upper_stored_bytes;
        jobs_.get_metrics().collection_passes.Increment();
    }
    if (output->unreadable_segments.size() > unreadable_segments_.size()) {
        unreadable_expiry_time_ = get_time() + kUnreadableSegmentRetryDelay;
        spdlog::error("shard {}: collection skips {} segments with unreadable blocks", shard_,
                      output->unreadable_segments.size());
    }
    unreadable_segments_ = std::move(output->unreadable_segments);
}

Status Compactor::install_output(const RunList& inputs, MergeOutput output) {
    RETURN_IF_ERROR(manifest_.replace_runs(inputs, output));
    deleter_.schedule_deletion(std::move(output.released_segments));
    return {};
}

Task<> Compactor::report_unreadable_run(Status error) {
    // Publishes the floor that the failed job had held down. A deposed owner, whose runs may be gone, stops here.
    co_await manifest_.commit_changes_locally();
    jobs_.get_metrics().read_errors.Increment();
    spdlog::error("shard {}: cannot merge the block map: {}", shard_, get_message(error));
}

}  // namespace vdarray

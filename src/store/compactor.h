#pragma once

#include "store/collection_budget.h"
#include "store/collection_pass.h"
#include "store/rebalancer.h"
#include "store/segment_deleter.h"

namespace vdarray {

// Schedules the merges of a shard: at most one collection pass, which takes all the readable runs that exist when it
// starts, and beside it at most one merge of a tier of newer runs.
class Compactor {
public:
    Compactor(const StoreOptions& options, JobRunner& jobs, Manifest& manifest, SegmentDeleter& deleter);

    // Requires an open manifest, and a log that accepts checkpoints.
    void start_compacting();
    // See SpaceUsage::released_bytes.
    void set_released_bytes(uint64_t size) { released_bytes_ = size; }
    // Also serves as the periodic tick. `applied_sequence` tells whether the shard is idle.
    void update_conditions(const PoolSpace& pool, Sequence applied_sequence);
    // Only a pass releases a lost segment that no volume uses, and until then the array is degraded.
    void update_redundancy(const ShardRedundancy& redundancy);
    // Leaves SpaceUsage::unflushed_bytes at 0.
    SpaceUsage get_usage() const;

private:
    void reset_history();
    void schedule_start_draw();
    Task<> schedule_merges();
    // Starts the next step of collection, if one is due and the CollectionBudget has memory for it.
    void start_due_step();
    std::optional<CollectionPlan> plan_next_pass() const;
    uint64_t get_min_pipeline_bytes() const;
    // Returns the runs above the unreadable one, or all of them if there is none or it is due for another attempt.
    RunList get_collectable_runs() const;
    size_t count_small_segments(const RunList& runs) const;
    PassInput make_pass_input(const CollectionPlan& plan) const;
    void abandon_pass(const RunList& runs, const Run* unreadable_run);
    SpaceUsage get_deletion_usage() const;
    bool has_plaintext_to_encrypt(const RunList& runs) const;
    bool has_segments_to_widen(const RunList& runs) const;
    RunList select_tier() const;
    Task<> merge_tier(RunList runs);
    Task<> collect_garbage(CollectionPlan plan, std::shared_ptr<CollectionBudget::Reservation> reservation);
    Status install_output(const RunList& inputs, MergeOutput output);
    Task<> report_unreadable_run(Status error);
    Instant get_time() const { return scope_.get_executor().get_time(); }

    Random& random_;
    const BlockCipher& cipher_;
    JobRunner& jobs_;
    Manifest& manifest_;
    SegmentDeleter& deleter_;
    const ShardId shard_;
    const std::shared_ptr<CollectionBudget> budget_;
    const size_t strip_size_;
    const size_t segment_block_capacity_;
    const bool combines_small_segments_;
    const uint64_t max_step_block_count_;
    const uint64_t write_buffer_size_;
    const Duration heartbeat_interval_;
    Rebalancer rebalancer_;
    std::shared_ptr<CollectionBudget::Reservation> pending_reservation_;  // Of a step that has not started.
    PoolSpace pool_;
    uint64_t other_stored_bytes_ = 0;  // Of the other shards in `pool_`.
    double mean_unflushed_bytes_ = 0;  // Of the pool.
    uint64_t unmerged_bytes_ = 0;
    uint64_t released_bytes_ = 0;
    double flushed_bytes_per_second_ = 0;
    uint64_t bytes_flushed_during_pass_ = 0;
    Sequence applied_sequence_ = 0;
    Instant last_activity_time_;
    Instant pass_start_time_ = last_activity_time_;
    Instant pass_end_time_ = last_activity_time_;
    Instant cooldown_end_time_;   // Passes that are not urgent wait until then.
    Instant retry_time_;          // Passes leave out `unreadable_run_` until then.
    Instant reclaim_retry_time_;  // Until then, the garbage that the last pass left starts no pass.
    bool is_idle_pass_ = true;    // Also true if an earlier owner started the pass.
    bool has_unused_lost_segments_ = false;
    CollectionHistory history_;
    double jitter_ = random_.generate_fraction();
    double start_draw_ = 0;
    Timer draw_timer_;
    std::set<SegmentId> unreadable_segments_;
    Instant unreadable_expiry_time_;  // Passes after it try those segments again.
    // Tier merges use only the runs that are newer than all of these.
    RunPointer newest_collected_run_;  // Null unless a pass is running.
    RunPointer newest_unmergeable_run_;
    RunPointer unreadable_run_;
    TaskScope scope_;
};

}  // namespace vdarray

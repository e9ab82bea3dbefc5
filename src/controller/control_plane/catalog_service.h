// Reads and updates the catalog: from its shard on the leader, and through the leader on the follower.
//
// Each update holds the leader's update lock from its read until its commit ends. The leader refuses an update whose
// lock has expired, and a read waits for the current holder. So an update that failed takes effect before the next
// successful read, or never.
#pragma once

#include <deque>

#include "controller/control_plane/worker_pool.h"

namespace vdarray {

class CatalogService final : ShardLog::Listener {
public:
    // `on_catalog` receives each new catalog before the workers do.
    CatalogService(const Runtime& runtime, const Config& config, DriveGroup& drives, Takeover& takeover, PeerLink& peer,
                   const WorkerPool& workers, Callback<const Catalog&> on_catalog);

    // `catalog` is the one in the root of `shard`, with its topology filled in.
    void start_leading(RecoveredShard shard, Catalog catalog);
    void start_following(Epoch view);
    // Ends either role.
    void stop();
    // Does nothing unless this controller leads.
    void start_timeline();

    // These wait briefly for a role, and end within a few failure timeouts.
    Task<Result<CatalogSnapshot>> read();
    // Includes every update that has succeeded, but waits for no other, and so for no log device. An update that failed
    // can take effect afterwards.
    Task<Result<CatalogSnapshot>> read_committed();
    Task<Result<CatalogSnapshot>> update(CatalogUpdate edit);
    // Gets a newer catalog, if there is one, from the leader of `view`. Needs no role.
    Task<Status> fetch_from_leader(Epoch view);
    // The leader's side of the follower's requests.
    Task<Result<ReadCatalog::Reply>> serve(ReadCatalog request);
    Task<Result<ReplaceCatalog::Reply>> serve(ReplaceCatalog request);

    // The newest that was committed and posted to the workers, or null.
    const CatalogSnapshot& get_snapshot() const { return snapshot_; }
    // Notified when the snapshot or the role changes.
    Condition& get_changed() { return changed_; }
    bool has_role() const { return view_ != Epoch{}; }
    // Null unless this controller leads.
    const ShardLog* get_log() const { return log_.get(); }
    ShardLog* get_log() { return log_.get(); }
    // Returns once the bucket has the current catalog or a later one. The caller must end with the leadership.
    Task<> wait_until_copied() { return log_->get_backup().wait_until_copied(); }

private:
    enum class ReadMode { kCommitted, kAfterLockHolder, kLocking };

    // The callers that share the reads of one mode.
    struct ReadQueue {
        ReadQueue(Executor& executor, ReadMode read_mode) : mode(read_mode), tasks(executor) {}

        const ReadMode mode;
        std::deque<Promise<Result<CatalogSnapshot>>> readers;
        TaskScope tasks;  // At most one task.
    };

    struct PendingUpdate {
        CatalogUpdate edit;
        Instant deadline;
        size_t max_batch_size = 0;
        Promise<Result<CatalogSnapshot>> result;
        Status edit_status;
    };

    struct ConfirmedCatalog {
        CatalogSnapshot catalog;
        Epoch view;
        uint64_t lock_id = 0;
    };

    void on_commit(Record /*record*/) override {}
    void on_flush_request() override {}

    template <typename T>
    Task<Result<T>> limit_duration(Task<Result<T>> task) const;
    Task<Result<ConfirmedCatalog>> read_with_retries(ReadMode mode);
    // These two bring `snapshot_` up to date, and return the id of the lock.
    Task<Result<uint64_t>> read_as_leader(Epoch view, ReadMode mode);
    Task<Result<uint64_t>> read_as_follower(Epoch view, ReadMode mode);
    Task<Result<CatalogSnapshot>> join_next_read(ReadQueue& queue);
    Task<> run_pending_reads(ReadQueue& queue);
    Task<> run_pending_updates();
    Task<> run_batch(std::span<PendingUpdate> batch);
    static Task<Catalog> apply_edits(CatalogSnapshot base, std::span<PendingUpdate> updates);
    Task<Status> commit_updates(std::span<PendingUpdate> updates);
    Task<Status> confirm_leadership(Epoch view);
    Task<Result<EmptyReply>> replace_as_leader(ReplaceCatalog request);
    Task<> advance_version_periodically();
    Task<> commit_catalog(Catalog catalog, Bytes state);
    void publish_catalog(Catalog catalog);

    Runtime runtime_;
    const Config& config_;
    Takeover& takeover_;
    PeerLink& peer_;
    const WorkerPool& workers_;
    Callback<const Catalog&> on_catalog_;
    AppendBatcher batcher_;
    Epoch view_;  // Zero without a role.
    CatalogSnapshot snapshot_;
    uint64_t lock_id_ = 0;                 // Of the last holder of the update lock.
    Timer lock_timer_{runtime_.executor};  // Pending while that holder may still start a commit.
    // Kept until the workers have released them, because freeing a large catalog would delay a worker for milliseconds.
    std::vector<CatalogSnapshot> replaced_snapshots_;
    std::deque<PendingUpdate> pending_updates_;
    Condition changed_;
    Condition stopped_;
    std::unique_ptr<ShardLog> log_;
    ReadQueue reads_{runtime_.executor, ReadMode::kAfterLockHolder};
    ReadQueue committed_reads_{runtime_.executor, ReadMode::kCommitted};
    TaskScope commits_;  // At most one task.
    TaskScope updates_;  // At most one task.
    TaskScope leader_tasks_;
};

}  // namespace vdarray

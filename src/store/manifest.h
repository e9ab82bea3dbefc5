// The runs of a shard, and through them its segments, as they change from checkpoint to checkpoint.
#pragma once

#include <functional>
#include <map>

#include "store/checkpoint_queue.h"
#include "store/current_runs.h"
#include "store/run_merger.h"
#include "store/segment_uploader.h"
#include "store/superseded_segments.h"

namespace vdarray {

// The contents of Checkpoint::state.
struct ManifestState {
    uint64_t stored_bytes = 0;
    uint64_t live_bytes = 0;
    std::vector<RunReference> runs;  // From newest to oldest.
    DriveGroupBytes drive_group_bytes;
    VolumeIndex volumes;        // Shows when the runs below an unreadable footer are no longer needed.
    Generation generation = 0;  // Of the first unflushed record.

    VDARRAY_TAGGED_FIELDS(stored_bytes, live_bytes, runs, kSinceVersion2, drive_group_bytes, kSinceVersion3, volumes,
                          kSinceVersion4, generation)
};

// The stored form starts with the format version.
Bytes encode_manifest_state(const ManifestState& state, uint8_t format_version = kFormatVersion);
Result<ManifestState> decode_manifest_state(ByteSpan bytes);
// The checkpoint has all the data of the snapshots up to this generation. 0 if its state is malformed.
Generation get_checkpoint_generation(const Checkpoint& checkpoint);
// Leaves a malformed state unchanged.
void set_checkpoint_generation(Checkpoint& checkpoint, Generation generation);
// With `omits_lost_runs`, the result ends above the newest run whose footer is absent or damaged, and then has no
// partial run.
Task<Result<RunList>> load_runs(const ChunkReader& reader, const Result<ManifestState>& state,
                                bool omits_lost_runs = false);

// Returns the segments that `runs` hold, in ascending order.
std::vector<SegmentId> list_live_segments(const RunList& runs);

// Changes take effect in memory at once, and reach the root by group commit. While their segments await upload, they
// are committed as the local checkpoint first. "Committed" alone means the durable one. See docs/checkpoints.md.
class Manifest {
public:
    // Flush waits at this many runs, which keeps ManifestState well within StoreLog::kMaxCheckpointStateSize.
    static constexpr size_t kMaxRunCount = 200;

    // Covers the segments of a job, from before it starts until its runs are added: keeps the segment floor at or below
    // them, and counts them as stored, with at least `expected_bytes`.
    class JobPin {
    public:
        explicit JobPin(Manifest& manifest, uint64_t expected_bytes = 0)
            : pins_(manifest.pins_),
              position_(pins_.emplace(manifest.jobs_.get_next_segment_id(), std::make_shared<JobSize>())) {
            get_size()->set_expected_bytes(expected_bytes);
        }
        JobPin(const JobPin&) = delete;
        ~JobPin() { pins_.erase(position_); }

        const std::shared_ptr<JobSize>& get_size() const { return position_->second; }

    private:
        std::multimap<SegmentId, std::shared_ptr<JobSize>>& pins_;
        std::multimap<SegmentId, std::shared_ptr<JobSize>>::iterator position_;
    };

    // Starts to load the footers of the runs, and retries until it succeeds.
    Manifest(const StoreOptions& options, JobRunner& jobs);
    ~Manifest();

    // A large run owns hundreds of thousands of cached pages. The manifest therefore keeps a reference to each replaced
    // run until this call finds no other, and then frees the run on a background thread.
    void dispose_retired_runs();

    // Requires a log that accepts checkpoints.
    void start_commits() { scope_.spawn(commit_checkpoints()); }
    void start_uploads() { uploader_.start_uploads(); }
    bool has_local_checkpoint() const { return completed_commit_number_ < local_commit_number_; }
    Sequence get_durable_sequence() const { return committed_checkpoint_.flushed_sequence; }

    // An open manifest accepts changes. Until it is loaded too, its runs can end with a placeholder.
    bool is_open() const { return runs_ != nullptr; }
    bool is_loaded() const { return is_loaded_; }
    bool is_loading() const { return !is_loaded_ && !has_open_failed_; }
    bool has_open_failed() const { return has_open_failed_; }
    Task<> wait_until_open();
    Task<> wait_until_loaded();
    // Notified when an attempt to open ends, and when the runs change.
    Condition& get_change_condition() { return changed_; }
    void set_flush_observer(std::function<void(const Run&)> observer) { flush_observer_ = std::move(observer); }
    // Returns the size of the segments that the runs hold, and of the live chunks at the last collection pass.
    RunUsage get_usage() const { return {state_.stored_bytes, state_.live_bytes}; }
    const DriveGroupBytes& get_drive_group_bytes() const { return state_.drive_group_bytes; }
    // Returns the usage of the runs, and of the segments that running jobs have written or expect to write.
    SpaceUsage get_usage_with_jobs() const;

    std::shared_ptr<const CurrentRuns> get_current_runs() const { return current_runs_; }

    // See StoreStatus. Counts every segment of the runs that are not loaded.
    uint64_t get_plaintext_bytes() const;
    // Calls `on_capture` once the committed checkpoint ends at `sequence`. No commit may skip a pending capture.
    CaptureId capture_checkpoint(Sequence sequence, Callback<CapturedCheckpoint> on_capture);
    void cancel_capture(CaptureId id);
    bool is_capture_pending(Sequence sequence) const;
    // Returns the tree by which the records up to `sequence` may be pruned. A pending capture needs the datasets that
    // existed when it was requested, until the runs of its checkpoint are fixed.
    std::shared_ptr<const VersionTree> get_pruning_tree(Sequence sequence = 0) const;

    // The remaining methods require is_open().
    std::shared_ptr<const RunList> get_runs() const { return runs_; }
    // Includes the runs that are not loaded.
    size_t get_run_count() const { return state_.runs.size(); }
    // A segment that get_runs() refers to is not deleted for as long as this value stays the same.
    uint64_t get_merge_count() const { return merge_count_; }
    // No later checkpoint adds a segment below this.
    SegmentId get_segment_floor() const { return pins_.empty() ? jobs_.get_next_segment_id() : pins_.begin()->first; }

    // `run` may be null.
    void add_flushed_run(RunPointer run, Sequence flushed_sequence, Generation next_generation);
    // See Checkpoint::restore_point_ms.
    void set_restore_point(uint64_t time_ms) { restore_point_ms_ = time_ms; }
    // `inputs` are adjacent runs. The runs of `output` take their position, below every newer run. Partial
    // runs replace only the partial ones, with which `inputs` starts. Fails without a change unless `output` covers
    // `inputs`.
    Status replace_runs(const RunList& inputs, const MergeOutput& output);
    // Returns once a checkpoint is committed that has every change, and at least the segment floor, as of this call.
    Task<> commit_changes();
    // Likewise, but the local checkpoint suffices.
    Task<> commit_changes_locally();
    // These three describe the local checkpoint or, if there is none, the durable one.
    std::shared_ptr<const RunList> get_local_runs() const { return local_runs_; }
    SegmentId get_local_segment_floor() const { return local_floor_; }
    Future<> wait_for_local_commit() { return committed_locally_.wait(); }
    // The drives keep these beside the segments of get_local_runs().
    const SupersededSegments& get_superseded_segments() const { return superseded_segments_; }
    // Resumes when the local runs, their floor or the superseded segments have changed.
    Future<> wait_for_live_set_change() { return live_set_changed_.wait(); }
    // True unless the drives may drop the segment, which the local checkpoint must omit.
    bool is_local_copy_needed(SegmentId id) const {
        return superseded_segments_.may_contain_segment(id) || jobs_.get_upload_backlog()->contains_segment(id);
    }
    // Call once, with the runs with which the manifest has opened. Returns the segments that only an inherited durable
    // checkpoint has, once its footers are loaded, or none if it is replaced first.
    Task<SegmentList> load_durable_runs(std::shared_ptr<const RunList> opened_runs);
    // Cancels the uploads of those of `ids` that no capture needs. The local checkpoint must omit `ids`.
    void abandon_segments(std::span<const SegmentId> ids);
    SegmentId get_committed_segment_floor() const { return committed_floor_; }
    Future<> wait_for_commit() { return committed_.wait(); }

private:
    struct Capture {
        CaptureId id = 0;
        Callback<CapturedCheckpoint> on_capture;
        std::shared_ptr<const VersionTree> version_tree;
    };

    Task<> open_runs(Bytes encoded_state);
    Task<> open_local_checkpoint(Checkpoint checkpoint);
    void request_return(std::string cause);
    Task<> return_to_durable_checkpoint(std::string cause);
    void commit_opened_runs();
    // Appends the runs up to the first that fails to `runs`. Gives kDeadlineExceeded if that one timed out.
    Task<Status> load_footers(std::span<const RunReference> references, Duration timeout, RunList& runs);
    void record_open_failure(const Status& error);
    // Stands for the runs of `state_` below `loaded_runs`.
    RunPointer make_placeholder(const RunList& loaded_runs) const;
    void set_runs(RunList runs);
    Task<> commit_checkpoints();
    Task<> commit_durable_checkpoint(CheckpointQueue::Entry entry);
    void complete_captures();
    void queue_checkpoint(CheckpointQueue::Entry entry);
    // Requires that no checkpoint is being committed.
    void update_superseded_segments();

    StoreLog& log_;
    JobRunner& jobs_;
    const ShardId shard_;
    ManifestState state_;
    uint64_t unmerged_bytes_ = 0;
    std::shared_ptr<const RunList> runs_;
    const std::shared_ptr<CurrentRuns> current_runs_ = std::make_shared<CurrentRuns>();
    RunList retired_runs_;
    bool is_loaded_ = false;
    bool has_open_failed_ = false;
    Sequence flushed_sequence_;
    uint64_t restore_point_ms_;
    uint64_t merge_count_ = 0;
    std::multimap<SegmentId, std::shared_ptr<JobSize>> pins_;
    uint64_t requested_commit_number_ = 0;
    uint64_t local_commit_number_ = 0;
    uint64_t completed_commit_number_ = 0;
    CheckpointQueue queue_;
    Sequence queued_sequence_;  // Of the last entry that `queue_` has had.
    std::shared_ptr<const RunList> committed_runs_;
    // Those of an inherited durable checkpoint, once they are loaded and while `committed_runs_` is null.
    std::shared_ptr<const RunList> inherited_durable_runs_;
    SupersededSegments superseded_segments_;
    SegmentId committed_floor_;
    std::shared_ptr<const RunList> local_runs_;
    SegmentId local_floor_;
    Checkpoint committed_checkpoint_;
    std::multimap<Sequence, Capture> captures_;
    CaptureId last_capture_id_ = 0;
    std::function<void(const Run&)> flush_observer_;
    Condition changed_;
    Condition commit_requested_;  // Also notified by each upload.
    Condition committed_locally_;
    Condition committed_;
    Condition live_set_changed_;
    SegmentUploader uploader_;
    TaskScope returns_;  // At most one task.
    TaskScope scope_;
};

}  // namespace vdarray

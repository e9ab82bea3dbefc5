// The data of one shard under one epoch: write buffer, segments, block map and garbage collection.
#pragma once

#include <memory>

#include "common/config.h"
#include "format/record.h"
#include "format/root.h"
#include "segment/segment_storage.h"
#include "store/pool_space.h"
#include "store/shard_redundancy.h"
#include "store/volume_usage.h"
#include "store/write_cache.h"

namespace vdarray {

// The shard's log, as the store uses it. Every call retries until it succeeds. If the owner has been deposed, calls
// never return and the store is destroyed.
class StoreLog {
public:
    virtual ~StoreLog() = default;

    // Passes the headers of the recovered records to `consumer`, in order. It can run on another thread, even after the
    // task has been cancelled, so it must own its state. Called once.
    virtual Task<> scan_recovered_headers(HeaderConsumer consumer) = 0;
    // Returns the unflushed records with the ascending `sequences`, in that order. Concurrent calls are
    // allowed; each should ask for about 1 MiB at most. A call never returns once a checkpoint has passed its records.
    virtual Task<std::vector<Record>> read_records(std::vector<Sequence> sequences) = 0;
    // Returns unflushed records, in order. Takes little of the worker's time, and yields to other uses of the log.
    virtual Task<std::vector<Record>> load_records(RecordRun run) = 0;
    // Each returns once a root with `checkpoint` is committed. One call at a time, and only after the last header was
    // read. With `is_latest`, the durable checkpoint also replaces the local one.
    virtual Task<> commit_checkpoint(Checkpoint checkpoint, bool is_latest) = 0;
    virtual Task<> commit_local_checkpoint(Checkpoint checkpoint) = 0;
    // Ends this epoch. The next one replays the log from the durable checkpoint. Does nothing while too few drives run
    // for a takeover, so the caller repeats it.
    virtual void return_to_durable_checkpoint(std::string_view cause) = 0;
    // Returns once the last committed checkpoint, or a later one, has been copied to the bucket.
    virtual Task<> wait_until_checkpoint_is_copied() = 0;
    // Reads the newest checkpoint in the bucket. Unlike the other calls, it can fail.
    virtual Task<Result<Checkpoint>> read_copied_checkpoint() = 0;
    // Lists the bucket. Returns once is_segment_held and is_segment_retained cover every hold and restore point there,
    // and no fork of the array is active.
    virtual Task<> find_holds() = 0;
    // Returns once the drives have confirmed the epoch in reply to a message sent after this call.
    virtual Task<> confirm_epoch() = 0;
    // True while the log throttles writes until more is flushed.
    virtual bool is_nearly_full() const = 0;
    // True if a hold needs the objects of `segment`.
    virtual bool is_segment_held(const SegmentId& segment) const = 0;
    // True if a restore point can need the objects of `segment`. See Store::retry_retained_deletions.
    virtual bool is_segment_retained(const SegmentId& segment) const = 0;

    static constexpr size_t kMaxCheckpointStateSize = 8 * kKiB;
};

class BlockCipher;
class BulkLogReader;
class CollectionBudget;

// A thread for packing, merging, collection and bulk transfers. Use it through run_task_on(*tasks, ...).
struct BackgroundThread {
    TaskScope* tasks = nullptr;
    SegmentStorage* storage = nullptr;
    BlockCipher* cipher = nullptr;
    BulkLogReader* log_reader = nullptr;
};

using CaptureId = uint64_t;

struct CapturedCheckpoint {
    Checkpoint checkpoint;
    // Returns its segments in ascending order, or nullopt if a footer is not loaded. Any thread may call it.
    std::function<std::optional<std::vector<SegmentId>>()> list_segments;
};

struct StoreStatus {
    SpaceUsage usage;
    uint64_t replay_remaining_bytes = 0;  // Recovered payloads that are neither in memory nor flushed.
    uint64_t unuploaded_bytes = 0;        // The records that only the local checkpoint covers.
    Duration oldest_unflushed_age{};      // Counts those records too.
    double write_buffer_fill = 0;         // The memory in use, in multiples of StoreOptions::write_buffer_size.
    bool is_full = false;
    std::vector<VolumeUsage> volumes;  // Ascending. Omits the volumes without flushed data.
    uint64_t snapshot_bytes = 0;       // The stored bytes of the blocks that only snapshots see.
    ShardRedundancy redundancy;
    uint64_t plaintext_bytes = 0;  // The size of the segments that have a plaintext block, live or not.
    bool has_local_checkpoint = false;
    bool are_volumes_uncounted = false;  // This owner has yet to scan the map, so `volumes` can be far out of date.
};

// The references outlive the store and its background tasks, except `log`, which outlives only the store.
struct StoreOptions {
    Runtime runtime;
    const Config& config;
    StoreLog& log;
    SegmentStorage& storage;
    BlockCipher& cipher;
    WriteCache& write_cache;  // Shared by the stores of the worker.
    std::span<const BackgroundThread> background_threads;
    std::span<const BackgroundThread> bulk_read_threads;  // Run no jobs, whose steps would delay the reads of clients.
    ShardAddress address;
    size_t log_drive_group = 0;
    uint32_t shard_count = 1;
    Epoch epoch;
    Checkpoint checkpoint;
    std::optional<Checkpoint> durable_checkpoint;  // Present if `checkpoint` is a local one.
    Sequence last_recovered_sequence = 0;  // Records after checkpoint.flushed_sequence up to this one are in `log`.
    uint64_t write_buffer_size = 0;
    uint64_t map_cache_size = 0;
    std::shared_ptr<CollectionBudget> collection_budget;  // Not null. Shared by the stores of the controller.
};

// Runs on the shard's worker. Accepts records from the moment it is created, while it opens its manifest and replays
// the log in the background. Destruction cancels all its work.
class Store {
public:
    virtual ~Store() = default;

    // Makes a committed record visible. Sequences are consecutive from last_recovered_sequence + 1. Never fails or
    // reads: a write that covers part of a block is merged when it is read or flushed.
    virtual void apply(Record record) = 0;
    // The result includes every record applied before the task started, and each record wholly or not at all.
    // `length` is at most kMaxTransferSize. The errors are kDataLoss, and kNotFound if the dataset has been removed.
    // With TrafficClass::kBulk, a bulk read thread fetches and decodes the flushed blocks.
    virtual Task<Result<Buffer>> read(VolumeDataset dataset, uint64_t offset, uint32_t length,
                                      TrafficClass traffic_class = TrafficClass::kLowLatency) = 0;
    // Describes a non-empty prefix of the range, with bounded work.
    virtual Task<Result<std::vector<AllocationExtent>>> get_allocation(VolumeDataset dataset, uint64_t offset,
                                                                       uint64_t length) = 0;
    // Likewise, but `is_allocated` marks the blocks that may differ between the datasets.
    virtual Task<Result<std::vector<AllocationExtent>>> get_changes(VolumeDataset dataset, VolumeDataset base_dataset,
                                                                    uint64_t offset, uint64_t length) = 0;
    // Sets the datasets whose blocks are kept. The tree must resolve every dataset and branch that is read or written.
    virtual void set_version_tree(std::shared_ptr<const VersionTree> tree) = 0;
    // Returns that of the next record, once StoreLog::scan_recovered_headers has returned.
    virtual Generation get_generation() const = 0;
    // Omits the snapshots without exclusive flushed blocks.
    virtual std::vector<SnapshotUsage> get_snapshot_usages() const = 0;
    // Flushes every record applied so far, without waiting for a full segment.
    virtual void request_flush() = 0;
    // Flushes the records up to `sequence` apart from the later ones, none of which may have been applied. Calls
    // `on_capture`, possibly at once, with a durable checkpoint that ends there, before any of its segments is
    // deleted.
    virtual CaptureId capture_checkpoint(Sequence sequence, Callback<CapturedCheckpoint> on_capture) = 0;
    // Frees what only that capture needs. Does nothing if it is complete.
    virtual void cancel_capture(CaptureId id) = 0;
    // Deletes the segments that were kept only because they were retained.
    virtual void retry_retained_deletions() = 0;
    // Deletes the segments that were kept only because they were held.
    virtual void request_orphan_sweep() = 0;
    // Returns once no segment has plaintext, and the bucket has no other segments than those of the manifest, of holds
    // and of later jobs. The cipher must be active, and every plaintext record flushed.
    virtual Task<> wait_until_plaintext_is_deleted() = 0;
    // Makes reads stop using the sources of a restore, which may have become unreachable.
    virtual void forget_restore_sources() = 0;

    // Cheap. 0 while flush and collection keep up, rising to 1, at which the owner admits no write.
    virtual double get_backpressure() const = 0;
    // Cheap. While true, the owner refuses Operation::kWrite with ENOSPC, and admits the other operations.
    virtual bool is_full() const = 0;
    // Called about every heartbeat interval.
    virtual void set_pool_space(const PoolSpace& space) = 0;
    virtual StoreStatus get_status() const = 0;
};

std::unique_ptr<Store> make_store(StoreOptions options);

// Lends the write buffer memory that the light shards of a controller do not use to the heavy ones. `fills` has each
// shard's StoreStatus::write_buffer_fill. Returns the fill that any one of them may reach.
double compute_write_buffer_scale(std::span<const double> fills);

}  // namespace vdarray

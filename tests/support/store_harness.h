// Runs the stores of one shard's successive owners on fakes of the log and of segment storage.
#pragma once

#include <map>
#include <set>

#include "encryption/block_cipher.h"
#include "store/collection_budget.h"
#include "store/payload_arena.h"
#include "store/store.h"
#include "store/version_tree.h"
#include "support/simulation.h"

namespace vdarray {

// Segments in memory. Reads and writes take a random simulated time.
class FakeSegmentStorage final : public SegmentStorage {
public:
    explicit FakeSegmentStorage(SimulationRandom& random) : random_(random) {}

    Task<> write_segment(ShardAddress shard, SegmentId segment, SegmentData data) override;
    Task<Result<Buffer>> read_strip(ShardAddress shard, StripRead read) override;
    Task<std::vector<SegmentId>> delete_segments(ShardAddress shard, std::vector<SegmentId> ids,
                                                 int max_attempt_count) override;
    std::span<const std::unique_ptr<DriveLink>> get_write_links() override { return {}; }
    Task<Result<std::vector<ListedSegment>>> list_segments(ShardAddress shard, bool needs_all_strips) override;

    uint64_t get_stored_bytes() const;
    // A drive stores a strip before it uploads it, and removes it before it deletes the object.
    uint64_t get_local_disk_bytes() const { return local_disk_bytes_; }
    // Flips a bit in every copy of `pattern`, and returns their number.
    size_t corrupt_bytes(ByteSpan pattern);

    std::map<SegmentId, std::vector<Bytes>> segments;
    LatencyModel object_latency{10ms, 100ms, 0.02, 1s};
    LatencyModel read_latency{50us, 500us, 0.01, 500ms};
    bool is_object_store_paused = false;  // Holds writes, deletions and listings.
    bool are_new_writes_held = false;     // Adds each write to `held_writes`, where it waits until it is erased.
    std::set<SegmentId> held_writes;
    std::set<SegmentId> unreachable_segments;  // Reads of them behave as if their drives were silent.
    size_t false_absence_count = 0;            // This many further reads give kNotFound.
    std::set<SegmentId> hidden_segments;       // Reads of them give kNotFound.
    bool are_deletions_paused = false;
    bool are_reads_paused = false;
    bool is_listing_failing = false;
    size_t read_count = 0;

private:
    Task<> wait_for_object_store();

    SimulationRandom& random_;
    std::map<SegmentId, uint64_t> local_sizes_;  // Of every segment ever written. 0 once deleted.
    uint64_t local_disk_bytes_ = 0;
};

// What the log devices and the bucket hold of one shard.
struct DurableShardState {
    Sequence get_last_sequence() const { return checkpoint.flushed_sequence + unflushed_records.size(); }

    Epoch epoch;
    Checkpoint checkpoint;
    Checkpoint copied_checkpoint;
    std::deque<Record> unflushed_records;
    bool is_copy_paused = false;
    bool are_fetches_paused = false;  // Holds read_records, but not load_records.
};

class FakeStoreLog final : public StoreLog {
public:
    FakeStoreLog(SimulationRandom& random, DurableShardState& state);

    Task<> scan_recovered_headers(HeaderConsumer consumer) override;
    Task<std::vector<Record>> read_records(std::vector<Sequence> sequences) override;
    Task<std::vector<Record>> load_records(RecordRun run) override;
    Task<> commit_checkpoint(Checkpoint checkpoint, bool is_latest) override;
    // FakeSegmentStorage defers no upload.
    Task<> commit_local_checkpoint(Checkpoint /*checkpoint*/) override { std::abort(); }
    void return_to_durable_checkpoint(std::string_view /*cause*/) override { std::abort(); }
    Task<> wait_until_checkpoint_is_copied() override;
    Task<Result<Checkpoint>> read_copied_checkpoint() override { co_return state_.copied_checkpoint; }
    Task<> find_holds() override { co_return; }
    Task<> confirm_epoch() override;
    bool is_segment_retained(const SegmentId& /*segment*/) const override { return false; }
    bool is_segment_held(const SegmentId& /*segment*/) const override { return false; }
    bool is_nearly_full() const override { return false; }

private:
    Task<std::vector<Record>> copy_records(std::vector<Sequence> sequences);

    SimulationRandom& random_;
    DurableShardState& state_;
    const Epoch epoch_;
    const Sequence last_recovered_sequence_;
    Sequence next_header_sequence_;
};

struct StoreSettings {
    uint64_t strip_size = 32 * kKiB;
    Duration flush_age = 30s;
    uint64_t write_buffer_size = 4 * kMiB;
    uint64_t map_cache_size = 16 * kMiB;
    ShardId shard = 0;
    uint64_t collection_step_size = Config::Store().collection_step_size;
    bool is_encrypted = true;
    std::shared_ptr<CollectionBudget> collection_budget = std::make_shared<CollectionBudget>();
};

class StoreHarness {
public:
    StoreHarness(Simulation& simulation, SegmentStorage& storage, StoreSettings settings, Checkpoint checkpoint = {});

    // Commits and applies a record. `payload` is empty unless `operation` is kWrite.
    void apply_record(Operation operation, BranchId branch, uint64_t offset, uint64_t length, Buffer payload = {});
    // A volume id stands for its first branch.
    void apply_record(Operation operation, VolumeId volume, uint64_t offset, uint64_t length, Buffer payload = {}) {
        apply_record(operation, BranchId{volume}, offset, length, std::move(payload));
    }
    void write(auto volume_or_branch, uint64_t offset, const Buffer& payload) {
        apply_record(Operation::kWrite, volume_or_branch, offset, payload.size(), payload);
    }
    Result<Buffer> read_dataset(VolumeDataset dataset, uint64_t offset, uint32_t length);
    Result<Buffer> read(VolumeId volume, uint64_t offset, uint32_t length) {
        return read_dataset({BranchId{volume}}, offset, length);
    }
    // For the current owner and later ones.
    void set_version_tree(std::shared_ptr<const VersionTree> tree) {
        get_store().set_version_tree(version_tree_ = std::move(tree));
    }
    const std::shared_ptr<const VersionTree>& get_version_tree() const { return version_tree_; }
    void flush_records();

    // Starts a new owner, and leaves the previous one running without access to the log.
    void depose_owner();
    // Starts a new owner, and destroys all previous ones.
    void crash_owners();
    // Starts a new owner from the checkpoint in the bucket, as after the loss of every log device.
    void restore_from_bucket();

    // Turns encryption on, or rotates the data key.
    void add_data_key();
    // Leaves the owners only the first `count` data keys.
    void limit_data_keys(size_t count, bool accepts_plaintext) {
        key_ring_.set_keys({data_keys_.begin(), data_keys_.begin() + count}, count, accepts_plaintext);
    }

    Store& get_store() { return *owners_.back().store; }
    Executor& get_executor() { return process_.get_runtime().executor; }
    DurableShardState& get_durable_state() { return state_; }
    double get_counter(const std::string& name, const Metrics::Labels& labels = {});

    // Without this, each owner is told every heartbeat interval that it is alone in a pool of `drive_groups`, or if
    // that is empty, of one drive group of `pool_capacity`.
    std::optional<PoolSpace> pool_space;
    std::vector<DriveGroupCapacity> drive_groups;
    uint64_t pool_capacity = 1024 * kGiB;
    size_t segment_width = kNarrowSegmentWidth;

private:
    struct Owner {
        std::unique_ptr<FakeStoreLog> log;
        std::unique_ptr<WriteCache> write_cache;
        std::unique_ptr<Store> store;
    };

    Task<> report_pool_space();

    Simulation& simulation_;
    SimulatedProcess& process_;
    SegmentStorage& storage_;
    const StoreSettings settings_;
    Config config_;
    DurableShardState state_;
    std::shared_ptr<const VersionTree> version_tree_ = std::make_shared<const VersionTree>();
    KeyList data_keys_;
    KeyRing key_ring_;
    SeededRandom key_random_{1};
    std::deque<BlockCipher> ciphers_;  // By thread.
    PayloadArena encrypted_payloads_;
    std::deque<TaskScope> background_scopes_;
    std::vector<BackgroundThread> background_threads_;
    std::vector<Owner> owners_;
    TaskScope scope_;
};

}  // namespace vdarray

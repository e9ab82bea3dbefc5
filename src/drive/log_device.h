// The state that a drive keeps on its log device: a promise and a root per shard, and the fragments in the ring.
#pragma once

#include <map>

#include "drive/device_lease.h"
#include "drive/fragment_counter.h"
#include "drive/log_writer.h"
#include "drive/mirrored_value.h"
#include "drive/shard_index.h"
#include "io/random.h"

namespace vdarray {

// Changes take effect in memory at once and become durable later. Epochs are not checked here. Every `shard` argument
// must satisfy is_valid_shard().
class LogDevice {
public:
    // The log is also full once an index of all its fragments would take half of the machine's `memory_bytes`. A
    // restart or a return to the durable checkpoint can need that index.
    LogDevice(Executor& executor, FailStopDisk& disk, LogMetrics& metrics, uint64_t memory_bytes);

    // Recovers the device, or formats it if it is blank or has lost all its metadata. Must succeed before any other
    // call. If `accept_feature_version` refuses the stored version, the device is left unchanged.
    // `drive_index` is that of the configuration file, or kSpareIndex. An assigned slot overrides it.
    Task<Status> open(uint16_t drive_index, Random& random,
                      std::function<Status(FeatureVersion)> accept_feature_version = {});

    DriveSlot get_slot() const { return {static_cast<uint16_t>(superblock_.drive_index), superblock_.slot_generation}; }
    const std::optional<FormerSlot>& get_former_slot() const { return superblock_.former_slot; }
    // Takes effect at the next open(), which formats the device unless the index stays the same.
    Task<> store_next_slot(DriveSlot slot);

    uint64_t get_log_id() const { return superblock_.log_id; }
    uint64_t get_boot_id() const { return boot_id_; }
    const std::optional<LogHistory>& get_history() const { return superblock_.history; }
    const std::vector<uint64_t>& get_former_log_ids() const { return superblock_.former_log_ids; }
    const std::vector<uint64_t>& get_copied_log_ids() const { return superblock_.copied_log_ids; }
    uint64_t get_device_id() const { return superblock_.device_id; }
    bool has_copied_catalog();  // See DriveHeartbeat::Reply.
    // Call before a write of the ring is acknowledged. See Disk::get_external_head.
    void record_durable_write(LogPosition write_position);
    ArrayId get_array_id() const { return superblock_.array_id; }  // That of the stored roots.
    // Returns the stored version, which can be higher than `version`, once it is durable.
    Task<FeatureVersion> raise_feature_version(FeatureVersion version);

    const ShardMetadata& get_metadata(ShardId shard) { return get_shard(shard).metadata; }
    // Raises the shard's promise to `promise`, and keeps `root` if its version is higher than the stored one.
    void update_metadata(const ShardPromise& promise, std::optional<Root> root);
    // Waits for the metadata as it is when the task starts.
    Task<> wait_until_metadata_durable(ShardId shard);

    const std::vector<LogProgressEntry>& get_log_progress() const { return superblock_.log_progress; }
    // Replaces the entry of the same drive group and source. The next periodic write of the superblock stores it.
    void record_log_progress(const LogProgressEntry& entry);
    const LogWatermarks& get_watermarks() const { return superblock_.watermarks; }
    const std::vector<LogWatermark>& get_former_watermarks() const { return superblock_.former_watermarks; }
    void record_watermarks(const LogWatermarks& watermarks);
    const BeaconSerialNumbers& get_beacon_serial_numbers() const { return superblock_.beacon_serial_numbers; }
    void raise_beacon_serial_numbers(const BeaconSerialNumbers& serial_numbers);
    Task<> store_log_progress();
    // Returns once a write that was issued after the call is durable. Needs no space in the ring.
    Task<> probe_writes() { return stored_superblock_.wait_until_durable(store_superblock()); }

    ShardIndex& get_index(ShardId shard) { return get_shard(shard).index; }
    // See Fence::Reply::lost_fragment_headers.
    Bytes encode_lost_fragment_headers(ShardId id);
    // False if the index has the record, or if a committed root has flushed it.
    bool needs_fragment(const RecordHeader& header);
    bool has_space(uint64_t fragments_size, const Append& request) const;
    // Appends `fragment` if needs_fragment(). Returns the position of the write that must complete before the fragment
    // is acknowledged, or FragmentIndex::kNoPosition.
    LogPosition store_fragment(const FragmentView& fragment);
    // Frees, in the background, the records that the shard's current root no longer needs.
    void trim_shard(ShardId shard);

    LogWriter& get_writer() { return *writer_; }
    LogRing& get_ring() { return ring_; }
    // Space below this position may be overwritten at any time.
    LogPosition get_tail_position() const { return superblock_.tail_position; }
    LogPosition get_damage_end_position() const { return superblock_.damage_end_position; }
    uint64_t get_capacity_bytes() const;
    bool is_hung() const { return disk_.is_hung(); }
    uint64_t get_used_bytes() const { return writer_->get_head_position() - durable_tail_position_; }
    // get_used_bytes(), or the fraction of the capacity that the fragments or their index entries take of their limit
    // if that is more.
    uint64_t get_effective_used_bytes() const;
    // See DriveHeartbeat::max_index_entry_count. The lower of the controllers' limits applies.
    void set_max_index_entry_count(ControllerIndex controller, uint64_t count) {
        max_index_entry_counts_[controller] = count == 0 ? UINT64_MAX : count;
    }

    // Oldest first.
    std::vector<ShardId> get_shards_to_flush() const;
    std::vector<RootSummary> list_roots() const;
    // Asks for a flush of every record that the device now holds.
    void request_flush() { flush_position_ = writer_->get_head_position(); }
    // Reports that the durable write at `write_position` failed verification. Until the tail has passed it, a restart
    // would find the device corrupt, so this requests a flush.
    void report_damage(LogPosition write_position);
    // Verifies both copies of the superblock and of each shard's metadata, and rewrites the damaged ones.
    Task<> repair_metadata(Duration delay_per_shard);

private:
    struct Shard {
        Shard(Executor& executor, FailStopDisk& disk, ShardId id)
            : metadata{.promise = {.shard = id}},
              stored_metadata(executor, disk, get_shard_region(id)),
              index(disk.get_size()) {}

        ShardMetadata metadata;
        MirroredValue stored_metadata;
        std::optional<MirroredValue::Generation> listing_generation;  // Of the first superblock that lists the shard.
        ShardIndex index;
        std::vector<RecordHeader> salvaged_headers;  // See RecoveredRing.
        std::shared_ptr<const Root> committed_root;  // The latest that was passed to trim_shard() in this boot.
        bool is_trimming = false;
    };

    Shard& get_shard(ShardId shard);
    Task<Status> load_superblock(uint16_t drive_index, Random& random);
    Task<Status> recover(Random& random);
    Status validate_superblock(uint16_t drive_index) const;
    Task<Status> load_shard(ShardId id);
    // Adds this boot to the history, unless it is there or the feature version has no history.
    void record_boot();
    bool is_named_by_root(const Member& member) const;
    LogHead get_external_head() const;
    // Returns the previous id.
    uint64_t replace_log_id(Random& random);
    void record_corruption(const Status& damage, Random& random);
    void record_copy(Random& random);
    void format(const Status& cause, DriveSlot slot, Random& random);
    // Returns true if it has formatted the device.
    bool apply_next_slot(uint16_t drive_index, Random& random);
    MirroredValue::Generation store_superblock();
    // The space for one window of uncommitted records of each shard, `window_count` times.
    uint64_t get_reserve_size(size_t window_count) const;
    Task<> run_trim(ShardId id);
    Task<> store_positions();
    Task<> store_positions_periodically();
    void count_fragment(const RecordHeader& header, LogPosition write_position);
    uint64_t get_max_index_entry_count() const { return std::ranges::min(max_index_entry_counts_); }

    Executor& executor_;
    FailStopDisk& disk_;
    LogMetrics& metrics_;
    const uint64_t max_fragment_count_;
    FragmentCounter fragments_;      // From `durable_tail_position_` on.
    FragmentCounter index_entries_;  // Of those fragments.
    std::array<uint64_t, kControllerCount> max_index_entry_counts_{UINT64_MAX, UINT64_MAX};
    uint64_t boot_id_ = 0;
    Superblock superblock_;
    MirroredValue stored_superblock_;
    DeviceLease lease_;
    LogRing ring_;
    std::optional<LogWriter> writer_;
    std::map<ShardId, Shard> shards_;
    LogPosition durable_tail_position_ = 0;  // Recovery starts here or later, so only earlier space is reused.
    LogPosition flush_position_ = 0;         // Shards with fragments below this are asked to flush.
    LogPosition acknowledged_position_ = 0;  // In this boot. A recovered ring ends here or later.
    LogPosition reported_damage_end_ = 0;
    bool has_unstored_log_progress_ = false;
    TaskScope scope_;
};

}  // namespace vdarray

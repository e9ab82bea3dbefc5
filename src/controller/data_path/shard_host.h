// The shards that are assigned to one worker: acquires each, serves it, and acquires it again if its epoch is lost.
#pragma once

#include "controller/data_path/shard_owner.h"
#include "controller/peer_messages.h"
#include "encryption/block_cipher.h"

namespace vdarray {

class ShardHost {
public:
    class Listener : public ShardOwner::Listener {
    public:
        virtual void on_shard_open(ShardEpoch owner) = 0;
        virtual void on_shard_close(ShardId shard) = 0;
        // A drive has promised a view above `view`, so the other controller has declared this one failed.
        virtual void on_view_superseded(Epoch view) = 0;
        // True if the view was still current after the call. False after a timeout.
        virtual Task<bool> confirm_view() = 0;
    };

    // The references outlive the host.
    struct Options {
        Runtime runtime;
        RestartCheck check_restart;
        const Config& config;
        ControllerIdentity controller;
        std::span<const BackgroundThread> background_threads;
        std::span<const BackgroundThread> bulk_read_threads;
        std::shared_ptr<CollectionBudget> collection_budget;
        const KeyRing& data_keys;
        const CatalogSnapshot& catalog;
        Listener& listener;
        LogStream* log_stream = nullptr;
    };

    explicit ShardHost(const Options& options);

    // Starts to acquire `shard`. If it is already assigned here, only records `view` for later attempts.
    void acquire(ShardId shard, Epoch view, size_t log_drive_group);
    // These two make a later acquire() quicker.
    void connect_drives(size_t drive_group) { get_drive_group(drive_group); }
    void record_epoch(ShardEpoch last_owner) {
        get_shard(last_owner.shard).takeover.record_promise({.epoch = last_owner.epoch});
    }
    AppendBatcher& get_batcher(size_t drive_group) { return get_drive_group(drive_group).batcher; }
    // Leaves the next owner little to replay. Also returns if the shard closes.
    Task<> flush(ShardId shard);
    // Closes the shard.
    Task<> release(ShardId shard, ReleaseMode mode);
    void release_without_flush(ShardId shard);
    void release_all_without_flush();
    // See Takeover::force_attempts.
    void force_takeovers(const ForcedTakeover& command);

    // Null unless the shard is open.
    ShardOwner* find_owner(ShardId shard) const {
        return shard < shards_.size() && shards_[shard] ? shards_[shard]->owner.get() : nullptr;
    }
    void visit_owners(const std::function<void(ShardId, ShardOwner&)>& visitor) const;
    std::vector<ShardStatus> get_statuses() const;
    // For every shard that has been open here.
    std::vector<LogChange> list_log_progress() const;
    // See DriveGroup::collect_late_drives.
    std::set<size_t> take_late_drives();
    // By drive group.
    std::vector<SlotMask> get_unreachable_slots() const;

private:
    struct DriveGroupLinks {
        DriveGroupLinks(const Options& options, size_t index, const DriveLinks& shared_links);

        DriveGroup drives;
        AppendBatcher batcher;
    };
    struct Shard {
        Shard(const Options& options, ShardId id);

        ShardId id;
        DriveGroupLinks* drive_group = nullptr;  // That of the last assignment.
        Takeover takeover;
        Epoch view;
        std::string problem;
        std::optional<LogChange> last_progress;  // Of the last owner that has closed.
        std::unique_ptr<ShardOwner> owner;
        TaskScope flushes;  // Tasks that use `owner`.
        Condition opened;
        Condition closed;
        TaskScope ownership;  // Has a task while the shard is assigned here.
    };

    DriveGroupLinks& get_drive_group(size_t index);
    Shard& get_shard(ShardId id);
    Task<> run_ownership(Shard& shard);
    Task<> serve_until_lost(Shard& shard, RecoveredShard recovered);
    void close(Shard& shard);

    Options options_;
    ForcedTakeover force_;
    DriveLinks shared_links_;  // For strip reads on the connections of `drive_groups_`.
    std::unique_ptr<SegmentStorage> storage_;
    BlockCipher cipher_;
    WriteCache write_cache_;
    std::vector<std::unique_ptr<DriveGroupLinks>> drive_groups_;
    std::vector<std::unique_ptr<Shard>> shards_;  // By shard id. Null if never assigned here.
};

}  // namespace vdarray

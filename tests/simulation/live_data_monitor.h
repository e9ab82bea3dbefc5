#pragma once

#include <set>

#include "format/restore_point_manifest.h"
#include "simulation/drive_observer.h"
#include "simulation/simulated_array.h"

namespace vdarray {

// Checks throughout a run, against manifests that it reads from the drives' roots and its own archive of uploads:
//   live copies      No node removes a valid local copy or an object of a live segment, or a strip that is not its own.
//                    A segment of the durable checkpoint is live, even if the local one omits it.
//   retention        No node deletes an object of the newest restore point.
//   truthful status  No controller reports `healthy` for long while a live strip lacks a copy.
class LiveDataMonitor {
public:
    LiveDataMonitor(RunContext& context, SimulatedArray& array, DriveObserver& observer);

    // `data` is null for a deletion.
    void record_object_change(const std::string& key, const Buffer* data);
    // From now on, the removal of any strip of `array_id` is a violation.
    void protect_array(ArrayId array_id) { protected_arrays_.insert(array_id); }
    // For a schedule after which the drives' roots are not the array's latest.
    void stop_checks() { tasks_.cancel_all(); }
    // Also true if only a return to the durable checkpoint would make it live.
    bool may_be_live(const StripKey& key) const {
        return !first_removals_.contains({key.array_id, key.shard, key.segment});
    }
    // True if the last roots that were seen had one.
    bool has_local_checkpoint(ShardId shard) const { return shards_with_local_checkpoint_.contains(shard); }
    bool is_in_newest_restore_point(const StripKey& key) const;
    // The uploaded strips of the segments of which no node has removed a copy.
    std::vector<StripKey> list_undeleted_strips() const;
    // Returns the names of the absent objects and files of live strips, and of the shards without a root copy.
    Task<std::set<std::string>> list_missing_copies();
    // Call again when the slot has another holder.
    void watch_local_disk(size_t drive);

private:
    using SegmentName = std::tuple<ArrayId, ShardId, SegmentId>;
    using Removal = std::pair<Duration, std::string>;  // The time and a description.

    void record_file_removal(size_t drive, const std::string& name, const Buffer& data);
    void record_removal(const StripKey& key, const std::string& description);
    // Gives nullopt unless the result is at least as new as every manifest that was committed before the call.
    Task<std::optional<std::vector<SegmentKeys>>> read_live_segments(ShardId shard);
    Task<std::optional<std::vector<SegmentKeys>>> read_segments(Root root);
    Task<> record_restore_point(RestorePointManifest manifest);
    void check_retention(const SegmentName& segment);
    Task<> check_removals();
    Task<bool> is_reported_healthy();
    Task<> check_status();

    RunContext& context_;
    SimulatedArray& array_;
    DriveObserver& observer_;
    std::map<std::pair<ShardId, SegmentId>, std::array<Buffer, kWideSegmentWidth>> archive_;
    std::map<SegmentName, Removal> first_removals_;
    std::set<ShardId> shards_with_local_checkpoint_;
    std::vector<StripKey> uploaded_strips_;
    std::set<SegmentName> deleted_segments_;  // A node has deleted one of their objects.
    std::map<ArrayId, std::pair<RestorePointKey, std::set<SegmentName>>> newest_restore_points_;
    std::set<ShardId> unchecked_shards_;
    std::set<ArrayId> protected_arrays_;
    TaskScope tasks_;
};

}  // namespace vdarray

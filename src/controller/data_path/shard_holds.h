// One shard's part of the holds in the catalog. See docs/recovery.md.
//
// Invariant: a held root is a committed one, and its segments are protected from the moment it is chosen. A segment is
// deleted only after a committed root omits it, so no deletion that this or an earlier owner has started can affect a
// held root. A hold counts once a later root records it, which binds every successor.
#pragma once

#include "controller/array_status.h"
#include "controller/data_path/unlisted_holds.h"
#include "controller/volume_service.h"
#include "log/shard_log.h"

namespace vdarray {

class ShardHolds {
public:
    // The references outlive this object.
    struct Options {
        Runtime runtime;
        ShardLog& log;
        Store& store;
        ShardAddress address;
        BackgroundThread background_thread;
        uint32_t shard_count = 0;
    };

    explicit ShardHolds(const Options& options);

    // Takes the pending holds of `catalog`, and drops those that it has released.
    void apply_catalog(const Catalog& catalog);
    // Precedes each deletion of segments.
    Task<> find_unlisted_holds() { return unlisted_holds_.find_holds(); }
    bool is_segment_held(const SegmentId& segment) const;
    ShardHoldStatus get_status() const;

private:
    struct Entry {
        explicit Entry(Executor& executor) : tasks(executor) {}

        std::optional<SegmentId> max_id;  // See HeldSegments. Absent until the root is chosen.
        // Ascending. While it is absent, every segment up to `max_id` is protected.
        std::optional<std::vector<ListedSegment>> segments;
        HeldRoot held_root;  // Set with `segments`.
        bool is_active = false;
        bool is_damaged = false;
        bool may_collide = false;  // The bucket can have another hold with this id, which UnlistedHolds must keep.
        std::optional<bool> has_all_roots;  // In the last listing of a pending hold's prefix.
        // This owner has compared the hold's objects with the bucket after every shard had uploaded its root.
        bool is_audited = false;
        TaskScope tasks;
    };

    // The progress of reading the objects of a pending hold.
    struct ObjectCheck {
        HoldId hold_id = kNoHold;
        absl::btree_set<SegmentId> valid_ids;  // Of all attempts.
        std::vector<SegmentId> unread_ids;
        std::vector<SegmentId> invalid_ids;
    };

    Task<bool> is_hold_id_used(HoldId id) const;
    Task<> take_hold(HoldId id, Entry& entry);
    // Fails while a strip of `root` that is not lost is absent or damaged in the bucket. Otherwise gives
    // true if a segment or a part of the block map is lost.
    Task<Result<bool>> check_strips(Root root, ObjectCheck& check) const;
    // Runs verify_unread_segments several times concurrently.
    Task<> run_verifications(ObjectCheck& check) const;
    // Moves segments from `check.unread_ids` to the other two members, until enough are invalid.
    Task<> verify_unread_segments(ObjectCheck& check) const;
    // Makes the drives verify and repair these segments now.
    void report_segments(std::vector<SegmentId> segments) const;
    Task<> recover_hold(HoldId id, Entry& entry);
    Task<> load_hold(HeldRoot held_root, Entry& entry);
    Task<> request_final_audit(Entry& entry);
    Task<> run_audits();
    Task<Status> audit_holds();
    Task<Status> check_held_roots(HeldRoot held_root) const;
    Task<Result<Root>> read_held_root(const HeldRoot& held_root) const;
    Task<HeldSegments> read_held_segments(HeldRoot held_root) const;
    // With `omits_lost_runs`, gives the segments that a restore uses: those above the newest lost footer.
    Task<Result<std::vector<ListedSegment>>> read_segments(Bytes manifest_state, bool omits_lost_runs = false) const;
    Task<Result<bool>> has_lost_sectors(Bytes manifest_state) const;
    Task<Result<std::vector<ListedSegment>>> list_whole_segments() const;

    Options options_;
    std::map<HoldId, Entry> entries_;
    std::shared_ptr<const VersionTree> version_tree_;
    bool has_volume_with_lost_map_ = false;  // See Lineage::lost_map_volume_limit.
    bool is_audit_requested_ = false;
    UnlistedHolds unlisted_holds_;
    TaskScope audits_;
};

}  // namespace vdarray

// One shard's part of the holds in the catalog. See docs/restore-points.md.
//
// Invariant: a held checkpoint is a committed one, and its segments are protected from the moment it is captured. A
// segment is deleted only after a committed root omits it, so no deletion that this or an earlier owner has started can
// affect it. A hold counts once a later root records it, which binds every successor.
#pragma once

#include "controller/array_status.h"
#include "controller/data_path/discovered_roots.h"
#include "controller/volume_service.h"

namespace vdarray {

class ShardHolds {
public:
    // The references outlive this object.
    struct Options {
        const StoredRootReader& reader;
        ShardLog& log;
        Store& store;
        uint32_t shard_count = 0;
    };

    explicit ShardHolds(const Options& options);

    // Loads the active holds of `catalog`, and drops those that it has released.
    void apply_catalog(const Catalog& catalog);
    bool is_hold_pending(HoldId id) const { return entries_.contains(id) && entries_.at(id).is_pending; }
    // These two must be cancelled before the hold stops being pending.
    // Verifies the objects of `root`, and makes it the hold's root. Gives HeldRoot::is_partial, or an error if the
    // bucket has lost an object, after which the hold needs a new marker.
    Task<Result<bool>> take_hold(HoldId id, RestorePointId restore_point_id, Root root);
    // Gives true if a new listing has every strip that take_hold verified. Requires that take_hold has succeeded.
    Task<bool> audit_pending_hold(HoldId id);
    // Precedes each deletion of segments.
    Task<> find_unlisted_holds() { return unlisted_holds_.find_roots(); }
    bool is_segment_held(const SegmentId& segment) const;
    ShardHoldStatus get_status() const;

private:
    // The progress of reading the objects of a pending hold.
    struct ObjectCheck {
        HoldId hold_id = kNoHold;
        absl::btree_set<SegmentId> valid_ids;  // Of all attempts.
        std::vector<SegmentId> unread_ids;
        std::vector<SegmentId> invalid_ids;
        std::vector<ListedSegment> expected_segments;  // Those of the root that the array has not lost.
    };

    struct Entry {
        explicit Entry(Executor& executor) : tasks(executor) {}

        std::optional<SegmentId> max_id;  // See RootSegments. Absent until the root is chosen.
        // Ascending. While it is absent, every segment up to `max_id` is protected.
        std::optional<std::vector<ListedSegment>> segments;
        std::optional<RestorePointId> taken_id;  // Of `segments`, if this owner has taken the hold.
        std::optional<StoredRootKey> root_key;   // Set once the hold is active and `segments` is loaded.
        ObjectCheck check;
        bool is_pending = false;
        bool is_verification_cancelled = false;
        bool is_active = false;
        bool is_damaged = false;
        // This owner has compared the hold's objects with the bucket after every shard had taken it.
        bool is_audited = false;
        TaskScope tasks;
    };

    // Fails while a strip of `root` that is not lost is absent or damaged in the bucket. Otherwise gives
    // true if a segment or a part of the block map is lost.
    Task<Result<bool>> check_strips(Root root, ObjectCheck& check) const;
    // Runs verify_unread_segments several times concurrently.
    Task<> run_verifications(ObjectCheck& check, bool is_cancellable) const;
    // Moves segments from `check.unread_ids` to the other two members, until enough are invalid. With `is_cancellable`,
    // it also ends at Hold::is_verification_cancelled.
    Task<> verify_unread_segments(ObjectCheck& check, bool is_cancellable) const;
    bool is_verification_cancelled(HoldId id) const { return entries_.at(id).is_verification_cancelled; }
    // Makes the drives verify and repair these segments now.
    void report_segments(std::vector<SegmentId> segments) const;
    void activate_hold(HoldId id, const Hold& hold, Entry& entry);
    Task<> recover_hold(HoldId id, std::optional<RestorePointKey> manifest_key, Entry& entry);
    Task<> load_hold(StoredRootKey key, Entry& entry);
    void start_audits(const StoredRootKey& key, Entry& entry);
    Task<> run_audits();
    Task<Status> audit_holds();
    Task<Status> check_held_roots(StoredRootKey key) const;
    Task<Result<std::vector<StoredRootKey>>> list_held_roots() const;
    Task<Result<bool>> has_lost_sectors(Bytes manifest_state) const;

    Options options_;
    const Runtime& runtime_;
    const ShardAddress& address_;
    const BackgroundThread& background_thread_;
    std::map<HoldId, Entry> entries_;
    std::shared_ptr<const VersionTree> version_tree_;
    bool has_volume_with_lost_map_ = false;  // See Lineage::lost_map_volume_limit.
    bool can_drives_verify_objects_ = false;
    bool is_audit_requested_ = false;
    DiscoveredRoots unlisted_holds_;  // Those that the bucket has and the catalog lacks.
    TaskScope audits_;
};

}  // namespace vdarray

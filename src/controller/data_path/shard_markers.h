// One shard's part of the restore points: its markers, and the segments that the bucket must keep for them.
//
// Invariant: the segments of a checkpoint are retained from the moment it is captured. It is reported to the leader
// only after a later root has recorded it, which binds every successor, and shows that none had started at the release.
#pragma once

#include "controller/data_path/marker_gate.h"
#include "controller/data_path/restore_point_auditor.h"
#include "controller/data_path/shard_holds.h"
#include "controller/marker_messages.h"

namespace vdarray {

class ShardMarkers {
public:
    // The references outlive this object.
    struct Options {
        const StoredRootReader& reader;
        ShardLog& log;
        Store& store;
        MarkerGate& gate;
        ShardHolds& holds;
        const std::shared_ptr<const Catalog>& catalog;
    };

    explicit ShardMarkers(const Options& options);

    MarkerReport serve_request(const MarkerRequest& request, Sequence appended_sequence);
    // Drops the markers of holds that are no longer pending. Must precede ShardHolds::apply_catalog.
    void apply_catalog(const Catalog& catalog);
    // Returns the catalog whose datasets the next checkpoint retains: that of the oldest uncaptured marker, if any.
    const Catalog& get_retained_catalog() const;
    // Precedes each deletion of segments.
    Task<> find_restore_points();
    bool is_segment_retained(const SegmentId& segment) const;
    // True from the order of a marker until its restore point is published, or its hold is no longer pending.
    bool has_pending_marker() const { return !markers_.empty(); }

private:
    struct Marker {
        Marker(Executor& executor, Store& store, RestorePointId id)
            : store(store), id(id), tasks(executor), audits(executor) {}
        ~Marker() { store.cancel_capture(capture_id); }

        bool contains_segment(const SegmentId& segment) const;

        Store& store;
        const RestorePointId id;
        CaptureId capture_id = 0;
        std::shared_ptr<const Catalog> catalog;  // When the marker was ordered. Null once `root` is set.
        std::optional<Root> root;                // With the checkpoint at the marker, once that is committed.
        SegmentId max_segment_id;
        // Ascending. While it is absent, every segment up to `max_segment_id` is retained.
        std::optional<std::vector<SegmentId>> segment_ids;
        bool is_released = false;
        bool is_partial = false;
        std::optional<MarkerOutcome> collection_outcome;
        uint64_t audit_number = 0;
        MarkerOutcome audit_outcome = MarkerOutcome::kPending;
        Condition captured;
        TaskScope tasks;
        TaskScope audits;
    };

    MarkerOutcome run_step(const MarkerRequest& request, Sequence appended_sequence);
    void order_marker(const MarkerRequest& request, Sequence appended_sequence);
    void record_capture(HoldId hold_id, RestorePointId id, CapturedCheckpoint capture);
    Task<> list_segments(Marker& marker, CapturedCheckpoint capture) const;
    Task<> collect_checkpoint(HoldId hold_id, Marker& marker) const;
    void record_publication(RestorePointId id);
    bool is_checkpoint_published() const;
    void record_pin(RestorePointId id);
    Task<> release_inherited_checkpoint();
    Task<Result<std::vector<StoredRootKey>>> list_manifests() const;

    Options options_;
    std::map<HoldId, std::unique_ptr<Marker>> markers_;
    std::unique_ptr<Marker> published_marker_;  // The last one of this owner.
    RestorePointId published_id_;
    // An earlier value of `published_marker_`. It binds no successor, so a change of owner can make the copy fail.
    std::unique_ptr<Marker> pinned_marker_;
    RestorePointId pinned_id_;
    // Until its manifest, or a later one, is in the bucket. A leader, even a deposed one, can still upload it.
    std::optional<ReportedCheckpoint> inherited_checkpoint_;
    DiscoveredRoots discovered_roots_;
    RestorePointAuditor auditor_;
    TaskScope searches_;  // At most one task.
};

}  // namespace vdarray

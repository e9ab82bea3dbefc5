// Keeps the second bucket restorable by itself. See docs/disaster-recovery.md.
//
// Invariant: a manifest is uploaded to the replica only after all the strips that it refers to. Nothing in the array
// waits for this service, and its only effect on the first bucket is one pinned restore point.
#pragma once

#include "bucket/replica_requests.h"
#include "catalog/catalog.h"
#include "controller/replica_status.h"
#include "replica/published_point.h"
#include "replica/segment_copier.h"

namespace vdarray {

// Exists during one view that this controller leads.
class ReplicaService {
public:
    // The references outlive this object.
    struct Options {
        Runtime runtime;  // Has a replica_object_store.
        const Config& config;
        std::shared_ptr<const Catalog> catalog;  // Only its constant members are used.
        std::span<const BackgroundThread> background_threads;
        ReplicaProgress& progress;  // Initially that of the previous leader.
        std::function<PublishedPointPointer()> get_newest_point;
        std::function<void(RestorePointId)> set_pinned_id;  // See MarkerService.
        std::function<bool(const RestorePointKey&)> is_own_manifest;
        std::function<bool(size_t)> is_drive_responding;
    };

    explicit ReplicaService(Options options);

    ReplicaStatus get_status() const;

private:
    struct ManifestKeys {
        Status check_has_no_fork() const;

        std::vector<RestorePointKey> own_keys;
        std::optional<RestorePointKey> foreign_key;  // A fork of the array has uploaded it.
    };

    struct OldestPoint {
        uint64_t time_ms = 0;
        PointSegments segments;
    };

    struct FailedCopies {
        PointSegments segments;  // Of the array's newest restore point after the first failure or the last cleanup.
        Instant cleanup_time;
    };

    Task<> run_copies();
    // Call after each failed copy.
    Task<> clean_up_failed_copies();
    Task<Status> delete_abandoned_strips(PointSegments later_point);
    bool is_copy_due() const;
    // Finds the replica's newest restore point, or checks that it is still there.
    Task<Status> check_replica();
    Task<Status> check_bucket_is_separate() const;
    Task<Status> load_newest_point();
    Task<Result<bool>> is_manifest_listed(RestorePointKey key) const;
    Task<Result<ManifestKeys>> list_manifests() const;
    Task<Status> copy_point(PublishedPointPointer point);
    // Returns once the first bucket keeps more than replica.pin_limit only for `pinned`.
    Task<Status> watch_pinned_bytes(PointSegments pinned);
    Task<Status> publish_point(PublishedPointPointer point, PointSegments segments);
    void set_point(PublishedPointPointer point, PointSegments segments);
    // The next copy relies only on listings.
    Status record_loss(const std::string& description);
    void record_copy_status(const Status& status);
    Task<> run_progress_updates();

    Task<> run_sweeps();
    Task<Status> sweep_replica();
    // Gives the oldest remaining restore point, or no segments if no strip is due for deletion.
    Task<Result<OldestPoint>> expire_points(RestorePointKey newest_key);
    Duration get_sweep_interval(const PointSegments& point) const;

    const Options options_;
    RequestPolicy request_policy_;
    const Runtime replica_;  // Its object store is the second bucket.
    const PointSegmentReader segment_reader_;
    StripDispatcher dispatcher_;
    SegmentCopier copier_;
    bool has_searched_ = false;    // For the restore point of an earlier leader.
    PublishedPointPointer point_;  // The newest complete one in the replica, or null.
    PointSegments point_segments_;
    Instant next_copy_time_ = Instant::min();
    std::optional<FailedCopies> failed_copies_;  // Absent if the last copy has succeeded.
    uint64_t oldest_point_time_ms_ = 0;
    uint64_t pinned_bytes_ = 0;
    Status copy_status_;
    Status retention_status_;
    TaskScope copies_;  // One task.
    TaskScope tasks_;
};

}  // namespace vdarray

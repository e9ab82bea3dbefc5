// Decides when the array needs a new restore point, uploads its manifest, and deletes the earlier ones.
#pragma once

#include "controller/control_plane/marker_service.h"
#include "replica/published_point.h"

namespace vdarray {

// Exists during one view that this controller leads.
class RestorePointPublisher {
public:
    // The references outlive this object.
    struct Options {
        Runtime runtime;
        const Config& config;
        CatalogService& catalog;
        MarkerService& markers;
        std::function<std::vector<DriveStatus>()> get_drive_statuses;
    };

    explicit RestorePointPublisher(const Options& options);

    // Returns once a restore point is published whose instant follows this call.
    Task<> request_restore_point();
    bool is_publishing() const { return is_publishing_; }
    // True while the bucket is known or suspected to lack a valid manifest of the last restore point.
    bool is_manifest_absent() const { return manifest_state_ != ManifestState::kValid || is_check_requested(); }
    // True while `array verify` should wait for the check or the replacement of the manifest.
    bool is_verification_pending() const;
    // The manifests that a fork of the array has uploaded.
    const std::vector<RestorePointKey>& get_foreign_keys() const { return foreign_keys_; }
    bool is_own_manifest(const RestorePointKey& key) const;
    // The last one of this view, or null.
    PublishedPointPointer get_published_point() const { return published_point_; }

private:
    enum class ManifestState : uint8_t {
        kUnchecked,
        kValid,
        kAbsent,  // Or damaged, or an object that only this manifest needs is absent.
        kLost,    // It was valid, and is absent.
    };

    ShardLog& get_catalog_log() const { return *options_.catalog.get_log(); }
    bool is_check_requested() const;
    Task<> run_publications();
    // `reports` were requested at the Unix time `query_time_ms`.
    void advance_complete_time(std::span<const MarkerReport> reports, uint64_t query_time_ms);
    Duration get_restore_point_age(std::span<const MarkerReport> reports) const;
    void record_lost_objects(std::span<const MarkerReport> reports);
    bool is_restore_point_due(std::span<const MarkerReport> reports);
    bool has_catalog_changed();
    // Returns whether the drives have completed a repair of lost objects since the last call.
    bool detect_object_repair();
    Task<> publish_restore_point();
    Task<> run_checks();
    Task<Status> check_manifests(bool reads_manifest);
    Task<> wait_until_strips_are_uploaded() const;
    Task<> delete_manifests(std::vector<RestorePointKey> keys) const;

    Options options_;
    std::optional<RestorePointKey> published_key_;  // The last one of this view.
    std::shared_ptr<PublishedPoint> published_point_;
    std::vector<ShardPosition> published_positions_;
    CatalogSnapshot published_catalog_;  // Or a later one with the same contents.
    CatalogSnapshot changed_catalog_;    // The last one whose contents were found to differ.
    ManifestState manifest_state_ = ManifestState::kUnchecked;
    uint64_t checked_request_count_ = 0;  // See RootBackup::get_verification_request_count.
    std::vector<RestorePointKey> foreign_keys_;
    std::vector<uint64_t> repaired_object_counts_;  // By drive index.
    bool is_publishing_ = false;
    uint64_t request_number_ = 0;
    uint64_t completed_request_number_ = 0;
    Condition published_;
    prometheus::Counter& published_count_;
    TaskScope deletions_;  // At most one task.
    TaskScope tasks_;
};

}  // namespace vdarray

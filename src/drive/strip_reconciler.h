#pragma once

#include "drive/drive_node.h"
#include "drive/local_strips.h"

namespace vdarray {

// Decides what needs repair. Compares the index with the local directory and with a listing of the drive's prefix, at
// start-up and whenever changes may have been missed.
class StripReconciler {
public:
    StripReconciler(const DriveOptions& options, StripIndex& index, LocalStrips& local_strips, StripMetrics& metrics);

    // Returns once the index includes the local files. Reconciliation continues in the background.
    Task<> start(ArrayId array_id);
    bool is_reconciled() const { return is_reconciled_; }
    // True if the last listing was empty despite the marker, so scrub could remove the only copies.
    bool is_bucket_suspect() const { return is_bucket_suspect_; }

    void request_reconciliation();
    void handle_announcement(const AnnounceStrips& announcement);
    // Queues the verification of a strip that a read found absent or damaged.
    void handle_report(const StripKey& key);

private:
    Task<> run_reconciliations();
    Task<> scan_directory();
    Task<> add_file(const FileEntry& file, const StripKey& key);
    Task<> compare_with_bucket();
    Task<bool> is_marker_absent();

    Task<> run_periodic_checks();
    void expire_senders();
    Task<> probe_next_file();
    Task<> retry_failed_scan();
    void request_listing_if_due();

    const DriveOptions& options_;
    StripIndex& index_;
    LocalStrips& local_strips_;
    StripMetrics& metrics_;
    ArrayId array_id_ = 0;
    bool is_reconciled_ = false;
    bool is_bucket_suspect_ = false;
    bool has_scan_failed_ = false;
    bool is_requested_ = false;
    Condition requested_;
    Instant last_listing_time_;
    // Counts periodic checks, not time, so that a pause of this process expires no sender.
    absl::btree_map<uint64_t, int> sender_silence_counts_;
    StripKey probe_cursor_;
    TaskScope tasks_;
};

}  // namespace vdarray

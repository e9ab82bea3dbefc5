#pragma once

#include "drive/local_strips.h"

namespace vdarray {

// Keeps the index consistent with the local disk, and removes the local copies of dead strips.
class StripReconciler {
public:
    StripReconciler(Executor& executor, StripIndex& index, LocalStrips& local_strips, StripMetrics& metrics)
        : index_(index), local_strips_(local_strips), metrics_(metrics), tasks_(executor) {}

    // Returns once the index includes the local strips. Reconciliation continues in the background.
    Task<> start(ArrayId array_id, uint16_t drive);
    bool has_started() const { return completed_scan_number_ > 0; }
    // True if the local disk has been scanned since the last request.
    bool is_current() const { return completed_scan_number_ == requested_scan_number_; }
    // Strips of another array or drive, which are never removed.
    uint64_t get_foreign_strip_count() const { return foreign_strip_count_; }

    void request_scan();
    // Queues the verification of a strip that a read found absent or damaged.
    void handle_report(const StripKey& key);
    // See StripService::erase_free_space.
    Task<> erase_dead_strips();

private:
    Task<> run_scans();
    Task<> scan_local_disk();
    Task<> remove_dead_strips();
    Task<> run_periodic_checks();

    StripIndex& index_;
    LocalStrips& local_strips_;
    StripMetrics& metrics_;
    ArrayId array_id_ = 0;
    uint16_t drive_ = 0;
    uint64_t requested_scan_number_ = 1;
    uint64_t completed_scan_number_ = 0;
    uint64_t foreign_strip_count_ = 0;
    bool has_scan_failed_ = false;
    absl::btree_set<StripKey> reported_keys_;  // Includes every suspect that a report has added.
    Condition scan_requested_;
    TaskScope tasks_;
};

}  // namespace vdarray

// Decides, once for all shards of a restarted drive group, whether its log devices are current. See
// log/stale_log_check.h.
//
// The verdict is a function of the drives and of durable evidence, so the other controller and a later process reach
// the same one. No timeout gives a verdict; only the operator can waive evidence.
#pragma once

#include "controller/control_plane/fork_detector.h"
#include "controller/control_plane/log_progress_tracker.h"
#include "segment/bucket_guard.h"

namespace vdarray {

class RestartVerifier {
public:
    // The references outlive the verifier.
    struct Options {
        Runtime runtime;  // Not protected by `bucket_guard`, because a later root in any bucket is proof.
        const Config& config;
        const BucketGuard& bucket_guard;
        DriveWatcher& drives;
        PeerLink& peer;
        const WorkerPool& workers;
        CatalogService& catalog;
        const ForkDetector& fork_detector;
    };

    explicit RestartVerifier(const Options& options);

    // See RestartCheck.
    Task<RestartVerdict> check_restart(RestartQuery query);
    // Until `deadline`, a drive group is accepted without the bucket. Also accepts each loss of unflushed data that a
    // verdict has already reported.
    void force_until(Instant deadline);
    Instant get_force_deadline() const { return force_deadline_; }  // Instant{} before the first force_until.
    // Until `deadline`, a drive group is accepted without the bucket if it satisfies all other evidence.
    void skip_bucket_until(Instant deadline);
    // Until `deadline`, copies of log devices stand for their originals if they satisfy all other evidence.
    void accept_copies_until(Instant deadline);
    void record_catalog_progress() { progress_.record_catalog_progress(); }
    Task<Result<GetLogProgress::Reply>> serve(GetLogProgress request);
    // Not empty once the bucket has been found to hold newer data than a drive group. The process must then not serve.
    const std::string& get_refusal() const { return refusal_; }
    ArrayId get_refused_array_id() const { return refused_array_id_; }

private:
    using GroupReports = std::map<ShardId, FenceReports>;

    // The comparison of one set of drive processes.
    struct Check {
        Check(Executor& executor, const RestartQuery& query)
            : query(query), start_time(executor.get_time()), listing_task(executor), comparison_task(executor) {}

        RestartQuery query;
        Instant start_time;
        RestartVerdict verdict;
        bool is_loss_accepted = false;
        bool has_refused_copies = false;
        bool are_copies_accepted = false;
        std::map<ShardId, RootCopyKey> newest_copies;
        bool is_listing_verified = false;   // `newest_copies` is from the array's bucket.
        bool is_listing_exclusive = false;  // No other array was running when it was requested.
        Status listing_error;
        std::map<ShardId, Epoch> highest_epochs;  // In any evidence.
        TaskScope listing_task;
        TaskScope comparison_task;
    };
    // The result of one round of a check.
    struct Findings {
        bool is_complete = true;   // Enough drives have answered for every comparison.
        std::string missing_data;  // Describes a committed root or record that the drives lack.
        bool has_bucket_answered = false;
        bool have_other_groups_answered = false;
        Duration fork_detection_delay{};
        bool has_peer_refused = false;
        Status catalog_error;
    };

    void restart_listing(Check& check);
    Task<> list_copies(Check& check);
    Task<> run_comparisons(Check& check);
    Task<Findings> compare_group(Check& check);
    Task<std::set<LogProgress>> collect_controller_progress(Check& check, Findings& findings);
    Task<> compare_with_evidence(Check& check, const GroupReports& shards, std::set<LogProgress> evidence,
                                 const StoredLogProgress& stored, Findings& findings);
    // Returns the indexes of the group's drives whose devices are evidently current.
    std::set<size_t> compare_with_watermarks(size_t drive_group, const GroupReports& shards,
                                             const StoredLogProgress& stored, Findings& findings) const;
    void connect_unlisted_drives(const Topology& topology) const;
    bool have_other_groups_answered(const RestartQuery& query, const Topology& topology,
                                    const StoredLogProgress& stored) const;
    Task<GroupReports> query_shards(size_t drive_group, ArrayId array_id, std::vector<ShardId> shards) const;
    Task<> compare_with_copy(Check& check, RootCopyKey key, const FenceReports& reports, Findings& findings);
    Task<> compare_other_groups(Check& check, std::map<ShardId, RootCopyKey> copies, const Topology& topology,
                                Findings& findings);
    Task<Result<CatalogSnapshot>> read_catalog(const RestartQuery& query) const;
    Duration compute_fork_detection_delay(const Topology& topology, const Root& catalog_root) const;
    void refuse_copies(const RestartQuery& query, RestartVerdict& verdict) const;
    RestartVerdict make_verdict(const Check& check, const Findings& findings) const;
    bool is_forced(const Check& check) const;

    Options options_;
    LogProgressTracker progress_;
    Instant force_deadline_;
    Instant bucket_skip_deadline_;
    Instant copy_acceptance_deadline_;
    std::string refusal_;
    ArrayId refused_array_id_ = 0;
    Condition input_changed_;
    Condition verdict_changed_;
    std::map<size_t, Check> checks_;  // By drive group.
};

}  // namespace vdarray

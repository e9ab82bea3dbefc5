// Copies of committed roots in the bucket. The newest copy of each shard is enough to restore the array.
#pragma once

#include "io/runtime.h"
#include "log/root_writer.h"

namespace vdarray {

// Keeps the copy of one shard's root current and valid, and deletes older copies.
class RootBackup {
public:
    using RootVersion = std::tuple<Epoch, uint64_t>;

    // `inherited_version` is that of the root from which this epoch started.
    // A root is copied within `delay` of its commit, or at once if a task waits for it.
    RootBackup(const Runtime& runtime, RootWriter& roots, Duration delay, RootVersion inherited_version);

    // Returns once the root that is committed now, or a later one, is in the bucket.
    Task<> wait_until_copied();
    // Returns once a new listing has succeeded and no foreign copy is recent. The author of such a copy can need
    // objects that this owner takes for garbage.
    Task<> wait_until_no_foreign_copy();
    // Reads the newest copy in the bucket, which can be of an earlier owner.
    Task<Result<Checkpoint>> read_copied_checkpoint() const;
    // True before the first copy, and while the last one is known or suspected to be absent or damaged.
    bool is_copy_absent() const {
        return copied_key_.empty() || absent_key_ == copied_key_ || is_verification_pending();
    }
    // True while is_copy_absent() awaits the first upload or a verification, unless that has timed out.
    bool is_check_running() const { return is_check_pending() && runtime_.executor.get_time() < check_deadline_; }
    // True if the last listing had a foreign copy: that of a successor, or of another set of drives with this array id.
    bool is_copy_superseded() const { return is_copy_superseded_; }
    // True while such a set of drives replaces the bucket beacons. It need not have served.
    bool is_fork_running() const { return runtime_.is_fork_running(); }
    uint64_t get_copied_revision() const { return copied_revision_; }
    // Call it on any sign that the bucket has lost objects.
    void request_verification();
    uint64_t get_verification_request_count() const { return request_count_; }

private:
    bool is_verification_pending() const { return completed_request_count_ != request_count_; }
    bool is_check_pending() const { return copied_key_.empty() || is_verification_pending(); }
    bool is_foreign_copy(const RootCopyKey& key) const;
    Task<> count_down_foreign_copy();
    Task<> run_copies();
    Task<Result<std::vector<RootCopyKey>>> list_copies();
    Task<> run_deletions();
    Task<> run_verifications();
    Task<Status> verify_copy(std::string key, Buffer expected_object);

    Runtime runtime_;
    RootWriter& roots_;
    Duration delay_;
    RootVersion inherited_version_;
    bool has_listed_ = false;
    std::string last_foreign_key_;
    uint64_t probes_until_deletion_ = 0;
    Instant check_deadline_;
    uint64_t copied_revision_ = 0;
    uint64_t awaited_revision_ = 0;
    uint64_t request_count_ = 0;
    uint64_t completed_request_count_ = 0;
    Bytes copied_content_;
    std::string copied_key_;
    std::optional<std::string> absent_key_;
    bool is_copy_superseded_ = false;
    Buffer copied_object_;
    prometheus::Counter& repair_count_;
    Condition awaited_;
    Condition copied_;
    Condition verification_requested_;
    TaskScope tasks_;
};

}  // namespace vdarray

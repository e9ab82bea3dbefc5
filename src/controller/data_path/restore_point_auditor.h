// Finds the loss of objects that only the newest restore point needs. The drives audit only live segments.
#pragma once

#include "controller/data_path/stored_roots.h"
#include "log/shard_log.h"

namespace vdarray {

class RestorePointAuditor {
public:
    // The references outlive this object.
    struct Options {
        const StoredRootReader& reader;
        const ShardLog& log;
        const RestorePointId& published_id;             // Empty until the leader has published one in its view.
        std::function<bool()> is_checkpoint_published;  // True only if that restore point has the current checkpoint.
    };

    explicit RestorePointAuditor(Options options);

    // The last restore point that was found to lack such an object. It can have been replaced since.
    std::optional<RestorePointId> get_damaged_id() const { return damaged_id_; }

private:
    Task<> run_audits();
    Task<Status> audit_restore_point();

    const Options options_;
    size_t segment_count_ = 0;  // In the last listing.
    std::optional<RestorePointId> damaged_id_;
    TaskScope tasks_;
};

}  // namespace vdarray

#pragma once

#include <absl/container/btree_set.h>

#include "io/async.h"
#include "segment/drive_link.h"

namespace vdarray {

// The uploads and deletions that one thread made without one drive. Delivers them when the drive answers again.
class DriveBacklog {
public:
    // Beyond this many keys the backlog is discarded, and the drive is told to list its prefix instead.
    static constexpr size_t kMaxKeyCount = 32768;

    DriveBacklog(const Runtime& runtime, DriveLink& link);

    // Call these once the object has been uploaded or deleted.
    void add_upload(const StripKey& key, uint32_t size);
    void add_deletion(const StripKey& key);

private:
    void handle_addition();
    bool is_empty() const { return uploads_.empty() && deletions_.empty() && !needs_listing_; }

    Task<> run();
    Task<bool> deliver_deletions();
    Task<bool> deliver_uploads();
    template <typename Request>
    Task<bool> call_drive(const Request& request);

    Runtime runtime_;
    DriveLink& link_;
    const uint64_t sender_id_;
    absl::btree_map<StripKey, uint32_t> uploads_;
    absl::btree_set<StripKey> deletions_;
    bool needs_listing_ = false;
    Condition changed_;
    TaskScope tasks_;
};

}  // namespace vdarray

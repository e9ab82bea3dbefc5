// `volume export` reads only the bucket. It must find there that a name no longer stands for the snapshot that the last
// restore point has, so a snapshot that reuses a name waits for the copy of the catalog.
#pragma once

#include <bitset>

#include "controller/control_plane/catalog_service.h"

namespace vdarray {

class SnapshotNameReuse {
public:
    struct CopyWait {
        uint64_t revision = 0;  // Of the catalog's root.
        Instant deadline;
    };

    // The references outlive this object.
    SnapshotNameReuse(const Executor& executor, CatalogService& catalog);

    // Call once for each pending snapshot.
    CopyWait record_request(const Snapshot& snapshot);
    // Snapshots do not need the bucket: after a timeout, none waits until a copy has succeeded.
    bool is_wait_over(const CopyWait& wait);

private:
    // Returns true if the name can have been recorded before.
    bool record_name(const std::string& name);

    const Executor& executor_;
    CatalogService& catalog_;
    std::bitset<1 << 16> name_hashes_;  // A collision only causes a wait.
    std::optional<uint64_t> timed_out_revision_;
};

}  // namespace vdarray

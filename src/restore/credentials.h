// Keeps what was revoked or retired after a restore point out of the restored array.
#pragma once

#include "restore/restore_point.h"

namespace vdarray {

struct HostChanges {
    std::vector<std::string> removed_names;     // The restored array lacks the grants that they had.
    std::vector<std::string> locked_out_names;  // It lacks the data key of each of their secrets.
};

// Gives `point` the key of `current`. Fails if `file_keys` lack it, unless `accepts_retired_key`.
Status adopt_current_key(const Runtime& runtime, RestorePoint& point, const Catalog& current, const KeyList& file_keys,
                         bool accepts_retired_key);
// Gives `point` the hosts and secrets of `current`, with its own grants. Follows adopt_current_key.
HostChanges adopt_current_hosts(RestorePoint& point, const Catalog& current, const KeyList& file_keys);
void remove_revoked_tokens(Catalog& catalog, const Catalog& current);

}  // namespace vdarray

// Catalog edits that begin and end grants.
#pragma once

#include <absl/functional/function_ref.h>

#include "controller/catalog.h"

namespace vdarray {

// See kRevokedVolumeFlag.
void mark_revoked_volumes(Host& host, absl::FunctionRef<bool(VolumeId)> is_revoked);
void add_recent_grant(Catalog& catalog, RecentGrant grant);

}  // namespace vdarray

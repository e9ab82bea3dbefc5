// Catalog edits that begin and end grants.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "catalog/catalog.h"

namespace vdarray {

// They stay in Host::revoked_volumes until their shards have confirmed the revocation.
void revoke_volumes(Catalog& catalog, Host& host, absl::FunctionRef<bool(VolumeId)> is_revoked);
void grant_volumes(const Catalog& catalog, Host& host, const std::set<VolumeId>& ids);

}  // namespace vdarray

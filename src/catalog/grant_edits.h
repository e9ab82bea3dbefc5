// Catalog edits that begin and end grants.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "catalog/catalog.h"

namespace vdarray {

// They stay in Host::revoked_volumes until their shards have confirmed the revocation.
void revoke_volumes(Catalog& catalog, Host& host, absl::FunctionRef<bool(VolumeId)> is_revoked);
// `host` is an element of catalog.hosts.
Status grant_volumes(Catalog& catalog, Host& host, const std::set<VolumeId>& ids);
// Ends these grants of `host` and begins them anew, so that earlier requests are refused. Needs no secret, as the host
// gains no access.
Status restart_grants(Catalog& catalog, Host& host, const std::set<VolumeId>& ids);
// Gives each grant of `volume` a new namespace id, so that no NVMe host continues with the device that it had.
Status renew_namespace_ids(Catalog& catalog, const Volume& volume);

}  // namespace vdarray

// The NVMe namespace ids under which a host sees its volumes.
//
// A host can hold a command across a revocation and the next grant, in its own queues or in the network. So a grant
// that follows a revocation of its volume has a new id, which no earlier command can name. So has each grant after a
// rollback. Any other id is that of the volume.
#pragma once

#include "catalog/catalog.h"

namespace vdarray {

// `host` is null for a client that is not registered.
NamespaceId get_namespace_id(const Host* host, VolumeId volume);
// Returns the volume or granted snapshot that `access` sees as namespace `id`, or null.
const Volume* find_visible_namespace(const Catalog& catalog, const HostAccess& access, NamespaceId id);
// Returns the volumes whose namespace ids differ. Either host can be null.
std::vector<VolumeId> list_renumbered_volumes(const Host* previous, const Host* current);

}  // namespace vdarray

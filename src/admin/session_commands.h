// Lists and clears the catalog's NBD sessions for the admin API.
#pragma once

#include "admin/json.h"
#include "catalog/catalog_edits.h"

namespace vdarray {

using SessionTable = decltype(Catalog::nbd_sessions);

Json describe_sessions(const Catalog& catalog, const SessionTable& sessions);
// `client` is a host name or an address. An empty `volume_names` selects all volumes.
Result<SessionTable> select_outdated_sessions(const Catalog& catalog, const std::string& client,
                                              const std::vector<std::string>& volume_names);
// Conflicts with the deletions and revocations that outdate `sessions`.
ChangeScope make_session_scope(const SessionTable& sessions);
void clear_sessions(Catalog& catalog, const SessionTable& sessions);

}  // namespace vdarray

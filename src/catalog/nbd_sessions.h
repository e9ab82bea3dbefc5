// An NBD client reconnects by export name, and its handshake equals that of a new client. So the catalog records the
// volume and grant of each connection until it ends with NBD_CMD_DISC. Once that volume or grant has ended, the session
// is outdated, and its host cannot open the export name until an operator clears the session.
#pragma once

#include <absl/functional/function_ref.h>

#include "catalog/catalog.h"

namespace vdarray {

// The key of a session whose export is unknown. It is always outdated, and refuses every volume.
constexpr const char* kUnknownExportKey = "*";

// Returns the ID of the export name NAME?id=ID.
uint32_t get_export_id(const Volume& volume);
// Returns a key of Catalog::nbd_sessions. `id` is the volume id in the client's export name.
std::string make_session_key(std::string_view volume_name, std::optional<VolumeId> id);
std::string_view get_session_volume_name(std::string_view key);

// Ignores the connection counts.
bool is_same_session(const NbdSession& left, const NbdSession& right);
bool is_session_outdated(const Catalog& catalog, std::string_view key, const NbdSession& session);
// Fails if the address or the host of `session` has an outdated session under `key` or kUnknownExportKey.
Status check_no_outdated_session(const Catalog& catalog, const std::string& key, const NbdSession& session);
// Returns the stored session that counts the connection, for remove_session_connection.
NbdSession add_session_connection(Catalog& catalog, const std::string& key, const NbdSession& session,
                                  ControllerIndex controller, Epoch view);
// Not idempotent: a second call would remove another connection.
void remove_session_connection(Catalog& catalog, const std::string& key, const NbdSession& session,
                               ControllerIndex controller);
void erase_sessions(Catalog& catalog, const std::string& key, absl::FunctionRef<bool(const NbdSession&)> is_selected);
// Ids are never reused, so no export can have such a name again.
void erase_sessions_of_removed_ids(Catalog& catalog);

}  // namespace vdarray

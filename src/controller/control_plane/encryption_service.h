// The leader's part of encryption. See docs/security.md.
#pragma once

#include "controller/control_plane/key_manager.h"

namespace vdarray {

// Turns encryption on once both controllers have a key, activates each new data key, and advances the PlaintextStage.
// Every step is one update of the catalog, so the next leader continues it. Never returns if `keys` has a key file.
Task<> run_encryption_service(KeyManager& keys, CatalogService& catalog, std::function<Task<ArrayStatus>()> get_status);

}  // namespace vdarray

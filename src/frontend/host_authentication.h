// What both protocols need to authenticate a host that has secrets.
#pragma once

#include "encryption/host_secrets.h"
#include "frontend/connection_pool.h"

namespace vdarray {

bool is_authentication_required(const HostAccess& access);
std::map<HostSecretId, HostKeys> list_host_keys(const HostAccess& access, const KeyRing& data_keys);
// True if a connection that depends on secret `id` must end. The id is 0 if its host has had none since it opened.
bool is_secret_removed(const HostAccess& access, HostSecretId id);
// Returns the secret on which a connection that has proved none depends: its host's oldest, or 0.
HostSecretId get_oldest_secret_id(const HostAccess& access);
// Adds an event to the audit log.
void audit_host_refusal(ConnectionPool& pool, const HostIdentity& host, std::string_view reason);

}  // namespace vdarray

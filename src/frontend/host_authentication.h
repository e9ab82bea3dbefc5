// What both protocols need to authenticate a host that has secrets.
#pragma once

#include "encryption/host_secrets.h"
#include "frontend/connection_pool.h"

namespace vdarray {

bool is_authentication_required(const HostAccess& access);
std::map<HostSecretId, HostKeys> list_host_keys(const HostAccess& access, const KeyRing& data_keys);
// True if a connection that has proved secret `id` must end. One that opened without a secret has the id 0, and stays.
bool is_secret_removed(const HostAccess& access, HostSecretId id);
// Adds an event to the audit log.
void audit_host_refusal(ConnectionPool& pool, const HostIdentity& host, std::string_view reason);

}  // namespace vdarray

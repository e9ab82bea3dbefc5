// Catalog edits of hosts and grants. After an error the catalog may be partly changed, and is discarded.
#pragma once

#include <optional>
#include <set>

#include "catalog/volume_edits.h"

namespace vdarray {

constexpr size_t kMaxHostCount = 1024;
constexpr size_t kMaxHostAddressCount = 16;

// Returns the form in which the frontends report a client's address.
Result<std::string> normalize_address(const std::string& address);

// Gives kNotFound, with the fix.
Result<const Host*> get_host(const Catalog& catalog, const std::string& name);

Status add_host(Catalog& catalog, const std::string& name, const std::string& nqn,
                const std::vector<std::string>& addresses);
// Adds the host, or gives an existing one an NQN or more addresses. The caller checks the size of the catalog.
Status set_host_identity(Catalog& catalog, const std::string& name, const std::string& nqn,
                         const std::vector<std::string>& addresses);
Status set_multi_conn(Catalog& catalog, const std::string& host_name, bool is_allowed);
// `ids` can be of volumes, recoverable volumes and granted snapshots.
void revoke_grants(Catalog& catalog, Host& host, const std::set<VolumeId>& ids);
// Revokes the host's grants. It stays in the catalog while it has an unconfirmed revocation.
Status start_host_removal(Catalog& catalog, const std::string& name);
// Follows erase_confirmed_revocations. `expected_host` is as start_host_removal left it.
Status finish_host_removal(Catalog& catalog, const std::string& name, const Host& expected_host);
// Call once `shards` enforce `enforced_catalog`, an earlier version of `catalog`.
void erase_confirmed_revocations(Catalog& catalog, const Catalog& enforced_catalog, const std::set<ShardId>& shards);
// Grants or revokes. Idempotent. A name can be VOLUME@SNAPSHOT. A revocation also applies to the recoverable volumes of
// that name.
Status set_grants(Catalog& catalog, const std::string& host_name, const std::vector<std::string>& volume_names,
                  bool is_granted);

// A request conflicts with a later one that changes any of its `checked_names`.
struct ChangeScope {
    std::vector<std::string> checked_names;
    std::vector<std::string> changed_names;
};

// For a change of these volumes, hosts or holds. It conflicts with their grants too.
ChangeScope make_resource_scope(const std::vector<std::string>& names);
// A grant or revocation does not conflict with the other grants of its host or its volumes.
ChangeScope make_grant_scope(const std::string& host_name, const std::vector<std::string>& volume_names);
// For the creation or deletion of snapshots of `volume_names`. `name` is SNAPSHOT or VOLUME@SNAPSHOT.
ChangeScope make_snapshot_scope(const std::string& name, const std::vector<std::string>& volume_names = {});
// For a change of these volumes that reads these snapshots: a clone or a rollback.
ChangeScope make_snapshot_use_scope(const std::vector<std::string>& volume_names,
                                    const std::vector<std::string>& snapshot_names);
// Records the change in the next version of `catalog`. Gives kAborted if a conflicting one may be later than
// `base_version`, because the request's client may have abandoned it and made that change.
Status record_name_changes(Catalog& catalog, const ChangeScope& scope, std::optional<uint64_t> base_version);

// These include the volumes that are being deleted.
std::set<ShardId> list_volume_shards(const Catalog& catalog, const std::vector<std::string>& volume_names);
// Of its grants and its unconfirmed revocations.
std::set<ShardId> list_host_shards(const Catalog& catalog, const Host& host);

}  // namespace vdarray

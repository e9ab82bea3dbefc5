// The administrator's changes to the catalog. After an error the catalog may be partly changed, and is discarded.
#pragma once

#include <optional>
#include <set>

#include "common/status.h"
#include "controller/catalog.h"
#include "store/block.h"

namespace vdarray {

constexpr uint64_t kMaxVolumeSize = kMaxAddressableVolumeSize;
constexpr size_t kMaxHostCount = 1024;
constexpr size_t kMaxHostAddressCount = 16;
// New volumes, hosts and grants leave the rest of the catalog's 2 MiB to holds, drives and NBD clients.
constexpr size_t kMaxProvisionedCatalogSize = 1920 * kKiB;

// Returns the form in which the frontends report a client's address.
Result<std::string> normalize_address(const std::string& address);

// These give kNotFound, with the fix.
Result<const Volume*> get_volume(const Catalog& catalog, const std::string& name);
Result<const Host*> get_host(const Catalog& catalog, const std::string& name);

// Rounds `size_bytes` up to whole sectors. A volume joins the shard of its group, or else the one with fewest volumes.
Status create_volumes(Catalog& catalog, const std::vector<std::string>& names, uint64_t size_bytes,
                      const std::string& group);

struct VolumeChanges {
    std::optional<uint64_t> size_bytes;  // Not below the current size.
    std::optional<uint64_t> iops_limit;
    std::optional<uint64_t> bandwidth_limit;
};

Status change_volume(Catalog& catalog, const std::string& name, const VolumeChanges& changes);
// Marks the volume, for the leader to drop, and revokes its grants.
Status delete_volume(Catalog& catalog, VolumeId id);

Status add_host(Catalog& catalog, const std::string& name, const std::string& nqn,
                const std::vector<std::string>& addresses);
Status set_multi_conn(Catalog& catalog, const std::string& host_name, bool is_allowed);
// Revokes the host's grants. It stays in the catalog while it has an unconfirmed revocation.
Status start_host_removal(Catalog& catalog, const std::string& name);
// Follows erase_confirmed_revocations. `expected_host` is as start_host_removal left it.
Status finish_host_removal(Catalog& catalog, const std::string& name, const Host& expected_host);
// Call once `shards` enforce `enforced_catalog`, an earlier version of `catalog`.
void erase_confirmed_revocations(Catalog& catalog, const Catalog& enforced_catalog, const std::set<ShardId>& shards);
// Grants or revokes. Idempotent.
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
// Records the change in the next version of `catalog`. Gives kAborted if a conflicting one may be later than
// `base_version`, because the request's client may have abandoned it and made that change.
Status record_name_changes(Catalog& catalog, const ChangeScope& scope, std::optional<uint64_t> base_version);

// These include the volumes that are being deleted.
std::set<ShardId> list_volume_shards(const Catalog& catalog, const std::vector<std::string>& volume_names);
// Of its grants and its unconfirmed revocations.
std::set<ShardId> list_host_shards(const Catalog& catalog, const Host& host);

}  // namespace vdarray

#include "restore/credentials.h"

#include <ranges>

#include "catalog/catalog_edits.h"
#include "catalog/catalog_size.h"
#include "encryption/data_keys.h"
#include "encryption/key_file.h"
#include "restore/catalog_reconciliation.h"

namespace vdarray {
namespace {

// A host loses its NQN or an address only by a removal. It can also lose its last secret by one.
bool can_be_other_machine(const Host& host, const Host& current) {
    const auto is_kept = [&](const std::string& address) { return std::ranges::count(current.addresses, address) > 0; };
    return (!host.nqn.empty() && host.nqn != current.nqn) || !std::ranges::all_of(host.addresses, is_kept) ||
           (!host.secrets.empty() && current.secrets.empty() && !current.has_removed_last_secret);
}

bool was_removed(const std::string& name, const Host& host, const Catalog& current) {
    const auto entry = current.hosts.find(name);
    return entry == current.hosts.end() ||
           (can_be_other_machine(host, entry->second) &&
            !std::ranges::includes(entry->second.granted_volumes, host.granted_volumes));
}

}  // namespace

Status adopt_current_key(const Runtime& runtime, RestorePoint& point, const Catalog& current, const KeyList& file_keys,
                         bool accepts_retired_key) {
    EncryptionState& state = point.catalog.encryption;
    const EncryptionState& current_state = current.encryption;
    if (!current_state.is_enabled() || current_state.wrapped_data_keys == state.wrapped_data_keys) return {};
    const Result<KeyList> current_keys = unwrap_data_keys(current_state, file_keys);
    if (!current_keys.ok()) {
        if (accepts_retired_key) return {};
        return make_error(current_keys.status().code(),
                          "array {:016x} changed its key after the restore point, and the restored array needs the "
                          "current one: {}. If that key is lost, add --accept-retired-key, and rotate the key "
                          "before any host writes",
                          current.array_id, get_message(current_keys.status()));
    }
    if (std::ranges::mismatch(point.data_keys, *current_keys).in1 == point.data_keys.end()) {
        replace_data_keys(point, current_state, *current_keys);
        return {};
    }
    // `current` is of another restore, and lacks data keys of this restore point.
    const EncryptionKey& key = *std::ranges::find(file_keys, current_state.key_id, compute_key_id);
    RETURN_IF_ERROR(add_data_key(state, file_keys, key, runtime.random, runtime.executor.get_unix_time_ms()));
    state.active_data_key = state.data_key_count;
    point.data_keys = unwrap_data_keys(state, file_keys).value();
    return {};
}

HostChanges adopt_current_hosts(RestorePoint& point, const Catalog& current, const KeyList& file_keys) {
    Catalog& catalog = point.catalog;
    HostChanges changes;
    for (const auto& [name, host] : catalog.hosts) {
        if (was_removed(name, host, current)) changes.removed_names.push_back(name);
    }
    for (const std::string& name : changes.removed_names) {
        start_host_removal(catalog, name).IgnoreError();
        catalog.hosts.erase(name);
    }
    // If the current key is lost, the restore point has the first ones of its data keys.
    const KeyList current_keys = unwrap_data_keys(current.encryption, file_keys).value_or(point.data_keys);
    const auto shared_key_count = std::ranges::mismatch(point.data_keys, current_keys).in1 - point.data_keys.begin();
    const auto lacks_data_key = [&](const HostSecret& secret) { return secret.data_key > shared_key_count; };
    // A later host is added without grants, so that a host that the restored array lacks has always been removed.
    std::vector<std::string> later_names;
    for (const auto& [name, current_host] : current.hosts) {
        if (!catalog.hosts.contains(name)) later_names.push_back(name);
        const Host later_host{.allows_multi_conn = current_host.allows_multi_conn, .labels = current_host.labels};
        Host& host = catalog.hosts.try_emplace(name, later_host).first->second;
        host.nqn = current_host.nqn;
        host.addresses = current_host.addresses;
        host.secrets = current_host.secrets;
        host.has_removed_last_secret = current_host.has_removed_last_secret;
        if (!host.secrets.empty() && std::ranges::all_of(std::views::values(host.secrets), lacks_data_key))
            changes.locked_out_names.push_back(name);
    }
    if (!later_names.empty() && !check_provisioned_size(catalog).ok()) {
        for (const std::string& name : later_names) catalog.hosts.erase(name);
    }
    return changes;
}

void remove_revoked_tokens(Catalog& catalog, const Catalog& current) {
    std::erase_if(catalog.tokens, [&](const auto& entry) {
        const auto token = current.tokens.find(entry.first);
        return token == current.tokens.end() || token->second.digest != entry.second.digest;
    });
}

}  // namespace vdarray

#include "restore/current_catalog.h"

#include <fmt/format.h>

#include "common/unix_time.h"

namespace vdarray {
namespace {

Bytes encode_credentials(const Catalog& catalog) {
    Catalog credentials{.tokens = catalog.tokens, .encryption = {.key_id = catalog.encryption.key_id}};
    for (const auto& [name, host] : catalog.hosts)
        credentials.hosts[name] = {.nqn = host.nqn, .addresses = host.addresses, .secrets = host.secrets};
    return encode(credentials);
}

// False if the array of `earlier` has run since the restore that made the array of `later`.
bool supersedes_catalog(const Catalog& later, const Catalog& earlier) {
    const auto entry = later.restore.superseded_versions.find(earlier.array_id);
    return entry != later.restore.superseded_versions.end() && entry->second >= earlier.version;
}

std::string describe_options(const std::vector<const Catalog*>& catalogs) {
    std::string options;
    for (const Catalog* catalog : catalogs) {
        options +=
            fmt::format("\n  --credentials-from {:016x}: {} host(s), {} token(s); created at {}", catalog->array_id,
                        catalog->hosts.size(), catalog->tokens.size(), format_unix_time(catalog->creation_time_ms));
    }
    return options;
}

}  // namespace

Result<CurrentCatalog> select_current_catalog(const ArraySummary& source, const Catalog& restored,
                                              std::optional<ArrayId> array_id) {
    std::map<ArrayId, const Catalog*> newest{{restored.array_id, &restored}};
    for (const std::vector<Catalog>* catalogs : {&source.selected.later_catalogs, &source.conflicting_catalogs}) {
        for (const Catalog& catalog : *catalogs) {
            const Catalog*& known = newest[catalog.array_id];
            if (known == nullptr || catalog.version > known->version) known = &catalog;
        }
    }
    std::map<ArrayId, uint64_t> versions;
    std::vector<const Catalog*> candidates;
    const std::vector<ArrayId> predecessor_ids = restored.list_conflicting_arrays();
    for (const auto& [id, catalog] : newest) {
        versions[id] = catalog->version;
        const auto is_successor = [catalog](const auto& entry) { return supersedes_catalog(*entry.second, *catalog); };
        if (std::ranges::count(predecessor_ids, id) == 0 && std::ranges::none_of(newest, is_successor))
            candidates.push_back(catalog);
    }
    if (candidates.empty()) candidates.push_back(newest.at(restored.array_id));
    const auto make_result = [&](const Catalog& catalog) {
        return CurrentCatalog{catalog, versions, newest.at(restored.array_id)->event_log};
    };
    if (array_id && newest.contains(*array_id)) return make_result(*newest.at(*array_id));
    if (array_id) {
        return make_error(StatusCode::kNotFound,
                          "array {:016x} is neither the source nor a replacement of it that has served; use:{}",
                          *array_id, describe_options(candidates));
    }
    const Catalog* selected = *std::ranges::max_element(candidates, {}, &Catalog::version);
    const auto has_same_credentials = [expected = encode_credentials(*selected)](const Catalog* catalog) {
        return encode_credentials(*catalog) == expected;
    };
    if (std::ranges::all_of(candidates, has_same_credentials)) return make_result(*selected);
    return make_error(StatusCode::kFailedPrecondition,
                      "array {:016x} was restored before, and these arrays differ in their hosts, secrets, tokens or "
                      "key; choose the one that was last in production:{}",
                      restored.array_id, describe_options(candidates));
}

}  // namespace vdarray

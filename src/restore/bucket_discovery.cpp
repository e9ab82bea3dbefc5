#include "restore/bucket_discovery.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "common/unix_time.h"
#include "io/object_listing.h"
#include "log/root_copies.h"
#include "segment/restore_source.h"

namespace vdarray {
namespace {

Task<Result<std::vector<ArrayId>>> list_array_prefixes(Runtime runtime) {
    std::vector<ArrayId> array_ids;
    std::string start_after;
    while (true) {
        const Result<ObjectListing> page =
            co_await retry_request(runtime.random, [&] { return runtime.object_store.list_objects("", start_after); });
        CO_RETURN_IF_ERROR(page.status());
        if (page->objects.empty()) co_return array_ids;
        for (const FileEntry& object : page->objects) {
            ArrayId array_id = 0;
            std::from_chars(object.name.data(), object.name.data() + object.name.size(), array_id, 16);
            start_after = object.name;
            if (!object.name.starts_with(get_array_prefix(array_id))) continue;
            if (array_ids.empty() || array_ids.back() != array_id) array_ids.push_back(array_id);
            start_after = get_key_after_prefix(get_array_prefix(array_id));
            // A foreign key can sort after every key of the array.
            start_after = std::max(start_after, object.name);
            break;
        }
    }
}

void record_identifiers(ArraySummary& array, const Catalog& catalog) {
    array.host_visible_id = catalog.get_host_visible_id();
    array.next_volume_id = std::max(array.next_volume_id, catalog.next_volume_id);
}

CatalogPosition make_catalog_position(const Root& root, const Catalog& catalog) {
    const uint64_t time_ms = std::max(root.catalog_change_time_ms, root.checkpoint.restore_point_ms);
    return {root.get_version(), root.members, catalog.version, catalog.next_hold_id, catalog.holds, time_ms};
}

void record_hold(HoldSummary& summary, const Hold& hold) {
    if (summary.has_catalog && summary.hold.get_qualified_name() != hold.get_qualified_name())
        summary.colliding_hold = summary.hold;
    summary.hold = hold;
}

// A hold's catalog follows its shards' roots, so a root of a later view is from another hold with the same id.
Task<Status> find_foreign_root(Runtime runtime, RootCopyKey key, HoldSummary& summary) {
    if (!summary.has_catalog || summary.colliding_hold) co_return Status();
    const Result<Root> root = co_await read_newest_root_copy(runtime, key.array_id, key.hold_id, key.shard);
    if (absl::IsNotFound(root.status()) || absl::IsDataLoss(root.status())) co_return Status();
    CO_RETURN_IF_ERROR(root.status());
    if (root->view > std::get<Epoch>(summary.position.root_version)) summary.colliding_hold = Hold{};
    co_return Status();
}

Task<Status> find_holds(Runtime runtime, ArraySummary& array) {
    const Result<std::vector<RootCopyKey>> keys = co_await list_root_copies(runtime, get_holds_prefix(array.array_id));
    CO_RETURN_IF_ERROR(keys.status());
    uint64_t held_catalog_version = 0;
    std::vector<RootCopyKey> repeated_keys;  // The hold has an earlier root of the same shard.
    for (const RootCopyKey& key : *keys) {
        HoldSummary& summary = array.holds[key.hold_id];
        ++summary.root_count;
        if (key.shard != kCatalogShard && summary.root_versions.contains(key.shard)) repeated_keys.push_back(key);
        summary.root_versions[key.shard] = {key.epoch, key.revision};
        if (key.shard != kCatalogShard) continue;
        Result<Root> root = co_await read_root_copy(runtime, key);
        if (absl::IsNotFound(root.status()))  // Only a listing confirms that the catalog is absent.
            root = co_await read_newest_root_copy(runtime, key.array_id, key.hold_id, key.shard);
        summary.is_catalog_corrupt = absl::IsDataLoss(root.status());
        if (absl::IsNotFound(root.status()) || summary.is_catalog_corrupt) {
            summary.has_catalog = false;  // A restore reads only the last key.
            continue;
        }
        CO_RETURN_IF_ERROR(root.status());
        Result<Catalog> catalog = decode_catalog(root->checkpoint.state);
        CO_RETURN_IF_ERROR(catalog.status());
        record_hold(summary, catalog->holds[key.hold_id]);
        const CatalogPosition previous = std::exchange(summary.position, make_catalog_position(*root, *catalog));
        summary.position.change_time_ms = std::max(summary.position.change_time_ms, previous.change_time_ms);
        summary.has_catalog = true;
        array.drives = catalog->topology.drives;
        held_catalog_version = catalog->version;
        record_identifiers(array, *catalog);
    }
    for (const RootCopyKey& key : repeated_keys)
        CO_RETURN_IF_ERROR(co_await find_foreign_root(runtime, key, array.holds.at(key.hold_id)));
    if (!array.catalog.ok()) co_return Status();
    record_identifiers(array, *array.catalog);
    if (array.catalog->version >= held_catalog_version) array.drives = array.catalog->topology.drives;
    for (const auto& [id, hold] : array.catalog->holds) record_hold(array.holds[id], hold);
    co_return Status();
}

// Every drive restarts on a copy of its log device, so two histories have no majority of drive processes in common.
bool has_common_majority(const std::array<Member, kDriveGroupSize>& first,
                         const std::array<Member, kDriveGroupSize>& second) {
    size_t common_count = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (!first[slot].is_vacant() && first[slot] == second[slot]) ++common_count;
    }
    return common_count > kDriveGroupSize / 2;
}

bool contains_hold(const CatalogPosition& position, const Hold& hold) {
    return std::ranges::any_of(position.holds, [&](const auto& entry) {
        return entry.second.get_qualified_name() == hold.get_qualified_name();
    });
}

// True if the hold has a later time than `position`, which neither lists it nor has its drive processes.
bool may_be_from_later_history(const HoldSummary& summary, const CatalogPosition& position) {
    return summary.has_catalog && summary.position.change_time_ms > position.change_time_ms &&
           !contains_hold(position, summary.hold) && !has_common_majority(summary.position.members, position.members);
}

HoldHistory classify_hold(HoldId id, const HoldSummary& summary, const CatalogPosition& copy,
                          const std::map<ShardId, Root>& roots) {
    if (summary.colliding_hold) return HoldHistory::kUnknown;
    const CatalogPosition& held = summary.position;
    // A pending hold that is taken again gets a higher id.
    const bool is_listed = std::ranges::any_of(copy.holds, [&](const auto& entry) {
        return entry.second.get_qualified_name() == summary.hold.get_qualified_name() &&
               (entry.first == id || (entry.first < id && entry.second.state == HoldState::kPending));
    });
    if (is_listed && roots.contains(kCatalogShard)) return HoldHistory::kSame;
    // In one history, an unlisted hold was either created after `copy` or released before it.
    const bool is_ordered = held.root_version > copy.root_version
                                ? id >= copy.next_hold_id && held.catalog_version > copy.catalog_version
                                : id < copy.next_hold_id && held.catalog_version < copy.catalog_version;
    if (!is_listed && !is_ordered) return HoldHistory::kDiverged;
    const Epoch held_view = std::get<Epoch>(held.root_version);
    HoldHistory history = HoldHistory::kUnknown;
    for (const auto& [shard, version] : summary.root_versions) {
        if (!roots.contains(shard)) continue;
        const Root& root = roots.at(shard);
        // In one history, a root of a later view follows the held root.
        if (root.view > held_view && root.get_version() < version) return HoldHistory::kDiverged;
        if (root.view == held_view || has_common_majority(root.members, held.members)) history = HoldHistory::kSame;
    }
    return history;
}

// Without the catalog's copy, the holds are compared with the latest held catalog.
void classify_holds(ArraySummary& array, const std::map<ShardId, Root>& roots) {
    CatalogPosition copy;
    for (const auto& [id, summary] : array.holds) {
        if (summary.has_catalog && summary.position.root_version > copy.root_version) copy = summary.position;
    }
    if (array.catalog.ok()) copy = make_catalog_position(roots.at(kCatalogShard), *array.catalog);
    for (auto& [id, summary] : array.holds) {
        if (!summary.has_catalog) continue;
        summary.history = classify_hold(id, summary, copy, roots);
        summary.has_later_version = summary.position.root_version > copy.root_version;
        summary.has_later_time = summary.position.change_time_ms > copy.change_time_ms;
        summary.may_follow_revert = !summary.has_later_version && may_be_from_later_history(summary, copy);
    }
}

void select_recent_holds(ArraySummary& array) {
    for (const auto& [id, summary] : array.holds) {
        if (!summary.has_catalog || summary.history == HoldHistory::kDiverged) continue;
        for (const auto& [shard, version] : summary.root_versions) {
            HoldId& recent_id = array.recent_hold_ids.try_emplace(shard, id).first->second;
            if (version >= array.holds.at(recent_id).root_versions.at(shard)) recent_id = id;
        }
    }
}

// True if a root copy of a lower version than the held root was written after the hold.
bool precedes_replaced_root(const HoldSummary& summary, const std::map<ShardId, Root>& roots) {
    return std::ranges::any_of(summary.root_versions, [&](const auto& entry) {
        if (!roots.contains(entry.first)) return false;
        const Root& root = roots.at(entry.first);
        if (root.get_version() >= entry.second) return false;
        // The hold has other drive processes, so it cannot lie between two root copies that have the same ones.
        return root.checkpoint.restore_point_ms > summary.position.change_time_ms ||
               (roots.contains(kCatalogShard) && has_common_majority(root.members, roots.at(kCatalogShard).members));
    });
}

// True if times and versions agree on the hold's order relative to the root copies and every hold of a lower version.
bool has_consistent_time(const ArraySummary& array, const HoldSummary& summary, const std::map<ShardId, Root>& roots) {
    if (!summary.has_later_version && (summary.colliding_hold || precedes_replaced_root(summary, roots))) return false;
    return summary.has_later_version == summary.has_later_time &&
           std::ranges::none_of(array.holds, [&](const auto& entry) {
               const CatalogPosition& other = entry.second.position;
               return other.root_version < summary.position.root_version &&
                      other.change_time_ms > summary.position.change_time_ms;
           });
}

// In one history, a hold that was created after the catalog of `summary` has no lower version of any shard.
bool has_contradicting_hold(const ArraySummary& array, const HoldSummary& summary, ShardId shard) {
    return std::ranges::any_of(array.holds, [&](const auto& entry) {
        const HoldSummary& other = entry.second;
        return other.has_catalog && other.history != HoldHistory::kDiverged &&
               other.position.root_version > summary.position.root_version &&
               !contains_hold(summary.position, other.hold) && !contains_hold(other.position, summary.hold) &&
               !has_common_majority(summary.position.members, other.position.members) &&
               other.root_versions.contains(shard) && other.root_versions.at(shard) < summary.root_versions.at(shard);
    });
}

// A clock never selects a root. It can only cause a refusal.
void find_ambiguous_holds(ArraySummary& array, const std::map<ShardId, Root>& roots) {
    for (const auto& [id, summary] : array.holds) {
        bool is_used = false;
        bool has_later_root = false;
        bool is_contradicted = false;
        for (const auto& [shard, version] : summary.root_versions) {
            is_used |= array.find_recent_hold(shard) == id;
            has_later_root |= roots.contains(shard) && version > roots.at(shard).get_version();
            const bool provides_root = array.find_recent_hold(shard) == id &&
                                       (!roots.contains(shard) || version >= roots.at(shard).get_version());
            is_contradicted |= provides_root && has_contradicting_hold(array, summary, shard);
        }
        const bool is_unproven =
            summary.history == HoldHistory::kUnknown && is_used && (has_later_root || summary.colliding_hold);
        // A backup keeps the root copies of a discarded history, and they can have the highest epochs.
        const bool may_be_current =
            (summary.history == HoldHistory::kDiverged || summary.colliding_hold) && summary.has_later_time;
        if (may_be_current || summary.may_follow_revert || is_contradicted ||
            (is_unproven && !has_consistent_time(array, summary, roots))) {
            array.ambiguous_hold_ids.push_back(id);
        } else if (is_unproven) {
            array.unproven_hold_ids.push_back(id);
        }
    }
}

// The root copies of a busy shard vanish while a bucket is copied, so only a hold may show its last flush.
void add_later_held_roots(ArraySummary& array) {
    for (const auto& [shard, id] : array.recent_hold_ids) {
        const HoldSummary& summary = array.holds.at(id);
        if (summary.root_versions.at(shard) <= array.root_versions[shard]) continue;
        array.root_versions[shard] = summary.root_versions.at(shard);
        if (shard != kCatalogShard) array.held_flush_ms = std::max(array.held_flush_ms, summary.hold.creation_time_ms);
    }
}

// Returns nothing if the prefix has no root copy, hold or strip.
Task<Result<std::optional<ArraySummary>>> summarize_array(Runtime runtime, ArrayId array_id, std::string bucket) {
    ArraySummary array{array_id, &runtime.object_store, std::move(bucket),
                       make_error(StatusCode::kNotFound, "the copy of its catalog is missing")};
    const Result<std::map<ShardId, Root>> roots = co_await read_newest_root_copies(runtime, array_id, kNoHold);
    CO_RETURN_IF_ERROR(roots.status());
    const Result<ObjectListing> strips = co_await retry_request(
        runtime.random, [&] { return runtime.object_store.list_objects(get_strips_prefix(array_id), ""); });
    CO_RETURN_IF_ERROR(strips.status());
    array.has_served = std::ranges::any_of(
        strips->objects, [](const FileEntry& object) { return parse_object_key(object.name).has_value(); });
    for (const auto& [shard, root] : *roots) {
        array.root_versions[shard] = root.get_version();
        array.has_served |= root.view != Epoch{};
        if (shard == kCatalogShard) {
            array.catalog = decode_catalog(root.checkpoint.state);
            array.lineage = root.lineage;
        } else {
            array.last_flush_ms = std::max(array.last_flush_ms, root.checkpoint.restore_point_ms);
        }
    }
    CO_RETURN_IF_ERROR(co_await find_holds(runtime, array));
    classify_holds(array, *roots);
    select_recent_holds(array);
    find_ambiguous_holds(array, *roots);
    add_later_held_roots(array);
    array.has_served |= !array.list_hold_names().empty();
    if (roots->empty() && !array.has_served) co_return std::nullopt;
    co_return array;
}

std::string describe_remedy(const Status& error, std::string_view table) {
    if (absl::IsPermissionDenied(error)) return fmt::format("allow the credentials of [{}] to list and read it", table);
    return fmt::format("check the endpoint, bucket and credentials of [{}]", table);
}

Task<Result<std::vector<ArraySummary>>> find_arrays(Runtime runtime, const ArraySelection& selection) {
    const std::optional<ArrayId> array_id = selection.array_id;
    if (selection.bucket == "restore_source" && runtime.source_object_store == nullptr) {
        co_return make_error(StatusCode::kInvalidArgument,
                             "--bucket restore_source needs a [restore_source] table in the configuration file");
    }
    std::vector<ArraySummary> arrays;
    for (ObjectStore* object_store : get_object_stores(runtime)) {
        const Runtime bucket = runtime.replace_object_store(*object_store);
        const std::string table = object_store == &runtime.object_store ? "object_store" : "restore_source";
        if (!selection.bucket.empty() && selection.bucket != table) continue;
        Result<std::vector<ArrayId>> array_ids = std::vector{array_id.value_or(0)};
        if (!array_id) array_ids = co_await list_array_prefixes(bucket);
        if (!array_ids.ok()) {
            co_return make_error(
                array_ids.status().code(),
                "cannot search the bucket of [{}] for arrays: {}; {}, or avoid the search with --array-id", table,
                get_message(array_ids.status()), describe_remedy(array_ids.status(), table));
        }
        for (const ArrayId id : *array_ids) {
            Result<std::optional<ArraySummary>> array = co_await summarize_array(bucket, id, table);
            // A drill's own credentials need not cover its source's prefix.
            if (absl::IsPermissionDenied(array.status()) && !selection.hold_name.empty() &&
                std::ranges::count(arrays, id, &ArraySummary::array_id) > 0)
                continue;
            if (!array.ok()) {
                co_return make_error(array.status().code(), "cannot read prefix {} in the bucket of [{}]: {}; {}",
                                     get_array_prefix(id), table, get_message(array.status()),
                                     describe_remedy(array.status(), table));
            }
            if (array->has_value()) arrays.push_back(**std::move(array));
        }
    }
    co_return arrays;
}

bool is_drill(const ArraySummary& array) { return array.catalog.ok() && array.catalog->restore.is_drill; }

// A drill can have become the production array, in which case it has the later writes.
bool is_disposable(const ArraySummary& array, std::span<const ArraySummary> arrays) {
    if (!array.catalog.ok()) return false;
    const auto source = std::ranges::find(arrays, array.catalog->restore.source_id, &ArraySummary::array_id);
    const auto is_successor = [&](const ArraySummary& other) {
        return other.has_served && other.catalog.ok() &&
               std::ranges::count(other.lineage.source_ids, array.catalog->restore.source_id) > 0 &&
               other.catalog->creation_time_ms > array.catalog->creation_time_ms;
    };
    if (!array.has_served && array.catalog->restore.source_id != 0)
        return source != arrays.end() || std::ranges::any_of(arrays, is_successor);
    if (source == arrays.end()) return false;
    // The holds of the source do not count, because a hold does not prove any write.
    return is_drill(array) && std::max(array.last_flush_ms, array.held_flush_ms) <=
                                  std::max(array.catalog->creation_time_ms, source->last_flush_ms);
}

std::string describe_origin(const Result<Catalog>& catalog) {
    if (!catalog.ok()) return std::string(get_message(catalog.status()));
    const RestoreRecord& restore = catalog->restore;
    const std::string time = catalog->creation_time_ms == 0 ? "" : " at " + format_unix_time(catalog->creation_time_ms);
    const std::string origin =
        restore.source_id == 0
            ? "original, created"
            : fmt::format("{}restored from {:016x}", restore.is_drill ? "drill, " : "", restore.source_id);
    return fmt::format("{}{}; {} volume(s)", origin, time, catalog->volumes.size());
}

void find_conflicting_arrays(std::span<ArraySummary> arrays) {
    for (ArraySummary& array : arrays) {
        for (const ArraySummary& other : arrays) {
            if (array.host_visible_id == 0 || other.host_visible_id != array.host_visible_id || !other.has_served)
                continue;
            array.next_volume_id = std::max(array.next_volume_id, other.next_volume_id);
            if (other.array_id != array.array_id) array.conflicting_ids.push_back(other.array_id);
        }
    }
}

bool has_newer_root(const ArraySummary& array, const ArraySummary& other) {
    return std::ranges::any_of(array.root_versions, [&](const auto& entry) {
        return other.root_versions.contains(entry.first) && entry.second > other.root_versions.at(entry.first);
    });
}

// Of an array in two buckets, keeps the later state.
Result<std::vector<ArraySummary>> select_newest_roots(std::span<const ArraySummary> arrays) {
    std::vector<ArraySummary> newest;
    for (const ArraySummary& array : arrays) {
        bool is_outdated = false;
        for (const ArraySummary& other : arrays) {
            if (other.array_id != array.array_id) continue;
            if (has_newer_root(array, other) && has_newer_root(other, array)) {
                return make_error(StatusCode::kFailedPrecondition,
                                  "[object_store] and [restore_source] each have newer shards of array {:016x}; add "
                                  "--hold, or name only one of these buckets:\n{}",
                                  array.array_id, describe_arrays(arrays));
            }
            is_outdated |= std::pair(has_newer_root(other, array), other.root_versions.size()) >
                           std::pair(has_newer_root(array, other), array.root_versions.size());
        }
        if (!is_outdated) newest.push_back(array);
    }
    std::vector<ArraySummary> selected;
    std::ranges::copy_if(newest, std::back_inserter(selected),
                         [&](const ArraySummary& array) { return !is_disposable(array, newest); });
    return selected;
}

// Returns the array's newest matching hold that any bucket knows of, or nothing if no matching one has a catalog.
std::optional<std::pair<HoldId, Hold>> find_newest_hold(std::span<const ArraySummary> arrays, ArrayId array_id,
                                                        const std::string& name) {
    std::map<HoldId, Hold> matches;
    bool has_catalog = false;
    for (const ArraySummary& array : arrays) {
        if (array.array_id != array_id) continue;
        for (const auto& [id, summary] : array.holds) {
            for (const Hold& hold : {summary.colliding_hold.value_or(summary.hold), summary.hold}) {
                if (hold.name != name && hold.get_qualified_name() != name) continue;
                matches[id] = hold;
                has_catalog |= summary.has_catalog;
            }
        }
    }
    if (!has_catalog) return std::nullopt;
    return *matches.rbegin();
}

// A bucket with only an earlier hold of that name is selected too, so that its verification fails.
std::vector<ArraySummary> select_holds(std::span<const ArraySummary> arrays, const std::string& name) {
    std::vector<ArraySummary> selected;
    for (ArraySummary array : arrays) {
        const auto newest = find_newest_hold(arrays, array.array_id, name);
        if (!newest) continue;
        const auto& [id, hold] = *newest;
        if (std::ranges::none_of(array.holds, [&](const auto& entry) {
                return (entry.first <= id && entry.second.hold.name == hold.name) ||
                       (entry.first == id && entry.second.colliding_hold);
            }))
            continue;
        array.selected_hold_id = id;
        record_hold(array.holds[id], hold);
        selected.push_back(std::move(array));
    }
    return selected;
}

bool lists_hold(const ArraySummary& array, const std::string& name) {
    return std::ranges::any_of(array.holds, [&](const auto& entry) {
        const Hold& hold = entry.second.hold;
        return hold.state != HoldState::kReleasing && (hold.name == name || hold.get_qualified_name() == name);
    });
}

bool are_related_by_restore(const ArraySummary& first, const ArraySummary& second) {
    if (!first.catalog.ok() || !second.catalog.ok()) return false;
    return first.catalog->get_host_visible_id() == second.catalog->get_host_visible_id() ||
           first.catalog->restore.source_id == second.array_id || second.catalog->restore.source_id == first.array_id;
}

// The array that the operator means can lack its hold, and another array's hold of that name must not replace it.
Status check_unselected_arrays(std::span<const ArraySummary> arrays, std::span<const ArraySummary> selected,
                               const std::string& hold_name) {
    for (const ArraySummary& array : arrays) {
        if (std::ranges::count(selected, array.array_id, &ArraySummary::array_id) > 0) continue;
        const bool is_listed = lists_hold(array, hold_name);
        if (selected.empty() && is_listed) {
            return make_error(StatusCode::kNotFound,
                              "hold {} of array {:016x} can restore no volume, because the bucket lacks its catalog; "
                              "the hold is pending, or its objects were lost or not copied:\n{}",
                              hold_name, array.array_id, describe_arrays(arrays));
        }
        const auto is_ambiguous = [&](const ArraySummary& other) {
            const bool is_qualified = other.holds.at(other.selected_hold_id).hold.name != hold_name;
            return !is_qualified &&
                   (is_listed || (array.has_served && !is_drill(array) && !are_related_by_restore(array, other)));
        };
        if (std::ranges::none_of(selected, is_ambiguous)) continue;
        return make_error(StatusCode::kInvalidArgument,
                          "the bucket holds several arrays, and lacks hold {} of array {:016x}; choose an array with "
                          "--array-id, or give the hold's qualified name:\n{}",
                          hold_name, array.array_id, describe_arrays(arrays));
    }
    return {};
}

Status check_ambiguous_holds(const ArraySummary& array, std::span<const ArraySummary> arrays) {
    for (const HoldId id : array.unproven_hold_ids) {
        spdlog::warn(
            "the newest restore point uses hold {}, and the drives restarted between the root copies and that "
            "hold; if it is from a discarded clone, move the objects under {} out of the bucket, and repeat "
            "this command",
            array.holds.at(id).hold.get_qualified_name(), get_roots_prefix(array.array_id, id));
    }
    if (array.ambiguous_hold_ids.empty()) return {};
    std::vector<std::string> holds;
    holds.reserve(array.ambiguous_hold_ids.size());
    for (const HoldId id : array.ambiguous_hold_ids) {
        holds.push_back(fmt::format("{} under {}", array.holds.at(id).hold.get_qualified_name(),
                                    get_roots_prefix(array.array_id, id)));
    }
    return make_error(StatusCode::kFailedPrecondition,
                      "the newest restore point is ambiguous: either hold {} or the root copies under {} can be from "
                      "a discarded clone, or from before a revert to snapshots; select a hold with --hold NAME@TIME, "
                      "or move the hold's objects out of the bucket to select the root copies:\n{}",
                      fmt::join(holds, ", "), get_roots_prefix(array.array_id), describe_arrays(arrays));
}

Status check_selected_hold(const ArraySummary& array, const std::string& name, std::span<const ArraySummary> arrays) {
    const HoldSummary& selected = array.holds.at(array.selected_hold_id);
    if (selected.colliding_hold) {
        const Hold& other = *selected.colliding_hold;
        // A discarded catalog copy can have the highest key, and would cause the collision again.
        const std::string root_copy_advice =
            array.catalog.ok() && array.catalog->holds.contains(array.selected_hold_id)
                ? fmt::format(
                      "; before that copy, also delete {} in the backup, because its catalog lists that hold id",
                      get_roots_prefix(array.array_id))
                : "";
        return make_error(StatusCode::kFailedPrecondition,
                          "hold {} and {} both use prefix {} in the bucket of [{}], because one is from a clone, or "
                          "from before a revert to snapshots; select another hold, or delete that prefix and copy the "
                          "hold again{}:\n{}",
                          selected.hold.get_qualified_name(),
                          other.name.empty() ? "a hold without a catalog" : other.get_qualified_name(),
                          get_roots_prefix(array.array_id, array.selected_hold_id), array.bucket, root_copy_advice,
                          describe_arrays(arrays));
    }
    if (selected.hold.name != name || !selected.has_catalog) return {};
    // Ids order only the holds of one history.
    const auto may_be_newer = [&](const auto& entry) {
        const HoldSummary& other = entry.second;
        return other.hold.name == name && other.hold.creation_time_ms > selected.hold.creation_time_ms &&
               (selected.history != HoldHistory::kSame || other.history == HoldHistory::kDiverged ||
                other.may_follow_revert);
    };
    const bool may_be_discarded =
        selected.history == HoldHistory::kDiverged ||
        (selected.history == HoldHistory::kUnknown && selected.has_later_version && !selected.has_later_time);
    if (!may_be_discarded && std::ranges::none_of(array.holds, may_be_newer)) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "hold name {} is ambiguous: {} can be from a discarded clone, or from before a revert to "
                      "snapshots; select a hold with --hold NAME@TIME:\n{}",
                      name, selected.hold.get_qualified_name(), describe_arrays(arrays));
}

}  // namespace

HoldId ArraySummary::find_recent_hold(ShardId shard) const {
    const auto entry = recent_hold_ids.find(shard);
    return entry != recent_hold_ids.end() && selected_hold_id == kNoHold ? entry->second : kNoHold;
}

HoldId ArraySummary::find_later_hold(const Root& root) const {
    if (selected_hold_id != kNoHold) return kNoHold;
    for (const auto& [id, summary] : holds) {
        if (id != find_recent_hold(root.shard) && !summary.is_catalog_corrupt) continue;
        const auto version = summary.root_versions.find(root.shard);
        if (version != summary.root_versions.end() && version->second > root.get_version()) return id;
    }
    return kNoHold;
}

std::vector<std::string> ArraySummary::list_hold_names() const {
    std::vector<std::string> names;
    for (const auto& [id, summary] : holds) {
        if (summary.has_catalog) names.push_back(summary.hold.get_qualified_name());
    }
    return names;
}

Task<Result<std::vector<ArraySummary>>> select_arrays(Runtime runtime, ArraySelection selection) {
    Result<std::vector<ArraySummary>> arrays = co_await find_arrays(runtime, selection);
    CO_RETURN_IF_ERROR(arrays.status());
    if (arrays->empty()) {
        co_return make_error(StatusCode::kNotFound, "the bucket holds no array{}",
                             selection.array_id ? fmt::format(" {:016x}", *selection.array_id) : "");
    }
    find_conflicting_arrays(*arrays);
    std::ranges::sort(*arrays, {}, [](const ArraySummary& array) {
        return array.catalog.ok() ? array.catalog->creation_time_ms : 0;
    });
    Result<std::vector<ArraySummary>> selected =
        selection.hold_name.empty() ? select_newest_roots(*arrays) : select_holds(*arrays, selection.hold_name);
    CO_RETURN_IF_ERROR(selected.status());
    if (!selection.hold_name.empty())
        CO_RETURN_IF_ERROR(check_unselected_arrays(*arrays, *selected, selection.hold_name));
    if (selected->empty()) {
        co_return make_error(StatusCode::kNotFound, "no array in the bucket has an active hold {:?}:\n{}",
                             selection.hold_name, describe_arrays(*arrays));
    }
    for (const ArraySummary& array : *selected) {
        CO_RETURN_IF_ERROR(selection.hold_name.empty() ? check_ambiguous_holds(array, *arrays)
                                                       : check_selected_hold(array, selection.hold_name, *arrays));
    }
    if (selection.array_id || !std::ranges::all_of(*selected, is_drill)) co_return selected;
    co_return make_error(StatusCode::kInvalidArgument, "only a drill was found; to use it, add --array-id:\n{}",
                         describe_arrays(*arrays));
}

Task<ArraySummary> search_conflicting_arrays(Runtime runtime, ArraySummary array) {
    std::vector<ArraySummary> arrays{std::move(array)};
    for (ObjectStore* object_store : get_object_stores(runtime)) {
        const Runtime bucket = runtime.replace_object_store(*object_store);
        for (const ArrayId id : (co_await list_array_prefixes(bucket)).value_or(std::vector<ArrayId>())) {
            if (id == arrays.front().array_id) continue;
            if (auto other = (co_await summarize_array(bucket, id, "")).value_or(std::nullopt))
                arrays.push_back(*std::move(other));
        }
    }
    find_conflicting_arrays(arrays);
    co_return std::move(arrays.front());
}

std::string describe_arrays(std::span<const ArraySummary> arrays) {
    std::vector<std::string> lines;
    for (const ArraySummary& array : arrays) {
        std::string& line =
            lines.emplace_back(fmt::format("  {:016x}: {}", array.array_id, describe_origin(array.catalog)));
        if (!array.has_served) line += "; never started";
        if (array.last_flush_ms != 0) line += "; last flush at " + format_unix_time(array.last_flush_ms);
        if (std::ranges::count(arrays, array.array_id, &ArraySummary::array_id) > 1)
            line += fmt::format("; in [{}]", array.bucket);
        for (const std::string& name : array.list_hold_names()) line += "; hold " + name;
    }
    return fmt::format("{}", fmt::join(lines, "\n"));
}

}  // namespace vdarray

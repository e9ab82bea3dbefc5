#include "restore/bucket_discovery.h"
#include <fmt/format.h>

#include <fmt/format.h>

#include <charconv>
#include <set>

#include "common/unix_time.h"
#include "io/object_listing.h"
#include "log/root_copies.h"
#include "replica/retention.h"
#include "restore/state_selection.h"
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

Status summarize_catalogs(ArraySummary& array) {
    std::ranges::sort(array.states.valid, {}, &StoredState::get_version);
    std::set<std::tuple<std::string, std::string, uint16_t>> addresses;
    for (const StoredState& state : array.states.valid) {
        array.catalog = decode_catalog(state.catalog_root.checkpoint.state);
        RETURN_IF_ERROR(array.catalog.status());
        array.lineage = state.catalog_root.lineage;
        array.has_served |= state.catalog_root.view != Epoch{};
        array.next_volume_id = std::max(array.next_volume_id, array.catalog->next_volume_id);
        for (const DriveNodeConfig& drive : array.catalog->topology.drives) {
            if (addresses.emplace(drive.name, drive.host, drive.log_port).second) array.drives.push_back(drive);
        }
    }
    return {};
}

// Returns nothing if the prefix has no manifest, root copy or strip.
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
    for (const auto& [shard, root] : *roots) array.has_served |= root.view != Epoch{};
    array.root_copies = *roots;
    Result<StoredStates> states = co_await read_stored_states(runtime, array_id);
    CO_RETURN_IF_ERROR(states.status());
    array.states = *std::move(states);
    CO_RETURN_IF_ERROR(summarize_catalogs(array));
    if (roots->empty() && array.states.valid.empty() && !array.has_served) co_return std::nullopt;
    co_return array;
}

std::string describe_remedy(const Status& error, std::string_view table) {
    if (absl::IsPermissionDenied(error)) return fmt::format("allow the credentials of [{}] to list and read it", table);
    return fmt::format("check the endpoint, bucket and credentials of [{}]", table);
}

Task<Result<std::vector<ArraySummary>>> find_arrays(Runtime runtime, const ArraySelection& selection) {
    const std::optional<ArrayId> array_id = selection.array_id;
    const std::pair<std::string, ObjectStore*> tables[] = {{"restore_source", runtime.source_object_store},
                                                           {"object_store", &runtime.object_store},
                                                           {"replica", runtime.replica_object_store}};
    if (std::ranges::count(tables, std::pair<std::string, ObjectStore*>(selection.bucket, nullptr)) > 0) {
        co_return make_error(StatusCode::kInvalidArgument, "--bucket {0} needs a [{0}] table in the configuration file",
                             selection.bucket);
    }
    std::vector<ArraySummary> arrays;
    for (const auto& [table, object_store] : tables) {
        // The replica is never newer than the first bucket, and can be unreachable.
        const bool is_searched = selection.bucket.empty()
                                     ? object_store != runtime.replica_object_store || arrays.empty()
                                     : selection.bucket == table;
        if (!is_searched || object_store == nullptr) continue;
        const Runtime bucket = runtime.replace_object_store(*object_store);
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

// A restored array that has never served has no data of its own. One that has can be in production, even a drill.
bool is_disposable(const ArraySummary& array, std::span<const ArraySummary> arrays) {
    if (array.has_served || !array.catalog.ok() || array.catalog->restore.source_id == 0) return false;
    return std::ranges::any_of(arrays, [source_id = array.catalog->restore.source_id](const ArraySummary& other) {
        return other.array_id == source_id ||
               (other.has_served && std::ranges::count(other.lineage.source_ids, source_id) > 0);
    });
}

void find_conflicting_arrays(std::span<ArraySummary> arrays) {
    for (ArraySummary& array : arrays) {
        for (const ArraySummary& other : arrays) {
            if (!array.catalog.ok() || !other.catalog.ok() || !other.has_served ||
                other.catalog->get_host_visible_id() != array.catalog->get_host_visible_id())
                continue;
            array.next_volume_id = std::max(array.next_volume_id, other.next_volume_id);
            if (other.array_id != array.array_id) array.conflicting_ids.push_back(other.array_id);
        }
    }
}

Result<std::vector<ArraySummary>> select_states(std::span<const ArraySummary> arrays, const ArraySelection& selection) {
    std::map<ArrayId, std::vector<ArraySummary>> copies_by_id;
    for (const ArraySummary& array : arrays) {
        if (!is_disposable(array, arrays)) copies_by_id[array.array_id].push_back(array);
    }
    std::vector<ArraySummary> selected;
    for (const auto& [array_id, copies] : copies_by_id) {
        Result<std::vector<ArraySummary>> result = select_state(copies, selection);
        if (!result.ok()) {
            return make_error(result.status().code(), "{}\n{}:\n{}", get_message(result.status()),
                              copies_by_id.size() > 1 ? "--array-id selects one of these arrays" : "The bucket has",
                              describe_arrays(arrays));
        }
        std::ranges::move(*result, std::back_inserter(selected));
    }
    return selected;
}

bool lists_hold(const ArraySummary& array, const std::string& name) {
    return std::ranges::any_of(array.states.valid, [&](const StoredState& state) {
        return std::ranges::any_of(state.listed_holds, [&](const auto& entry) {
            const Hold& hold = entry.second;
            return hold.state != HoldState::kReleasing && (hold.name == name || hold.get_qualified_name() == name);
        });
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
                              "hold {} of array {:016x} can restore no volume, because the bucket lacks its manifest; "
                              "the hold is pending, or its objects were lost or not copied:\n{}",
                              hold_name, array.array_id, describe_arrays(arrays));
        }
        const auto is_ambiguous = [&](const ArraySummary& other) {
            const bool is_qualified = other.selected.hold->name != hold_name;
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

Task<Status> select_earlier_point(Runtime runtime, ArraySummary& array, uint64_t time_ms) {
    SelectedState& selected = array.selected;
    if (!selected.base_state || !selected.base_state->point_id)
        co_return make_error(StatusCode::kInvalidArgument, "--before needs the restore points of release 0.6 or later");
    const Runtime bucket = runtime.replace_object_store(*array.object_store);
    const std::vector<RestorePointKey> keys = std::exchange(selected.earlier_manifests, {});
    if (selected.base_state->time_ms <= time_ms) co_return Status();
    const Result<size_t> count = co_await count_manifests_up_to(bucket, keys, time_ms);
    CO_RETURN_IF_ERROR(count.status());
    Result<StoredState> state = *selected.base_state;
    if (!keys.empty()) state = co_await read_stored_state(bucket, keys[std::max<size_t>(*count, 1) - 1]);
    CO_RETURN_IF_ERROR(state.status());
    if (*count == 0) {
        co_return make_error(
            StatusCode::kNotFound,
            "the oldest restore point of array {:016x} in the bucket of [{}] is from {}, after --before {}{}",
            array.array_id, array.bucket, format_unix_time(state->time_ms), format_unix_time(time_ms),
            array.root_copies.empty() ? "" : "; a replica keeps earlier ones, for --bucket replica");
    }
    selected.catalog_state = selected.base_state = *std::move(state);
    selected.has_later_shards = false;
    co_return Status();
}

}  // namespace

Task<Result<std::vector<ArraySummary>>> select_arrays(Runtime runtime, ArraySelection selection) {
    Result<std::vector<ArraySummary>> arrays = co_await find_arrays(runtime, selection);
    CO_RETURN_IF_ERROR(arrays.status());
    if (arrays->empty()) {
        co_return make_error(StatusCode::kNotFound, "the bucket holds no array{}",
                             selection.array_id ? fmt::format(" {:016x}", *selection.array_id) : "");
    }
    find_conflicting_arrays(*arrays);
    // Only the order of the printed lists depends on these times.
    std::ranges::sort(*arrays, {}, [](const ArraySummary& array) {
        return array.catalog.ok() ? array.catalog->creation_time_ms : 0;
    });
    Result<std::vector<ArraySummary>> selected = select_states(*arrays, selection);
    CO_RETURN_IF_ERROR(selected.status());
    if (selected->empty() && selection.timeline_id) {
        co_return make_error(
            StatusCode::kNotFound,
            "the bucket has no {} on timeline {:016x}; without --timeline, the command lists any forks:\n{}",
            selection.hold_name.empty() ? "restore point" : "hold " + selection.hold_name, *selection.timeline_id,
            describe_arrays(*arrays));
    }
    if (!selection.hold_name.empty() && !selection.timeline_id)
        CO_RETURN_IF_ERROR(check_unselected_arrays(*arrays, *selected, selection.hold_name));
    if (selected->empty()) {
        co_return make_error(StatusCode::kNotFound, "no array in the bucket has an active hold {:?}:\n{}",
                             selection.hold_name, describe_arrays(*arrays));
    }
    for (ArraySummary& array : *selected) {
        if (selection.max_time_ms)
            CO_RETURN_IF_ERROR(co_await select_earlier_point(runtime, array, *selection.max_time_ms));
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

}  // namespace vdarray

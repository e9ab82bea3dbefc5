#include "restore/bucket_discovery.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <set>

#include "io/object_listing.h"
#include "log/root_copies.h"
#include "restore/earlier_points.h"
#include "restore/replica_relevance.h"
#include "restore/state_selection.h"
#include "segment/restore_source.h"

namespace vdarray {
namespace {

constexpr Duration kBucketProbeTimeout = 10s;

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

// Bounds the wait for a bucket that a command can do without.
Task<Status> probe_bucket(Runtime bucket, std::string table, std::optional<ArrayId> array_id) {
    const std::string prefix = array_id ? get_restore_points_prefix(*array_id) : "";
    const auto list_objects = [&] { return bucket.object_store.list_objects(prefix, ""); };
    const std::optional<Result<ObjectListing>> page =
        co_await await_with_timeout(retry_request(bucket.random, list_objects), kBucketProbeTimeout);
    const Status status = page ? page->status() : absl::UnavailableError("the listing timed out");
    if (status.ok()) co_return status;
    co_return make_error(status.code(), "cannot list the bucket of [{}]: {}; {}", table, get_message(status),
                         describe_remedy(status, table));
}

// Appends to `arrays`. If access to one array is denied, it continues with the others before it fails.
Task<Status> search_bucket(Runtime bucket, std::string table, const ArraySelection& selection,
                           std::vector<ArraySummary>& arrays) {
    Result<std::vector<ArrayId>> array_ids = std::vector{selection.array_id.value_or(0)};
    if (!selection.array_id) array_ids = co_await list_array_prefixes(bucket);
    if (!array_ids.ok()) {
        co_return make_error(array_ids.status().code(),
                             "cannot search the bucket of [{}] for arrays: {}; {}, or avoid the search with --array-id",
                             table, get_message(array_ids.status()), describe_remedy(array_ids.status(), table));
    }
    Status status;
    for (const ArrayId id : *array_ids) {
        Result<std::optional<ArraySummary>> array = co_await summarize_array(bucket, id, table);
        if (array.ok()) {
            if (array->has_value()) arrays.push_back(**std::move(array));
            continue;
        }
        const bool is_denied = absl::IsPermissionDenied(array.status());
        // A drill's own credentials need not cover its source's prefix.
        if (is_denied && !selection.hold_name.empty() && std::ranges::count(arrays, id, &ArraySummary::array_id) > 0)
            continue;
        status.Update(make_error(array.status().code(), "cannot read prefix {} in the bucket of [{}]: {}; {}",
                                 get_array_prefix(id), table, get_message(array.status()),
                                 describe_remedy(array.status(), table)));
        if (!is_denied) break;
    }
    co_return status;
}

using Bucket = std::pair<std::string, ObjectStore*>;  // With the name of its table.

// In the order of preference.
std::vector<Bucket> list_buckets(const Runtime& runtime) {
    std::vector<Bucket> buckets{{"restore_source", runtime.source_object_store},
                                {"object_store", &runtime.object_store},
                                {"replica", runtime.replica_object_store}};
    std::erase_if(buckets, [](const auto& entry) { return entry.second == nullptr; });
    return buckets;
}

struct FoundArrays {
    std::vector<ArraySummary> arrays;
    Status replica_status;  // After an error, `arrays` can lack those of the replica.
};

Task<Result<FoundArrays>> find_arrays(Runtime runtime, const ArraySelection& selection) {
    auto buckets = list_buckets(runtime);
    FoundArrays found;
    std::vector<ArraySummary> replica_arrays;
    if (!selection.bucket.empty()) {
        std::erase_if(buckets, [&](const auto& entry) { return entry.first != selection.bucket; });
    } else if (runtime.replica_object_store != nullptr) {
        // It is read first, so that it is never found ahead of the first bucket of a running array.
        buckets.pop_back();
        const Runtime replica = runtime.replace_object_store(*runtime.replica_object_store);
        found.replica_status = co_await probe_bucket(replica, "replica", selection.array_id);
        if (found.replica_status.ok())
            found.replica_status = co_await search_bucket(replica, "replica", selection, replica_arrays);
    }
    if (buckets.empty()) {
        co_return make_error(StatusCode::kInvalidArgument, "--bucket {0} needs a [{0}] table in the configuration file",
                             selection.bucket);
    }
    for (const auto& [table, object_store] : buckets) {
        const Runtime bucket = runtime.replace_object_store(*object_store);
        CO_RETURN_IF_ERROR(co_await search_bucket(bucket, table, selection, found.arrays));
    }
    if (found.arrays.empty()) CO_RETURN_IF_ERROR(found.replica_status);
    std::ranges::move(replica_arrays, std::back_inserter(found.arrays));
    co_return found;
}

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
            if (other.array_id != array.array_id) array.conflicting_catalogs.push_back(*other.catalog);
        }
    }
}

bool has_one_array(std::span<const ArraySummary> arrays) {
    return std::ranges::count(arrays, arrays.front().array_id, &ArraySummary::array_id) == std::ssize(arrays);
}

Status append_array_list(const Status& error, std::span<const ArraySummary> arrays) {
    return make_error(error.code(), "{}\n{}:\n{}", get_message(error),
                      has_one_array(arrays) ? "The bucket has" : "--array-id selects one of these arrays",
                      describe_arrays(arrays));
}

Result<std::vector<ArraySummary>> select_states(std::span<const ArraySummary> arrays, const ArraySelection& selection) {
    std::map<ArrayId, std::vector<ArraySummary>> copies_by_id;
    for (const ArraySummary& array : arrays) {
        if (!is_disposable(array, arrays)) copies_by_id[array.array_id].push_back(array);
    }
    std::vector<ArraySummary> selected;
    for (const auto& [array_id, copies] : copies_by_id) {
        Result<std::vector<ArraySummary>> result = select_state(copies, selection);
        if (!result.ok()) return append_array_list(result.status(), arrays);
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
                   (is_listed || (array.has_served && !array.is_drill() && !are_related_by_restore(array, other)));
        };
        if (std::ranges::none_of(selected, is_ambiguous)) continue;
        return make_error(StatusCode::kInvalidArgument,
                          "the bucket holds several arrays, and lacks hold {} of array {:016x}; choose an array with "
                          "--array-id, or give the hold's qualified name:\n{}",
                          hold_name, array.array_id, describe_arrays(arrays));
    }
    return {};
}

Task<Result<std::vector<ArraySummary>>> select_earlier_points(Runtime runtime, std::span<const ArraySummary> arrays,
                                                              std::span<const ArraySummary> selected,
                                                              uint64_t time_ms) {
    std::map<ArrayId, std::vector<ArraySummary>> copies_by_id;
    for (const ArraySummary& copy : selected) copies_by_id[copy.array_id].push_back(copy);
    std::vector<ArraySummary> earlier;
    for (auto& [array_id, copies] : copies_by_id) {
        Result<std::vector<ArraySummary>> result = co_await select_earlier_point(runtime, std::move(copies), time_ms);
        if (!result.ok()) co_return append_array_list(result.status(), arrays);
        std::ranges::move(*result, std::back_inserter(earlier));
    }
    co_return earlier;
}

}  // namespace

Task<Result<std::vector<ArraySummary>>> select_arrays(Runtime runtime, ArraySelection selection) {
    Result<FoundArrays> found = co_await find_arrays(runtime, selection);
    CO_RETURN_IF_ERROR(found.status());
    std::vector<ArraySummary>& arrays = found->arrays;
    if (arrays.empty()) {
        co_return make_error(StatusCode::kNotFound, "the bucket holds no array{}",
                             selection.array_id ? fmt::format(" {:016x}", *selection.array_id) : "");
    }
    find_conflicting_arrays(arrays);
    remove_irrelevant_replica_copies(arrays, selection);
    // Only the order of the printed lists depends on these times.
    std::ranges::sort(arrays, {}, [buckets = list_buckets(runtime)](const ArraySummary& array) {
        return std::pair(array.catalog.ok() ? array.catalog->creation_time_ms : 0,
                         std::ranges::find(buckets, Bucket(array.bucket, array.object_store)) - buckets.begin());
    });
    Result<std::vector<ArraySummary>> selected = select_states(arrays, selection);
    CO_RETURN_IF_ERROR(selected.status());
    if (selected->empty() && selection.timeline_id) {
        co_return make_error(
            StatusCode::kNotFound,
            "the bucket has no {} on timeline {:016x}; without --timeline, the command lists any forks:\n{}",
            selection.hold_name.empty() ? "restore point" : "hold " + selection.hold_name, *selection.timeline_id,
            describe_arrays(arrays));
    }
    if (!selection.hold_name.empty() && !selection.timeline_id)
        CO_RETURN_IF_ERROR(check_unselected_arrays(arrays, *selected, selection.hold_name));
    if (selected->empty()) {
        co_return make_error(StatusCode::kNotFound, "no array in the bucket has an active hold {:?}:\n{}",
                             selection.hold_name, describe_arrays(arrays));
    }
    if (const Status& status = found->replica_status; !status.ok()) {
        if (is_replica_needed(arrays, *selected, selection)) {
            co_return make_error(status.code(), "{}. It can have a later restore point; --bucket {} ignores it",
                                 get_message(status), selected->front().bucket);
        }
        spdlog::warn("continuing without the replica: {}", get_message(status));
    }
    if (selection.max_time_ms) {
        selected = co_await select_earlier_points(runtime, arrays, *selected, *selection.max_time_ms);
        CO_RETURN_IF_ERROR(selected.status());
    }
    if (selection.array_id || !std::ranges::all_of(*selected, &ArraySummary::is_drill)) co_return selected;
    co_return make_error(StatusCode::kInvalidArgument, "only a drill was found; to use it, add --array-id:\n{}",
                         describe_arrays(arrays));
}

Task<Result<std::vector<ArraySummary>>> select_one_array(Runtime runtime, ArraySelection selection) {
    Result<std::vector<ArraySummary>> copies = co_await select_arrays(runtime, std::move(selection));
    CO_RETURN_IF_ERROR(copies.status());
    if (!has_one_array(*copies)) {
        co_return make_error(StatusCode::kInvalidArgument,
                             "the bucket holds several arrays; choose one with --array-id:\n{}",
                             describe_arrays(*copies));
    }
    std::iter_swap(copies->begin(), std::ranges::max_element(*copies, {}, &ArraySummary::has_selected_state));
    co_return copies;
}

Task<ArraySummary> search_conflicting_arrays(Runtime runtime, ArraySummary array) {
    std::vector<ArraySummary> arrays{std::move(array)};
    for (const auto& [table, object_store] : list_buckets(runtime)) {
        const Runtime bucket = runtime.replace_object_store(*object_store);
        std::vector<ArrayId> array_ids{arrays.front().array_id};
        const Status status = co_await probe_bucket(bucket, table, std::nullopt);
        if (absl::IsUnavailable(status)) {
            spdlog::warn("hosts, tokens and keys can be older than those in another bucket: {}", get_message(status));
            continue;
        }
        if (status.ok()) array_ids = (co_await list_array_prefixes(bucket)).value_or(array_ids);
        for (const ArrayId id : array_ids) {
            if (id == arrays.front().array_id && object_store == arrays.front().object_store) continue;
            if (auto other = (co_await summarize_array(bucket, id, table)).value_or(std::nullopt))
                arrays.push_back(*std::move(other));
        }
    }
    arrays.front().conflicting_catalogs.clear();
    find_conflicting_arrays(arrays);
    add_later_catalogs(arrays.front(), arrays);
    co_return std::move(arrays.front());
}

}  // namespace vdarray

#include "restore/stored_state.h"

#include <ranges>

#include "log/restore_point_manifests.h"
#include "log/root_copies.h"

namespace vdarray {
namespace {

constexpr int kMaxListingCount = 20;

Result<StoredState> make_state(Root catalog_root, HoldId hold_id, uint64_t time_ms) {
    Result<Catalog> catalog = decode_catalog(catalog_root.checkpoint.state);
    RETURN_IF_ERROR(catalog.status());
    return StoredState{std::move(catalog_root), std::move(catalog->holds), hold_id, time_ms};
}

Task<Result<StoredState>> read_stored_state(Runtime runtime, RootCopyKey key) {
    const Result<Root> root = co_await read_root_copy(runtime, key);
    CO_RETURN_IF_ERROR(root.status());
    co_return make_state(*root, key.hold_id, root->checkpoint.restore_point_ms);
}

Task<Result<std::vector<RootCopyKey>>> list_catalog_copies(Runtime runtime, std::string prefix) {
    Result<std::vector<RootCopyKey>> keys = co_await list_root_copies(runtime, std::move(prefix));
    if (keys.ok()) std::erase_if(*keys, [](const RootCopyKey& key) { return key.shard != kCatalogShard; });
    co_return keys;
}

// Returns true if `later` supersedes the object of `key`.
bool try_to_skip_object(const RootCopyKey& key, const StoredState& later) {
    return key.hold_id == later.hold_id && key.epoch == later.catalog_root.epoch;
}

bool try_to_skip_object(const RestorePointKey& key, StoredState& later) {
    if (key.hold_id != later.hold_id || key.timeline_id != later.get_timeline_id()) return false;
    later.earlier_keys.push_back(key);  // The later manifest can lack data.
    return true;
}

CorruptObject make_corrupt_object(const RootCopyKey& key) {
    return {format_root_copy_key(key), key.epoch, key.revision};
}

CorruptObject make_corrupt_object(const RestorePointKey& key) {
    return {format_restore_point_key(key), key.id.view, key.id.number, key.timeline_id};
}

// A running array replaces its objects, and only a listing confirms that one is absent.
template <auto list_keys>
Task<Status> add_states(Runtime runtime, std::string prefix, StoredStates& states) {
    const size_t valid_count = states.valid.size();
    const size_t corrupt_count = states.corrupt.size();
    for (int listing_count = 0; listing_count < kMaxListingCount; ++listing_count) {
        states.valid.resize(valid_count);
        states.corrupt.resize(corrupt_count);
        const auto keys = co_await list_keys(runtime, prefix);
        CO_RETURN_IF_ERROR(keys.status());
        bool is_listing_current = true;
        for (const auto& key : std::views::reverse(*keys)) {
            if (states.valid.size() > valid_count && try_to_skip_object(key, states.valid.back())) continue;
            Result<StoredState> state = co_await read_stored_state(runtime, key);
            if (absl::IsNotFound(state.status())) {
                is_listing_current = false;
            } else if (absl::IsDataLoss(state.status())) {
                states.corrupt.push_back(make_corrupt_object(key));
            } else {
                CO_RETURN_IF_ERROR(state.status());
                states.valid.push_back(*std::move(state));
            }
        }
        if (is_listing_current) co_return Status();
    }
    co_return make_error(StatusCode::kUnavailable, "objects that the bucket lists under {} are not found", prefix);
}

}  // namespace

const Hold* StoredState::find_own_hold() const {
    const auto entry = listed_holds.find(hold_id);
    return entry == listed_holds.end() ? nullptr : &entry->second;
}

bool StoredState::lists_hold(const Hold& hold) const {
    return std::ranges::count(std::views::values(listed_holds), hold.get_qualified_name(), &Hold::get_qualified_name) >
           0;
}

Task<Result<StoredState>> read_stored_state(Runtime runtime, RestorePointKey key) {
    Result<RestorePointManifest> manifest = co_await read_restore_point_manifest(runtime, key);
    CO_RETURN_IF_ERROR(manifest.status());
    Result<StoredState> state = make_state(std::move(manifest->catalog_root), key.hold_id, manifest->time_ms);
    CO_RETURN_IF_ERROR(state.status());
    state->point_id = key.id;
    state->shard_roots = std::move(manifest->shard_roots);
    co_return state;
}

Task<Result<StoredStates>> read_stored_states(Runtime runtime, ArrayId array_id) {
    StoredStates states;
    const std::string holds_prefix = get_holds_prefix(array_id);
    for (const std::string& prefix : {get_shard_roots_prefix(array_id, kNoHold, kCatalogShard), holds_prefix})
        CO_RETURN_IF_ERROR(co_await add_states<list_catalog_copies>(runtime, prefix, states));
    for (const std::string& prefix : {holds_prefix, get_restore_points_prefix(array_id)})
        CO_RETURN_IF_ERROR(co_await add_states<list_restore_point_manifests>(runtime, prefix, states));
    co_return states;
}

}  // namespace vdarray

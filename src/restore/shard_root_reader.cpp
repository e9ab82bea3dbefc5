#include "restore/shard_root_reader.h"

#include <ranges>

#include "log/root_copies.h"

namespace vdarray {
namespace {

// Returns the copy with the highest key among those of an accepted view.
Task<Result<Root>> read_accepted_copy(Runtime bucket, RootCopyKey location, std::function<bool(Epoch)> accepts_view) {
    Result<Root> root = co_await read_newest_root_copy(bucket, location.array_id, location.hold_id, location.shard);
    if (!root.ok() || accepts_view(root->view)) co_return root;
    const std::string prefix = get_shard_roots_prefix(location.array_id, location.hold_id, location.shard);
    const Result<std::vector<RootCopyKey>> keys = co_await list_root_copies(bucket, prefix);
    CO_RETURN_IF_ERROR(keys.status());
    for (const RootCopyKey& key : std::views::reverse(*keys)) {
        root = co_await read_root_copy(bucket, key);
        if (absl::IsNotFound(root.status()) || absl::IsDataLoss(root.status())) break;
        if (!root.ok() || accepts_view(root->view)) co_return root;
    }
    co_return make_error(StatusCode::kNotFound, "no root under {} belongs to the selected timeline", prefix);
}

// Before format version 4, forks gave their holds the same ids, so one prefix can have the roots of several.
Task<Result<Root>> read_held_root(Runtime bucket, const StoredState& state, ShardId shard) {
    const RootCopyKey location{state.catalog_root.array_id, state.hold_id, shard};
    const Epoch catalog_view = state.catalog_root.epoch;
    Result<Root> root = co_await read_accepted_copy(bucket, location, [=](Epoch view) { return view == catalog_view; });
    if (!absl::IsNotFound(root.status())) co_return root;
    const auto keys = co_await list_root_copies(bucket, get_roots_prefix(location.array_id, state.hold_id));
    CO_RETURN_IF_ERROR(keys.status());
    root = co_await read_newest_root_copy(bucket, location.array_id, state.hold_id, shard);
    // A shard keeps its view while its owner survives.
    const bool is_unique = std::ranges::count(*keys, shard, &RootCopyKey::shard) == 1;
    if (!root.ok() || (is_unique && root->view < catalog_view)) co_return root;
    co_return make_error(StatusCode::kFailedPrecondition,
                         "a root under {} can belong to a hold that a fork of the array's VMs made under the same id; "
                         "select another hold with --hold NAME@TIME, or move the fork's root out of the bucket. "
                         "Without a fork, keep only the highest key",
                         get_shard_roots_prefix(location.array_id, state.hold_id, shard));
}

Task<Result<Root>> read_base_root(Runtime bucket, const std::optional<StoredState>& state, ShardId shard) {
    if (state && !state->point_id) co_return co_await read_held_root(bucket, *state, shard);
    if (state && shard < state->shard_roots.size()) co_return state->shard_roots[shard];
    co_return make_error(StatusCode::kNotFound, "no manifest has a root of shard {}", shard);
}

// Only the key of a corrupt root shows its version.
Task<Result<bool>> has_later_held_root(Runtime bucket, HoldId hold_id, const Root& root) {
    const auto keys = co_await list_root_copies(bucket, get_shard_roots_prefix(root.array_id, hold_id, root.shard));
    CO_RETURN_IF_ERROR(keys.status());
    co_return !keys->empty() && std::tuple(keys->back().epoch, keys->back().revision) > root.get_version();
}

}  // namespace

Task<Result<SelectedRoot>> read_selected_root(Runtime bucket, const SelectedState& selected, ShardId shard) {
    const Result<Root> base = co_await read_base_root(bucket, selected.base_state, shard);
    bool is_root_copy_absent = false;
    if (selected.accepts_view) {
        const RootCopyKey location{selected.catalog_state->catalog_root.array_id, kNoHold, shard};
        // A shard's views ascend, so a higher key of an earlier view is from a fork.
        const Epoch catalog_view = selected.catalog_state->catalog_root.epoch;
        Result<Root> copy = co_await read_accepted_copy(
            bucket, location, [&](Epoch view) { return view >= catalog_view && selected.accepts_view(view); });
        if (absl::IsNotFound(copy.status()))
            copy = co_await read_accepted_copy(bucket, location, selected.accepts_view);
        is_root_copy_absent = absl::IsNotFound(copy.status());
        if (!is_root_copy_absent) {
            CO_RETURN_IF_ERROR(copy.status());
            Result<bool> is_base_later = base.ok() && base->get_version() > copy->get_version();
            if (absl::IsDataLoss(base.status()))
                is_base_later = co_await has_later_held_root(bucket, selected.base_state->hold_id, *copy);
            else if (!absl::IsNotFound(base.status()))
                CO_RETURN_IF_ERROR(base.status());
            CO_RETURN_IF_ERROR(is_base_later.status());
            if (!*is_base_later) co_return SelectedRoot{*copy};
        }
    }
    CO_RETURN_IF_ERROR(base.status());
    co_return SelectedRoot{*base, is_root_copy_absent};
}

}  // namespace vdarray

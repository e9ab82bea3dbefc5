#include "restore/earlier_points.h"

#include <fmt/format.h>

#include "common/unix_time.h"
#include "replica/retention.h"

namespace vdarray {
namespace {

// Other buckets have earlier manifests too, of holds or not yet deleted, but lack those in between.
Status make_no_replica_error(const ArraySummary& copy, uint64_t time_ms) {
    return make_error(StatusCode::kNotFound,
                      "the restore point of array {:016x} in the bucket of [{}] is from {}, after --before {}; only a "
                      "replica keeps earlier ones, so name it in [replica] and omit --bucket, or select a hold with "
                      "--hold NAME@TIME",
                      copy.array_id, copy.bucket, format_unix_time(copy.selected.base_state->time_ms),
                      format_unix_time(time_ms));
}

Task<Status> select_point_in_copy(Runtime bucket, ArraySummary& copy, uint64_t time_ms) {
    SelectedState& selected = copy.selected;
    if (!selected.base_state || !selected.base_state->point_id)
        co_return make_error(StatusCode::kInvalidArgument, "--before needs the restore points of release 0.6 or later");
    std::vector<RestorePointKey> keys = std::exchange(selected.earlier_manifests, {});
    if (selected.base_state->time_ms <= time_ms) co_return Status();
    if (!copy.is_replica()) co_return make_no_replica_error(copy, time_ms);
    std::erase_if(keys, [](const RestorePointKey& key) { return key.hold_id != kNoHold; });
    const Result<size_t> count = co_await count_manifests_up_to(bucket, keys, time_ms);
    CO_RETURN_IF_ERROR(count.status());
    Result<StoredState> state = *selected.base_state;
    if (!keys.empty()) state = co_await read_stored_state(bucket, keys[std::max<size_t>(*count, 1) - 1]);
    CO_RETURN_IF_ERROR(state.status());
    if (*count == 0) {
        co_return make_error(
            StatusCode::kNotFound,
            "the oldest restore point of array {:016x} in the bucket of [{}] is from {}, after --before {}",
            copy.array_id, copy.bucket, format_unix_time(state->time_ms), format_unix_time(time_ms));
    }
    // If the next manifest is corrupt, its instant can also be up to `time_ms`.
    selected.corrupt_keys.clear();
    const RestorePointId next_id = *count < keys.size() ? keys[*count].id : *selected.base_state->point_id;
    for (const CorruptObject& object : copy.states.corrupt) {
        const RestorePointId id{object.view, object.number};
        if (object.timeline_id && id > *state->point_id && id < next_id) selected.corrupt_keys.push_back(object.key);
    }
    if (*count < keys.size()) {
        const Status status = (co_await read_stored_state(bucket, keys[*count])).status();
        if (!absl::IsDataLoss(status) && !absl::IsNotFound(status)) CO_RETURN_IF_ERROR(status);
        if (absl::IsDataLoss(status)) selected.corrupt_keys.push_back(format_restore_point_key(keys[*count]));
    }
    selected.catalog_state = selected.base_state = *std::move(state);
    selected.has_later_shards = false;
    co_return Status();
}

RestorePointId get_selected_id(const ArraySummary& copy) { return *copy.selected.base_state->point_id; }

}  // namespace

Task<Result<std::vector<ArraySummary>>> select_earlier_point(Runtime runtime, std::vector<ArraySummary> copies,
                                                             uint64_t time_ms) {
    std::vector<ArraySummary> selected;
    Status error;
    for (ArraySummary& copy : copies) {
        const Status status =
            co_await select_point_in_copy(runtime.replace_object_store(*copy.object_store), copy, time_ms);
        if (!absl::IsNotFound(status)) CO_RETURN_IF_ERROR(status);
        if (status.ok()) {
            selected.push_back(std::move(copy));
        } else if (error.ok() || copy.is_replica()) {
            error = status;
        }
    }
    if (selected.empty()) co_return error;
    const RestorePointId newest_id = get_selected_id(*std::ranges::max_element(selected, {}, get_selected_id));
    std::erase_if(selected, [&](const ArraySummary& copy) { return get_selected_id(copy) != newest_id; });
    co_return selected;
}

}  // namespace vdarray

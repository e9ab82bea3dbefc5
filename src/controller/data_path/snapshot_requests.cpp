#include "controller/data_path/snapshot_requests.h"

#include <algorithm>

#include "format/retained_datasets.h"
#include "io/async.h"

namespace vdarray {
namespace {

constexpr Duration kReplyTimeout = 2s;
constexpr Duration kAllocationTimeout = 10s;  // Allows for a takeover.
constexpr Duration kPreparationRetryDelay = 5ms;

Future<IoResult> submit_request(VolumeService& service, IoRequest request) {
    const Promise<IoResult> promise;
    service.submit(std::move(request), [promise](IoResult result) { promise.set_value(std::move(result)); });
    return promise.get_future();
}

// Returns the first shard that refuses `operation` or does not answer by `deadline`.
Task<std::optional<ShardId>> run_barrier_step(VolumeService& service, const SnapshotBarrier& barrier,
                                              IoOperation operation, Instant deadline) {
    const Executor& executor = co_await GetExecutor{};
    const auto pause_timeout_ms = static_cast<uint8_t>(std::clamp<int64_t>(barrier.pause_timeout / 1ms, 1, UINT8_MAX));
    std::vector<Future<IoResult>> results;
    results.reserve(barrier.shards.size());
    for (const ShardId shard : barrier.shards) {
        results.push_back(submit_request(service, {.operation = operation,
                                                   .shard = shard,
                                                   .dataset = {.generation = barrier.generation},
                                                   .pause_timeout_ms = pause_timeout_ms}));
    }
    for (size_t index = 0; index < results.size(); ++index) {
        const auto result = co_await await_with_timeout(std::move(results[index]), deadline - executor.get_time());
        if (!result || result->status != IoStatus::kOk) co_return barrier.shards[index];
    }
    co_return std::nullopt;
}

}  // namespace

Task<Status> run_snapshot_barrier(VolumeService& service, SnapshotBarrier barrier) {
    const Executor& executor = co_await GetExecutor{};
    Instant deadline = executor.get_time() + kReplyTimeout;
    while (const auto shard = co_await run_barrier_step(service, barrier, IoOperation::kPrepareMarker, deadline)) {
        if (executor.get_time() + kPreparationRetryDelay >= deadline) {
            co_return make_error(StatusCode::kUnavailable, "shard {} does not accept writes", *shard);
        }
        co_await sleep_for(kPreparationRetryDelay);
    }
    deadline = executor.get_time() + kReplyTimeout;
    const auto unordered_shard = co_await run_barrier_step(service, barrier, IoOperation::kOrderMarker, deadline);
    const auto failed_shard = co_await run_barrier_step(service, barrier, IoOperation::kReleaseMarker, deadline);
    if (unordered_shard) {
        co_return make_error(StatusCode::kUnavailable, "shard {} did not order its marker", *unordered_shard);
    }
    if (!failed_shard) co_return Status();
    co_return make_error(StatusCode::kUnavailable, "shard {} changed owner, or held its writes for the limit of {} ms",
                         *failed_shard, barrier.pause_timeout / 1ms);
}

Task<Result<std::vector<SnapshotUsage>>> fetch_snapshot_usage(VolumeService& service, ShardId shard) {
    const std::optional<IoResult> result = co_await await_with_timeout(
        submit_request(service, {.operation = IoOperation::kGetSnapshotUsage, .shard = shard}), kReplyTimeout);
    if (!result) co_return make_error(StatusCode::kUnavailable, "shard {} does not answer", shard);
    co_return decode<std::vector<SnapshotUsage>>(result->data);
}

Task<Result<std::vector<VolumeDataset>>> fetch_damaged_snapshots(VolumeService& service, ShardId shard,
                                                                 uint64_t catalog_version) {
    const IoRequest request{
        .operation = IoOperation::kListDamagedSnapshots, .shard = shard, .catalog_version = catalog_version};
    const std::optional<IoResult> result =
        co_await await_with_timeout(submit_request(service, request), kAllocationTimeout);
    if (!result || result->status != IoStatus::kOk) {
        co_return make_error(
            StatusCode::kUnavailable,
            "shard {} does not answer, so its snapshots cannot be checked for damage; see `vdarray status`", shard);
    }
    const Result<PackedDatasets> snapshots = decode<PackedDatasets>(result->data);
    CO_RETURN_IF_ERROR(snapshots.status());
    co_return snapshots->unpack_datasets();
}

Task<Result<bool>> check_volume_is_blank(VolumeService& service, Volume volume, uint64_t catalog_version,
                                         uint64_t offset) {
    while (offset < volume.size_bytes) {
        // The block map does not show which sectors of a block were written.
        const bool is_aligned = offset % kBlockSize == 0;
        const uint64_t end = is_aligned ? volume.size_bytes : std::min(volume.size_bytes, round_up(offset, kBlockSize));
        const IoRequest request{.operation = is_aligned ? IoOperation::kGetAllocation : IoOperation::kRead,
                                .shard = volume.shard,
                                .volume = volume.id,
                                .offset = offset,
                                .length = end - offset,
                                .dataset = volume.get_dataset(),
                                .catalog_version = catalog_version};
        const std::optional<IoResult> result =
            co_await await_with_timeout(submit_request(service, request), kAllocationTimeout);
        if (result && result->status == IoStatus::kDataLoss) co_return false;
        if (!result || result->status != IoStatus::kOk) {
            co_return make_error(StatusCode::kUnavailable,
                                 "the block map of volume {} cannot be read at offset {}; see `vdarray status`",
                                 volume.name, offset);
        }
        if (std::ranges::any_of(result->data, [](uint8_t byte) { return byte != 0; })) co_return false;
        if (!is_aligned) offset = end;
        for (const AllocationExtent& extent : result->extents) {
            if (extent.is_allocated) co_return false;
            offset += extent.length;
        }
    }
    co_return true;
}

}  // namespace vdarray

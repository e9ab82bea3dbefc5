#include "log/stale_log_check.h"

#include "common/checksum.h"
#include "io/retry.h"
#include "log/root_copies.h"

namespace vdarray {
namespace {

constexpr Duration kBucketTimeout = 3s;
constexpr Duration kQueryTimeout = 1s;

// Otherwise, a successor can have uploaded a copy.
Task<bool> is_epoch_current(DriveGroup& drives, const Root& root) {
    size_t member_count = 0;
    const Promise<> quorum;
    TaskScope queries(co_await GetExecutor{});
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (!has_slot(drives.get_live_members(root.members), slot)) continue;
        queries.spawn(forward_result(drives.call(slot, QueryShard{root.shard}), [&](const auto& response) {
            member_count += response.ok() && response->body.promise.epoch == root.epoch;
            if (member_count == kWriteQuorum) quorum.set_value();
        }));
    }
    co_return (co_await await_with_timeout(quorum.get_future(), kQueryTimeout)).has_value();
}

bool has_same_data(const Checkpoint& checkpoint, const UnconfirmedRestart& restart) {
    return checkpoint.flushed_sequence == restart.flushed_sequence &&
           compute_crc32c(checkpoint.state) == restart.state_checksum;
}

}  // namespace

void record_restart(Root& root, uint64_t unix_time_ms) {
    if (!root.unconfirmed_restart) {
        root.unconfirmed_restart = {root.epoch, root.revision, root.checkpoint.flushed_sequence,
                                    compute_crc32c(root.checkpoint.state)};
    }
    root.unconfirmed_restart->unix_time_ms = unix_time_ms;
}

Duration get_remaining_restart_timeout(const Executor& executor, const Root& root, Duration timeout) {
    if (!root.unconfirmed_restart) return 0s;
    const uint64_t now_ms = executor.get_unix_time_ms();
    const std::chrono::milliseconds elapsed(now_ms - std::min(now_ms, root.unconfirmed_restart->unix_time_ms));
    return timeout - std::min<Duration>(timeout, elapsed);
}

Task<Result<Epoch>> check_restarted_logs(Runtime runtime, DriveGroup& drives, Root root) {
    const UnconfirmedRestart& restart = *root.unconfirmed_restart;
    const std::string prefix = get_shard_roots_prefix(root.array_id, kNoHold, root.shard);
    for (Backoff backoff(runtime.random, 20ms, 1s);; co_await backoff.wait()) {
        const Result<std::vector<RootCopyKey>> keys = co_await list_root_copies(runtime, prefix);
        if (!keys.ok()) continue;
        if (keys->empty()) co_return Epoch();
        const RootCopyKey& newest = keys->back();
        if (std::tie(newest.epoch, newest.revision) <= std::tie(restart.epoch, restart.revision))
            co_return newest.epoch;
        // Old devices copy the roots of unchanged shards before another shard stops them. The current ones must still
        // start.
        const Result<Root> copy = co_await read_root_copy(runtime, newest);
        if (copy.ok() && has_same_data(copy->checkpoint, restart)) co_return newest.epoch;
        if (!copy.ok() && !absl::IsDataLoss(copy.status())) continue;
        if (!co_await is_epoch_current(drives, root)) continue;
        co_return make_error(StatusCode::kDataLoss,
                             "the bucket holds newer data than the log devices, which lack the root in {}",
                             format_root_copy_key(newest));
    }
}

Task<Status> check_restarted_logs_with_timeout(Runtime runtime, DriveGroup& drives, Root root) {
    const Duration timeout = get_remaining_restart_timeout(runtime.executor, root, kBucketTimeout);
    if (timeout == 0s) co_return Status();
    const auto result = co_await await_with_timeout(check_restarted_logs(runtime, drives, root), timeout);
    co_return result ? result->status() : Status();
}

}  // namespace vdarray

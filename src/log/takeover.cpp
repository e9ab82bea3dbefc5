#include "log/takeover.h"

#include "log/takeover_attempt.h"

namespace vdarray {

Task<RestartVerdict> Takeover::request_verdict(RestartQuery query) {
    if (!check_restart_) co_return RestartVerdict{absl::UnavailableError("the drive group has restarted")};
    const RestartVerdict verdict = co_await check_restart_(query);
    unaccepted_restart_.reset();
    if (verdict.status.ok()) co_return verdict;
    unaccepted_restart_ = query;
    outage_ = verdict.outage;
    co_return verdict;
}

Task<Result<RecoveredShard>> Takeover::try_to_acquire(DriveGroup& drives, ArrayId array_id, std::optional<Epoch> view) {
    if (std::exchange(last_view_, view) != view) unaccepted_restart_.reset();
    // Another fence of the same drives would only write another promise.
    if (unaccepted_restart_ && unaccepted_restart_->drives == make_restart_query(drives, array_id, shard_).drives) {
        const RestartVerdict verdict = co_await request_verdict(*unaccepted_restart_);
        CO_RETURN_IF_ERROR(verdict.status);
    }
    const Epoch epoch = Epoch::make(++highest_counter_, controller_.index, controller_.boot_id);
    Attempt attempt(co_await GetExecutor{}, *this, drives, array_id, {shard_, epoch, view.value_or(epoch)});
    co_return co_await attempt.run();
}

std::optional<Takeover::Failure> Takeover::find_repeated_failure() const {
    const auto attempt = running_attempt_.lock();
    return attempt ? (*attempt)->find_repeated_failure() : std::nullopt;
}

void Takeover::force_attempts(const ForcedTakeover& command) {
    if (std::exchange(force_, command).deadline == command.deadline) return;
    has_no_room_for_replacements_ = false;  // A flush of other shards can have freed space.
    is_record_loss_accepted_ = has_reported_record_loss_;
    last_commit_ = {};  // Another worker or controller may drop that record.
}

void Takeover::record_promise(const ShardPromise& promise) {
    // The other controller may have accepted the drives, after which a takeover needs no verdict.
    if (promise.epoch.get_counter() > highest_counter_) {
        unaccepted_restart_.reset();
        has_reported_record_loss_ = false;
    }
    highest_counter_ = std::max(highest_counter_, promise.epoch.get_counter());
    highest_view_ = std::max(highest_view_, promise.view);
}

}  // namespace vdarray

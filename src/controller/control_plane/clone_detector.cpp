#include "controller/control_plane/clone_detector.h"

#include "common/mutation.h"
#include "segment/bucket_guard.h"

namespace vdarray {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kRetryDelay = 250ms;
constexpr Duration kDriveReplyTimeout = 250ms;
// Each running controller renews its token 2 s after the previous renewal has completed.
constexpr Duration kTokenWatchTime = 3s;
// Serial numbers count milliseconds. The drives can have missed a last token that is not BucketToken::is_recorded.
constexpr uint64_t kMaxSerialNumberLead = kTokenWatchTime / 1ms;
// An array that serves changes its catalog within this time, and RestartVerifier then refuses its clone.
constexpr Duration kCatalogChangeTimeout = 35s;

// Tokens without a catalog change are from nodes that cannot serve. The comparison needs every drive of `group`.
Task<> wait_for_catalog_comparison(DriveGroup& group) {
    while (group.get_responding_slots() != kAllSlots) co_await group.get_changed().wait();
    co_await sleep_for(kCatalogChangeTimeout);
}

}  // namespace

CloneDetector::CloneDetector(const Runtime& runtime, DriveWatcher& drives)
    : runtime_(runtime), drives_(drives), tasks_(runtime.executor) {
    runtime_.source_object_store = nullptr;
    tasks_.spawn(run_detection());
}

Task<> CloneDetector::run_detection() {
    // These mutations need a clone that is accepted.
    if (is_rule_enabled(Rule::kReportForeignRootCopy) && is_rule_enabled(Rule::kAdvanceIdleCatalog) &&
        is_rule_enabled(Rule::kRestoreUnderNewId))
        co_await await_either(await_either(wait_for_earlier_detection(), wait_for_unchanged_tokens()),
                              wait_for_catalog_comparison(drives_.get_catalog_drive_group()));
    other_activity_ = ArrayActivity::kStopped;
    drives_.announce_token_writes();
}

Task<bool> CloneDetector::record_token(ArrayId array_id, ControllerIndex controller, uint64_t serial_number) {
    ExchangeLogProgress request{.array_id = array_id, .must_be_durable = true};
    request.token_serial_numbers[controller] = serial_number;
    const Promise<> quorum;
    // A drive of another array, or a blank one, stores nothing.
    const auto count_reply = [=, stored_count = std::make_shared<size_t>(0)](const auto& response) {
        if (response.ok() && response->body.token_serial_numbers[controller] >= serial_number &&
            ++*stored_count == kWriteQuorum)
            quorum.set_value();
    };
    token_records_.cancel_all();
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot)
        token_records_.spawn(forward_result(drives_.get_catalog_drive_group().call(slot, request), count_reply));
    co_return (co_await await_with_timeout(quorum.get_future(), kDriveReplyTimeout)).has_value();
}

// A duplicate of a controller records its tokens on this array's drives, and any two write quorums share a drive.
Task<bool> CloneDetector::is_foreign_token(ArrayId array_id, ControllerIndex controller, BucketToken token) {
    if (!token.is_recorded) co_return false;
    const RecordedTokens recorded = co_await read_recorded_tokens(array_id);
    co_return recorded.drive_count >= kWriteQuorum&& token.serial_number > recorded.serial_numbers[controller];
}

bool CloneDetector::has_copied_catalog() const {
    size_t copy_count = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot)
        copy_count += drives_.get_catalog_drive_group().get_report(slot).has_copied_catalog;
    return copy_count > kDriveGroupSize - kFenceQuorum;
}

Task<CloneDetector::RecordedTokens> CloneDetector::read_recorded_tokens(ArrayId array_id) {
    RecordedTokens recorded;
    const auto add_reply = [&](const auto& response) {
        if (!response.ok()) return;
        ++recorded.drive_count;
        std::ranges::transform(recorded.serial_numbers, response->body.token_serial_numbers,
                               recorded.serial_numbers.begin(), std::ranges::max);
    };
    std::vector<Task<>> calls;
    calls.reserve(kDriveGroupSize);
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot)
        calls.push_back(
            forward_result(drives_.get_catalog_drive_group().call(slot, ExchangeLogProgress{array_id}), add_reply));
    co_await await_with_timeout(await_all(std::move(calls)), kDriveReplyTimeout);
    co_return recorded;
}

Task<Result<bool>> CloneDetector::has_bucket_later_token(ArrayId array_id) {
    const TokenSerialNumbers recorded_numbers = (co_await read_recorded_tokens(array_id)).serial_numbers;
    for (ControllerIndex controller = 0; controller < kControllerCount; ++controller) {
        const auto token = co_await read_bucket_token(runtime_, {array_id, controller});
        CO_RETURN_IF_ERROR(token.status());
        const BucketToken value = token->value_or(BucketToken());
        if (value.serial_number > recorded_numbers[controller] + (value.is_recorded ? 0 : kMaxSerialNumberLead))
            co_return true;
    }
    co_return false;
}

Task<> CloneDetector::wait_for_unchanged_tokens() {
    while (true) {
        while (!drives_.get_last_survey().has_array_quorum) co_await sleep_for(kPollInterval);
        const ArrayId array_id = drives_.get_last_survey().array_id;
        const Result<bool> has_later_token = co_await has_bucket_later_token(array_id);
        if (!has_later_token.ok()) {
            co_await sleep_for(kRetryDelay);
            continue;
        }
        if (!*has_later_token) co_return;
        const ArrayActivity activity = co_await probe_array_activity(runtime_, array_id, kTokenWatchTime);
        // One slow renewal of a running array is no stop.
        const bool was_running = other_activity_ == ArrayActivity::kRunning;
        if (activity == ArrayActivity::kStopped && !was_running) co_return;
        other_activity_ = activity == ArrayActivity::kRunning ? activity : ArrayActivity::kUnknown;
        co_await sleep_for(kRetryDelay);
    }
}

// Only a controller that has written a token verifies a drive.
Task<> CloneDetector::wait_for_earlier_detection() const {
    const auto is_verified = [](const DriveStatus& drive) {
        return drive.is_responding && drive.report.local_disk.bucket_identity == BucketIdentity::kVerified;
    };
    while (!drives_.get_last_survey().peer.value_or(ControllerPresence{}).may_write_tokens &&
           std::ranges::none_of(drives_.get_statuses(), is_verified)) {
        co_await sleep_for(kPollInterval);
    }
}

}  // namespace vdarray

#include "controller/control_plane/fork_detector.h"

#include "common/mutation.h"
#include "segment/bucket_guard.h"

namespace vdarray {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kRetryDelay = 250ms;
constexpr Duration kDriveReplyTimeout = 250ms;
// Each running controller renews its beacon 2 s after the previous renewal has completed.
constexpr Duration kBeaconWatchTime = 3s;
// Serial numbers count milliseconds. The drives can have missed a last beacon that is not BucketBeacon::is_recorded.
constexpr uint64_t kMaxSerialNumberLead = kBeaconWatchTime / 1ms;
// An array that serves changes its catalog within this time, and RestartVerifier then refuses its fork.
constexpr Duration kCatalogChangeTimeout = 35s;

// Beacons without a catalog change are from nodes that cannot serve. The comparison needs every drive of `group`.
Task<> wait_for_catalog_comparison(DriveGroup& group) {
    while (group.get_responding_slots() != kAllSlots) co_await group.get_changed().wait();
    co_await sleep_for(kCatalogChangeTimeout);
}

}  // namespace

ForkDetector::ForkDetector(const Runtime& runtime, DriveWatcher& drives)
    : runtime_(runtime), drives_(drives), tasks_(runtime.executor) {
    runtime_.source_object_store = nullptr;
    tasks_.spawn(run_detection());
}

Task<> ForkDetector::run_detection() {
    // These mutations need a fork that is accepted.
    if (is_rule_enabled(Rule::kReportForeignRootCopy) && is_rule_enabled(Rule::kAdvanceIdleCatalog) &&
        is_rule_enabled(Rule::kRestoreUnderNewId))
        co_await await_either(await_either(wait_for_earlier_detection(), wait_for_unchanged_beacons()),
                              wait_for_catalog_comparison(drives_.get_catalog_drive_group()));
    other_activity_ = ArrayActivity::kStopped;
    drives_.announce_beacon_writes();
}

Task<bool> ForkDetector::record_beacon(ArrayId array_id, ControllerIndex controller, uint64_t serial_number) {
    ExchangeLogProgress request{.array_id = array_id, .must_be_durable = true};
    request.beacon_serial_numbers[controller] = serial_number;
    const Promise<> quorum;
    // A drive of another array, or a blank one, stores nothing.
    const auto count_reply = [=, stored_count = std::make_shared<size_t>(0)](const auto& response) {
        if (response.ok() && response->body.beacon_serial_numbers[controller] >= serial_number &&
            ++*stored_count == kWriteQuorum)
            quorum.set_value();
    };
    beacon_records_.cancel_all();
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot)
        beacon_records_.spawn(forward_result(drives_.get_catalog_drive_group().call(slot, request), count_reply));
    co_return (co_await await_with_timeout(quorum.get_future(), kDriveReplyTimeout)).has_value();
}

// A duplicate of a controller records its beacons on this array's drives, and any two write quorums share a drive.
Task<bool> ForkDetector::is_foreign_beacon(ArrayId array_id, ControllerIndex controller, BucketBeacon beacon) {
    if (!beacon.is_recorded) co_return false;
    const RecordedBeacons recorded = co_await read_recorded_beacons(array_id);
    co_return recorded.drive_count >= kWriteQuorum&& beacon.serial_number > recorded.serial_numbers[controller];
}

bool ForkDetector::has_copied_catalog() const {
    size_t copy_count = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot)
        copy_count += drives_.get_catalog_drive_group().get_report(slot).has_copied_catalog;
    return copy_count > kDriveGroupSize - kFenceQuorum;
}

Task<ForkDetector::RecordedBeacons> ForkDetector::read_recorded_beacons(ArrayId array_id) {
    RecordedBeacons recorded;
    const auto add_reply = [&](const auto& response) {
        if (!response.ok()) return;
        ++recorded.drive_count;
        std::ranges::transform(recorded.serial_numbers, response->body.beacon_serial_numbers,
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

Task<Result<bool>> ForkDetector::has_bucket_later_beacon(ArrayId array_id) {
    const BeaconSerialNumbers recorded_numbers = (co_await read_recorded_beacons(array_id)).serial_numbers;
    for (ControllerIndex controller = 0; controller < kControllerCount; ++controller) {
        const auto beacon = co_await read_bucket_beacon(runtime_, {array_id, controller});
        CO_RETURN_IF_ERROR(beacon.status());
        const BucketBeacon value = beacon->value_or(BucketBeacon());
        if (value.serial_number > recorded_numbers[controller] + (value.is_recorded ? 0 : kMaxSerialNumberLead))
            co_return true;
    }
    co_return false;
}

Task<> ForkDetector::wait_for_unchanged_beacons() {
    while (true) {
        while (!drives_.get_last_survey().has_array_quorum) co_await sleep_for(kPollInterval);
        const ArrayId array_id = drives_.get_last_survey().array_id;
        const Result<bool> has_later_beacon = co_await has_bucket_later_beacon(array_id);
        if (!has_later_beacon.ok()) {
            co_await sleep_for(kRetryDelay);
            continue;
        }
        if (!*has_later_beacon) co_return;
        const ArrayActivity activity = co_await probe_array_activity(runtime_, array_id, kBeaconWatchTime);
        // One slow renewal of a running array is no stop.
        const bool was_running = other_activity_ == ArrayActivity::kRunning;
        if (activity == ArrayActivity::kStopped && !was_running) co_return;
        other_activity_ = activity == ArrayActivity::kRunning ? activity : ArrayActivity::kUnknown;
        co_await sleep_for(kRetryDelay);
    }
}

// Only a controller that has written a beacon verifies a drive.
Task<> ForkDetector::wait_for_earlier_detection() const {
    const auto is_verified = [](const DriveStatus& drive) {
        return drive.is_responding && drive.report.local_disk.bucket_identity == BucketIdentity::kVerified;
    };
    while (!drives_.get_last_survey().peer.value_or(ControllerPresence{}).may_write_beacons &&
           std::ranges::none_of(drives_.get_statuses(), is_verified)) {
        co_await sleep_for(kPollInterval);
    }
}

}  // namespace vdarray

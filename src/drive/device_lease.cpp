#include "drive/device_lease.h"

namespace vdarray {
namespace {

constexpr Duration kRenewalInterval = 1s;
constexpr Duration kLeaseDuration = 3 * kRenewalInterval;
// Within this time, the write of a machine that has started at the same moment is on the device.
constexpr Duration kClaimDelay = kRenewalInterval;
constexpr Duration kCheckDelayAfterWrite = 10ms;

}  // namespace

Status make_other_writer_error() {
    return absl::FailedPreconditionError(
        "another process has written to the log device; attach the device to one machine only");
}

Task<Status> DeviceLease::acquire(Superblock& superblock) {
    superblock.lock_id = disk_.get_properties().lock_id;
    if (superblock.lock_id == 0) co_return Status();
    const Stamp stamp = co_await read_stamp();
    if (stamp.generation != stored_superblock_.get_generation()) co_return make_other_writer_error();
    const bool is_new_holder = stamp.lock_id != superblock.lock_id;
    if (is_new_holder) {
        co_await sleep_for(kLeaseDuration);
        if (co_await read_stamp() != stamp) co_return make_other_writer_error();
    }
    co_await stored_superblock_.wait_until_durable(stored_superblock_.store_value(encode(superblock)));
    if (is_new_holder) co_await sleep_for(kClaimDelay);
    CO_RETURN_IF_ERROR(co_await extend_write_deadline());
    disk_.set_lease_check([this] { return extend_write_deadline(); });
    scope_.spawn(run_renewals());
    scope_.spawn(run_checks_after_writes());
    co_return Status();
}

Task<DeviceLease::Stamp> DeviceLease::read_stamp() {
    MirroredValue stored(scope_.get_executor(), disk_, kSuperblockRegion);
    const Result<Superblock> superblock = co_await stored.load_value<Superblock>();
    co_return Stamp{stored.get_generation(), superblock.ok() ? superblock->lock_id : 0};
}

Task<Status> DeviceLease::extend_write_deadline() {
    const Instant read_time = scope_.get_executor().get_time();
    const Stamp stamp = co_await read_stamp();
    if (stamp.lock_id != 0 && stamp.lock_id != disk_.get_properties().lock_id) co_return make_other_writer_error();
    disk_.set_write_deadline(read_time + kLeaseDuration);
    co_return Status();
}

Task<> DeviceLease::run_renewals() {
    Status status;
    while (status.ok()) {
        stored_superblock_.rewrite_value();
        co_await sleep_for(kRenewalInterval);
        status = co_await extend_write_deadline();
    }
    disk_.report_failure(status);
}

Task<> DeviceLease::run_checks_after_writes() {
    while (true) {
        co_await disk_.wait_for_next_write();
        co_await sleep_for(kCheckDelayAfterWrite);
        co_await disk_.verify_lease();
    }
}

}  // namespace vdarray

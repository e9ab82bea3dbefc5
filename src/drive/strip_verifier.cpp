#include "drive/strip_verifier.h"

namespace vdarray {
namespace {

constexpr size_t kMaxBacklog = 128;
constexpr Duration kRetryTimeout = 20s;
constexpr Duration kLiveSetTimeout = 10s;
constexpr Duration kLostRetryDelay = 1s;

}  // namespace

void StripVerifier::start_verification(VerifyStrips request) {
    tasks_.cancel_all();
    tasks_.spawn(run_verification(request));
}

StripVerification StripVerifier::get_progress() const {
    const std::scoped_lock lock(progress_mutex_);
    return progress_;
}

void StripVerifier::set_progress(StripVerification progress) {
    const std::scoped_lock lock(progress_mutex_);
    progress_ = std::move(progress);
}

Task<> StripVerifier::run_verification(VerifyStrips request) {
    const uint64_t initial_repair_count = metrics_.get_repair_count();
    set_progress({.id = request.id, .is_running = true});
    const Status status = co_await verify_strips(request);
    set_progress({.id = request.id,
                  .repaired_count = metrics_.get_repair_count() - initial_repair_count,
                  .error = std::string(get_message(status))});
}

Task<Status> StripVerifier::verify_strips(VerifyStrips request) {
    const Clock& clock = tasks_.get_executor();
    for (const Instant deadline = clock.get_time() + kLiveSetTimeout; !index_.get_live_sets().is_complete();) {
        if (clock.get_time() >= deadline) co_return absl::UnavailableError("it lacks the live set of a shard");
        co_await index_.get_change_condition().wait_for(deadline - clock.get_time());
    }
    reconciler_.request_scan();
    auditor_.request_audit();
    const Instant deadline = clock.get_time() + kRetryTimeout;
    while (!reconciler_.is_current() || !auditor_.is_current()) {
        if (clock.get_time() >= deadline) CO_RETURN_IF_ERROR(auditor_.get_error());
        co_await index_.get_change_condition().wait();
    }
    index_.add_lost_suspects();
    const std::vector<StripEntry> strips = index_.list_strips(!request.is_quick);
    uint64_t remaining_bytes = 0;
    for (const StripEntry& strip : strips) remaining_bytes += strip.size;
    for (const StripEntry& strip : strips) {
        set_progress({.id = request.id, .is_running = true, .remaining_bytes = remaining_bytes});
        CO_RETURN_IF_ERROR(co_await wait_for_backlog(kMaxBacklog));
        index_.add_suspect(strip.key, StripIndex::Verification::kBothCopies);
        remaining_bytes -= strip.size;
    }
    CO_RETURN_IF_ERROR(co_await wait_for_backlog(0));
    if (index_.get_lost_count() > 0) {
        // A rebuild can need objects that the other drives were still repairing.
        co_await sleep_for(kLostRetryDelay);
        index_.add_lost_suspects();
        CO_RETURN_IF_ERROR(co_await wait_for_backlog(0));
    }
    const auto is_missing = [this](const StripEntry& strip) { return index_.is_missing(strip.key); };
    const size_t missing_count = std::ranges::count_if(strips, is_missing);
    if (missing_count == 0) co_return Status();
    co_return make_error(StatusCode::kUnavailable, "{} strips could not be refilled", missing_count);
}

// Fails if the backlog has held only strips whose verification keeps failing for kRetryTimeout.
Task<Status> StripVerifier::wait_for_backlog(size_t max_strip_count) {
    const Clock& clock = tasks_.get_executor();
    while (index_.get_suspect_count() > max_strip_count) co_await index_.get_change_condition().wait();
    const Instant deadline = clock.get_time() + kRetryTimeout;
    while (index_.get_deferred_count() > max_strip_count) {
        if (clock.get_time() >= deadline) {
            co_return make_error(StatusCode::kUnavailable, "the verification or repair of {} strips keeps failing",
                                 index_.get_deferred_count());
        }
        co_await index_.get_change_condition().wait_for(deadline - clock.get_time());
    }
    co_return Status();
}

}  // namespace vdarray

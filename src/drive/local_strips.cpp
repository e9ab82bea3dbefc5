#include "drive/local_strips.h"

#include "format/strip.h"

namespace vdarray {
namespace {

constexpr size_t kMaxFailedRemovalCount = 65536;  // The next scan finds the strips beyond this.
constexpr std::chrono::seconds kChangeTimeout = 5s;

Status make_timeout_error() {
    return make_error(StatusCode::kDeadlineExceeded, "an operation has taken over {} s", kChangeTimeout.count());
}

}  // namespace

Task<Status> LocalStrips::change_disk(std::function<Future<Status>()> start_change) {
    if (overdue_change_count_ > 0) co_return make_timeout_error();
    const Promise<Status> outcome;
    changes_.spawn(watch_change(start_change(), outcome));
    co_return co_await outcome.get_future();
}

Task<> LocalStrips::watch_change(Future<Status> change, Promise<Status> outcome) {
    Timer timer(changes_.get_executor());
    timer.start(kChangeTimeout, [&] {
        ++overdue_change_count_;
        outcome.set_value(make_timeout_error());
    });
    const Status status = co_await change;
    if (!timer.is_pending()) --overdue_change_count_;
    if (status.ok()) progress_deadline_ = changes_.get_executor().get_time() + kChangeTimeout;
    outcome.set_value(status);
}

Task<Status> LocalStrips::write_to_disk(StripKey key, Buffer strip) {
    const Status status = co_await disk_.write_strip(key, std::move(strip));
    set_write_status(status);
    co_return status;
}

Task<Status> LocalStrips::write_strip(StripKey key, Buffer strip) {
    Status status;
    if (index_.get_stored_size(key) || has_space_for(strip.size())) {
        writing_bytes_ += strip.size();
        status = co_await change_disk([&] { return start_task(changes_, write_to_disk(key, strip)); });
        writing_bytes_ -= strip.size();
        // The timeout includes the wait behind other changes, so it is no error of a disk that still completes them.
        if (absl::IsDeadlineExceeded(status) && changes_.get_executor().get_time() >= progress_deadline_)
            set_write_status(status);
    } else {
        overflow_.add_strip(key, strip);
        status =
            make_error(StatusCode::kResourceExhausted, "local strips have reached drive.data_capacity={}", capacity_);
    }
    if (status.ok()) {
        index_.set_stored(key, strip.size());
        overflow_.remove_strip(key);
    } else {
        index_.set_missing(key, strip.size());
        metrics_.local_error_count.Increment();
    }
    co_return status;
}

Task<> LocalStrips::store_overflow_strip(StripKey key) {
    const std::optional<Buffer> strip = overflow_.find_strip(key);
    if (strip && has_space_for(strip->size())) std::ignore = co_await write_strip(key, *strip);
}

// The index forgets a missing strip that has no object yet, so remove_strip() is not called for every dead one.
void LocalStrips::remove_dead_overflow_strips() {
    overflow_.remove_strips_if([this](const StripKey& key) { return index_.is_dead(key); });
}

Task<Result<Buffer>> LocalStrips::read_verified_strip(StripKey key) {
    const std::string name = format_object_key(key);
    const std::optional<uint32_t> size = index_.get_stored_size(key);
    if (!size) co_return make_error(StatusCode::kNotFound, "strip {} is not stored", name);
    Result<Buffer> strip = co_await disk_.read_strip(key, {{0, *size}});
    CO_RETURN_IF_ERROR(strip.status());
    metrics_.verified_bytes.Increment(*size);
    if (is_valid_strip(*strip, key)) co_return strip;
    co_return make_error(StatusCode::kDataLoss, "the local copy of {} has an invalid checksum or trailer", name);
}

Task<bool> LocalStrips::is_readable(StripKey key) { co_return (co_await disk_.read_strip(key, {{0, 1}})).ok(); }

Task<> LocalStrips::remove_strip(StripKey key) {
    const Status status = co_await change_disk([&] { return disk_.remove_strip(key); });
    if (!status.ok() && failed_removals_.size() < kMaxFailedRemovalCount) failed_removals_.push_back(key);
    index_.erase(key);
    overflow_.remove_strip(key);
    strip_removed_.notify_all();
}

Task<> LocalStrips::retry_failed_removals() {
    while (!failed_removals_.empty()) {
        const StripKey key = failed_removals_.front();
        co_await index_.wait_until_unlocked(key);
        const StripIndex::Lock lock(index_, key);
        // The strip may have been written again.
        if (!index_.get_stored_size(key)) {
            const Status status = co_await change_disk([&] { return disk_.remove_strip(key); });
            if (!status.ok()) co_return;
        }
        failed_removals_.pop_front();
    }
}

void LocalStrips::set_write_status(const Status& status) {
    const std::scoped_lock lock(write_status_mutex_);
    write_status_ = status;
}

std::string LocalStrips::get_write_error() const {
    const std::scoped_lock lock(write_status_mutex_);
    return std::string(get_message(write_status_));
}

}  // namespace vdarray

#include "segment/drive_backlog.h"

#include "io/retry.h"

namespace vdarray {
namespace {

constexpr size_t kMaxAnnouncedStripCount = 1024;
constexpr Duration kReplyTimeout = 2s;

}  // namespace

DriveBacklog::DriveBacklog(const Runtime& runtime, DriveLink& link)
    : runtime_(runtime), link_(link), sender_id_(runtime.random.generate_id()), tasks_(runtime.executor) {
    tasks_.spawn(run());
}

void DriveBacklog::add_upload(const StripKey& key, uint32_t size) {
    uploads_[key] = size;
    handle_addition();
}

void DriveBacklog::add_deletion(const StripKey& key) {
    uploads_.erase(key);
    deletions_.insert(key);
    handle_addition();
}

void DriveBacklog::handle_addition() {
    if (uploads_.size() + deletions_.size() > kMaxKeyCount) {
        uploads_.clear();
        deletions_.clear();
        needs_listing_ = true;
    }
    changed_.notify_all();
}

Task<> DriveBacklog::run() {
    Backoff backoff(runtime_.random, 20ms, 500ms);
    while (true) {
        const bool has_delivered_uploads = co_await deliver_uploads();
        if (!co_await deliver_deletions() || !has_delivered_uploads) {
            co_await backoff.wait();
            continue;
        }
        backoff.reset();
        if (is_empty()) co_await changed_.wait_for(AnnounceStrips::kInterval);
    }
}

Task<bool> DriveBacklog::deliver_uploads() {
    AnnounceStrips request{.sender_id = sender_id_, .needs_listing = std::exchange(needs_listing_, false)};
    for (const auto& [key, size] : uploads_) {
        request.strips.push_back({key, size});
        if (request.strips.size() == kMaxAnnouncedStripCount) break;
    }
    if (!co_await call_drive(request)) {
        needs_listing_ |= request.needs_listing;
        co_return false;
    }
    for (const StripEntry& strip : request.strips) uploads_.erase(strip.key);
    co_return true;
}

// The drive deletes the objects again, because it may have completed a delayed upload in the meantime.
Task<bool> DriveBacklog::deliver_deletions() {
    if (deletions_.empty()) co_return true;
    DeleteStrips request;
    std::copy_n(deletions_.begin(), std::min(deletions_.size(), DeleteStrips::kMaxKeyCount),
                std::back_inserter(request.keys));
    if (!co_await call_drive(request)) co_return false;
    for (const StripKey& key : request.keys) deletions_.erase(key);
    co_return true;
}

template <typename Request>
Task<bool> DriveBacklog::call_drive(const Request& request) {
    if (link_.get_state() == DriveLink::State::kUnavailable) co_return false;
    const Promise<bool> outcome;
    DriveCall call(link_, request, {}, 0, [&](std::optional<Buffer> reply) { outcome.set_value(reply.has_value()); });
    Timer timer(runtime_.executor);
    timer.start(kReplyTimeout, [&] { call.mark_overdue(); });
    co_return co_await outcome.get_future();
}

}  // namespace vdarray

#include "bench/request_dispatcher.h"

#include <algorithm>

#include "common/units.h"

namespace vdarray {
namespace {

// A generator that is behind its schedule still receives replies after this many requests.
constexpr size_t kMaxBurstSize = 128;
constexpr Duration kTimeoutCheckInterval = 100ms;

bool is_bulk_request(const PlannedRequest& plan) {
    return plan.stream == DatabaseStream::kCheckpoint || plan.stream == DatabaseStream::kBackup;
}

}  // namespace

RequestDispatcher::RequestDispatcher(Executor& executor, Random& random, std::vector<LoadVolume> volumes,
                                     Duration timeout)
    : executor_(executor), random_(random), timeout_(timeout), scope_(executor) {
    for (LoadVolume& volume : volumes) volumes_.push_back({std::move(volume)});
    scope_.spawn(detect_timeouts());
}

void RequestDispatcher::attach_clients(std::vector<VolumeClients> clients, bool should_resend) {
    for (size_t index = 0; index < volumes_.size(); ++index) volumes_[index].clients = std::move(clients[index]);
    should_resend_ = should_resend;
}

void RequestDispatcher::detach_clients() {
    for (VolumeState& volume : volumes_) volume.clients.clear();
}

bool RequestDispatcher::is_connected() const {
    return std::ranges::all_of(volumes_, [](const VolumeState& volume) {
        return !volume.clients.empty() && std::ranges::all_of(volume.clients, &BlockClient::is_connected);
    });
}

Status RequestDispatcher::finish_checks() {
    for (const VolumeState& volume : volumes_) {
        if (const Status status = volume.verifier->finish_checks(); !status.ok()) record_error(volume, status);
    }
    return error_;
}

Task<> RequestDispatcher::start_phase(Instant start, Duration duration) {
    statistics_ = {};
    recent_latency_ = {};
    phase_start_ = start;
    phase_end_ = start + duration;
    co_await sleep_for(start - executor_.get_time());
    is_measuring_ = true;
}

Task<> RequestDispatcher::wait_for_phase_end() {
    while (is_phase_running()) co_await sleep_for(std::min(phase_end_ - executor_.get_time(), kTimeoutCheckInterval));
}

Task<Result<PhaseStatistics>> RequestDispatcher::finish_phase() {
    co_await wait_for_phase_end();
    co_await wait_until_pending_below(1);
    is_measuring_ = false;
    CO_RETURN_IF_ERROR(error_);
    statistics_.duration = phase_end_ - phase_start_;
    for (VolumeState& volume : volumes_) statistics_.volume_latencies[volume.name] = std::exchange(volume.latency, {});
    co_return statistics_;
}

// Arrivals are drawn only when they can be sent, so a backlog takes no memory.
Task<> RequestDispatcher::run_open_loop(double rate, Instant start,
                                        std::function<std::optional<PlannedRequest>()> plan_request) {
    const auto draw_interval = [&] { return Duration(std::llround(random_.generate_exponential(1e9 / rate))); };
    Instant arrival = start + draw_interval();
    Instant now = executor_.get_time();
    while (error_.ok() && arrival < phase_end_ && now < phase_end_ + kSendGrace) {
        const Instant due_time = std::min(now, phase_end_);
        for (size_t count = 0; count < kMaxBurstSize && arrival <= due_time && can_send(); ++count) {
            if (const std::optional<PlannedRequest> plan = plan_request()) {
                statistics_.send_delay.record(now - arrival);
                start_request(*plan, arrival);
            }
            arrival += draw_interval();
        }
        if (can_send()) {
            co_await sleep_for(std::min(arrival - executor_.get_time(), kTimeoutCheckInterval));
        } else {
            co_await changed_.wait();
        }
        now = executor_.get_time();
    }
    if (arrival < phase_end_) co_await wait_until_pending_below(1);
    for (; error_.ok() && arrival < phase_end_; arrival += draw_interval()) {
        if (const std::optional<PlannedRequest> plan = plan_request()) {
            ++statistics_.unsent_count;
            record_latency(make_request(*plan, arrival), now);
        }
    }
}

Task<> RequestDispatcher::wait_until_pending_below(uint64_t limit) {
    while (error_.ok() && pending_.get_size() >= limit) co_await changed_.wait();
}

Task<> RequestDispatcher::detect_timeouts() {
    while (true) {
        co_await sleep_for(kTimeoutCheckInterval);
        const Instant now = executor_.get_time();
        for (const VolumeState& volume : volumes_) {
            if (volume.pending_count == 0 || now - volume.last_progress_time < timeout_) continue;
            record_error(volume, make_error(StatusCode::kDeadlineExceeded, "{} requests got no reply within timeout={}",
                                            volume.pending_count, format_duration(timeout_)));
        }
        changed_.notify_all();
    }
}

RequestDispatcher::Request RequestDispatcher::make_request(const PlannedRequest& plan, Instant scheduled_time) {
    const VolumeState& volume = volumes_[plan.volume_index];
    return {.plan = plan,
            .bulk_job = plan.stream ? volume.database->bulk_job.load() : BulkJob::kNone,
            .client = volume.clients[random_.generate_below(volume.clients.size())].get(),
            .scheduled_time = scheduled_time,
            .attempt = {plan.slot, {plan.operation, volume.layout.get_slot_offset(plan.slot), plan.length}}};
}

void RequestDispatcher::start_request(const PlannedRequest& plan, Instant scheduled_time) {
    VolumeState& volume = volumes_[plan.volume_index];
    if (volume.pending_count++ == 0) volume.last_progress_time = std::max(volume.last_progress_time, scheduled_time);
    if (plan.pending_count != nullptr) ++*plan.pending_count;
    pending_bytes_ += plan.length;
    send_attempt(pending_.add(make_request(plan, scheduled_time)));
}

void RequestDispatcher::send_attempt(size_t id) {
    Request& request = *pending_.find(id);
    volumes_[request.plan.volume_index].verifier->begin_attempt(request.attempt);
    BlockRequest& stored = request.attempt.request;
    request.client->submit({stored.operation, stored.offset, stored.length, std::move(stored.data)},
                           [this, id](BlockResult result) { handle_reply(id, std::move(result)); });
}

void RequestDispatcher::handle_reply(size_t id, BlockResult result) {
    if (should_resend_ && absl::IsUnavailable(result.status())) {
        Request& failed = *pending_.find(id);
        failed.failed_attempts.push_back(failed.attempt);
        ++statistics_.resent_count;
        return send_attempt(id);
    }
    const Request request = pending_.take(id);
    const VolumeState& volume = volumes_[request.plan.volume_index];
    pending_bytes_ -= request.plan.length;
    // After an error, the task that owned the counter may have returned.
    if (request.plan.pending_count != nullptr && error_.ok()) --*request.plan.pending_count;
    record_reply(request);
    changed_.notify_all();
    if (!result.ok()) {
        return record_error(volume, make_error(result.status().code(), "offset {}: {}", request.attempt.request.offset,
                                               get_message(result.status())));
    }
    // The array promises that a write abandoned on one path never lands after the host's later write on another.
    for (const Attempt& attempt : request.failed_attempts) volume.verifier->expire_attempt(attempt);
    const Status status = volume.verifier->complete_attempt(request.attempt, result->get_span());
    if (!status.ok()) record_error(volume, status);
}

void RequestDispatcher::record_reply(const Request& request) {
    const PlannedRequest& plan = request.plan;
    VolumeState& volume = volumes_[plan.volume_index];
    const Instant now = executor_.get_time();
    const Duration stall = now - std::exchange(volume.last_progress_time, now);
    --volume.pending_count;
    if (!is_measuring_) return;
    statistics_.longest_stall = std::max(statistics_.longest_stall, stall);
    if (stall >= 1s) statistics_.last_stall_end = now - phase_start_;
    record_latency(request, now);
    if (now >= phase_end_) return;
    statistics_.transferred_bytes += plan.length;
    if (plan.stream) statistics_.streams[{*plan.stream, request.bulk_job}].transferred_bytes += plan.length;
    if (is_bulk_request(plan)) return;
    ++statistics_.reply_count;
    ++statistics_.get_second((now - phase_start_) / 1s).reply_count;
}

void RequestDispatcher::record_latency(const Request& request, Instant end_time) {
    const PlannedRequest& plan = request.plan;
    const Duration latency = end_time - request.scheduled_time;
    if (plan.stream) statistics_.streams[{*plan.stream, request.bulk_job}].latency.record(latency);
    if (is_bulk_request(plan)) return;
    (plan.operation == BlockOperation::kRead ? statistics_.read_latency : statistics_.write_latency).record(latency);
    statistics_.get_second((request.scheduled_time - phase_start_) / 1s).latency.record(latency);
    volumes_[plan.volume_index].latency.record(latency);
    recent_latency_.record(latency);
}

void RequestDispatcher::record_error(const VolumeState& volume, const Status& error) {
    error_.Update(make_error(error.code(), "volume {}: {}", volume.name, get_message(error)));
}

}  // namespace vdarray

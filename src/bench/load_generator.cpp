#include "bench/load_generator.h"

#include <algorithm>

#include "common/units.h"

namespace vdarray {
namespace {

constexpr uint64_t kSweepQueueDepth = 256;
constexpr uint64_t kSweepPendingBytes = 8 * kMiB;
// A prime above kMaxSlotCount, so that its multiples visit every slot once, with the volumes interleaved.
constexpr uint64_t kSweepStep = 2654435761;
// A generator that is behind its schedule still receives replies after this many requests.
constexpr size_t kMaxBurstSize = 128;
constexpr Duration kTimeoutCheckInterval = 100ms;

}  // namespace

LoadGenerator::LoadGenerator(Executor& executor, const LoadGeneratorOptions& options, std::vector<LoadVolume> volumes,
                             uint64_t seed)
    : executor_(executor), options_(options), random_(seed), scope_(executor) {
    uint64_t slot_count = 0;
    for (LoadVolume& volume : volumes) {
        slot_count += volume.layout.get_slot_count();
        cumulative_slot_counts_.push_back(slot_count);
        volumes_.push_back({std::move(volume)});
    }
    scope_.spawn(detect_timeouts());
}

void LoadGenerator::attach_clients(std::vector<VolumeClients> clients, bool should_resend) {
    for (size_t index = 0; index < volumes_.size(); ++index) volumes_[index].clients = std::move(clients[index]);
    should_resend_ = should_resend;
}

void LoadGenerator::detach_clients() {
    for (VolumeState& volume : volumes_) volume.clients.clear();
}

bool LoadGenerator::is_connected() const {
    return std::ranges::all_of(volumes_, [](const VolumeState& volume) {
        return !volume.clients.empty() && std::ranges::all_of(volume.clients, &BlockClient::is_connected);
    });
}

Task<Status> LoadGenerator::prefill_slots() { return sweep_slots(BlockOperation::kWrite); }

Task<Status> LoadGenerator::verify_slots() {
    CO_RETURN_IF_ERROR(co_await sweep_slots(BlockOperation::kRead));
    for (const VolumeState& volume : volumes_) {
        if (const Status status = volume.verifier->finish_checks(); !status.ok()) record_error(volume, status);
    }
    co_return error_;
}

Task<Status> LoadGenerator::sweep_slots(BlockOperation operation) {
    const uint64_t slot_count = cumulative_slot_counts_.back();
    const uint64_t limit = get_pending_limit(kSweepQueueDepth, kSweepPendingBytes);
    for (swept_slot_count_ = 0; swept_slot_count_ < slot_count && error_.ok(); ++swept_slot_count_) {
        if (pending_.get_size() >= limit) co_await wait_until_pending_below(limit);
        start_request(locate_slot(swept_slot_count_ * kSweepStep % slot_count), operation, executor_.get_time());
    }
    co_await wait_until_pending_below(1);
    co_return error_;
}

Task<Result<PhaseStatistics>> LoadGenerator::run_phase(LoadPhase phase, Instant start) {
    statistics_ = {};
    recent_latency_ = {};
    if (phase.active_volume_count == 0) co_return statistics_;
    mix_ = phase.mix;
    active_slot_count_ = cumulative_slot_counts_[std::min(phase.active_volume_count, volumes_.size()) - 1];
    next_target_ = draw_target();
    phase_start_ = start;
    phase_end_ = start + phase.duration;
    co_await sleep_for(start - executor_.get_time());
    is_measuring_ = true;
    co_await (phase.rate > 0 ? run_open_loop(phase.rate) : run_closed_loop(phase.queue_depth));
    co_await wait_until_pending_below(1);
    is_measuring_ = false;
    CO_RETURN_IF_ERROR(error_);
    statistics_.duration = phase_end_ - phase_start_;
    for (VolumeState& volume : volumes_) statistics_.volume_latencies[volume.name] = std::exchange(volume.latency, {});
    co_return statistics_;
}

Task<> LoadGenerator::run_closed_loop(uint32_t queue_depth) {
    const uint64_t limit = get_pending_limit(queue_depth, kMaxPendingBytes);
    while (error_.ok() && executor_.get_time() < phase_end_) {
        while (pending_.get_size() < limit) {
            const Target target = select_target();
            start_request(target, select_operation(), executor_.get_time());
        }
        co_await changed_.wait();
    }
}

// Arrivals are drawn only when they can be sent, so a backlog takes no memory.
Task<> LoadGenerator::run_open_loop(double rate) {
    const uint64_t limit = get_pending_limit(kMaxPendingCount, kMaxPendingBytes);
    const auto draw_interval = [&] { return Duration(std::llround(random_.generate_exponential(1e9 / rate))); };
    Instant arrival = phase_start_ + draw_interval();
    Instant now = executor_.get_time();
    while (error_.ok() && arrival < phase_end_ && now < phase_end_ + kSendGrace) {
        const Instant due_time = std::min(now, phase_end_);
        for (size_t count = 0; count < kMaxBurstSize && arrival <= due_time && pending_.get_size() < limit; ++count) {
            statistics_.send_delay.record(now - arrival);
            const Target target = select_target();
            start_request(target, select_operation(), arrival);
            arrival += draw_interval();
        }
        if (pending_.get_size() < limit) {
            co_await sleep_for(std::min(arrival - executor_.get_time(), kTimeoutCheckInterval));
        } else {
            co_await changed_.wait();
        }
        now = executor_.get_time();
    }
    co_await wait_until_pending_below(1);
    for (; error_.ok() && arrival < phase_end_; arrival += draw_interval()) {
        ++statistics_.unsent_count;
        VolumeState& volume = *select_target().volume;
        record_latency(volume, select_operation(), arrival, now);
    }
}

Task<> LoadGenerator::wait_until_pending_below(uint64_t limit) {
    while (error_.ok() && pending_.get_size() >= limit) co_await changed_.wait();
}

Task<> LoadGenerator::detect_timeouts() {
    while (true) {
        co_await sleep_for(kTimeoutCheckInterval);
        const Instant now = executor_.get_time();
        for (const VolumeState& volume : volumes_) {
            if (volume.pending_count == 0 || now - volume.last_progress_time < options_.timeout) continue;
            record_error(volume, make_error(StatusCode::kDeadlineExceeded, "{} requests got no reply within timeout={}",
                                            volume.pending_count, format_duration(options_.timeout)));
        }
        changed_.notify_all();
    }
}

LoadGenerator::Target LoadGenerator::locate_slot(uint64_t index) {
    const auto end = std::ranges::upper_bound(cumulative_slot_counts_, index);
    VolumeState& volume = volumes_[end - cumulative_slot_counts_.begin()];
    return {&volume, volume.layout.get_slot_count() - (*end - index)};
}

// A uniform choice among all slots gives each volume the same share of the traffic as of the working set.
LoadGenerator::Target LoadGenerator::draw_target() {
    Target target = locate_slot(random_.generate_below(active_slot_count_));
    if (options_.workload.is_sequential) {
        target.slot = target.volume->next_slot++ % target.volume->layout.get_slot_count();
    }
    return target;
}

// Targets are drawn one request ahead, because the verifier's state of a random slot is never in the CPU's cache.
LoadGenerator::Target LoadGenerator::select_target() {
    const Target target = next_target_;
    if (random_.generate_fraction() >= mix_.repeat_share) next_target_ = draw_target();
    next_target_.volume->verifier->prefetch_slot(next_target_.slot);
    return target;
}

BlockOperation LoadGenerator::select_operation() {
    const double value = random_.generate_fraction();
    if (value < mix_.read_share) return BlockOperation::kRead;
    return 1 - value <= mix_.zero_share ? BlockOperation::kZero : BlockOperation::kWrite;
}

uint64_t LoadGenerator::get_pending_limit(uint64_t max_count, uint64_t max_bytes) const {
    return std::clamp<uint64_t>(max_bytes / options_.workload.request_size, 1, max_count);
}

void LoadGenerator::start_request(Target target, BlockOperation operation, Instant scheduled_time) {
    VolumeState& volume = *target.volume;
    if (volume.pending_count++ == 0) volume.last_progress_time = std::max(volume.last_progress_time, scheduled_time);
    BlockRequest request{operation, volume.layout.get_slot_offset(target.slot), options_.workload.request_size};
    send_attempt(pending_.add({.volume = &volume,
                               .client = volume.clients[random_.generate_below(volume.clients.size())].get(),
                               .scheduled_time = scheduled_time,
                               .attempt = {target.slot, std::move(request)}}));
}

void LoadGenerator::send_attempt(size_t id) {
    Request& request = *pending_.find(id);
    request.volume->verifier->begin_attempt(request.attempt);
    BlockRequest& stored = request.attempt.request;
    request.client->submit({stored.operation, stored.offset, stored.length, std::move(stored.data)},
                           [this, id](BlockResult result) { handle_reply(id, std::move(result)); });
}

void LoadGenerator::handle_reply(size_t id, BlockResult result) {
    if (should_resend_ && absl::IsUnavailable(result.status())) {
        Request& failed = *pending_.find(id);
        failed.failed_attempts.push_back(failed.attempt);
        ++statistics_.resent_count;
        return send_attempt(id);
    }
    const Request request = pending_.take(id);
    VolumeState& volume = *request.volume;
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

void LoadGenerator::record_reply(const Request& request) {
    VolumeState& volume = *request.volume;
    const Instant now = executor_.get_time();
    const Duration stall = now - std::exchange(volume.last_progress_time, now);
    --volume.pending_count;
    if (!is_measuring_) return;
    statistics_.longest_stall = std::max(statistics_.longest_stall, stall);
    record_latency(volume, request.attempt.request.operation, request.scheduled_time, now);
    recent_latency_.record(now - request.scheduled_time);
    if (now >= phase_end_) return;
    ++statistics_.reply_count;
    ++statistics_.get_second((now - phase_start_) / 1s).reply_count;
}

void LoadGenerator::record_latency(VolumeState& volume, BlockOperation operation, Instant scheduled_time,
                                   Instant end_time) {
    const Duration latency = end_time - scheduled_time;
    (operation == BlockOperation::kRead ? statistics_.read_latency : statistics_.write_latency).record(latency);
    statistics_.get_second((scheduled_time - phase_start_) / 1s).latency.record(latency);
    volume.latency.record(latency);
}

void LoadGenerator::record_error(const VolumeState& volume, const Status& error) {
    error_.Update(make_error(error.code(), "volume {}: {}", volume.name, get_message(error)));
}

}  // namespace vdarray

#include "log/append_batcher.h"

#include <algorithm>
#include <ranges>

#include "io/write_tracer.h"
#include "log/fair_share.h"
#include "log/record_queue.h"

namespace vdarray {
namespace {

constexpr size_t kInitialRecordCapacity = 8;

constexpr Duration kMaxBatchLateness = 70us;  // See journal/compression-before-the-log.md.

// A drive with more than this unanswered is skipped.
constexpr size_t kMaxUnansweredSize = 4 * kMiB;
constexpr size_t kMaxTrackedRequestCount = 4096;

// Part of the thresholds for a slow drive and for a resend.
constexpr Duration kLatencySlack = 100us;
constexpr Duration kMaxResendCheckInterval = 20ms;

// A drive that refused an append as full gets no new records until it reports less than this.
constexpr double kResumeLogFill = 0.9;

// If a log device is faster than this, epoch checks share the append's reply. That saves a third of the messages of a
// mixed load, and makes those reads as slow as writes.
constexpr Duration kMaxSharedReplyLatency = 400us;
constexpr Duration kMinLatencyGrowth = 1us;  // Per append.

constexpr Duration kResendCostPerByte = 30ns;  // 33 MB/s of fragments.
constexpr Duration kResendBurst = 50ms;

// Without appends for this long, the latencies of the last ones are obsolete.
constexpr Duration kLatencySampleLifetime = 2s;

}  // namespace

AppendBatcher::AppendBatcher(Executor& executor, DriveGroup& drives, Duration batch_interval, LogStream* stream)
    : executor_(executor),
      drives_(drives),
      batch_interval_(batch_interval),
      sender_(executor, drives),
      stream_(stream),
      stream_state_(stream == nullptr ? nullptr : &stream->connect_drives(drives.get_index())),
      batch_timer_(executor),
      lateness_timer_(executor),
      resend_timer_(executor),
      check_timer_(executor),
      sample_timer_(executor) {
    drives_.set_observer(this);
    sample_latencies();
}

AppendBatcher::~AppendBatcher() { drives_.set_observer(nullptr); }

void AppendBatcher::schedule_batch() {
    if (batch_timer_.is_pending() || is_plan_deferred_) return;
    if (stream_ == nullptr) return start_batch_timer(batch_time_ + batch_interval_);
    is_plan_deferred_ = true;
    executor_.defer([this] {
        is_plan_deferred_ = false;
        plan_batch();
    });
}

void AppendBatcher::schedule_batch_at(Instant time) {
    if (!check_timer_.is_pending()) check_timer_.start(time, [this] { schedule_batch(); });
}

bool AppendBatcher::can_share_messages() const {
    if (stream_ != nullptr) return true;
    return std::ranges::any_of(queues_, [](const RecordQueue* queue) { return queue->get_unsent_size() > 0; }) &&
           std::ranges::all_of(ranking_ | std::views::take(kSendCount),
                               [this](size_t slot) { return targets_[slot].min_latency < kMaxSharedReplyLatency; });
}

void AppendBatcher::start_batch_timer(Instant earliest_time) {
    batch_deadline_ = std::max(earliest_time, executor_.get_time());
    batch_timer_.start(earliest_time, [this] {
        was_last_batch_late_ = executor_.get_time() - batch_deadline_ > kMaxBatchLateness;
        plan_batch();
    });
}

bool AppendBatcher::is_behind_schedule() const {
    return was_last_batch_late_ ||
           (batch_timer_.is_pending() && executor_.get_time() - batch_deadline_ > kMaxBatchLateness);
}

void AppendBatcher::plan_batch() {
    const Instant previous_batch_time = std::exchange(batch_time_, executor_.get_time());
    const bool must_send_earlier = batch_ && send_time_ > batch_time_ + batch_interval_ &&
                                   std::ranges::any_of(queues_, [this](const RecordQueue* queue) {
                                       return queue->get_max_batch_delay() <= batch_interval_;
                                   });
    if (must_send_earlier || (batch_ && batch_->reserve_slots != full_slots_)) seal_batch();
    const bool is_extended = batch_ && batch_->lock.try_lock();
    if (!is_extended) start_batch();
    const std::optional<size_t> size_limit = find_size_limit();
    std::optional<Instant> oldest_send_time;
    for (RecordQueue* queue : queues_) {
        if (const std::optional<Instant> send_time = queue->plan_batch(size_limit.value_or(SIZE_MAX))) {
            oldest_send_time = std::min(*send_time, oldest_send_time.value_or(*send_time));
        }
    }
    if (is_extended) batch_->lock.unlock();
    if (oldest_send_time && !resend_timer_.is_pending()) {
        const Duration delay = std::max(resend_delay_, (batch_time_ - *oldest_send_time) / 4);
        resend_timer_.start(batch_time_ + std::min(delay, kMaxResendCheckInterval), [this] { schedule_batch(); });
    }

    if (batch_->records.empty() && batch_->checks.empty() && batch_->probes.empty()) {
        batch_.reset();
        batch_time_ = previous_batch_time;  // An empty batch must not delay the next request.
        return;
    }
    if (!is_extended) submit_batch();
    if (batch_ && batch_->get_max_fragment_size() >= kMaxLogBatchSize) seal_batch();
    if (size_limit) start_batch_timer(executor_.get_time());
}

void AppendBatcher::start_batch() {
    ++batch_number_;
    send_time_ = batch_time_;
    if (stream_ != nullptr) choose_schedule();
    rank_slots();
    batch_ = std::make_shared<LogBatch>(executor_, static_cast<LogBatch::Listener&>(*this));
    batch_->reserve_slots = full_slots_;
    for (const size_t slot : ranking_) {
        batch_->requests[slot].member = drives_.get_report(slot).member;
        if (targets_[slot].min_latency < kMaxSharedReplyLatency) batch_->shared_reply_slots |= get_slot_bit(slot);
    }
}

// A batch of checks that may wait uses the slower schedule, unless other batches are about to go to these drives.
void AppendBatcher::choose_schedule() {
    Duration interval = kMaxResendCheckInterval;
    for (const RecordQueue* queue : queues_) interval = std::min(interval, queue->get_max_batch_delay());
    schedule_ = &stream_state_->check_schedule;
    if (interval <= batch_interval_ || stream_state_->append_schedule.get_last_send_time() > batch_time_) {
        interval = batch_interval_;
        schedule_ = &stream_state_->append_schedule;
    }
    const BatchSchedule::Entry entry = schedule_->find_next_entry(batch_time_, interval);
    send_time_ = entry.send_time;
    rotation_ = entry.rotation;
}

void AppendBatcher::submit_batch() {
    if (stream_ == nullptr) {
        // A client's read waits for the next batch's epoch check anyway, so its strip read can share that packet.
        // A batch skips two drives, which are in the one after it.
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            if (Channel* channel = drives_.get_channel(slot))
                channel->set_batch_deadline(batch_time_ + std::min(2 * batch_interval_, ReadStrip::kMaxBatchDelay));
        }
        rotation_ = (rotation_ + kSendCount) % kDriveGroupSize;
        BatchSender::BatchPart part{batch_, kAllSlots};
        seal_batch();
        return sender_.send_parts({&part, 1});
    }
    schedule_->publish_entry({send_time_, rotation_});
    const SlotMask stream_slots = stream_->get_responding_slots(drives_.get_index(), batch_time_) & ~failed_slots_;
    for (const size_t slot : ranking_) targets_[slot].has_used_stream |= has_slot(stream_slots, slot);
    stream_->post_part(drives_.get_index(), rotation_, {batch_, stream_slots, send_time_});
    if (const SlotMask own_slots = choose_slots(kAllSlots & ~stream_slots, kDriveGroupSize))
        sender_.schedule_part({batch_, own_slots, send_time_});
    posted_batches_.emplace_back(batch_number_, batch_);
    if (lateness_timer_.is_pending()) return;
    lateness_timer_.start(send_time_, [this, deadline = send_time_] {
        was_last_batch_late_ = executor_.get_time() - deadline > kMaxBatchLateness;
    });
}

void AppendBatcher::seal_batch() {
    if (batch_) std::exchange(batch_, nullptr)->lock.seal();
}

// Returns the bytes that each queue may add to this batch, or nullopt if all their records fit.
std::optional<size_t> AppendBatcher::find_size_limit() const {
    absl::InlinedVector<size_t, 32> sizes;
    for (const RecordQueue* queue : queues_) sizes.push_back(queue->get_unsent_size());
    return compute_fair_share(sizes, kMaxLogBatchSize);
}

Duration AppendBatcher::get_silence(const Target& target) const {
    return std::max(target.unanswered_count > 0 ? batch_time_ - target.progress_time : 0ns,
                    target.unanswered_size > 0 ? batch_time_ - target.append_progress_time : 0ns);
}

// Drives of about equal latency take turns, which spreads the load and the log space. Slow drives come last.
void AppendBatcher::rank_slots() {
    std::array<Duration, kDriveGroupSize> latencies;
    latencies.fill(Duration::max());
    ranking_.clear();
    for (size_t step = 0; step < kDriveGroupSize; ++step) {
        const size_t slot = (rotation_ + step) % kDriveGroupSize;
        const Target& target = targets_[slot];
        if (drives_.get_channel(slot) == nullptr || target.unanswered_size > kMaxUnansweredSize ||
            target.requests.size() > kMaxTrackedRequestCount) {
            continue;
        }
        latencies[slot] = std::max(target.mean_latency, get_silence(target));
        ranking_.push_back(slot);
    }
    std::array<Duration, kDriveGroupSize> sorted = latencies;
    std::ranges::sort(sorted);
    const Duration typical_latency = std::min(sorted[kWriteQuorum - 1], kMaxResendCheckInterval);
    resend_delay_ = 2 * typical_latency + kLatencySlack;
    const Duration lag_threshold = std::max(sorted[kWriteQuorum - 1], kMaxResendCheckInterval);
    lagging_slots_ = 0;
    for (const size_t slot : ranking_) {
        if (latencies[slot] / 2 > lag_threshold) lagging_slots_ |= get_slot_bit(slot);
    }
    silent_slots_ = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if ((get_silence(targets_[slot]) - kLatencySlack) / 2 >= sorted[kWriteQuorum - 1])
            silent_slots_ |= get_slot_bit(slot);
    }
    // A record waits for the slowest drive that it is sent to.
    const Duration slow_threshold = typical_latency + typical_latency / 8 + kLatencySlack;
    std::ranges::sort(ranking_, {}, [&](size_t slot) {
        return std::tuple(has_slot(silent_slots_, slot), std::max(latencies[slot], slow_threshold),
                          (slot + kDriveGroupSize - rotation_) % kDriveGroupSize);
    });
}

// A drive that is avoided has no new latency, so its last one counts while the other drives receive appends.
void AppendBatcher::sample_latencies() {
    sample_timer_.start(SlowDriveDetector::kSampleInterval, [this] { sample_latencies(); });
    const Instant now = executor_.get_time();
    const bool has_recent_append = std::ranges::any_of(
        targets_, [now](const Target& target) { return now - target.append_progress_time < kLatencySampleLifetime; });
    SlowDriveDetector::Latencies latencies;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        Target& target = targets_[slot];
        if (target.unsampled_latency > 0ns) target.sampled_latency = std::exchange(target.unsampled_latency, 0ns);
        const Duration silence = target.unanswered_size > 0 ? now - target.append_progress_time : 0ns;
        if (has_recent_append && has_slot(drives_.get_responding_slots(), slot))
            latencies[slot] = std::max(target.sampled_latency, silence);
    }
    slow_drives_.add_sample(latencies);
}

SlotMask AppendBatcher::choose_slots(SlotMask candidates, size_t count) const {
    SlotMask chosen = 0;
    for (const size_t slot : ranking_) {
        if (count == 0) break;
        if (!has_slot(candidates, slot)) continue;
        chosen |= get_slot_bit(slot);
        --count;
    }
    return chosen;
}

bool AppendBatcher::take_resend_budget(size_t size) {
    if (resend_budget_time_ > batch_time_) return false;
    resend_budget_time_ = std::max(resend_budget_time_, batch_time_ - kResendBurst) + kResendCostPerByte * size;
    return true;
}

void AppendBatcher::add_record(const Record& record, SlotMask slots, bool is_resend) {
    if (slots == 0) return;
    batch_->records.reserve(kInitialRecordCapacity);
    batch_->records.push_back({record, slots});
    const RecordHeader& header = record.header;
    const size_t size = get_fragment_size(header);
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (!has_slot(slots, slot)) continue;
        Target& target = targets_[slot];
        Request& request = get_request(slot, batch_->requests[slot].append_id);
        if (target.unanswered_size == 0) target.append_progress_time = send_time_;
        target.unanswered_size += size;
        request.size += size;
        batch_->requests[slot].fragment_size = request.size;
        request.has_new_record |= !is_resend;
        if (request.runs.empty() || request.runs.back().owner.shard != header.shard ||
            request.runs.back().first + request.runs.back().count != header.sequence) {
            request.runs.push_back({{header.shard, header.epoch}, header.sequence});
        }
        ++request.runs.back().count;
    }
}

uint64_t AppendBatcher::add_epoch_check(ShardEpoch owner, uint64_t round, SlotMask slots, bool is_urgent) {
    if (is_urgent) batch_->shared_reply_slots = 0;
    if (slots != 0) batch_->checks.push_back({owner, slots});
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (has_slot(slots, slot)) get_request(slot, batch_->requests[slot].check_id).runs.push_back({owner, round});
    }
    return batch_number_;
}

void AppendBatcher::add_device_probe(ShardEpoch owner, SlotMask slots) {
    if (slots != 0) batch_->probes.push_back({owner, slots});
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (!has_slot(slots, slot)) continue;
        Request& request = get_request(slot, batch_->requests[slot].probe_id);
        request.is_probe = true;
        request.runs.push_back({owner});
    }
}

// Starts a request of the open batch if `request_id` is 0.
AppendBatcher::Request& AppendBatcher::get_request(size_t slot, uint64_t& request_id) {
    Target& target = targets_[slot];
    if (request_id != 0) return target.requests[request_id - target.first_request_id];
    request_id = target.first_request_id + target.requests.size();
    if (target.unanswered_count++ == 0) target.progress_time = send_time_;
    return target.requests.emplace_back(Request{.send_time = send_time_, .batch_number = batch_number_});
}

void AppendBatcher::on_reply(size_t slot, Channel& channel, const Message& message) {
    sender_.handle_reply(slot, channel, message);
}

void AppendBatcher::on_batch_result(const BatchResult& result) {
    const size_t slot = result.slot;
    Target& target = targets_[slot];
    for (const uint64_t request_id : result.request_ids) {
        if (request_id < target.first_request_id) continue;  // Absent, or completed by fail_requests.
        Request& request = target.requests[request_id - target.first_request_id];
        if (result.reply) {
            handle_reply(slot, request, *result.reply);
        } else {
            failed_slots_ |= get_slot_bit(slot);
            complete_request(slot, request, false, {});
            schedule_batch();
        }
        request.is_answered = true;
        --target.unanswered_count;
        target.unanswered_size -= request.size;
        while (!posted_batches_.empty() && posted_batches_.front().first <= request.batch_number) {
            posted_batches_.pop_front();
        }
    }
    for (; !target.requests.empty() && target.requests.front().is_answered; ++target.first_request_id) {
        target.requests.pop_front();
    }
}

void AppendBatcher::handle_reply(size_t slot, const Request& request, const Append::Reply& reply) {
    Target& target = targets_[slot];
    target.progress_time = executor_.get_time();
    if (request.size > 0) {
        if (reply.is_log_full) full_slots_ |= get_slot_bit(slot);
        target.append_progress_time = target.progress_time;
        const Duration latency = target.progress_time - request.send_time;
        target.unsampled_latency = std::max(target.unsampled_latency, latency);
        target.mean_latency += (latency - target.mean_latency) / 16;
        // A refusal says nothing about the device.
        if (!reply.is_log_full) target.min_latency = std::min(latency, target.min_latency + kMinLatencyGrowth);
    }
    trace_drive_latency(reply.latency_us * 1us);
    complete_request(slot, request, !reply.is_log_full, reply.rejections);
    if (request.is_probe || (request.has_new_record && !reply.is_log_full && reply.rejections.empty()))
        report_device_write(slot, request);
}

void AppendBatcher::complete_request(size_t slot, const Request& request, bool is_successful,
                                     const std::vector<ShardPromise>& rejections) {
    for (const Run& run : request.runs) {
        RecordQueue* queue = find_queue(run.owner);
        if (queue == nullptr) continue;
        const auto rejection = std::ranges::find(rejections, run.owner.shard, &ShardPromise::shard);
        // The message can also have carried a lower epoch of this shard, from another worker.
        if (rejection != rejections.end() && run.owner.epoch < rejection->epoch) {
            queue->on_rejection(*rejection);
        } else if (!queue->is_batch_for_current_member(slot, request.batch_number)) {
            continue;
        } else if (run.count > 0) {
            queue->on_append_result(slot, run.first, run.count, is_successful);
        } else if (is_successful && !request.is_probe) {
            queue->on_epoch_confirmed(slot, run.first);
        }
    }
}

void AppendBatcher::report_device_write(size_t slot, const Request& request) {
    for (RecordQueue* queue : queues_) queue->on_device_write(slot, request.batch_number);
}

void AppendBatcher::on_report(size_t slot) {
    const DriveHeartbeat::Reply& report = drives_.get_report(slot);
    if (report.log_used_bytes < kResumeLogFill * report.log_capacity_bytes) full_slots_ &= ~get_slot_bit(slot);
    // A drive that is skipped for being slow gets no new samples, so let it be tried again.
    if (executor_.get_time() - targets_[slot].append_progress_time > kMaxResendCheckInterval) {
        targets_[slot].mean_latency -= targets_[slot].mean_latency / 4;
    }
    for (RecordQueue* queue : queues_) queue->update_voters();
    failed_slots_ &= ~get_slot_bit(slot);
    if (targets_[slot].has_used_stream &&
        !has_slot(stream_->get_responding_slots(drives_.get_index(), executor_.get_time()), slot)) {
        fail_requests(slot);
        schedule_batch();
    }
}

void AppendBatcher::on_disconnect(size_t slot) {
    fail_requests(slot);
    sender_.handle_disconnect(slot);
}

void AppendBatcher::fail_requests(size_t slot) {
    seal_batch();
    posted_batches_.clear();
    const Target target = std::exchange(targets_[slot], {});
    targets_[slot].first_request_id = target.first_request_id + target.requests.size();
    for (RecordQueue* queue : queues_) queue->update_voters();
    for (const Request& request : target.requests) {
        if (!request.is_answered) complete_request(slot, request, false, {});
    }
}

RecordQueue* AppendBatcher::find_queue(ShardEpoch owner) const {
    for (RecordQueue* queue : queues_) {
        if (queue->get_owner().shard == owner.shard && queue->get_owner().epoch == owner.epoch) return queue;
    }
    return nullptr;
}

}  // namespace vdarray

#include "log/append_batcher.h"

#include <algorithm>
#include <ranges>

#include "log/fair_share.h"
#include "log/record_queue.h"

namespace vdarray {
namespace {

// A backlog goes out in batches of about this many bytes per drive. They stay in the CPU's cache, and the drives write
// one while the next is encoded. See journal/overload.md.
constexpr size_t kMaxBatchSize = 128 * kKiB;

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

AppendBatcher::AppendBatcher(Executor& executor, DriveGroup& drives, Duration batch_interval)
    : executor_(executor),
      drives_(drives),
      batch_interval_(batch_interval),
      batch_timer_(executor),
      resend_timer_(executor),
      check_timer_(executor),
      sample_timer_(executor) {
    drives_.set_observer(this);
    sample_latencies();
}

AppendBatcher::~AppendBatcher() { drives_.set_observer(nullptr); }

void AppendBatcher::schedule_batch() {
    if (!batch_timer_.is_pending()) start_batch_timer(batch_time_ + batch_interval_);
}

void AppendBatcher::schedule_batch_at(Instant time) {
    if (!check_timer_.is_pending()) check_timer_.start(time, [this] { schedule_batch(); });
}

bool AppendBatcher::can_share_appends() const {
    return std::ranges::any_of(queues_, [](const RecordQueue* queue) { return queue->get_unsent_size() > 0; }) &&
           std::ranges::all_of(ranking_ | std::views::take(kSendCount),
                               [this](size_t slot) { return targets_[slot].min_latency < kMaxSharedReplyLatency; });
}

void AppendBatcher::start_batch_timer(Instant earliest_time) {
    batch_deadline_ = std::max(earliest_time, executor_.get_time());
    batch_timer_.start(earliest_time, [this] {
        was_last_batch_late_ = executor_.get_time() - batch_deadline_ > kMaxBatchLateness;
        send_batch();
    });
}

bool AppendBatcher::is_behind_schedule() const {
    return was_last_batch_late_ ||
           (batch_timer_.is_pending() && executor_.get_time() - batch_deadline_ > kMaxBatchLateness);
}

void AppendBatcher::send_batch() {
    const Instant previous_batch_time = std::exchange(batch_time_, executor_.get_time());
    ++batch_number_;
    rank_slots();
    const std::optional<size_t> size_limit = find_size_limit();
    std::optional<Instant> oldest_send_time;
    for (RecordQueue* queue : queues_) {
        if (const std::optional<Instant> send_time = queue->plan_batch(size_limit.value_or(SIZE_MAX))) {
            oldest_send_time = std::min(*send_time, oldest_send_time.value_or(*send_time));
        }
    }
    if (oldest_send_time && !resend_timer_.is_pending()) {
        const Duration delay = std::max(resend_delay_, (batch_time_ - *oldest_send_time) / 4);
        resend_timer_.start(batch_time_ + std::min(delay, kMaxResendCheckInterval), [this] { schedule_batch(); });
    }

    const bool is_empty = planned_records_.empty() && std::ranges::all_of(targets_, [](const Target& target) {
                              return target.next_check.runs.empty() && target.next_probe.runs.empty();
                          });
    if (is_empty) {
        batch_time_ = previous_batch_time;  // An empty batch must not delay the next request.
        return;
    }
    std::array<Buffer, kDriveGroupSize> fragments = encode_planned_records();
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        send_requests(slot, std::move(fragments[slot]));
        send_probe(slot);
    }
    has_urgent_check_ = false;
    rotation_ = (rotation_ + kSendCount) % kDriveGroupSize;
    if (size_limit) start_batch_timer(executor_.get_time());
}

// Returns the bytes that each queue may add to this batch, or nullopt if all their records fit.
std::optional<size_t> AppendBatcher::find_size_limit() const {
    absl::InlinedVector<size_t, 32> sizes;
    for (const RecordQueue* queue : queues_) sizes.push_back(queue->get_unsent_size());
    return compute_fair_share(sizes, kMaxBatchSize);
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
    planned_records_.push_back({&record, slots});
    const RecordHeader& header = record.header;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (!has_slot(slots, slot)) continue;
        Request& request = targets_[slot].next_append;
        request.size += get_fragment_size(header);
        request.has_new_record |= !is_resend;
        if (request.runs.empty() || request.runs.back().owner.shard != header.shard ||
            request.runs.back().first + request.runs.back().count != header.sequence) {
            request.runs.push_back({{header.shard, header.epoch}, header.sequence});
        }
        ++request.runs.back().count;
    }
}

void AppendBatcher::add_epoch_check(ShardEpoch owner, uint64_t round, SlotMask slots, bool is_urgent) {
    has_urgent_check_ |= is_urgent;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (has_slot(slots, slot)) targets_[slot].next_check.runs.push_back({owner, round});
    }
}

void AppendBatcher::add_device_probe(ShardEpoch owner, SlotMask slots) {
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (has_slot(slots, slot)) targets_[slot].next_probe.runs.push_back({owner});
    }
}

std::array<Buffer, kDriveGroupSize> AppendBatcher::encode_planned_records() {
    std::array<Buffer, kDriveGroupSize> buffers;
    std::array<uint8_t*, kDriveGroupSize> cursors{};
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        buffers[slot] = Buffer::allocate(targets_[slot].next_append.size);
        cursors[slot] = buffers[slot].data();
    }
    for (const auto& [record, slots] : planned_records_) {
        std::array<uint8_t*, kDriveGroupSize> destinations{};
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            if (!has_slot(slots, slot)) continue;
            destinations[slot] = cursors[slot];
            cursors[slot] += get_fragment_size(record->header);
        }
        encode_fragments(*record, destinations);
    }
    planned_records_.clear();
    return buffers;
}

void AppendBatcher::send_requests(size_t slot, Buffer fragments) {
    // A client's read waits for the next batch's epoch check anyway, so its strip read can share that packet.
    // A batch skips two drives, which are in the one after it.
    if (Channel* channel = drives_.get_channel(slot))
        channel->set_batch_deadline(batch_time_ + std::min(2 * batch_interval_, ReadStrip::kMaxBatchDelay));
    Target& target = targets_[slot];
    auto& checks = target.next_check.runs;
    Append append{.may_use_reserve = has_slot(full_slots_, slot)};
    for (const Run& run : checks) append.epoch_checks.push_back(run.owner);
    if (!fragments.empty() && !has_urgent_check_ && target.min_latency < kMaxSharedReplyLatency) {
        target.next_append.runs.insert(target.next_append.runs.end(), checks.begin(), checks.end());
        checks.clear();
    } else if (!checks.empty()) {
        drives_.get_channel(slot)->send(ConfirmEpochs{std::exchange(append.epoch_checks, {})},
                                        track_request(target, target.next_check));
    }
    if (fragments.empty()) return;
    drives_.get_channel(slot)->send(append, track_request(target, target.next_append), std::move(fragments));
}

void AppendBatcher::send_probe(size_t slot) {
    Request& request = targets_[slot].next_probe;
    if (request.runs.empty()) return;
    request.is_probe = true;
    Append probe{.may_use_reserve = true};
    for (const Run& run : request.runs) probe.epoch_checks.push_back(run.owner);
    drives_.get_channel(slot)->send(probe, track_request(targets_[slot], request));
}

uint64_t AppendBatcher::track_request(Target& target, Request& request) {
    request.send_time = batch_time_;
    request.batch_number = batch_number_;
    if (target.unanswered_count++ == 0) target.progress_time = batch_time_;
    if (target.unanswered_size == 0 && request.size > 0) target.append_progress_time = batch_time_;
    target.unanswered_size += request.size;
    target.requests.push_back(std::exchange(request, {}));
    return target.first_request_id + target.requests.size() - 1;
}

void AppendBatcher::on_reply(size_t slot, Channel& channel, const Message& message) {
    Target& target = targets_[slot];
    const uint64_t index = message.request_id - target.first_request_id;
    if (index >= target.requests.size() || target.requests[index].is_answered) {
        channel.close(make_error(StatusCode::kInvalidArgument, "reply to unknown request {}", message.request_id));
        return;
    }
    Request& request = target.requests[index];
    target.progress_time = executor_.get_time();
    if (request.is_probe) {
        const auto reply = channel.parse_body<Append::Reply>(message);
        if (!reply) return;
        complete_request(slot, request, true, reply->rejections);
        report_device_write(slot, request);
    } else if (request.size == 0) {
        const auto reply = channel.parse_body<ConfirmEpochs::Reply>(message);
        if (!reply) return;
        complete_request(slot, request, true, reply->rejections);
    } else {
        const auto reply = channel.parse_body<Append::Reply>(message);
        if (!reply) return;
        if (reply->is_log_full) full_slots_ |= get_slot_bit(slot);
        target.append_progress_time = target.progress_time;
        const Duration latency = target.progress_time - request.send_time;
        target.unsampled_latency = std::max(target.unsampled_latency, latency);
        target.mean_latency += (latency - target.mean_latency) / 16;
        // A refusal says nothing about the device.
        if (!reply->is_log_full) target.min_latency = std::min(latency, target.min_latency + kMinLatencyGrowth);
        complete_request(slot, request, !reply->is_log_full, reply->rejections);
        if (request.has_new_record && !reply->is_log_full && reply->rejections.empty())
            report_device_write(slot, request);
    }
    request.is_answered = true;
    --target.unanswered_count;
    target.unanswered_size -= request.size;
    for (; !target.requests.empty() && target.requests.front().is_answered; ++target.first_request_id) {
        target.requests.pop_front();
    }
}

void AppendBatcher::complete_request(size_t slot, const Request& request, bool is_successful,
                                     const std::vector<ShardPromise>& rejections) {
    for (const Run& run : request.runs) {
        RecordQueue* queue = find_queue(run.owner);
        if (queue == nullptr) continue;
        const auto rejection = std::ranges::find(rejections, run.owner.shard, &ShardPromise::shard);
        if (rejection != rejections.end()) {
            queue->on_rejection(*rejection);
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
}

void AppendBatcher::on_disconnect(size_t slot) {
    const Target target = std::exchange(targets_[slot], {});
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

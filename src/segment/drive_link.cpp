#include "segment/drive_link.h"

#include "rpc/node_channels.h"

namespace vdarray {
namespace {

constexpr size_t kMaxPendingCallCount = 8192;
constexpr uint64_t kMaxPendingBytes = 128 * kMiB;
// Closing releases the strips that are queued for a paused drive, and replaces a connection whose peer has vanished.
constexpr Duration kCloseTimeout = 3s;
// Writes avoid a drive for as long again as it was overdue, so that a permanently slow one delays few segments.
constexpr Duration kMaxRecoveryDuration = 500ms;
constexpr Duration kConfirmationDelay = 50ms;
constexpr Duration kTransferCheckInterval = 1s;
constexpr int kMaxIdleIntervalCount = 3;

Duration choose_silence_timeout(TrafficClass traffic_class) {
    return traffic_class == TrafficClass::kBulk ? 1000ms : 100ms;
}

}  // namespace

DriveLink::DriveLink(const Runtime& runtime, const Config& config, size_t drive, TrafficClass traffic_class)
    : executor_(runtime.executor),
      traffic_class_(traffic_class),
      silence_timeout_(choose_silence_timeout(traffic_class)),
      close_timer_(runtime.executor),
      client_(make_channel_client(runtime, make_drive_channel_options(runtime, config, drive, traffic_class), *this)) {}

DriveLink::DriveLink(Executor& executor)
    : executor_(executor),
      traffic_class_(TrafficClass::kLowLatency),
      silence_timeout_(choose_silence_timeout(traffic_class_)),
      close_timer_(executor) {}

DriveLink::State DriveLink::get_state() const {
    if (!is_connected() || pending_calls_.size() >= kMaxPendingCallCount || pending_bytes_ >= kMaxPendingBytes) {
        return State::kUnavailable;
    }
    if (overdue_count_ == 0) return State::kResponsive;
    return executor_.get_time() - silence_start_ < silence_timeout_ ? State::kSlow : State::kUnavailable;
}

bool DriveLink::has_recovered() const {
    return get_state() == State::kResponsive && executor_.get_time() >= recovery_time_;
}

void DriveLink::report_strip(const StripKey& key) {
    if (get_state() != State::kUnavailable) channel_->send(ReportStrip{key});
}

void DriveLink::start_request_batch(Duration delay) {
    const Instant now = executor_.get_time();
    if (channel_->get_batch_deadline() <= now) channel_->set_batch_deadline(now + delay);
}

uint64_t DriveLink::add_call(DriveCall& call, uint64_t transfer_size, Buffer attachment) {
    pending_calls_.emplace_hint(pending_calls_.end(), next_request_id_,
                                PendingCall{&call, transfer_size, SentPages(std::move(attachment))});
    pending_bytes_ += transfer_size;
    if (traffic_class_ == TrafficClass::kBulk && !transfer_check_timer_.is_pending()) start_transfer_check(0, 0);
    return next_request_id_++;
}

void DriveLink::mark_overdue(uint64_t request_id) {
    if (std::exchange(pending_calls_.at(request_id).is_overdue, true) || overdue_count_++ > 0) return;
    silence_start_ = delay_start_ = executor_.get_time();
    if (!close_timer_.is_pending()) end_calls_if_silent();
}

void DriveLink::schedule_confirmation(uint64_t request_id) {
    last_large_reply_id_ = request_id;
    if (confirmation_timer_.is_pending()) return;
    confirmation_timer_.start(kConfirmationDelay, [this] { channel_->send(ConfirmReplies{}, last_large_reply_id_); });
}

void DriveLink::end_calls_if_silent() {
    if (overdue_count_ == 0 || !is_connected()) return;
    const Instant deadline = silence_start_ + kCloseTimeout;
    if (executor_.get_time() < deadline) {
        close_timer_.start(deadline, [this] { end_calls_if_silent(); });
    } else if (client_) {
        channel_->close(make_error(StatusCode::kUnavailable, "no reply to {} overdue strip requests", overdue_count_));
    } else {
        fail_pending_calls();  // A slow local disk must not interrupt the log.
    }
}

// A firewall can drop a connection silently. A call can wait for a slow link or for the bucket, so it has no short
// timeout. But in both cases the drive's kernel acknowledges bytes.
void DriveLink::start_transfer_check(uint64_t previous_byte_count, int idle_interval_count) {
    transfer_check_timer_.start(kTransferCheckInterval, [=, this] {
        if (pending_calls_.empty() || !is_connected()) return;
        const uint64_t byte_count = channel_->count_transferred_bytes();
        if (byte_count == 0 || byte_count != previous_byte_count) return start_transfer_check(byte_count, 0);
        if (idle_interval_count == kMaxIdleIntervalCount) {
            return channel_->close(make_error(StatusCode::kUnavailable, "the drive acknowledged no byte for {} s",
                                              kMaxIdleIntervalCount * kTransferCheckInterval / 1s));
        }
        channel_->send(ConfirmReplies{});  // Without a request id, it has no effect.
        start_transfer_check(byte_count, idle_interval_count + 1);
    });
}

void DriveLink::fail_pending_calls() {
    while (!pending_calls_.empty()) finish_call(pending_calls_.begin()->first, std::nullopt);
}

void DriveLink::finish_call(uint64_t request_id, std::optional<Buffer> attachment) {
    const auto position = pending_calls_.find(request_id);
    if (position == pending_calls_.end()) return;
    const PendingCall pending = std::move(position->second);
    pending_calls_.erase(position);
    pending_bytes_ -= pending.transfer_size;
    if (overdue_count_ > 0) {
        silence_start_ = executor_.get_time();
        recovery_time_ = silence_start_ + std::min(silence_start_ - delay_start_, kMaxRecoveryDuration);
    }
    if (pending.is_overdue) --overdue_count_;
    if (pending.call == nullptr) return;
    pending.call->is_pending_ = false;
    pending.call->handler_(std::move(attachment));
}

void DriveLink::on_message(Channel& /*channel*/, const Message& message) {
    if (const auto position = pending_calls_.find(message.request_id); position != pending_calls_.end()) {
        position->second.attachment.confirm_receipt();
    }
    if (message.type != MessageType::kReply) return finish_call(message.request_id, std::nullopt);
    if (traffic_class_ == TrafficClass::kBulk && message.attachment.size() >= ConfirmReplies::kMinReplySize) {
        schedule_confirmation(message.request_id);
    }
    finish_call(message.request_id,
                message.body.empty() ? message.retain_attachment() : Buffer::copy_from(message.body));
}

void DriveLink::on_open(Channel& channel) {
    channel_ = &channel;
    reconnection_time_ = reconnection_time_ ? executor_.get_time() : Instant::min();
}

void DriveLink::on_close(Channel& /*channel*/, const Status& /*reason*/) {
    channel_ = nullptr;
    confirmation_timer_.cancel();
    transfer_check_timer_.cancel();
    fail_pending_calls();
}

}  // namespace vdarray

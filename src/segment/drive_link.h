// One thread's channel to one drive, and what that thread knows about the drive's responsiveness.
#pragma once

#include <absl/container/btree_map.h>

#include "format/strip_messages.h"
#include "rpc/channel.h"

namespace vdarray {

class DriveCall;

// A drive is judged by its overdue calls, so a paused drive is avoided exactly until it answers them.
class DriveLink final : public ChannelHandler {
public:
    enum class State {
        kResponsive,
        kSlow,         // A call is overdue.
        kUnavailable,  // Disconnected, silent, or at the limit of pending calls.
    };

    // Request ids below this one are left to the owner of a shared channel.
    static constexpr uint64_t kFirstRequestId = Channel::kFirstCallId / 2;

    // Has a channel of its own.
    DriveLink(const Runtime& runtime, const Config& config, size_t drive, TrafficClass traffic_class);
    // Shares a channel to the log port. The channel's owner passes on the handler calls. This object never closes it.
    explicit DriveLink(Executor& executor);

    bool is_connected() const { return channel_ != nullptr && channel_->is_open(); }
    State get_state() const;
    // True if the state is kResponsive, and has been for a time in proportion to the latest delay.
    bool has_recovered() const;
    // When the last connection opened, unless it was the first.
    Instant get_reconnection_time() const { return reconnection_time_.value_or(Instant::min()); }
    // A drive with an overdue call is unavailable once it has sent nothing for this long.
    Duration get_silence_timeout() const { return silence_timeout_; }
    uint64_t get_pending_bytes() const { return pending_bytes_; }
    void report_strip(const StripKey& key);
    // Requests without an attachment are sent together after `delay`. Has no effect while an earlier batch is open.
    void start_request_batch(Duration delay);

private:
    friend class DriveCall;

    struct PendingCall {
        DriveCall* call = nullptr;  // Null once the caller has stopped waiting.
        uint64_t transfer_size = 0;
        SentPages attachment;
        bool is_overdue = false;
    };

    uint64_t add_call(DriveCall& call, uint64_t transfer_size, Buffer attachment);
    void mark_overdue(uint64_t request_id);
    void finish_call(uint64_t request_id, std::optional<Buffer> attachment);
    void schedule_confirmation(uint64_t request_id);
    void end_calls_if_silent();
    void start_transfer_check(uint64_t previous_byte_count, int idle_interval_count);
    void fail_pending_calls();

    void on_open(Channel& channel) override;
    void on_message(Channel& channel, const Message& message) override;
    void on_close(Channel& channel, const Status& reason) override;

    Executor& executor_;
    const TrafficClass traffic_class_;
    const Duration silence_timeout_;
    absl::btree_map<uint64_t, PendingCall> pending_calls_;
    uint64_t next_request_id_ = kFirstRequestId;
    uint64_t pending_bytes_ = 0;
    size_t overdue_count_ = 0;
    Instant silence_start_;  // Valid while overdue_count_ > 0.
    Instant delay_start_;    // Valid while overdue_count_ > 0.
    Instant recovery_time_ = Instant::min();
    std::optional<Instant> reconnection_time_;  // Absent until the first connection.
    Timer close_timer_;
    uint64_t last_large_reply_id_ = 0;
    Timer confirmation_timer_{executor_};
    Timer transfer_check_timer_{executor_};
    Channel* channel_ = nullptr;
    std::unique_ptr<ChannelClient> client_;  // Null if the channel is shared.
};

// One request. Destroying it discards the reply.
class DriveCall {
public:
    // Receives the reply's body if it has one, else its attachment, or nullopt if the request failed. Must not destroy
    // the call.
    using Handler = Callback<std::optional<Buffer>>;

    // The state of `link` must not be kUnavailable. `transfer_size` counts the attachments in both directions.
    template <typename Request>
    DriveCall(DriveLink& link, const Request& request, Buffer attachment, uint64_t transfer_size, Handler handler)
        : link_(link), handler_(std::move(handler)), request_id_(link.add_call(*this, transfer_size, attachment)) {
        if (attachment.empty()) {
            link.channel_->send_batched(Request::kType, request, request_id_);
        } else {
            link.channel_->send_pages(Request::kType, request, request_id_, {&attachment, 1});
        }
    }
    DriveCall(const DriveCall&) = delete;
    ~DriveCall() {
        if (is_pending_) link_.pending_calls_.at(request_id_).call = nullptr;
    }

    bool is_pending() const { return is_pending_; }
    void mark_overdue() {
        if (is_pending_) link_.mark_overdue(request_id_);
    }

private:
    friend class DriveLink;

    DriveLink& link_;
    Handler handler_;
    uint64_t request_id_;
    bool is_pending_ = true;
};

// Indexed by drive.
using DriveLinks = std::vector<std::unique_ptr<DriveLink>>;

}  // namespace vdarray

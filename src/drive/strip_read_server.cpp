#include "drive/strip_read_server.h"

namespace vdarray {
namespace {

constexpr size_t kMaxActiveReadCount = 4096;
constexpr size_t kMaxQueuedReplyBytes = 256 * kMiB;
constexpr size_t kMaxUnconfirmedReplyCount = 256;  // Of a channel. The pages of older ones are not reused.
// During refill many reads fail. Batching keeps them from waking the background thread one by one.
constexpr Duration kReportInterval = 50ms;
constexpr size_t kMaxReportCount = 64;

}  // namespace

void StripReadServer::handle_message(Channel& channel, const Message& message) {
    if (message.type == MessageType::kReadStrip) {
        if (std::optional<ReadStrip> request = channel.parse_body<ReadStrip>(message)) {
            reads_.spawn(serve_read(channel.shared_from_this(), message.request_id, *std::move(request)));
        }
    } else if (message.type == MessageType::kConfirmReplies) {
        confirm_replies(channel, message.request_id);
    } else if (message.type == MessageType::kReportStrip) {
        if (const std::optional<ReportStrip> report = channel.parse_body<ReportStrip>(message)) add_report(report->key);
    } else {
        channel.close(make_error(StatusCode::kInvalidArgument, "message type {} is not valid on this port",
                                 static_cast<int>(message.type)));
    }
}

Task<> StripReadServer::serve_read(std::shared_ptr<Channel> channel, uint64_t request_id, ReadStrip request) {
    if (request.get_size() > ReadStrip::kMaxSize || reads_.get_task_count() > kMaxActiveReadCount ||
        channel->get_queued_bytes() > kMaxQueuedReplyBytes) {
        co_return channel->send_error(
            request_id, make_error(StatusCode::kResourceExhausted, "refused a read of {} bytes with {} reads active",
                                   request.get_size(), reads_.get_task_count()));
    }
    // A strip leaves `overflow_` after it is on the local disk, so this order misses none.
    if (std::optional<Buffer> bytes = overflow_.read_strip(request.key, request.ranges)) {
        co_return channel->send_batched(MessageType::kReply, StripReply{}, request_id, *std::move(bytes));
    }
    Result<Buffer> bytes = co_await reader_.read_strip(request.key, std::move(request.ranges));
    if (bytes.ok()) co_return send_reply(*channel, request_id, *std::move(bytes));
    // An empty reply states that the drive lacks the bytes. After an error, it may still have them.
    if (absl::IsNotFound(bytes.status()) || absl::IsOutOfRange(bytes.status())) {
        channel->send_batched(MessageType::kReply, StripReply{}, request_id);
    } else {
        channel->send_error(request_id, bytes.status());
    }
    add_report(request.key);
}

void StripReadServer::send_reply(Channel& channel, uint64_t request_id, Buffer bytes) {
    if (traffic_class_ != TrafficClass::kBulk || bytes.size() < ConfirmReplies::kMinReplySize || !channel.is_open()) {
        return channel.send_batched(MessageType::kReply, StripReply{}, request_id, std::move(bytes));
    }
    channel.send_pages(MessageType::kReply, StripReply{}, request_id, {&bytes, 1});
    std::deque<SentReply>& replies = unconfirmed_replies_[&channel];
    if (replies.size() == kMaxUnconfirmedReplyCount) replies.pop_front();
    replies.push_back({request_id, SentPages(std::move(bytes))});
}

void StripReadServer::confirm_replies(const Channel& channel, uint64_t last_request_id) {
    const auto position = unconfirmed_replies_.find(&channel);
    if (position == unconfirmed_replies_.end()) return;
    std::deque<SentReply>& replies = position->second;
    const auto last = std::ranges::find(replies, last_request_id, &SentReply::request_id);
    if (last == replies.end()) return;
    std::for_each(replies.begin(), last + 1, [](SentReply& reply) { reply.pages.confirm_receipt(); });
    replies.erase(replies.begin(), last + 1);
}

void StripReadServer::add_report(const StripKey& key) {
    if (reports_.size() < kMaxReportCount) reports_.insert(key);
    if (report_timer_.is_pending()) return;
    report_timer_.start(kReportInterval, [this] { on_reports_(std::exchange(reports_, {})); });
}

}  // namespace vdarray

#include "log/batch_sender.h"

namespace vdarray {
namespace {

using BatchPart = BatchSender::BatchPart;

constexpr size_t kMaxPrefetchSize = kBlockSize + 2 * kCacheLineSize;

void append_owners(const LogBatch::CheckList& checks, size_t slot, std::vector<ShardEpoch>& owners) {
    for (const auto& [owner, slots] : checks) {
        if (has_slot(slots, slot)) owners.push_back(owner);
    }
}

std::array<Buffer, kDriveGroupSize> encode_records(std::span<const BatchPart> parts) {
    std::array<Buffer, kDriveGroupSize> buffers;
    std::array<uint8_t*, kDriveGroupSize> cursors{};
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        size_t size = 0;
        for (const BatchPart& part : parts) {
            if (has_slot(part.slots, slot)) size += part.batch->requests[slot].fragment_size;
        }
        buffers[slot] = Buffer::allocate(size);
        cursors[slot] = buffers[slot].data();
    }
    absl::InlinedVector<std::pair<const Record*, SlotMask>, 64> records;
    for (const BatchPart& part : parts) {
        for (const auto& [record, slots] : part.batch->records) {
            if ((slots & part.slots) != 0) records.emplace_back(&record, slots & part.slots);
        }
    }
    for (size_t index = 0; index < records.size(); ++index) {
        // The payloads can be in the cache of another CPU.
        if (index + 1 < records.size()) {
            const ByteSpan payload = records[index + 1].first->payload;
            prefetch_bytes(payload.first(std::min(payload.size(), kMaxPrefetchSize)));
        }
        const auto [record, slots] = records[index];
        std::array<uint8_t*, kDriveGroupSize> destinations{};
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            if (!has_slot(slots, slot)) continue;
            destinations[slot] = cursors[slot];
            cursors[slot] += get_fragment_size(record->header);
        }
        encode_fragments(*record, destinations);
    }
    return buffers;
}

}  // namespace

void BatchSender::schedule_part(BatchPart part) {
    const auto position = std::ranges::upper_bound(scheduled_parts_, part.send_time, {}, &BatchPart::send_time);
    if (position == scheduled_parts_.begin()) timer_.start(part.send_time, [this] { send_due_parts(); });
    scheduled_parts_.insert(position, std::move(part));
}

void BatchSender::send_due_parts() {
    const Instant now = executor_.get_time();
    absl::InlinedVector<BatchPart, 8> parts;
    for (size_t size = 0; size < kMaxLogBatchSize && !scheduled_parts_.empty(); scheduled_parts_.pop_front()) {
        if (scheduled_parts_.front().send_time > now) break;
        LogBatch& batch = *scheduled_parts_.front().batch;
        batch.lock.seal();
        if (!parts.empty() && batch.reserve_slots != parts.front().batch->reserve_slots) break;
        size += batch.get_max_fragment_size();
        parts.push_back(std::move(scheduled_parts_.front()));
    }
    if (!scheduled_parts_.empty()) timer_.start(scheduled_parts_.front().send_time, [this] { send_due_parts(); });
    send_parts(parts);
}

void BatchSender::send_parts(std::span<BatchPart> parts) {
    for (BatchPart& part : parts) fail_requests_to_absent_members(part);
    std::array<Buffer, kDriveGroupSize> fragments = encode_records(parts);
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        send_requests(slot, parts, std::move(fragments[slot]));
        send_probes(slot, parts);
    }
}

void BatchSender::fail_requests_to_absent_members(BatchPart& part) const {
    const LogBatch& batch = *part.batch;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const LogBatch::SlotRequests& requests = batch.requests[slot];
        if (!has_slot(part.slots, slot)) continue;
        if (drives_.get_channel(slot) != nullptr && drives_.get_report(slot).member == requests.member) continue;
        part.slots &= ~get_slot_bit(slot);
        for (const uint64_t request_id : {requests.append_id, requests.check_id, requests.probe_id}) {
            if (request_id != 0) deliver_result({&batch.executor, &batch.listener, {request_id}}, slot, std::nullopt);
        }
    }
}

void BatchSender::send_requests(size_t slot, std::span<const BatchPart> parts, Buffer fragments) {
    Append append;
    ConfirmEpochs check;
    Recipients append_recipients;
    Recipients check_recipients;
    for (const BatchPart& part : parts) {
        if (!has_slot(part.slots, slot)) continue;
        const LogBatch& batch = *part.batch;
        const LogBatch::SlotRequests& requests = batch.requests[slot];
        append.may_use_reserve = has_slot(batch.reserve_slots, slot);
        const bool shares_reply = !fragments.empty() && has_slot(batch.shared_reply_slots, slot);
        append_owners(batch.checks, slot, shares_reply ? append.epoch_checks : check.shards);
        const uint64_t shared_check_id = shares_reply ? requests.check_id : 0;
        if (requests.append_id != 0 || shared_check_id != 0)
            append_recipients.push_back({&batch.executor, &batch.listener, {requests.append_id, shared_check_id}});
        if (requests.check_id != shared_check_id)
            check_recipients.push_back({&batch.executor, &batch.listener, {requests.check_id}});
    }
    if (!check_recipients.empty())
        drives_.get_channel(slot)->send(check, track_message(slot, {false, std::move(check_recipients)}));
    if (fragments.empty()) return;
    drives_.get_channel(slot)->send(append, track_message(slot, {true, std::move(append_recipients)}),
                                    std::move(fragments));
}

void BatchSender::send_probes(size_t slot, std::span<const BatchPart> parts) {
    Append probe{.may_use_reserve = true};
    Recipients recipients;
    for (const BatchPart& part : parts) {
        const LogBatch& batch = *part.batch;
        if (!has_slot(part.slots, slot) || batch.requests[slot].probe_id == 0) continue;
        append_owners(batch.probes, slot, probe.epoch_checks);
        recipients.push_back({&batch.executor, &batch.listener, {batch.requests[slot].probe_id}});
    }
    if (!recipients.empty()) drives_.get_channel(slot)->send(probe, track_message(slot, {true, std::move(recipients)}));
}

uint64_t BatchSender::track_message(size_t slot, SentMessage message) {
    messages_[slot].emplace_hint(messages_[slot].end(), ++last_message_id_, std::move(message));
    return last_message_id_;
}

void BatchSender::handle_reply(size_t slot, Channel& channel, const Message& message) {
    const auto entry = messages_[slot].find(message.request_id);
    if (entry == messages_[slot].end()) {
        channel.close(make_error(StatusCode::kInvalidArgument, "reply to unknown request {}", message.request_id));
        return;
    }
    std::optional<Append::Reply> reply;
    if (entry->second.is_append) {
        reply = channel.parse_body<Append::Reply>(message);
    } else if (auto confirmation = channel.parse_body<ConfirmEpochs::Reply>(message)) {
        reply = Append::Reply{.rejections = std::move(confirmation->rejections)};
    }
    if (!reply) return;
    const auto node = messages_[slot].extract(entry);
    for (const Recipient& recipient : node.mapped().recipients) deliver_result(recipient, slot, reply);
}

void BatchSender::handle_disconnect(size_t slot) {
    for (const auto& [message_id, message] : std::exchange(messages_[slot], {})) {
        for (const Recipient& recipient : message.recipients) deliver_result(recipient, slot, std::nullopt);
    }
}

void BatchSender::deliver_result(const Recipient& recipient, size_t slot,
                                 const std::optional<Append::Reply>& reply) const {
    BatchResult result{static_cast<uint8_t>(slot), recipient.request_ids, reply};
    if (recipient.executor == &executor_) return recipient.listener->on_batch_result(result);
    recipient.executor->post(
        [listener = recipient.listener, result = std::move(result)] { listener->on_batch_result(result); });
}

}  // namespace vdarray

// Merges the batches of any workers into one message per drive, encodes their fragments, and routes the replies.
//
// It has no state that safety depends on. It sends a request only to the drive process that the batch names.
#pragma once

#include <deque>
#include <map>

#include "log/log_batch.h"

namespace vdarray {

class BatchSender {
public:
    // The part of `batch` that goes to `slots`.
    struct BatchPart {
        std::shared_ptr<LogBatch> batch;
        SlotMask slots = 0;
        Instant send_time;
    };

    BatchSender(Executor& executor, DriveGroup& drives) : executor_(executor), drives_(drives), timer_(executor) {}

    // Seals and sends `part` at its send time, together with the others that are due.
    void schedule_part(BatchPart part);
    // The batches must be sealed, and have equal `reserve_slots`.
    void send_parts(std::span<BatchPart> parts);

    // The observer of `drives` calls these.
    void handle_reply(size_t slot, Channel& channel, const Message& message);
    void handle_disconnect(size_t slot);

private:
    struct Recipient {
        Executor* executor = nullptr;
        LogBatch::Listener* listener = nullptr;
        std::array<uint64_t, 2> request_ids{};
    };
    using Recipients = absl::InlinedVector<Recipient, 4>;
    struct SentMessage {
        bool is_append = false;
        Recipients recipients;
    };

    void send_due_parts();
    void fail_requests_to_absent_members(BatchPart& part) const;
    void send_requests(size_t slot, std::span<const BatchPart> parts, Buffer fragments);
    void send_probes(size_t slot, std::span<const BatchPart> parts);
    uint64_t track_message(size_t slot, SentMessage message);
    void deliver_result(const Recipient& recipient, size_t slot, const std::optional<Append::Reply>& reply) const;

    Executor& executor_;
    DriveGroup& drives_;
    std::deque<BatchPart> scheduled_parts_;                                  // In ascending order of send time.
    std::array<std::map<uint64_t, SentMessage>, kDriveGroupSize> messages_;  // The unanswered ones, by request id.
    uint64_t last_message_id_ = 0;
    Timer timer_;
};

}  // namespace vdarray

// NBD has no unsolicited message, so a connection probes its client by sending the next reply's first bytes early. The
// client's kernel acknowledges them, or answers with a reset if the client has shut down its socket.
#pragma once

#include "frontend/nbd/protocol.h"

namespace vdarray::nbd {

class ReplyProbe {
public:
    // Returns nullopt once the bytes that all replies share are sent. The first byte selects the next reply's format.
    std::optional<uint8_t> take_next_byte(bool is_structured) {
        if (sent_size_ == 0) is_structured_ = is_structured;
        if (get_remaining_size() == 0) return std::nullopt;
        const size_t index = sent_size_++;
        return is_structured_ ? get_object_bytes(StructuredReply{})[index] : get_object_bytes(SimpleReply{})[index];
    }
    // Returns the number of bytes that the next reply must omit.
    size_t get_sent_size() const { return sent_size_; }
    size_t get_remaining_size() const {
        return (is_structured_ ? kStructuredPrefixSize : kSimplePrefixSize) - sent_size_;
    }
    bool is_simple_reply_started() const { return sent_size_ > 0 && !is_structured_; }
    bool is_structured_reply_started() const { return sent_size_ > 0 && is_structured_; }

private:
    static constexpr size_t kSimplePrefixSize = 7;      // The magic, and three zero bytes of the error.
    static constexpr size_t kStructuredPrefixSize = 5;  // The magic, and one zero byte of the flags.

    size_t sent_size_ = 0;
    bool is_structured_ = false;
};

}  // namespace vdarray::nbd

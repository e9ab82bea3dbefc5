// The framing of a channel's byte stream: a header, a body and an attachment per message.
#pragma once

#include "rpc/channel.h"

namespace vdarray {

constexpr uint16_t kProtocolVersion = 8;

// Sent as it is laid out in memory. `version` keeps its offset in every protocol version.
struct FrameHeader {
    uint32_t checksum = 0;  // CRC32C of the rest of the header and the body.
    uint16_t version = kProtocolVersion;
    MessageType type{};
    uint32_t body_size = 0;
    uint32_t attachment_size = 0;
    uint64_t request_id = 0;
};
static_assert(sizeof(FrameHeader) == 24);

FrameHeader make_frame_header(MessageType type, uint64_t request_id, ByteSpan body, size_t attachment_size);

// Splits a byte stream into messages. A frame that lies whole in one input is neither copied nor allocated.
class FrameReader {
public:
    // Consumes `input` up to the end of the next frame and returns true, or consumes all of it and returns false.
    // The spans of `message` stay valid until the next call, and as long as `input` does. An error is permanent.
    Result<bool> read_message(ByteSpan& input, Message& message);

    // The unfilled part of a large attachment that is being assembled, or an empty buffer.
    Buffer get_receive_buffer() const;

    // Until this call, a frame must be small enough for the handshake.
    void allow_full_size_frames() { is_size_restricted_ = false; }
    // For a client that only reads Hello, whose layout is the same from protocol version 5 on.
    void allow_any_version() { is_version_restricted_ = false; }

private:
    Status validate_header() const;
    bool assemble_contents(ByteSpan& input, Message& message);

    bool is_size_restricted_ = true;
    bool is_version_restricted_ = true;
    FrameHeader header_;
    size_t filled_header_size_ = 0;
    bool is_assembling_ = false;
    Bytes body_;
    size_t filled_body_size_ = 0;
    Buffer attachment_;
    size_t filled_attachment_size_ = 0;
};

}  // namespace vdarray

#include "rpc/frame.h"

#include "common/bytes.h"
#include "common/checksum.h"

namespace vdarray {
namespace {

constexpr size_t kMaxHandshakeBodySize = 4 * kKiB;
// Below this size, a copy costs less than a receive operation that ends with the attachment.
constexpr size_t kMinDirectReceiveSize = 16 * kKiB;

uint32_t compute_frame_checksum(const FrameHeader& header, ByteSpan body) {
    return compute_crc32c(body, compute_crc32c(get_object_bytes(header).subspan(sizeof(header.checksum))));
}

}  // namespace

FrameHeader make_frame_header(MessageType type, uint64_t request_id, ByteSpan body, size_t attachment_size) {
    ASSERT_INVARIANT(body.size() <= Channel::kMaxBodySize && attachment_size <= Channel::kMaxAttachmentSize,
                     "body_size={} attachment_size={}", body.size(), attachment_size);
    FrameHeader header{.type = type,
                       .body_size = static_cast<uint32_t>(body.size()),
                       .attachment_size = static_cast<uint32_t>(attachment_size),
                       .request_id = request_id};
    header.checksum = compute_frame_checksum(header, body);
    return header;
}

Result<bool> FrameReader::read_message(ByteSpan& input, Message& message) {
    if (!is_assembling_) {
        const MutableByteSpan header_bytes(reinterpret_cast<uint8_t*>(&header_), sizeof(header_));
        if (!fill_from_stream(input, header_bytes, filled_header_size_)) return false;
        filled_header_size_ = 0;
        RETURN_IF_ERROR(validate_header());
    }
    const size_t content_size = size_t{header_.body_size} + header_.attachment_size;
    if (!is_assembling_ && input.size() >= content_size) {
        message.body = input.first(header_.body_size);
        message.attachment = input.subspan(header_.body_size, header_.attachment_size);
        input = input.subspan(content_size);
    } else if (!assemble_contents(input, message)) {
        return false;
    }
    if (compute_frame_checksum(header_, message.body) != header_.checksum) {
        return make_error(StatusCode::kDataLoss, "wrong checksum in a frame with body_size={}", header_.body_size);
    }
    message.type = header_.type;
    message.request_id = header_.request_id;
    return true;
}

Buffer FrameReader::get_receive_buffer() const {
    if (!is_assembling_ || filled_body_size_ < body_.size()) return {};
    const size_t missing_size = attachment_.size() - filled_attachment_size_;
    return missing_size < kMinDirectReceiveSize ? Buffer()
                                                : attachment_.get_slice(filled_attachment_size_, missing_size);
}

Status FrameReader::validate_header() const {
    if (is_version_restricted_ && header_.version != kProtocolVersion) {
        const char* advice = header_.type != MessageType::kHello  ? "check the host and the port"
                             : header_.version < kProtocolVersion ? "restart the peer with the newer release"
                                                                  : "restart this node with the newer release";
        return make_error(StatusCode::kFailedPrecondition,
                          "the peer uses protocol version {} and this node uses version {}; {}", header_.version,
                          kProtocolVersion, advice);
    }
    const size_t max_body_size = is_size_restricted_ ? kMaxHandshakeBodySize : Channel::kMaxBodySize;
    const size_t max_attachment_size = is_size_restricted_ ? 0 : Channel::kMaxAttachmentSize;
    if (header_.body_size > max_body_size || header_.attachment_size > max_attachment_size) {
        return make_error(StatusCode::kDataLoss, "body_size={} and attachment_size={} exceed the limits {} and {}",
                          header_.body_size, header_.attachment_size, max_body_size, max_attachment_size);
    }
    return {};
}

bool FrameReader::assemble_contents(ByteSpan& input, Message& message) {
    if (!std::exchange(is_assembling_, true)) {
        body_.resize(header_.body_size);
        attachment_ = Buffer::allocate(header_.attachment_size);
        filled_body_size_ = filled_attachment_size_ = 0;
    }
    if (!fill_from_stream(input, body_, filled_body_size_) ||
        !fill_from_stream(input, attachment_.get_span(), filled_attachment_size_)) {
        return false;
    }
    is_assembling_ = false;
    message.body = body_;
    message.attachment = attachment_.get_span();
    message.attachment_storage = std::move(attachment_);
    return true;
}

}  // namespace vdarray

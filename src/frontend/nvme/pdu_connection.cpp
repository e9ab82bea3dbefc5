#include "frontend/nvme/pdu_connection.h"

#include <spdlog/spdlog.h>

namespace vdarray::nvme {
namespace {

constexpr uint8_t kAllDigests = kPduHeaderDigest | kPduDataDigest;
constexpr uint8_t kMaxDataAlignmentField = 31;
constexpr std::array<uint8_t, 4 * (kMaxDataAlignmentField + 1)> kPadding{};

// Returns 0 for a type that a host may not send.
size_t get_header_length(PduType type) {
    switch (type) {
        case PduType::kInitializeRequest:
            return sizeof(InitializePdu);
        case PduType::kCommand:
            return sizeof(CommandPdu);
        case PduType::kHostData:
            return sizeof(TransferPdu);
        default:
            return 0;
    }
}

}  // namespace

size_t get_total_size(std::span<const Buffer> buffers) {
    size_t size = 0;
    for (const Buffer& buffer : buffers) size += buffer.size();
    return size;
}

PduConnection::PduConnection(ConnectionContext context, TransportSettings settings)
    : ClientConnection(std::move(context)), settings_(settings) {
    expect_pdu();
}

void PduConnection::expect_pdu() {
    input_ = Input::kCommonHeader;
    expect_input(std::span(header_bytes_).first(sizeof(PduHeader)));
}

void PduConnection::on_input() {
    switch (input_) {
        case Input::kCommonHeader:
            return handle_common_header();
        case Input::kHeader:
            return handle_header();
        case Input::kData:
            if (data_size_ == 0 || get_digest_size(kPduDataDigest) == 0) return end_pdu(true);
            input_ = Input::kDataDigest;
            return expect_object(data_digest_);
        case Input::kDataDigest:
            return end_pdu(data_digest_ == compute_crc32c(data_));
    }
}

void PduConnection::handle_common_header() {
    const auto header = load_object<PduHeader>(header_bytes_);
    if (header.type == PduType::kHostTermination) return close_with_reason("the host reported a transport error");
    const size_t header_length = get_header_length(header.type);
    if (header_length == 0 || header.header_length != header_length) return terminate(FatalError::kInvalidHeaderField);
    if (settings_.is_initialized == (header.type == PduType::kInitializeRequest)) {
        return terminate(FatalError::kSequenceError);
    }

    const size_t header_end = header_length + get_digest_size(kPduHeaderDigest);
    const bool has_data = header.pdu_length != header_end;
    const size_t data_start = has_data ? header.data_offset : header_end;
    const size_t overhead = data_start + (has_data ? get_digest_size(kPduDataDigest) : 0);
    const uint8_t checked_digests = has_data ? kAllDigests : kPduHeaderDigest;
    if (((header.flags ^ settings_.digests) & checked_digests) != 0 || data_start < header_end ||
        (has_data && (header.pdu_length <= overhead || !settings_.is_initialized))) {
        return terminate(FatalError::kInvalidHeaderField);
    }
    data_size_ = header.pdu_length - overhead;
    input_ = Input::kHeader;
    expect_input(std::span(header_bytes_).first(data_start).subspan(sizeof(PduHeader)));
}

void PduConnection::handle_header() {
    const ByteSpan bytes = header_bytes_;
    const auto header = load_object<PduHeader>(bytes);
    if (header.type == PduType::kInitializeRequest) return handle_initialize_request();
    if (get_digest_size(kPduHeaderDigest) != 0 && load_object<uint32_t>(bytes.subspan(header.header_length)) !=
                                                      compute_crc32c(bytes.first(header.header_length))) {
        return terminate(FatalError::kHeaderDigestError);
    }
    data_ = header.type == PduType::kCommand ? on_command_header(load_object<CommandPdu>(bytes).command, data_size_)
                                             : on_data_header(load_object<TransferPdu>(bytes), data_size_);
    input_ = Input::kData;
    expect_input(data_);
}

void PduConnection::handle_initialize_request() {
    const auto request = load_object<InitializePdu>(header_bytes_);
    if (request.format_version != 0) return terminate(FatalError::kUnsupportedParameter);
    if (request.data_alignment > kMaxDataAlignmentField) return terminate(FatalError::kInvalidHeaderField);
    const uint8_t digests = request.digests & kAllDigests;
    send_pdu(PduType::kInitializeResponse, InitializePdu{.digests = digests, .transfer_limit = kMaxDataSize});
    settings_ = {.is_initialized = true, .digests = digests, .data_alignment = 4U * (request.data_alignment + 1)};
    expect_pdu();
}

void PduConnection::end_pdu(bool is_data_intact) {
    expect_pdu();
    on_pdu_end(is_data_intact);
}

template <typename Pdu>
void PduConnection::send_pdu(PduType type, Pdu pdu, std::span<const Buffer> data) {
    const size_t header_end = sizeof(Pdu) + get_digest_size(kPduHeaderDigest);
    PduHeader& header = pdu.header;
    header.type = type;
    header.flags |= settings_.digests & (data.empty() ? kPduHeaderDigest : kAllDigests);
    header.header_length = sizeof(Pdu);
    header.data_offset = data.empty() ? 0 : round_up(header_end, settings_.data_alignment);
    header.pdu_length =
        data.empty() ? header_end : header.data_offset + get_total_size(data) + get_digest_size(kPduDataDigest);
    send_object(pdu);
    if ((header.flags & kPduHeaderDigest) != 0) send_object(compute_crc32c(get_object_bytes(pdu)));
    if (data.empty()) return;
    send_bytes(std::span(kPadding).first(header.data_offset - header_end));
    for (const Buffer& part : data) send_buffer(part);
    if ((header.flags & kPduDataDigest) == 0) return;
    uint32_t digest = 0;
    for (const Buffer& part : data) digest = compute_crc32c(part, digest);
    send_object(digest);
}

void PduConnection::send_response(const Completion& completion) {
    send_pdu(PduType::kResponse, ResponsePdu{.completion = completion});
}

void PduConnection::send_ready_to_transfer(uint16_t command_id, uint16_t transfer_tag, uint32_t length) {
    send_pdu(PduType::kReadyToTransfer,
             TransferPdu{.command_id = command_id, .transfer_tag = transfer_tag, .length = length});
}

void PduConnection::send_data(uint16_t command_id, std::span<const Buffer> data) {
    const auto length = static_cast<uint32_t>(get_total_size(data));
    send_pdu(PduType::kControllerData,
             TransferPdu{.header = {.flags = kPduLastData}, .command_id = command_id, .length = length}, data);
}

void PduConnection::terminate(FatalError error) {
    spdlog::info("closing the nvme connection from {}:{}: fatal transport error {} in a PDU of type {}",
                 get_peer_address().host, get_peer_address().port, static_cast<int>(error), header_bytes_[0]);
    settings_.digests = 0;  // A termination PDU never has digests.
    send_pdu(PduType::kControllerTermination, TerminationPdu{.error = error});
    close_after_send();
}

}  // namespace vdarray::nvme

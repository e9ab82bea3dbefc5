#include "bench/nvme_queue.h"

namespace vdarray {
namespace {

using nvme::PduHeader;
using nvme::PduType;

template <typename Pdu>
PduHeader make_header(PduType type, size_t data_length = 0, uint8_t flags = 0) {
    return {.type = type,
            .flags = flags,
            .header_length = sizeof(Pdu),
            .data_offset = data_length > 0 ? uint8_t{sizeof(Pdu)} : uint8_t{0},
            .pdu_length = static_cast<uint32_t>(sizeof(Pdu) + data_length)};
}

Status convert_status(uint16_t status_field) {
    const auto status = static_cast<nvme::CommandStatus>((status_field & ~nvme::kDoNotRetry) >> 1);
    if (status == nvme::CommandStatus::kSuccess) return {};
    const bool is_full = status == nvme::CommandStatus::kCapacityExceeded;
    return make_error(is_full ? StatusCode::kResourceExhausted : StatusCode::kInternal, "NVMe status {:#05x}",
                      static_cast<uint16_t>(status));
}

}  // namespace

NvmeQueue::NvmeQueue(Executor& executor, std::unique_ptr<Connection> connection, uint16_t queue_id,
                     Callback<> on_failure)
    : StreamClient(executor, std::move(connection)),
      queue_id_(queue_id),
      queue_size_(queue_id == 0 ? kAdminQueueSize : nvme::kMaxQueueSize),
      on_failure_(std::move(on_failure)) {
    expect_pdu();
}

Task<Result<NvmeReply>> NvmeQueue::connect_queue(nvme::ConnectData data, Duration keep_alive_timeout) {
    const nvme::InitializePdu pdu{.header = make_header<nvme::InitializePdu>(PduType::kInitializeRequest)};
    get_connection().send_copy(get_object_bytes(pdu));
    CO_RETURN_IF_ERROR(co_await initialized_.get_future());
    const nvme::Command command{.opcode = nvme::kFabricsOpcode,
                                .namespace_id = static_cast<uint32_t>(nvme::FabricsType::kConnect),
                                .dword10 = uint32_t{queue_id_} << 16,
                                .dword11 = queue_size_ - 1,
                                .dword12 = static_cast<uint32_t>(keep_alive_timeout / 1ms)};
    co_return co_await execute({command, Buffer::copy_from(get_object_bytes(data))});
}

void NvmeQueue::submit(NvmeRequest request, Callback<Result<NvmeReply>> on_complete) {
    PendingCommand pending{std::move(request), std::move(on_complete)};
    if (is_open() && pending_.get_size() < queue_size_ - 1) return send_command(std::move(pending));
    waiting_.push_back(std::move(pending));
    if (!is_open()) close_stream();
}

Future<Result<NvmeReply>> NvmeQueue::execute(NvmeRequest request) {
    const Promise<Result<NvmeReply>> promise;
    submit(std::move(request), [promise](Result<NvmeReply> reply) { promise.set_value(std::move(reply)); });
    return promise.get_future();
}

void NvmeQueue::send_command(PendingCommand pending) {
    NvmeRequest& request = pending.request;
    nvme::CommandPdu pdu{.command = request.command};
    pdu.command.data.length = request.write_data.size() + request.read_length;
    Buffer capsule_data;
    if (request.write_data.size() <= max_in_capsule_size_) capsule_data = std::move(request.write_data);
    if (!capsule_data.empty()) pdu.command.data.type = nvme::kSglInCapsule;
    if (request.read_length > 0) pending.read_data = Buffer::allocate(request.read_length);
    pdu.header = make_header<nvme::CommandPdu>(PduType::kCommand, capsule_data.size());
    pdu.command.command_id = pending_.add(std::move(pending));
    get_connection().send_copy(get_object_bytes(pdu));
    if (!capsule_data.empty()) get_connection().send_buffer(std::move(capsule_data));
}

void NvmeQueue::on_field() {
    switch (field_) {
        case Field::kCommonHeader:
            return handle_common_header();
        case Field::kHeader:
            return handle_header();
        case Field::kData:
            return handle_data();
    }
}

void NvmeQueue::expect_pdu() {
    field_ = Field::kCommonHeader;
    expect_field(MutableByteSpan(header_).first(sizeof(PduHeader)));
}

void NvmeQueue::handle_common_header() {
    const auto header = load_object<PduHeader>(header_);
    const size_t length = std::max(header.header_length, header.data_offset);
    if (length < sizeof(nvme::ResponsePdu)) return close_stream("NVMe/TCP header is too short");
    field_ = Field::kHeader;
    expect_field(MutableByteSpan(header_).first(length).subspan(sizeof(PduHeader)));
}

void NvmeQueue::handle_header() {
    expect_pdu();
    const PduType type = load_object<PduHeader>(header_).type;
    switch (type) {
        case PduType::kInitializeResponse:
            max_data_length_ = std::max(load_object<nvme::InitializePdu>(header_).transfer_limit, kBlockSize);
            return initialized_.set_value();
        case PduType::kResponse:
            return complete_command(load_object<nvme::ResponsePdu>(header_).completion);
        case PduType::kControllerData:
        case PduType::kReadyToTransfer:
            return handle_transfer(load_object<nvme::TransferPdu>(header_));
        default:
            return close_stream(fmt::format("received NVMe/TCP PDU type {}", static_cast<int>(type)));
    }
}

void NvmeQueue::handle_transfer(const nvme::TransferPdu& pdu) {
    const PendingCommand* pending = pending_.find(pdu.command_id);
    if (pending == nullptr) return close_stream("NVMe/TCP transfer for an unknown command");
    const bool is_read = pdu.header.type == PduType::kControllerData;
    const Buffer& data = is_read ? pending->read_data : pending->request.write_data;
    if (uint64_t{pdu.offset} + pdu.length > data.size()) return close_stream("NVMe/TCP transfer is out of range");
    if (!is_read) return send_data(pdu, data);
    field_ = Field::kData;
    expect_field(data.get_span().subspan(pdu.offset, pdu.length));
}

void NvmeQueue::send_data(const nvme::TransferPdu& requested, const Buffer& data) {
    const uint32_t end = requested.offset + requested.length;
    for (nvme::TransferPdu pdu = requested; pdu.offset < end; pdu.offset += pdu.length) {
        pdu.length = std::min(max_data_length_, end - pdu.offset);
        const uint8_t flags = pdu.offset + pdu.length == end ? nvme::kPduLastData : 0;
        pdu.header = make_header<nvme::TransferPdu>(PduType::kHostData, pdu.length, flags);
        get_connection().send_copy(get_object_bytes(pdu));
        get_connection().send_buffer(data.get_slice(pdu.offset, pdu.length));
    }
}

void NvmeQueue::handle_data() {
    expect_pdu();
    const auto pdu = load_object<nvme::TransferPdu>(header_);
    if ((pdu.header.flags & nvme::kPduSuccess) != 0) complete_command({.command_id = pdu.command_id});
}

void NvmeQueue::complete_command(const nvme::Completion& completion) {
    if (pending_.find(completion.command_id) == nullptr) return close_stream("NVMe completion of an unknown command");
    PendingCommand completed = pending_.take(completion.command_id);
    if (!waiting_.empty()) {
        send_command(std::move(waiting_.front()));
        waiting_.pop_front();
    }
    const Status status = convert_status(completion.status);
    if (!status.ok()) return completed.on_complete(status);
    completed.on_complete(NvmeReply{completion.result, std::move(completed.read_data)});
}

void NvmeQueue::fail_requests(const Status& error) {
    on_failure_();
    initialized_.set_value(error);
    for (PendingCommand& pending : pending_.take_all()) pending.on_complete(error);
    for (PendingCommand& pending : std::exchange(waiting_, {})) pending.on_complete(error);
}

}  // namespace vdarray

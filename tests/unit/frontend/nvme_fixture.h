// An NVMe/TCP host that sends whatever a test asks it to.
#pragma once

#include "frontend/nvme/host_setup.h"
#include "frontend/nvme/nvme_frontend.h"
#include "frontend/nvme/protocol.h"
#include "unit/frontend/frontend_fixture.h"

namespace vdarray::nvme {

struct CommandResult {
    CommandStatus status{};
    uint64_t value = 0;
    Bytes data;
};

inline Command make_admin_command(AdminOpcode opcode, uint32_t dword10 = 0, uint32_t dword11 = 0) {
    return {.opcode = static_cast<uint8_t>(opcode), .dword10 = dword10, .dword11 = dword11};
}

inline Command make_fabrics_command(FabricsType type, uint32_t dword10, uint32_t dword11, uint32_t dword12) {
    return {.opcode = kFabricsOpcode,
            .namespace_id = static_cast<uint8_t>(type),
            .dword10 = dword10,
            .dword11 = dword11,
            .dword12 = dword12};
}

inline Command make_io_command(IoOpcode opcode, VolumeId volume, uint64_t offset, uint32_t length) {
    return {.opcode = static_cast<uint8_t>(opcode),
            .namespace_id = volume,
            .data = {.length = length},
            .dword10 = static_cast<uint32_t>(offset / kLbaSize),
            .dword11 = static_cast<uint32_t>(offset / kLbaSize >> 32),
            .dword12 = length / kLbaSize - 1};
}

struct TestQueue {
    TestQueue(Simulation& simulation, const Address& address, uint8_t requested_digests = 0, uint8_t alignment = 0)
        : stream(simulation, address) {
        stream.send_bytes(encode_pdu(PduType::kInitializeRequest,
                                     InitializePdu{.data_alignment = alignment, .digests = requested_digests}));
        digests = stream.receive_object<InitializePdu>().digests;
        EXPECT_EQ(digests, requested_digests);
        data_alignment = 4 * (alignment + 1);
    }

    template <typename Pdu>
    Bytes encode_pdu(PduType type, Pdu pdu, ByteSpan data = {}) const {
        const uint8_t flags = data.empty() ? digests & kPduHeaderDigest : digests;
        const uint8_t header_end = sizeof(Pdu) + ((flags & kPduHeaderDigest) != 0 ? kDigestSize : 0);
        const uint32_t length = header_end + data.size() + ((flags & kPduDataDigest) != 0 ? kDigestSize : 0);
        pdu.header = {type, flags, sizeof(Pdu), data.empty() ? uint8_t{0} : header_end, length};
        Bytes bytes = copy_bytes(get_object_bytes(pdu));
        if ((flags & kPduHeaderDigest) != 0) append_bytes(bytes, get_object_bytes(compute_crc32c(bytes)));
        append_bytes(bytes, data);
        if ((flags & kPduDataDigest) != 0) append_bytes(bytes, get_object_bytes(compute_crc32c(data)));
        return bytes;
    }
    Bytes encode_command(Command command, ByteSpan in_capsule_data = {}) const {
        if (!in_capsule_data.empty()) {
            command.data = {.length = static_cast<uint32_t>(in_capsule_data.size()), .type = kSglInCapsule};
        }
        return encode_pdu(PduType::kCommand, CommandPdu{.command = command}, in_capsule_data);
    }
    void send_command(const Command& command, ByteSpan in_capsule_data = {}) {
        stream.send_bytes(encode_command(command, in_capsule_data));
    }
    void send_data(const TransferPdu& request, uint32_t offset, ByteSpan data) {
        const TransferPdu pdu{{}, request.command_id, request.transfer_tag, offset, static_cast<uint32_t>(data.size())};
        stream.send_bytes(encode_pdu(PduType::kHostData, pdu, data));
    }

    // Returns a whole PDU, after checking its header digest.
    Bytes receive_pdu() {
        Bytes bytes = stream.receive_bytes(sizeof(PduHeader));
        const auto header = load_object<PduHeader>(bytes);
        append_bytes(bytes, stream.receive_bytes(header.pdu_length - sizeof(PduHeader)));
        if ((digests & kPduHeaderDigest) != 0 && header.type != PduType::kControllerTermination) {
            EXPECT_EQ(load_object<uint32_t>(ByteSpan(bytes).subspan(header.header_length)),
                      compute_crc32c(ByteSpan(bytes).first(header.header_length)));
        }
        return bytes;
    }
    CommandResult receive_result() {
        Bytes pdu = receive_pdu();
        Bytes data;
        if (const auto transfer = load_object<TransferPdu>(pdu); transfer.header.type == PduType::kControllerData) {
            EXPECT_EQ(transfer.header.data_offset % data_alignment, 0);
            const ByteSpan remainder = ByteSpan(pdu).subspan(transfer.header.data_offset);
            data = copy_bytes(remainder.first(transfer.length));
            EXPECT_EQ(load_object<uint32_t>(remainder.subspan(transfer.length)),
                      (digests & kPduDataDigest) != 0 ? compute_crc32c(data) : 0);
            pdu = receive_pdu();
        }
        const auto response = load_object<ResponsePdu>(pdu);
        EXPECT_EQ(response.header.type, PduType::kResponse);
        return {static_cast<CommandStatus>((response.completion.status & ~kDoNotRetry) >> 1),
                response.completion.result, data};
    }
    CommandResult execute_command(const Command& command, ByteSpan in_capsule_data = {}) {
        send_command(command, in_capsule_data);
        return receive_result();
    }
    FatalError receive_termination() {
        const auto pdu = load_object<TerminationPdu>(receive_pdu());
        EXPECT_EQ(pdu.header.type, PduType::kControllerTermination);
        EXPECT_TRUE(stream.wait_for_close());
        return pdu.error;
    }

    CommandResult connect_queue(std::string_view subsystem_nqn, std::string_view host_nqn, uint16_t queue_id,
                                uint16_t controller_id, uint32_t keep_alive_ms = 0) {
        ConnectData data{.controller_id = controller_id};
        std::ranges::copy(subsystem_nqn, data.subsystem_nqn.begin());
        std::ranges::copy(host_nqn, data.host_nqn.begin());
        return execute_command(
            make_fabrics_command(FabricsType::kConnect, queue_id << 16, kMaxQueueSize - 1, keep_alive_ms),
            get_object_bytes(data));
    }
    void set_configuration(uint32_t value) {
        const auto offset = static_cast<uint32_t>(Property::kConfiguration);
        EXPECT_EQ(execute_command(make_fabrics_command(FabricsType::kPropertySet, 0, offset, value)).status,
                  CommandStatus::kSuccess);
    }
    Bytes read_identify_page(IdentifyPage page, uint32_t namespace_id = 0) {
        Command command = make_admin_command(AdminOpcode::kIdentify, static_cast<uint8_t>(page));
        command.namespace_id = namespace_id;
        command.data.length = kIdentifySize;
        return execute_command(command).data;
    }
    Bytes read_log_page(LogPage page, uint32_t size, uint32_t offset = 0) {
        Command command =
            make_admin_command(AdminOpcode::kGetLogPage, (size / 4 - 1) << 16 | static_cast<uint8_t>(page));
        command.data.length = size;
        command.dword12 = offset;
        return execute_command(command).data;
    }
    void send_event_request() { send_command(make_admin_command(AdminOpcode::kAsyncEventRequest)); }

    TestStream stream;
    uint8_t digests = 0;
    size_t data_alignment = 0;
};

class NvmeFixture : public FrontendFixture {
protected:
    struct Association {
        TestQueue& admin;
        uint16_t controller_id = 0;
        uint16_t io_queue_count = 0;
    };

    NvmeFixture() : FrontendFixture(make_nvme_frontend) {}

    Address get_address() const { return {process.get_host(), config.controllers[0].nvme_port}; }
    TestQueue& add_queue(uint8_t digests = 0, uint8_t alignment = 0) {
        return queues.emplace_back(simulation, get_address(), digests, alignment);
    }
    Association create_association(uint32_t keep_alive_ms = 0) {
        TestQueue& admin = add_queue();
        const CommandResult result = admin.connect_queue(nqn, kHostNqn, 0, kDynamicControllerId, keep_alive_ms);
        EXPECT_EQ(result.status, CommandStatus::kSuccess);
        admin.set_configuration(kConfigurationEnable);
        admin.execute_command(make_admin_command(AdminOpcode::kSetFeatures,
                                                 static_cast<uint8_t>(Feature::kAsyncEventConfiguration),
                                                 kEnableNamespaceNotice | kEnableAnaNotice));
        return {admin, static_cast<uint16_t>(result.value)};
    }
    TestQueue& add_io_queue(Association& association, uint8_t digests = 0, uint8_t alignment = 0) {
        TestQueue& queue = add_queue(digests, alignment);
        EXPECT_EQ(queue.connect_queue(nqn, kHostNqn, ++association.io_queue_count, association.controller_id).status,
                  CommandStatus::kSuccess);
        return queue;
    }
    Command make_write_command(uint64_t offset = 0, uint32_t length = kBlockSize) const {
        return make_io_command(IoOpcode::kWrite, volume, offset, length);
    }

    const std::string nqn = get_subsystem_nqn(config.array.name);
    const Bytes block = make_random_bytes(kBlockSize, 1);
    std::deque<TestQueue> queues;
};

}  // namespace vdarray::nvme

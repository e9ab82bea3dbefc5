// The NVMe/TCP target. A chunk's selector chooses a new connection, a connected admin queue or an I/O queue.
#include "fuzz/fuzz_target.h"
#include "unit/frontend/nvme_fixture.h"

namespace vdarray {
namespace nvme {
namespace {

enum Selector : uint8_t { kNewConnection, kAdminQueue, kIoQueue, kDigestIoQueue, kSelectorCount };

class Target : NvmeFixture {
public:
    void run_input(const FuzzInput& chunks) {
        TestStream new_stream(simulation, get_address());
        const std::array<TestStream*, kSelectorCount> streams{&new_stream, &association_.admin.stream,
                                                              &io_queue_.stream, &digest_queue_.stream};
        for (const Bytes& chunk : chunks) {
            streams[chunk[0] % kSelectorCount]->send_bytes(get_contents(chunk));
            simulation.run_for(1ms);
        }
        Association other = create_association();
        ASSERT_INVARIANT(
            add_io_queue(other).execute_command(make_write_command(), block).status == CommandStatus::kSuccess,
            "the input harmed another association");
    }

    std::vector<FuzzInput> make_sessions() const {
        return {encode_connection(nqn), encode_connection(std::string(kDiscoveryNqn)),
                encode_admin_commands(kAdminQueue), encode_io_commands(kIoQueue, io_queue_),
                encode_io_commands(kDigestIoQueue, digest_queue_)};
    }

private:
    void TestBody() override {}

    FuzzInput encode_connection(const std::string& subsystem_nqn) const {
        ConnectData data{.controller_id = kDynamicControllerId};
        std::ranges::copy(subsystem_nqn, data.subsystem_nqn.begin());
        std::ranges::copy(std::string_view(kHostNqn), data.host_nqn.begin());
        const Command connect = make_fabrics_command(FabricsType::kConnect, 0, kMaxQueueSize - 1, 0);
        const Command enable = make_fabrics_command(
            FabricsType::kPropertySet, 0, static_cast<uint32_t>(Property::kConfiguration), kConfigurationEnable);
        FuzzInput chunks{make_chunk(kNewConnection, io_queue_.encode_pdu(PduType::kInitializeRequest, InitializePdu{})),
                         make_chunk(kNewConnection, io_queue_.encode_command(connect, get_object_bytes(data))),
                         make_chunk(kNewConnection, io_queue_.encode_command(enable))};
        std::ranges::copy(encode_admin_commands(kNewConnection), std::back_inserter(chunks));
        return chunks;
    }

    FuzzInput encode_admin_commands(Selector selector) const {
        FuzzInput chunks;
        for (const AdminOpcode opcode : {AdminOpcode::kIdentify, AdminOpcode::kGetLogPage, AdminOpcode::kSetFeatures,
                                         AdminOpcode::kAsyncEventRequest}) {
            Command command = make_admin_command(opcode, (kIdentifySize / 4 - 1) << 16 | 1);
            command.data.length = kIdentifySize;
            chunks.push_back(make_chunk(selector, association_.admin.encode_command(command)));
        }
        return chunks;
    }

    FuzzInput encode_io_commands(Selector selector, const TestQueue& queue) const {
        const Bytes data(kLbaSize, 1);
        const Command write = make_write_command(0, kLbaSize);
        return {make_chunk(selector, queue.encode_command(write, data)),
                make_chunk(selector, queue.encode_command(make_io_command(IoOpcode::kRead, volume, 0, kLbaSize))),
                make_chunk(selector, queue.encode_command(write)),
                make_chunk(selector, queue.encode_pdu(PduType::kHostData, TransferPdu{.length = kLbaSize}, data))};
    }

    Association association_ = create_association();
    TestQueue& io_queue_ = add_io_queue(association_);
    TestQueue& digest_queue_ = add_io_queue(association_, kPduHeaderDigest | kPduDataDigest);
};

}  // namespace
}  // namespace nvme

std::vector<FuzzInput> make_seed_inputs() { return nvme::Target().make_sessions(); }

void run_fuzz_input(const FuzzInput& chunks) { nvme::Target().run_input(chunks); }

}  // namespace vdarray

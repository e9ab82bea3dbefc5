// The NBD server. A chunk's selector chooses between a connection in negotiation and one in transmission.
#include "fuzz/fuzz_target.h"
#include "unit/frontend/nbd_fixture.h"

namespace vdarray {
namespace nbd {
namespace {

enum Selector : uint8_t { kNegotiation, kTransmission, kSelectorCount };

class Target : NbdFixture {
public:
    void run_input(const FuzzInput& chunks) {
        TestStream new_stream(simulation, get_address());
        const std::array<TestStream*, kSelectorCount> streams{&new_stream, &open_client().stream};
        for (const Bytes& chunk : chunks) {
            streams[chunk[0] % kSelectorCount]->send_bytes(get_contents(chunk));
            simulation.run_for(1ms);
        }
        ASSERT_INVARIANT(open_client().write_data(0, block) == Error::kNone, "the input harmed another connection");
    }

private:
    void TestBody() override {}
};

Bytes encode_option(Option option, const Bytes& data = {}) {
    Bytes chunk = make_chunk(kNegotiation, get_object_bytes(OptionHeader{.option = option, .length = data.size()}));
    append_bytes(chunk, data);
    return chunk;
}

FuzzInput encode_requests(Selector selector) {
    FuzzInput chunks;
    for (const Command command : {Command::kWrite, Command::kRead, Command::kBlockStatus, Command::kTrim,
                                  Command::kWriteZeroes, Command::kFlush, Command::kDisconnect}) {
        chunks.push_back(make_chunk(selector, get_object_bytes(Request{.command = command, .length = kSectorSize})));
        if (command == Command::kWrite) append_bytes(chunks.back(), Bytes(kSectorSize, 1));
    }
    return chunks;
}

FuzzInput encode_session(const Bytes& final_option) {
    Bytes context_request = encode_string("data");
    append_bytes(context_request, get_object_bytes(BigEndian<uint32_t>(1)));
    append_bytes(context_request, encode_string("base:allocation"));
    FuzzInput chunks{make_chunk(kNegotiation, get_object_bytes(ClientFlags(kHandshakeFixedNewstyle))),
                     encode_option(Option::kList),
                     encode_option(Option::kStructuredReply),
                     encode_option(Option::kSetMetaContext, context_request),
                     encode_option(Option::kInfo, encode_info_request("data?client=a&generation=1")),
                     final_option};
    std::ranges::copy(encode_requests(kNegotiation), std::back_inserter(chunks));
    return chunks;
}

std::vector<FuzzInput> make_sessions() {
    return {encode_requests(kTransmission), encode_session(encode_option(Option::kGo, encode_info_request("data"))),
            encode_session(encode_option(Option::kExportName, copy_bytes(get_text_bytes("data"))))};
}

}  // namespace
}  // namespace nbd

std::vector<FuzzInput> make_seed_inputs() { return nbd::make_sessions(); }

void run_fuzz_input(const FuzzInput& chunks) { nbd::Target().run_input(chunks); }

}  // namespace vdarray

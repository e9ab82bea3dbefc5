// The byte stream of an inter-node connection, before and after authentication. Each chunk is one receive.
#include "common/bytes.h"
#include "common/checksum.h"
#include "fuzz/fuzz_target.h"
#include "rpc/frame.h"
#include "rpc/handshake.h"
#include "unit/frontend/frontend_fixture.h"

namespace vdarray {
namespace {

struct UnreachableHandler : ChannelHandler {
    void on_open(Channel& /*channel*/) override { ASSERT_INVARIANT(false, "a peer without the secret was accepted"); }
};

Bytes encode_frame(const auto& message, const Bytes& attachment = {}) {
    const Bytes body = encode(message);
    Bytes frame = copy_bytes(get_object_bytes(make_frame_header(message.kType, 1, body, attachment.size())));
    append_bytes(frame, body);
    append_bytes(frame, attachment);
    return frame;
}

void send_to_server(const FuzzInput& chunks) {
    Simulation simulation;
    UnreachableHandler handler;
    const ChannelOptions options{{"server", 7000}, "node", "secret"};
    const auto server = make_channel_server(simulation.add_process("server").get_runtime(), options, handler);
    TestStream stream(simulation, options.address);
    for (const Bytes& chunk : chunks) {
        stream.send_bytes(chunk);
        simulation.run_for(1ms);
    }
    ASSERT_INVARIANT(stream.wait_for_close(10s), "an unauthenticated connection stayed open");
}

void read_full_size_frames(const FuzzInput& chunks) {
    FrameReader reader;
    reader.allow_full_size_frames();
    for (ByteSpan input : chunks) {
        while (!input.empty()) {
            Message message;
            const Result<bool> has_message = reader.read_message(input, message);
            if (!has_message.ok()) return;
            std::ignore = *has_message ? message.retain_attachment() : reader.get_receive_buffer();
            std::ignore = decode_error_reply(message);
        }
    }
}

}  // namespace

std::vector<FuzzInput> make_seed_inputs() {
    return {{encode_frame(Hello{"node"}), encode_frame(Authenticate{})}, {encode_frame(Hello{"other"}, Bytes(100, 1))}};
}

void run_fuzz_input(const FuzzInput& chunks) {
    send_to_server(chunks);
    read_full_size_frames(chunks);
}

}  // namespace vdarray

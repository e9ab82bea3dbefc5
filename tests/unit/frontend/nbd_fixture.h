// An NBD client that sends whatever a test asks it to.
#pragma once

#include "frontend/nbd/nbd_frontend.h"
#include "frontend/nbd/protocol.h"
#include "unit/frontend/frontend_fixture.h"

namespace vdarray::nbd {

inline Bytes encode_string(std::string_view text) {
    Bytes bytes = copy_bytes(get_object_bytes(BigEndian<uint32_t>(text.size())));
    append_bytes(bytes, get_text_bytes(text));
    return bytes;
}

inline Bytes encode_info_request(std::string_view name) {
    Bytes bytes = encode_string(name);
    append_bytes(bytes, get_object_bytes(uint16_t{0}));
    return bytes;
}

struct TestClient {
    struct Reply {
        OptionReply type;
        Bytes data;
    };

    TestClient(Simulation& simulation, const Address& address, uint32_t flags) : stream(simulation, address) {
        EXPECT_EQ(stream.receive_object<ServerGreeting>().server_magic, kServerMagic);
        stream.send_object(ClientFlags(flags));
    }

    void send_option(Option option, ByteSpan data = {}) {
        stream.send_object(OptionHeader{.option = option, .length = data.size()});
        stream.send_bytes(data);
    }
    // Returns the replies up to and including the final one.
    std::vector<Reply> exchange_option(Option option, ByteSpan data = {}) {
        send_option(option, data);
        std::vector<Reply> replies;
        do {
            const auto header = stream.receive_object<OptionReplyHeader>();
            replies.push_back({header.type, stream.receive_bytes(header.length)});
        } while (replies.back().type > OptionReply::kAck && replies.back().type <= OptionReply::kMetaContext);
        return replies;
    }
    OptionReply open_export(std::string_view name) {
        return exchange_option(Option::kGo, encode_info_request(name)).back().type;
    }

    void send_request(Command command, uint64_t offset, uint32_t length, ByteSpan payload = {}, uint16_t flags = 0) {
        stream.send_object(
            Request{.flags = flags, .command = command, .cookie = ++cookie, .offset = offset, .length = length});
        stream.send_bytes(payload);
    }
    Error receive_error() { return stream.receive_object<SimpleReply>().error; }
    Error execute_request(Command command, uint64_t offset, uint32_t length, ByteSpan payload = {},
                          uint16_t flags = 0) {
        send_request(command, offset, length, payload, flags);
        const auto reply = stream.receive_object<SimpleReply>();
        EXPECT_EQ(uint64_t{reply.cookie}, cookie);
        return reply.error;
    }
    Error write_data(uint64_t offset, ByteSpan data) {
        return execute_request(Command::kWrite, offset, data.size(), data);
    }
    Bytes read_data(uint64_t offset, uint32_t length) {
        EXPECT_EQ(execute_request(Command::kRead, offset, length), Error::kNone);
        return stream.receive_bytes(length);
    }

    TestStream stream;
    uint64_t cookie = 0;
};

class NbdFixture : public FrontendFixture {
protected:
    NbdFixture() : FrontendFixture(make_nbd_frontend) {}

    Address get_address() const { return {process.get_host(), config.controllers[0].nbd_port}; }
    TestClient& connect_client(uint32_t flags = kHandshakeFixedNewstyle | kHandshakeNoZeroes) {
        return clients.emplace_back(simulation, get_address(), flags);
    }
    TestClient& open_client(std::string_view name = "data") {
        TestClient& client = connect_client();
        EXPECT_EQ(client.open_export(name), OptionReply::kAck);
        return client;
    }

    std::deque<TestClient> clients;
    const Bytes block = make_random_bytes(kBlockSize, 1);
};

}  // namespace vdarray::nbd

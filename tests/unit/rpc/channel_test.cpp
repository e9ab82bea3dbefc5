#include <gmock/gmock.h>

#include "common/bytes.h"
#include "common/checksum.h"
#include "rpc/node_channels.h"
#include "rpc/stream_channel.h"
#include "support/simulation.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

using testing::HasSubstr;

struct Echo {
    static constexpr MessageType kType = MessageType::kQueryShard;
    using Reply = std::string;

    std::string text;

    VDARRAY_FIELDS(text)
};

// Echoes each request, except that the text "error" gets an error, "ignore" no reply, and "oversized" one that
// exceeds a frame.
struct EchoHandler : ChannelHandler {
    void on_open(Channel& /*channel*/) override { ++open_count; }
    void on_close(Channel& /*channel*/, const Status& /*reason*/) override { ++close_count; }
    void on_message(Channel& channel, const Message& message) override {
        ++message_count;
        if (message.type != Echo::kType) return;
        const std::optional<Echo> request = channel.parse_body<Echo>(message);
        if (!request || request->text == "ignore") return;
        if (request->text == "error") return channel.send_error(message.request_id, absl::NotFoundError("no such key"));
        if (request->text == "oversized")
            return channel.send_reply(message.request_id, std::string(Channel::kMaxBodySize + 1, 'x'));
        channel.send_reply(message.request_id, request->text, message.retain_attachment());
    }

    size_t open_count = 0;
    size_t close_count = 0;
    size_t message_count = 0;
};

struct RawClient : ConnectionHandler {
    void on_receive(ByteSpan bytes) override { received.append(bytes.begin(), bytes.end()); }
    void on_close(const Status& /*reason*/) override { is_closed = true; }

    std::unique_ptr<Connection> connection;
    std::string received;
    bool is_closed = false;
};

class ChannelTest : public testing::Test {
protected:
    ChannelTest() { start_server(); }

    void start_server() {
        server_process = &simulation.add_process("server");
        server = *make_channel_server(server_process->get_runtime(), options, server_handler);
    }
    void start_client(const ChannelOptions& client_options) {
        client = make_channel_client(simulation.get_runtime(), client_options, client_handler);
    }
    bool wait_until_open(Duration timeout = 1s) {
        return simulation.run_until([&] { return client->get_channel() != nullptr; }, timeout);
    }
    Channel& open_channel() {
        start_client(options);
        EXPECT_TRUE(wait_until_open());
        return *client->get_channel();
    }
    RawClient& connect_raw_client() {
        RawClient& raw = raw_clients.emplace_back();
        raw.connection =
            *simulation.run_task(simulation.get_runtime().network.connect(options.address, options.traffic_class));
        raw.connection->start(raw);
        return raw;
    }

    Simulation simulation;
    const ChannelOptions options{{"server", 7000}, "drive-00", "secret"};
    EchoHandler server_handler;
    EchoHandler client_handler;
    SimulatedProcess* server_process = nullptr;
    std::unique_ptr<ChannelServer> server;
    std::unique_ptr<ChannelClient> client;
    std::deque<RawClient> raw_clients;
};

TEST_F(ChannelTest, CarriesAttachmentsOfEverySizeOverASplitStream) {
    simulation.get_network().options.split_probability = 0.9;
    Channel& channel = open_channel();
    for (const size_t size : {0UL, 1UL, 4 * kKiB, 4 * kKiB + 1, 100 * kKiB, 5 * kMiB}) {
        const Buffer attachment = make_random_buffer(size, size);
        const auto response = simulation.run_task(channel.call(Echo{"text"}, attachment));
        ASSERT_TRUE(response.ok()) << response.status();
        EXPECT_EQ(response->body, "text");
        EXPECT_TRUE(std::ranges::equal(response->attachment, attachment)) << size;
    }
}

TEST_F(ChannelTest, ReturnsThePeersError) {
    EXPECT_EQ(simulation.run_task(open_channel().call(Echo{"error"})).status(), absl::NotFoundError("no such key"));
}

TEST_F(ChannelTest, OversizedReplyBecomesAnErrorAndOversizedRequestClosesTheChannel) {
    Channel& channel = open_channel();
    EXPECT_THAT(simulation.run_task(channel.call(Echo{"oversized"})).status().message(), HasSubstr("body_size="));
    EXPECT_TRUE(simulation.run_task(channel.call(Echo{"text"})).ok());
    EXPECT_FALSE(simulation.run_task(channel.call(Echo{std::string(Channel::kMaxBodySize + 1, 'x')})).ok());
    EXPECT_TRUE(simulation.run_until([&] { return server_handler.open_count == 2; }, 10s));
}

TEST_F(ChannelTest, PassesTheReplyToASendToTheHandler) {
    open_channel().send(Echo{"text"}, 7);
    EXPECT_TRUE(simulation.run_until([&] { return client_handler.message_count == 1; }, 1s));
}

TEST_F(ChannelTest, BatchedFrameWaitsForAnotherFrameOrTheDeadline) {
    Channel& channel = open_channel();
    const auto count_messages_after = [&](Duration duration) {
        simulation.run_for(duration);
        return server_handler.message_count;
    };
    channel.send_batched(Echo::kType, Echo{"ignore"}, 1);
    EXPECT_EQ(count_messages_after(100ms), 1);

    channel.set_batch_deadline(simulation.get_runtime().executor.get_time() + 1s);
    channel.send_batched(Echo::kType, Echo{"ignore"}, 2, make_random_buffer(5 * kKiB, 1));
    EXPECT_EQ(count_messages_after(100ms), 1);
    channel.send(Echo{"ignore"});
    EXPECT_EQ(count_messages_after(100ms), 3);

    channel.send_batched(Echo::kType, Echo{"ignore"}, 3);
    channel.set_batch_deadline(Instant::max());
    EXPECT_EQ(count_messages_after(700ms), 3);
    EXPECT_EQ(count_messages_after(200ms), 4);
}

TEST_F(ChannelTest, FailsCallsWhenItClosesAndThenReconnects) {
    const std::shared_ptr<Channel> channel = open_channel().shared_from_this();
    auto call = channel->call(Echo{"ignore"});
    server_process->crash();
    server.reset();
    EXPECT_TRUE(absl::IsUnavailable(simulation.run_task(std::move(call)).status()));
    EXPECT_TRUE(absl::IsUnavailable(simulation.run_task(channel->call(Echo{"text"})).status()));
    simulation.run_for(1s);
    EXPECT_EQ(client_handler.close_count, 1);
    start_server();
    EXPECT_TRUE(wait_until_open(55ms));
}

TEST_F(ChannelTest, ReconnectsAfterASilentPartition) {
    Channel& channel = open_channel();
    simulation.get_network().partition_hosts("test", "server");
    channel.close(absl::DeadlineExceededError("silent"));
    EXPECT_FALSE(wait_until_open(30s));
    simulation.get_network().reconnect_hosts("test", "server");
    EXPECT_TRUE(wait_until_open(305ms));
}

TEST_F(ChannelTest, ConnectsOverALinkWithARoundTripOf600Milliseconds) {
    simulation.get_network().set_extra_delay("test", "server", 300ms);
    simulation.get_network().set_extra_delay("server", "test", 300ms);
    start_client(options);
    EXPECT_TRUE(wait_until_open(3s)) << client->get_last_error();
    EXPECT_TRUE(simulation.run_until([&] { return server_handler.open_count == 1; }, 1s));
}

TEST_F(ChannelTest, KeepsALiveCallAmongAbandonedOnes) {
    Channel& channel = open_channel();
    auto call = channel.call(Echo{"text"});
    for (int index = 0; index < 1000; ++index) std::ignore = channel.call(Echo{index % 2 == 0 ? "ignore" : "text"});
    EXPECT_EQ(simulation.run_task(std::move(call))->body, "text");
    simulation.run_for(1s);
    EXPECT_EQ(client_handler.message_count, 0);
}

TEST_F(ChannelTest, RefusesAWrongSecret) {
    start_client({options.address, options.server_name, "other"});
    EXPECT_FALSE(wait_until_open());
    EXPECT_THAT(std::string(client->get_last_error().message()), HasSubstr("array.secret_file"));
    EXPECT_EQ(server_handler.open_count + server_handler.close_count, 0);
}

TEST_F(ChannelTest, RotationOfTheSecretClosesOnlyTheChannelsOfPeersWithoutTheNewOne) {
    const Config config{.array = {.secret = "old"}, .drives = {{{.name = "drive-00", .host = "server"}}}};
    const auto make_options = [&] {
        return make_drive_channel_options(simulation.get_runtime(), config, 0, TrafficClass::kLowLatency);
    };
    const ChannelOptions server_options = make_options();
    const ChannelOptions client_options = make_options();
    server = *make_channel_server(server_process->get_runtime(), server_options, server_handler);
    start_client(client_options);
    EchoHandler stale_handler;
    const auto stale_client = make_channel_client(simulation.get_runtime(), make_options(), stale_handler);
    ASSERT_TRUE(simulation.run_until([&] { return client->get_channel() && stale_client->get_channel(); }));

    client_options.directory->add_secret("new");
    server_options.directory->add_secret("new");
    server_options.directory->set_secrets({"new"});
    simulation.run_for(5s);
    client_options.directory->set_secrets({"new"});
    simulation.run_for(5s);
    EXPECT_EQ(client_handler.close_count, 0);
    EXPECT_EQ(simulation.run_task(client->get_channel()->call(Echo{"text"}))->body, "text");
    EXPECT_EQ(stale_client->get_channel(), nullptr);
    EXPECT_TRUE(absl::IsUnauthenticated(stale_client->get_last_error()));
}

TEST_F(ChannelTest, RefusesAnotherNode) {
    start_client({options.address, "drive-01", options.secret});
    EXPECT_FALSE(wait_until_open());
    EXPECT_THAT(std::string(client->get_last_error().message()), HasSubstr("expected node 'drive-01'"));
}

TEST_F(ChannelTest, RefusesANewerVersion) {
    RawClient& raw = connect_raw_client();
    raw.connection->send_copy(get_object_bytes(FrameHeader{.version = kProtocolVersion + 1}));
    EXPECT_TRUE(simulation.run_until([&] { return raw.is_closed; }, 100ms));
    EXPECT_THAT(raw.received, HasSubstr(fmt::format("protocol version {}", kProtocolVersion + 1)));
}

TEST_F(ChannelTest, ReadsTheServedArrayIdOfAnotherVersion) {
    const Address address{"server", 7001};
    const Bytes body = encode(Hello{.server_name = options.server_name, .served_array_id = 42});
    FrameHeader header = make_frame_header(Hello::kType, 0, body, 0);
    header.version = kProtocolVersion - 1;
    header.checksum = compute_crc32c(body, compute_crc32c(get_object_bytes(header).subspan(sizeof(header.checksum))));
    const auto send_hello = [&](std::unique_ptr<Connection> connection) {
        RawClient& raw = raw_clients.emplace_back();
        raw.connection = std::move(connection);
        raw.connection->start(raw);
        raw.connection->send_copy(get_object_bytes(header));
        raw.connection->send_copy(body);
    };
    const auto listener = server_process->get_runtime().network.listen(address, options.traffic_class, send_hello);
    ASSERT_EQ(listener.status(), Status());
    ArrayId served_array_id = 0;
    start_client({.address = address, .on_served_array_id = [&](ArrayId id) { served_array_id = id; }});
    simulation.run_for(100ms);
    EXPECT_EQ(served_array_id, 42);

    start_client({address, options.server_name, options.secret});
    EXPECT_FALSE(wait_until_open(100ms));
    EXPECT_THAT(client->get_last_error().ToString(), HasSubstr("protocol version"));
}

TEST_F(ChannelTest, RefusesRequestsAndLargeFramesBeforeAuthentication) {
    for (const FrameHeader& header :
         {make_frame_header(Echo::kType, 1, {}, 0), make_frame_header(Hello::kType, 0, {}, kMiB)}) {
        RawClient& raw = connect_raw_client();
        raw.connection->send_copy(get_object_bytes(header));
        EXPECT_TRUE(simulation.run_until([&] { return raw.is_closed; }, 100ms));
    }
    EXPECT_EQ(server_handler.message_count, 0);
}

TEST_F(ChannelTest, IdleConnectionsNeitherDisplaceAChannelNorStay) {
    open_channel();
    for (size_t count = 0; count < ChannelServer::kMaxChannelCount + 10; ++count) connect_raw_client();
    EXPECT_TRUE(raw_clients.front().is_closed);
    EXPECT_FALSE(raw_clients.back().is_closed);
    simulation.run_for(StreamChannel::kHandshakeTimeout + 10ms);
    EXPECT_TRUE(raw_clients.back().is_closed);
    EXPECT_EQ(server_handler.close_count, 0);
}

Bytes make_frame(const Bytes& body, const Bytes& attachment) {
    const FrameHeader header = make_frame_header(Echo::kType, 1, body, attachment.size());
    Bytes frame(get_object_bytes(header).begin(), get_object_bytes(header).end());
    frame.insert(frame.end(), body.begin(), body.end());
    frame.insert(frame.end(), attachment.begin(), attachment.end());
    return frame;
}

TEST(FrameReaderTest, DeliversAWholeFrameWithoutACopy) {
    const Bytes frame = make_frame({1, 2}, {3, 4, 5});
    FrameReader reader;
    reader.allow_full_size_frames();
    ByteSpan input = frame;
    Message message;
    ASSERT_TRUE(*reader.read_message(input, message));
    EXPECT_EQ(message.body.data(), &frame[sizeof(FrameHeader)]);
    EXPECT_EQ(message.attachment.data(), &frame[sizeof(FrameHeader) + 2]);
    EXPECT_TRUE(message.attachment_storage.empty());
}

TEST(FrameReaderTest, NeverDeliversAFrameWithAFlippedBit) {
    const Bytes original = make_frame({1, 2, 3}, {});
    for (size_t bit = 0; bit < original.size() * 8; ++bit) {
        Bytes frame = original;
        frame[bit / 8] ^= 1U << bit % 8;
        FrameReader reader;
        ByteSpan input = frame;
        Message message;
        EXPECT_FALSE(reader.read_message(input, message).value_or(false)) << bit;
    }
}

}  // namespace
}  // namespace vdarray

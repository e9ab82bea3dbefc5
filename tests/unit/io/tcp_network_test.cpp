#include <gmock/gmock.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>

#include "io/reactor_thread.h"
#include "support/system_test.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

struct RecordingHandler : ConnectionHandler {
    void on_receive(ByteSpan bytes) override {
        EXPECT_FALSE(is_closed);
        if (!destination.empty()) is_zero_copy &= bytes.data() == destination.data() + received.size();
        received += get_text(bytes);
        after_receive();
    }
    void on_close(const Status& reason) override {
        EXPECT_FALSE(std::exchange(is_closed, true));
        before_close();
        close_message = get_message(reason);
    }
    void on_drain() override { ++drain_count; }
    Buffer get_receive_buffer() override {
        return destination.empty() ? Buffer()
                                   : destination.get_slice(received.size(), destination.size() - received.size());
    }

    std::string received;
    Buffer destination;
    std::function<void()> after_receive = [] {};
    std::function<void()> before_close = [] {};
    std::string close_message;
    bool is_zero_copy = true;
    bool is_closed = false;
    int drain_count = 0;
};

struct NetworkVariant {
    TrafficClass traffic_class = TrafficClass::kLowLatency;
    size_t network_thread_count = 0;
    Duration poll_duration{};
};

class TcpNetworkTest : public ReactorFixture, public testing::WithParamInterface<NetworkVariant> {
protected:
    TcpNetworkTest()
        : ReactorFixture(
              {{GetParam().poll_duration, true}, std::vector(GetParam().network_thread_count, std::vector<int>())}) {}
    void SetUp() override {
        client = wait_for_result(network.connect(address, GetParam().traffic_class)).value();
        reactor->run_until([&] { return server != nullptr; });
        client->start(client_handler);
        server->start(server_handler);
    }
    Result<std::unique_ptr<Listener>> start_listener() {
        return network.listen(address, GetParam().traffic_class,
                              [&](auto connection) { server = std::move(connection); });
    }
    void expect_server_input(ByteSpan expected) {
        reactor->run_until([&] { return server_handler.received.size() >= expected.size(); });
        EXPECT_TRUE(server_handler.received == get_text(expected));
    }

    Network& network = reactor->get_network();
    const Address address = find_unused_address();
    const Buffer small_data = make_random_buffer(100, 1);
    const Buffer large_data = make_random_buffer(16 * kMiB, 2);  // Exceeds the socket buffers.
    RecordingHandler client_handler;
    RecordingHandler server_handler;
    std::unique_ptr<Connection> client;
    std::unique_ptr<Connection> server;
    std::unique_ptr<Listener> listener = start_listener().value();
};

TEST_P(TcpNetworkTest, ReportsAddresses) {
    EXPECT_EQ(client->get_peer_address(), address);
    EXPECT_EQ(server->get_peer_address(), client->get_local_address());
}

TEST_P(TcpNetworkTest, DeliversPagesThatExceedTheSocketBuffers) {
    client->send_pages({&large_data, 1});
    expect_server_input(large_data);
}

TEST_P(TcpNetworkTest, UnconfirmedPagesArriveUnchangedAfterTheirMemoryIsReused) {
    const Buffer expected = large_data.get_slice(0, 96 * kKiB);
    {
        const Buffer buffer = Buffer::copy_from(expected);
        const SentPages pages(buffer);
        client->send_pages({&buffer, 1});
    }
    server->set_receive_paused(true);
    reactor->run_until([&] { return client->get_queued_bytes() == 0; });
    std::vector<Buffer> replacements(64);
    for (Buffer& replacement : replacements) replacement = Buffer::allocate_zeroed(expected.size());
    server->set_receive_paused(false);
    expect_server_input(expected);
}

TEST_P(TcpNetworkTest, DeliversCopiesBuffersAndPagesInOrder) {
    SeededRandom random(1);
    for (size_t offset = 0; offset < large_data.size();) {
        const size_t size = std::min(random.generate_below(1 << random.generate_below(19)), large_data.size() - offset);
        const Buffer slice = large_data.get_slice(offset, size);
        const uint64_t method = random.generate_below(3);
        if (method == 0) client->send_copy(slice);
        if (method == 1) client->send_buffer(slice);
        if (method == 2)
            client->send_pages(std::array{slice.get_slice(0, size / 3), slice.get_slice(size / 3, size - size / 3)});
        if (random.generate_below(50) == 0) run_iterations(1);
        offset += size;
    }
    expect_server_input(large_data);
}

// One iteration then exceeds the submission queue, the completion queue and the pool of receive buffers.
TEST_P(TcpNetworkTest, ManyConnectionsSendAtOnce) {
    constexpr size_t kEndpointCount = 1200;
    constexpr size_t kSize = 50 * kKiB;
    rlimit limit{};
    ::getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);

    server.reset();
    std::vector<RecordingHandler> handlers(kEndpointCount);
    std::vector<std::unique_ptr<Connection>> endpoints;
    while (endpoints.size() < kEndpointCount) {
        endpoints.push_back(wait_for_result(network.connect(address, GetParam().traffic_class)).value());
        reactor->run_until([&] { return server != nullptr; });
        endpoints.push_back(std::exchange(server, nullptr));
    }
    for (size_t index = 0; index < kEndpointCount; ++index) {
        endpoints[index]->start(handlers[index]);
        endpoints[index]->send_buffer(large_data.get_slice(index / 2, kSize));
    }
    for (size_t index = 0; index < kEndpointCount; ++index) {
        reactor->run_until([&] { return handlers[index].received.size() >= kSize; });
        ASSERT_TRUE(handlers[index].received == get_text(large_data).substr(index / 2, kSize)) << index;
    }
}

TEST_P(TcpNetworkTest, BulkConnectionsReceiveIntoTheBufferOfTheHandler) {
    server_handler.destination = Buffer::allocate(large_data.size());
    client->send_buffer(large_data);
    expect_server_input(large_data);
    EXPECT_EQ(server_handler.is_zero_copy, GetParam().traffic_class == TrafficClass::kBulk);
}

TEST_P(TcpNetworkTest, PauseBlocksTheSenderAndLosesNothing) {
    server_handler.after_receive = [&] { server->set_receive_paused(true); };
    client->send_buffer(large_data);
    reactor->run_until([&] { return !server_handler.received.empty(); });
    const size_t received_size = server_handler.received.size();
    run_iterations(1000);
    EXPECT_EQ(server_handler.received.size(), received_size);
    EXPECT_GT(client->get_queued_bytes(), 0);
    EXPECT_EQ(client_handler.drain_count, 0);

    server_handler.after_receive = [] {};
    server->set_receive_paused(false);
    expect_server_input(large_data);
    EXPECT_EQ(client_handler.drain_count, 1);
}

TEST_P(TcpNetworkTest, InputThatArrivedDuringAPausePrecedesTheClose) {
    run_iterations(1);
    server->set_receive_paused(true);
    client->send_copy(small_data);
    client->close_after_send();
    run_iterations(100);
    server->set_receive_paused(false);
    reactor->run_until([&] { return server_handler.is_closed; });
    EXPECT_EQ(server_handler.received, get_text(small_data));
}

TEST_P(TcpNetworkTest, PausedConnectionReportsAFailedSend) {
    server_handler.after_receive = [&] { server->set_receive_paused(true); };
    client->send_buffer(large_data);
    reactor->run_until([&] { return !server_handler.received.empty(); });
    server->send_buffer(large_data);
    client.reset();
    reactor->run_until([&] { return server_handler.is_closed; });
}

TEST_P(TcpNetworkTest, CloseAfterSendDeliversEverything) {
    client->send_buffer(large_data);
    client->close_after_send();
    reactor->run_until([&] { return server_handler.is_closed && client_handler.is_closed; });
    expect_server_input(large_data);
}

TEST_P(TcpNetworkTest, HandlerMayDestroyItsConnection) {
    server_handler.after_receive = [&] { EXPECT_NE(std::exchange(server, nullptr), nullptr); };
    server->send_buffer(large_data);
    client->send_buffer(large_data);
    reactor->run_until([&] { return client_handler.is_closed; });
    EXPECT_FALSE(server_handler.is_closed);
}

TEST_P(TcpNetworkTest, CloseReasonOutlivesAConnectionThatItsHandlerDestroys) {
    server_handler.before_close = [&] { server.reset(); };
    client.reset();
    reactor->run_until([&] { return server_handler.is_closed; });
    EXPECT_EQ(server_handler.close_message, "the peer closed the connection");
}

TEST_P(TcpNetworkTest, ClosedGateHoldsOnlyGatedOutput) {
    bool is_open = false;
    network.set_output_gate([&] { return is_open; });
    client->enable_output_gate();
    client->send_copy(small_data);
    server->send_copy(small_data);
    reactor->run_until([&] { return !client_handler.received.empty(); });
    run_iterations(100);
    EXPECT_EQ(server_handler.received, "");
    is_open = true;
    expect_server_input(small_data);
}

TEST_P(TcpNetworkTest, OutputPassesTheGateAgainAfterASuspension) {
    int call_count = 0;
    bool is_open = false;
    network.set_output_gate([&] {
        if (++call_count > 1) return is_open;
        std::this_thread::sleep_for(100ms);
        return true;
    });
    client->enable_output_gate();
    client->send_copy(small_data);
    while (call_count < 2 && server_handler.received.empty()) run_iterations(1);
    EXPECT_EQ(client->get_queued_bytes(), small_data.size());
    EXPECT_EQ(server_handler.received, "");
    is_open = true;
    expect_server_input(small_data);
}

TEST_P(TcpNetworkTest, DestroyingAGatedConnectionDiscardsWhatTheKernelHasNotDelivered) {
    server->set_receive_paused(true);
    client->enable_output_gate();
    size_t queued_size = 0;
    for (; client->get_queued_bytes() == 0; run_iterations(200)) {
        client->send_buffer(large_data);
        queued_size += large_data.size();
        reactor->run_until([&] { return client->get_queued_bytes() < large_data.size(); });
    }
    const size_t accepted_size = queued_size - client->get_queued_bytes();
    client.reset();
    run_iterations(100);
    server->set_receive_paused(false);
    reactor->run_until([&] { return server_handler.is_closed; });
    EXPECT_LT(server_handler.received.size(), accepted_size);
}

TEST_P(TcpNetworkTest, AGatedConnectionReportsAResetThatArrivesWithInput) {
    server.reset();
    FileDescriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_in target{AF_INET, htons(address.port), {htonl(INADDR_LOOPBACK)}, {}};
    ASSERT_EQ(::connect(socket.get(), reinterpret_cast<const sockaddr*>(&target), sizeof(target)), 0);
    reactor->run_until([&] { return server != nullptr; });
    server->enable_output_gate();
    server->start(server_handler);
    size_t sent_size = 0;
    const auto fill_socket = [&] {
        for (ssize_t size = 0; size >= 0; size = ::send(socket.get(), large_data.data(), kMiB, MSG_DONTWAIT))
            sent_size += size;
    };
    // Grows the receive window beyond what a multishot receive takes per wake-up.
    while (sent_size < 4 * large_data.size()) {
        fill_socket();
        reactor->run_until([&] { return server_handler.received.size() == sent_size; });
    }

    fill_socket();
    const linger reset_on_close{.l_onoff = 1, .l_linger = 0};
    ASSERT_EQ(::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &reset_on_close, sizeof(reset_on_close)), 0);
    socket = {};
    reactor->run_until([&] { return server_handler.is_closed; });
    EXPECT_THAT(server_handler.close_message, testing::HasSubstr("the connection failed"));
}

TEST_P(TcpNetworkTest, DetachmentKeepsInputAndOutput) {
    client->send_buffer(large_data);
    server->send_buffer(large_data);
    while (server_handler.received.size() < large_data.size() / 2) {
        run_iterations(2);
        std::unique_ptr<DetachedConnection> detached = wait_for_result(server->detach());
        ASSERT_NE(detached, nullptr);
        server = network.attach(std::move(detached));
        server->start(server_handler);
    }
    expect_server_input(large_data);
    reactor->run_until([&] { return client_handler.received.size() == large_data.size(); });
    EXPECT_TRUE(client_handler.received == get_text(large_data));
}

TEST_P(TcpNetworkTest, ConnectionMovesToAnotherThread) {
    const auto thread = ReactorThread::create({}).value();
    thread->start();
    std::unique_ptr<Connection> moved;
    server->send_buffer(large_data);
    thread->get_reactor().post([&, detached = wait_for_result(server->detach())]() mutable {
        moved = thread->get_network().attach(std::move(detached));
        moved->start(server_handler);
    });
    server.reset();
    reactor->run_until([&] { return client_handler.received.size() == large_data.size(); });
    thread->stop();
    moved.reset();
    reactor->run_until([&] { return client_handler.is_closed; });
}

TEST_P(TcpNetworkTest, DestroyedListenerFreesItsPortAtOnce) {
    EXPECT_THAT(get_message(start_listener().status()), testing::HasSubstr(std::to_string(address.port)));
    listener.reset();
    EXPECT_TRUE(start_listener().ok());
    EXPECT_TRUE(absl::IsUnavailable(wait_for_result(network.connect(address, GetParam().traffic_class)).status()));
}

TEST_P(TcpNetworkTest, PortOfAKilledProcessIsFreeAtOnce) {
    listener.reset();
    const pid_t child = ::fork();
    if (child == 0) {
        const auto child_reactor = Reactor::create().value();
        const auto child_listener = child_reactor->get_network().listen(address, GetParam().traffic_class, [](auto) {});
        child_reactor->run_until_complete(sleep_for(0ns));
        ::raise(SIGKILL);
    }
    ::waitpid(child, nullptr, 0);
    EXPECT_TRUE(start_listener().ok());
}

TEST_P(TcpNetworkTest, ConnectResolvesHostNames) {
    EXPECT_TRUE(wait_for_result(network.connect({"localhost", address.port}, GetParam().traffic_class)).ok());
}

INSTANTIATE_TEST_SUITE_P(Variants, TcpNetworkTest,
                         testing::Values(NetworkVariant{}, NetworkVariant{TrafficClass::kBulk},
                                         NetworkVariant{.network_thread_count = 1},
                                         NetworkVariant{.network_thread_count = 2, .poll_duration = 1ms}));

class TcpListenerTest : public ReactorFixture {
protected:
    std::vector<FileDescriptor> start_connections(size_t count) const {
        std::vector<FileDescriptor> clients(count);
        for (FileDescriptor& client : clients) {
            client = start_connecting(*resolve_address(address, NameLookup::kNumericOnly)).value();
            pollfd connected{.fd = client.get(), .events = POLLOUT};
            ::poll(&connected, 1, -1);
        }
        return clients;
    }

    const Address address = find_unused_address();
    int accepted_count = 0;
};

TEST_F(TcpListenerTest, BulkListenerEmptiesItsQueueInAFewIterations) {
    const auto listener = reactor->get_network().listen(address, TrafficClass::kBulk, [&](auto) { ++accepted_count; });
    const std::vector<FileDescriptor> clients = start_connections(100);
    int accepting_iteration_count = 0;
    int previous_count = 0;
    reactor->run_until([&] {
        accepting_iteration_count += std::exchange(previous_count, accepted_count) != accepted_count ? 1 : 0;
        return accepted_count == 100;
    });
    EXPECT_LT(accepting_iteration_count, 10);
}

TEST_F(TcpListenerTest, HandlerMayDestroyItsListenerWhileConnectionsAreQueued) {
    std::unique_ptr<Listener> listener;
    const auto destroy_listener = [&](auto) {
        ++accepted_count;
        listener.reset();
    };
    listener = reactor->get_network().listen(address, TrafficClass::kBulk, destroy_listener).value();
    const std::vector<FileDescriptor> clients = start_connections(3);
    reactor->run_until([&] { return listener == nullptr; });
    EXPECT_EQ(accepted_count, 1);
}

TEST_F(TcpListenerTest, AcceptResumesAfterDescriptorExhaustion) {
#if __has_feature(undefined_behavior_sanitizer)
    GTEST_SKIP() << "UBSan's vptr check opens a pipe, and reports a false error if no descriptor is available";
#endif
    const auto listener = reactor->get_network().listen(address, TrafficClass::kBulk, [&](auto) { ++accepted_count; });
    run_iterations(1);
    const std::vector<FileDescriptor> clients = start_connections(1);

    rlimit original{};
    ::getrlimit(RLIMIT_NOFILE, &original);
    const rlimit exhausted{0, original.rlim_max};
    ::setrlimit(RLIMIT_NOFILE, &exhausted);
    run_iterations(10);
    ::setrlimit(RLIMIT_NOFILE, &original);

    EXPECT_EQ(accepted_count, 0);
    reactor->run_until([&] { return accepted_count == 1; });
}

}  // namespace
}  // namespace vdarray

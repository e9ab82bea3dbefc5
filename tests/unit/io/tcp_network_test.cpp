#include <gmock/gmock.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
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
    bool has_bulk_send_thread = false;
    Duration poll_duration{};
    bool has_arrival_times = false;
};

class TcpNetworkTest : public ReactorFixture, public testing::WithParamInterface<NetworkVariant> {
protected:
    TcpNetworkTest() : ReactorFixture({{GetParam().poll_duration, true}, GetParam().has_bulk_send_thread}) {}
    void SetUp() override {
        client = wait_for_result(network.connect(address, GetParam().traffic_class)).value();
        reactor->run_until([&] { return server != nullptr; });
        if (GetParam().has_arrival_times) server->enable_arrival_times();
        client->start(client_handler);
        server->start(server_handler);
    }
    Result<std::unique_ptr<Listener>> start_listener() {
        return network.listen(address, GetParam().traffic_class,
                              [&](auto connection) { server = std::move(connection); });
    }
    FileDescriptor connect_to_gated_server() {
        server.reset();
        FileDescriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
        const sockaddr_in target{AF_INET, htons(address.port), {htonl(INADDR_LOOPBACK)}, {}};
        EXPECT_EQ(::connect(socket.get(), reinterpret_cast<const sockaddr*>(&target), sizeof(target)), 0);
        reactor->run_until([&] { return server != nullptr; });
        server->enable_output_gate();
        if (GetParam().has_arrival_times) server->enable_arrival_times();
        server->start(server_handler);
        return socket;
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
        if (random.generate_below(50) == 0) client->mark_output_as_bulk();
        if (random.generate_below(50) == 0) run_iterations(1);
        offset += size;
    }
    expect_server_input(large_data);
}

// Small exchanges leave few receive buffers in circulation. With polling threads, the reactor's changing load also
// moves the connections between threads.
TEST_P(TcpNetworkTest, DeliversALongExchangeAndThenABurstInOrder) {
    constexpr size_t kMessageSize = 1000;
    size_t offset = 0;
    for (const Duration handler_time : {0us, 50us}) {
        server_handler.after_receive = [&] { reactor->consume_cpu_time(handler_time); };
        const Instant end_time = reactor->get_time() + 100ms;
        for (; reactor->get_time() < end_time && offset < large_data.size() / 2; offset += kMessageSize) {
            client->send_buffer(large_data.get_slice(offset, kMessageSize));
            server->send_copy(large_data.get_slice(offset, kMessageSize));
            reactor->run_until([&] { return server_handler.received.size() >= offset; });
        }
    }
    server_handler.after_receive = [] {};
    client->send_buffer(large_data.get_slice(offset, large_data.size() - offset));
    expect_server_input(large_data);
    reactor->run_until([&] { return client_handler.received.size() >= offset; });
    EXPECT_TRUE(client_handler.received == get_text(large_data.get_slice(0, offset)));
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
    FileDescriptor socket = connect_to_gated_server();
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

TEST_P(TcpNetworkTest, InputOfAGatedConnectionPrecedesTheFailureOfAReply) {
    if (GetParam().traffic_class == TrafficClass::kBulk) GTEST_SKIP() << "client connections are kLowLatency";
    FileDescriptor socket = connect_to_gated_server();
    // Grows the receive window, so that one wake-up receives several buffers.
    size_t sent_size = 0;
    while (sent_size < large_data.size()) {
        sent_size += std::max<ssize_t>(::send(socket.get(), large_data.data(), kMiB, MSG_DONTWAIT), 0);
        reactor->run_until([&] { return server_handler.received.size() == sent_size; });
    }
    constexpr size_t kFinalSize = 400 * kKiB;
    ASSERT_EQ(::send(socket.get(), large_data.data(), kFinalSize, MSG_DONTWAIT), kFinalSize);
    int unsent_size = 0;  // A reset discards it.
    ASSERT_EQ(::ioctl(socket.get(), SIOCOUTQNSD, &unsent_size), 0);
    socket = {};
    server_handler.after_receive = [&] { server->send_copy(small_data); };
    reactor->run_until([&] { return server_handler.is_closed; });
    EXPECT_GE(server_handler.received.size(), sent_size + kFinalSize - unsent_size);
}

TEST_P(TcpNetworkTest, HalfClosedConnectionStillSends) {
    server->set_half_close_allowed(true);
    client->shut_down_output();
    reactor->run_until([&] { return server->is_closed_by_peer(); });
    server->send_buffer(large_data);
    reactor->run_until([&] { return server_handler.is_closed || client_handler.received.size() == large_data.size(); });
    EXPECT_FALSE(server_handler.is_closed);
    server->set_half_close_allowed(false);
    reactor->run_until([&] { return server_handler.is_closed; });
}

TEST_P(TcpNetworkTest, TruncationKeepsTheBytesOfABulkSend) {
    server->set_receive_paused(true);
    client->send_buffer(large_data);
    client->mark_output_as_bulk();
    // Until the socket is full, and a send stays in flight.
    for (size_t size = 0; std::exchange(size, client->get_queued_bytes()) != client->get_queued_bytes();)
        reactor->run_until_complete(sleep_for(20ms));
    const size_t sent_size = large_data.size() - client->get_queued_bytes();
    size_t kept_size = ConnectionHandler::kDrainThreshold;
    while (!client->try_truncate_output(kept_size)) kept_size += kBlockSize;
    server->set_receive_paused(false);
    client->close_after_send();
    reactor->run_until([&] { return server_handler.is_closed; });
    EXPECT_TRUE(server_handler.received == get_text(large_data.get_slice(0, sent_size + kept_size)));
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
                                         NetworkVariant{.has_bulk_send_thread = true},
                                         NetworkVariant{.has_bulk_send_thread = true, .poll_duration = 1ms},
                                         NetworkVariant{.has_arrival_times = true}));

class ArrivalTimeTest : public TcpNetworkTest {
protected:
    static constexpr Duration kDelay = 50ms;

    // Returns a time after the bytes have reached the server's socket.
    Instant send_small_data() {
        client->send_copy(small_data);
        reactor->run_until([&] { return client->get_queued_bytes() == 0; });
        reactor->run_until_complete(sleep_for(kDelay));
        return reactor->get_time();
    }
};

TEST_P(ArrivalTimeTest, InputThatArrivesDuringAPauseKeepsItsOwnArrivalTime) {
    std::vector<Instant> arrival_times;
    server_handler.after_receive = [&] { arrival_times.push_back(server->get_arrival_time().value()); };
    run_iterations(1);
    server->set_receive_paused(true);
    const std::array send_times = {reactor->get_time(), send_small_data(), send_small_data(), send_small_data()};
    reactor->run_until_complete(sleep_for(kDelay));
    server->set_receive_paused(false);
    reactor->run_until([&] { return server_handler.received.size() == 3 * small_data.size(); });
    ASSERT_EQ(arrival_times.size(), 3);
    for (size_t index = 0; index < arrival_times.size(); ++index) {
        EXPECT_GE(arrival_times[index], send_times[index] - 1ms);
        EXPECT_LE(arrival_times[index], send_times[index + 1] + 1ms);
    }
}

INSTANTIATE_TEST_SUITE_P(Variants, ArrivalTimeTest, testing::Values(NetworkVariant{.has_arrival_times = true}));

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

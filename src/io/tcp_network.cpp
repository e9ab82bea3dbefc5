#include "io/tcp_network.h"

#include <spdlog/spdlog.h>

#include "io/descriptor_poller.h"
#include "io/socket.h"
#include "io/tcp_connection.h"

namespace vdarray {
namespace {

constexpr size_t kMaxShutdownsPerIteration = 2;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kAbandonmentPollInterval = 500ms;
// The process can be suspended between the gate's answer and the system call. Later output must pass the gate again.
constexpr Duration kGateAnswerLifetime = 50ms;

// Per reactor iteration. An iteration of a busy bulk thread serves every open connection and can take 100 ms, so it
// empties the accept queue. A low-latency thread iterates often, and must keep each iteration short.
int get_accept_limit(TrafficClass traffic_class) { return traffic_class == TrafficClass::kBulk ? SOMAXCONN : 1; }

class TcpListener final : public Listener {
public:
    TcpListener(TcpNetwork& network, FileDescriptor socket, TrafficClass traffic_class,
                Callback<std::unique_ptr<Connection>> on_accept)
        : network_(network),
          socket_(std::move(socket)),
          traffic_class_(traffic_class),
          on_accept_(std::make_shared<Callback<std::unique_ptr<Connection>>>(std::move(on_accept))),
          watch_(network.get_reactor().get_poller(), socket_.get(), EPOLLIN,
                 [this](uint32_t) { accept_connections(); }),
          retry_timer_(network.get_reactor()) {}

private:
    void accept_connections() {
        const auto on_accept = on_accept_;
        for (int count = 0; count < get_accept_limit(traffic_class_); ++count) {
            FileDescriptor socket(::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
            if (!socket.is_valid()) return handle_accept_error(errno);
            is_failing_ = false;
            (*on_accept)(make_tcp_connection(network_, std::move(socket), traffic_class_));
            if (on_accept.use_count() == 1) return;  // The call has destroyed this listener.
        }
    }

    // After EMFILE and similar errors the connection stays in the backlog, so an immediate retry would spin.
    void handle_accept_error(int error) {
        if (error == EAGAIN || error == ECONNABORTED) return;
        if (!std::exchange(is_failing_, true)) {
            const uint16_t port = get_local_socket_address(socket_.get()).port;
            spdlog::warn("{}", get_message(make_system_error(error, "cannot accept connections on port {}", port)));
        }
        watch_.set_events(0);
        retry_timer_.start(kAcceptRetryDelay, [this] { watch_.set_events(EPOLLIN); });
    }

    TcpNetwork& network_;
    const FileDescriptor socket_;
    const TrafficClass traffic_class_;
    const std::shared_ptr<Callback<std::unique_ptr<Connection>>> on_accept_;
    DescriptorPoller::Watch watch_;
    Timer retry_timer_;
    bool is_failing_ = false;
};

Task<Result<FileDescriptor>> connect_socket(DescriptorPoller& poller, SocketAddress address) {
    Result<FileDescriptor> socket = start_connecting(address);
    CO_RETURN_IF_ERROR(socket.status());
    const Promise<> writable;
    const DescriptorPoller::Watch watch(poller, socket->get(), EPOLLOUT,
                                        [writable](uint32_t) { writable.set_value(); });
    co_await writable.get_future();
    CO_RETURN_IF_ERROR(get_connect_status(socket->get()));
    co_return socket;
}

}  // namespace

Task<Result<FileDescriptor>> connect_to_any(Reactor& reactor, std::vector<SocketAddress> addresses) {
    constexpr Duration kAttemptTimeout = 1s;
    for (const SocketAddress& address : std::span(addresses).first(addresses.size() - 1)) {
        auto socket = co_await await_with_timeout(connect_socket(reactor.get_poller(), address), kAttemptTimeout);
        if (socket && socket->ok()) co_return *std::move(socket);
    }
    co_return co_await connect_socket(reactor.get_poller(), addresses.back());
}

Result<std::unique_ptr<Listener>> TcpNetwork::listen(const Address& address, TrafficClass traffic_class,
                                                     Callback<std::unique_ptr<Connection>> on_accept) {
    Result<FileDescriptor> socket = open_listening_socket(address, resolver_.resolve_listening_address(address));
    RETURN_IF_ERROR(socket.status());
    return std::make_unique<TcpListener>(*this, std::move(*socket), traffic_class, std::move(on_accept));
}

Future<TcpNetwork::ConnectResult> TcpNetwork::connect(const Address& address, TrafficClass traffic_class) {
    const Promise<ConnectResult> promise;
    attempts_.spawn(run_attempt(address, traffic_class, promise));
    return promise.get_future();
}

// Ends an attempt that its caller abandoned, so that retries to a silent host do not accumulate sockets.
Task<> TcpNetwork::run_attempt(Address address, TrafficClass traffic_class, Promise<ConnectResult> promise) {
    Condition finished;
    bool is_finished = false;
    TaskScope scope(reactor_);
    scope.spawn(forward_result(establish_connection(address, traffic_class), [&](ConnectResult result) {
        if (!result.ok()) {
            result = make_error(StatusCode::kUnavailable, "cannot reach {}:{}: {}", address.host, address.port,
                                get_message(result.status()));
        }
        promise.set_value(std::move(result));
        is_finished = true;
        finished.notify_all();
    }));
    while (!is_finished && !promise.is_abandoned()) co_await finished.wait_for(kAbandonmentPollInterval);
}

Task<TcpNetwork::ConnectResult> TcpNetwork::establish_connection(Address address, TrafficClass traffic_class) {
    const Result<std::vector<SocketAddress>> resolved = co_await resolver_.resolve(address);
    CO_RETURN_IF_ERROR(resolved.status());
    Result<FileDescriptor> socket = co_await connect_to_any(reactor_, *resolved);
    CO_RETURN_IF_ERROR(socket.status());
    co_return make_tcp_connection(*this, std::move(*socket), traffic_class);
}

std::unique_ptr<Connection> TcpNetwork::attach(std::unique_ptr<DetachedConnection> connection) {
    return std::make_unique<TcpConnection>(*this, std::move(static_cast<TcpStream&>(*connection)));
}

void TcpNetwork::unschedule(TcpConnection& connection) { *std::ranges::find(scheduled_, &connection) = nullptr; }

void TcpNetwork::run_queued_shutdowns(size_t max_count) {
    for (size_t count = 0; count < max_count && !queued_shutdowns_.empty(); ++count) {
        queued_shutdowns_.front()();
        queued_shutdowns_.pop_front();
    }
}

void TcpNetwork::start_operations() {
    run_queued_shutdowns(kMaxShutdownsPerIteration);
    if (!queued_shutdowns_.empty()) reactor_.defer([] {});  // Keeps the reactor from sleeping.

    const bool has_gated_output = std::ranges::any_of(
        scheduled_, [](const TcpConnection* connection) { return connection && connection->has_gated_output(); });
    std::optional<Instant> gate_deadline;
    if (has_gated_output) {
        gate_deadline = reactor_.get_time() + kGateAnswerLifetime;
        if (is_gate_open_ && !is_gate_open_()) gate_deadline.reset();
    }

    // A connection whose output is held by the gate schedules itself again.
    const size_t count = scheduled_.size();
    for (size_t index = 0; index < count; ++index) {
        if (TcpConnection* connection = std::exchange(scheduled_[index], nullptr)) {
            connection->start_operations(gate_deadline);
        }
    }
    scheduled_.erase(scheduled_.begin(), scheduled_.begin() + count);
}

}  // namespace vdarray

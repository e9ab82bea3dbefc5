#pragma once

#include <deque>
#include <vector>

#include "io/name_resolver.h"
#include "io/page_sender.h"
#include "io/reactor.h"
#include "io/receive_timestamps.h"

namespace vdarray {

class TcpConnection;

// Returns a socket that is connected to the first of `addresses` that accepts. Each but the last has one second.
Task<Result<FileDescriptor>> connect_to_any(Reactor& reactor, std::vector<SocketAddress> addresses);

// The Network of a reactor. listen() blocks during the process's first lookup of a host name; connect() does not.
class TcpNetwork final : public Network {
public:
    explicit TcpNetwork(Reactor& reactor) : reactor_(reactor), attempts_(reactor) {}

    Result<std::unique_ptr<Listener>> listen(const Address& address, TrafficClass traffic_class,
                                             Callback<std::unique_ptr<Connection>> on_accept) override;
    Future<Result<std::unique_ptr<Connection>>> connect(const Address& address, TrafficClass traffic_class) override;
    std::unique_ptr<Connection> attach(std::unique_ptr<DetachedConnection> connection) override;
    void set_output_gate(absl::AnyInvocable<bool()> is_open) override { is_gate_open_ = std::move(is_open); }

    Reactor& get_reactor() const { return reactor_; }
    PageSender& get_page_sender() { return page_sender_ ? *page_sender_ : page_sender_.emplace(); }
    TimestampConverter& get_timestamp_converter() { return timestamp_converter_; }
    // Registers a connection for the next start_operations call. A connection is registered at most once.
    void schedule(TcpConnection& connection) { scheduled_.push_back(&connection); }
    void unschedule(TcpConnection& connection);
    // Prepares the sends and receives of the scheduled connections. The reactor submits them immediately afterwards.
    void start_operations();
    // Each iteration runs only a few queued shutdowns, so that thousands of them do not delay other connections.
    void queue_shutdown(Callback<> shutdown) { queued_shutdowns_.push_back(std::move(shutdown)); }
    void run_queued_shutdowns(size_t max_count);

private:
    using ConnectResult = Result<std::unique_ptr<Connection>>;

    Task<> run_attempt(Address address, TrafficClass traffic_class, Promise<ConnectResult> promise);
    Task<ConnectResult> establish_connection(Address address, TrafficClass traffic_class);

    Reactor& reactor_;
    absl::AnyInvocable<bool()> is_gate_open_;
    std::vector<TcpConnection*> scheduled_;  // Null where a connection was unscheduled.
    std::deque<Callback<>> queued_shutdowns_;
    std::optional<PageSender> page_sender_;
    TimestampConverter timestamp_converter_;
    NameResolver& resolver_ = NameResolver::get_process_resolver();
    TaskScope attempts_;
};

}  // namespace vdarray

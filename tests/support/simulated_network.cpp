#include "support/simulated_network.h"

namespace vdarray {
namespace {

constexpr Duration kConnectRetryInterval = 250ms;

class CallbackListener final : public Listener {
public:
    explicit CallbackListener(Callback<> close) : close_(std::move(close)) {}
    ~CallbackListener() override { close_(); }

private:
    Callback<> close_;
};

}  // namespace

class NetworkFabric::Port {
public:
    SimulatedNetwork& network;
    TrafficClass traffic_class;
    Callback<std::unique_ptr<Connection>> on_accept;
    bool is_open = true;
};

SimulatedLink& NetworkFabric::get_link(const std::string& source, const std::string& destination) {
    const SimulatedLink link{.options = options,
                             .random = scheduler_.get_random(),
                             .source = outbound_interfaces_[source],
                             .destination = inbound_interfaces_[destination],
                             .is_destination_powered = !unpowered_hosts_.contains(destination)};
    return links_.try_emplace({source, destination}, link).first->second;
}

std::vector<std::shared_ptr<SimulatedSocket>> NetworkFabric::get_sockets() {
    std::erase_if(sockets_, [](const auto& socket) { return socket.expired(); });
    return {sockets_.begin(), sockets_.end()};
}

void NetworkFabric::block_link(const std::string& source, const std::string& destination) {
    SimulatedLink& link = get_link(source, destination);
    if (link.block_count++ == 0) link.blocked_since = scheduler_.get_elapsed_time();
}

void NetworkFabric::unblock_link(const std::string& source, const std::string& destination) {
    if (--get_link(source, destination).block_count > 0) return;
    for (const auto& socket : get_sockets()) {
        if (socket->get_host() == destination && socket->get_peer_host() == source) socket->retransmit();
    }
}

void NetworkFabric::unblock_large_packets(const std::string& source, const std::string& destination) {
    if (--get_link(source, destination).large_packet_block_count > 0) return;
    for (const auto& socket : get_sockets()) {
        if (socket->get_host() == destination && socket->get_peer_host() == source) socket->unblock_large_packets();
    }
}

void NetworkFabric::partition_hosts(const std::string& first, const std::string& second) {
    block_link(first, second);
    block_link(second, first);
}

void NetworkFabric::reconnect_hosts(const std::string& first, const std::string& second) {
    unblock_link(first, second);
    unblock_link(second, first);
}

void NetworkFabric::set_extra_delay(const std::string& source, const std::string& destination, Duration delay) {
    get_link(source, destination).extra_delay = delay;
}

void NetworkFabric::reset_connections(const std::string& first, const std::string& second, double probability) {
    for (const auto& socket : get_sockets()) {
        const bool is_selected = socket->get_host() == first && socket->get_peer_host() == second;
        if (is_selected && scheduler_.get_random().generate_bool(probability)) socket->reset_both_ends();
    }
}

void NetworkFabric::drop_connections(const std::string& first, const std::string& second) {
    for (const auto& socket : get_sockets()) {
        if (socket->get_host() == first && socket->get_peer_host() == second) socket->drop_both_directions();
    }
}

void NetworkFabric::set_host_powered(const std::string& host, bool is_powered) {
    const bool has_changed = is_powered ? unpowered_hosts_.erase(host) > 0 : unpowered_hosts_.insert(host).second;
    if (!has_changed) return;
    for (auto& [hosts, link] : links_) {
        if (hosts.second == host) link.is_destination_powered = is_powered;
    }
    for (const auto& socket : get_sockets()) {
        if (socket->get_host() == host) socket->retransmit();
    }
}

bool NetworkFabric::has_unread_bytes(const std::string& source, const std::string& destination) {
    return std::ranges::any_of(get_sockets(), [&](const auto& socket) {
        return socket->get_host() == destination && socket->get_peer_host() == source && socket->has_unread_bytes();
    });
}

size_t NetworkFabric::count_undelivered_bytes(const std::string& source, const std::string& destination) {
    size_t size = 0;
    for (const auto& socket : get_sockets()) {
        if (socket->get_host() == source && socket->get_peer_host() == destination)
            size += socket->get_undelivered_size();
    }
    return size;
}

SimulatedNetwork::SimulatedNetwork(NetworkFabric& fabric, SimulatedExecutor& executor, std::string host)
    : fabric_(fabric), executor_(executor), host_(std::move(host)) {
    executor_.set_output_handler([this] { return send_output(); });
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen(const Address& address, TrafficClass traffic_class,
                                                           Callback<std::unique_ptr<Connection>> on_accept) {
    auto& ports = fabric_.ports_[address];
    for (const auto& port : ports) {
        if (&port->network == this || port->network.host_ != host_) {
            return make_error(StatusCode::kUnavailable, "address {}:{} is in use", address.host, address.port);
        }
    }
    const auto port = std::make_shared<NetworkFabric::Port>(*this, traffic_class, std::move(on_accept));
    ports.push_back(port);
    return std::make_unique<CallbackListener>([&ports, port] {
        port->is_open = false;
        std::erase(ports, port);
    });
}

Future<Result<std::unique_ptr<Connection>>> SimulatedNetwork::connect(const Address& address,
                                                                      TrafficClass traffic_class) {
    const ConnectPromise promise;
    fabric_.scheduler_.schedule(fabric_.get_link(host_, address.host).generate_latency(),
                                [=, this] { try_connect(address, traffic_class, promise); });
    return promise.get_future();
}

void SimulatedNetwork::try_connect(const Address& address, TrafficClass traffic_class, const ConnectPromise& promise) {
    if (executor_.is_stopped() || promise.is_abandoned()) return;
    const SimulatedLink& inbound_link = fabric_.get_link(address.host, host_);
    if (!inbound_link.is_reachable() || !fabric_.get_link(host_, address.host).is_reachable()) {
        fabric_.scheduler_.schedule(kConnectRetryInterval, [=, this] { try_connect(address, traffic_class, promise); });
        return;
    }
    const Duration latency = inbound_link.generate_latency();
    executor_.schedule(latency, [promise, result = establish_connection(address, traffic_class)]() mutable {
        promise.set_value(std::move(result));
    });
}

Result<std::unique_ptr<Connection>> SimulatedNetwork::establish_connection(const Address& address,
                                                                           TrafficClass traffic_class) {
    const auto& ports = fabric_.ports_[address];
    if (ports.empty()) {
        return make_error(StatusCode::kUnavailable, "connection to {}:{} refused", address.host, address.port);
    }
    const auto port = ports[fabric_.scheduler_.get_random().generate_below(ports.size())];
    SimulatedLink& outbound_link = fabric_.get_link(host_, address.host);
    const Address local_address{host_, static_cast<uint16_t>(0x8000 | fabric_.next_port_number_++)};
    const auto client = std::make_shared<SimulatedSocket>(
        SimulatedSocket::Endpoint{*this, fabric_.get_link(address.host, host_), local_address, traffic_class});
    const auto server = std::make_shared<SimulatedSocket>(
        SimulatedSocket::Endpoint{port->network, outbound_link, address, port->traffic_class});
    SimulatedSocket::connect(client, server);
    fabric_.sockets_.insert(fabric_.sockets_.end(), {client, server});
    port->network.executor_.schedule(outbound_link.generate_latency(),
                                     [port, connection = SimulatedSocket::make_connection(server)]() mutable {
                                         if (port->is_open) port->on_accept(std::move(connection));
                                     });
    return SimulatedSocket::make_connection(client);
}

std::unique_ptr<Connection> SimulatedNetwork::attach(std::unique_ptr<DetachedConnection> connection) {
    return SimulatedSocket::attach(std::move(connection), *this);
}

void SimulatedNetwork::request_output(std::shared_ptr<SimulatedSocket> socket) {
    sockets_with_output_.push_back(std::move(socket));
    executor_.request_output();
}

bool SimulatedNetwork::send_output() {
    std::erase_if(sockets_with_output_, [&](const auto& socket) { return !socket->belongs_to(*this); });
    const bool is_gate_closed = is_gate_open_ &&
                                std::ranges::any_of(sockets_with_output_, &SimulatedSocket::is_output_gated) &&
                                !is_gate_open_();
    std::erase_if(sockets_with_output_, [&](const auto& socket) {
        if (is_gate_closed && socket->is_output_gated()) return false;
        socket->send_output();
        return true;
    });
    return !sockets_with_output_.empty();
}

void SimulatedNetwork::close_all(bool is_silent) {
    for (auto& [address, ports] : fabric_.ports_) {
        std::erase_if(ports, [&](const auto& port) { return &port->network == this; });
    }
    for (const auto& socket : fabric_.get_sockets()) {
        if (!socket->belongs_to(*this)) continue;
        if (is_silent) {
            socket->lose_power();
        } else {
            socket->close();
        }
    }
    sockets_with_output_.clear();
}

}  // namespace vdarray

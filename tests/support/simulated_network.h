#pragma once

#include <map>
#include <set>

#include "support/simulated_socket.h"

namespace vdarray {

// The links between all hosts, and their faults. A host is the string in Address::host.
class NetworkFabric {
public:
    explicit NetworkFabric(Scheduler& scheduler) : scheduler_(scheduler) {}

    // Silently holds data and connection attempts from `source` to `destination`. Calls nest.
    void block_link(const std::string& source, const std::string& destination);
    // Delivers the held data. Call reset_connections first to discard it instead.
    void unblock_link(const std::string& source, const std::string& destination);
    // Blocks or unblocks both directions.
    void partition_hosts(const std::string& first, const std::string& second);
    void reconnect_hosts(const std::string& first, const std::string& second);
    // An MTU black hole. A stream stalls at its first send that exceeds a small packet. Calls nest.
    void block_large_packets(const std::string& source, const std::string& destination) {
        ++get_link(source, destination).large_packet_block_count;
    }
    void unblock_large_packets(const std::string& source, const std::string& destination);
    void set_stall_probability(const std::string& source, const std::string& destination, double probability) {
        get_link(source, destination).stall_probability = probability;
    }
    void set_extra_delay(const std::string& source, const std::string& destination, Duration delay);
    // Applies `faults` to each direction.
    void set_interface_faults(const std::string& host, const SimulatedInterface& faults) {
        outbound_interfaces_[host] = inbound_interfaces_[host] = faults;
    }
    // Resets each connection between the two hosts with `probability`.
    void reset_connections(const std::string& first, const std::string& second, double probability = 1);
    // Silently drops the packets of the connections between the two hosts for good. New connections work.
    void drop_connections(const std::string& first, const std::string& second);
    // A host without power answers nothing, not even with a reset.
    void set_host_powered(const std::string& host, bool is_powered);
    bool has_unread_bytes(const std::string& source, const std::string& destination);
    size_t count_undelivered_bytes(const std::string& source, const std::string& destination);
    uint64_t count_packets(const std::string& source, const std::string& destination) {
        return get_link(source, destination).packet_count;
    }

    NetworkOptions options;

private:
    friend class SimulatedNetwork;
    class Port;

    SimulatedLink& get_link(const std::string& source, const std::string& destination);
    // Returns the sockets that are in use, in order of creation.
    std::vector<std::shared_ptr<SimulatedSocket>> get_sockets();

    Scheduler& scheduler_;
    std::map<std::pair<std::string, std::string>, SimulatedLink> links_;
    std::map<std::string, SimulatedInterface> outbound_interfaces_;
    std::map<std::string, SimulatedInterface> inbound_interfaces_;
    std::set<std::string> unpowered_hosts_;
    std::map<Address, std::vector<std::shared_ptr<Port>>> ports_;
    std::vector<std::weak_ptr<SimulatedSocket>> sockets_;
    uint16_t next_port_number_ = 0;
};

// The Network of one simulated thread. Threads of one host can listen on the same address, and share its connections.
class SimulatedNetwork final : public Network {
public:
    SimulatedNetwork(NetworkFabric& fabric, SimulatedExecutor& executor, std::string host);

    Result<std::unique_ptr<Listener>> listen(const Address& address, TrafficClass traffic_class,
                                             Callback<std::unique_ptr<Connection>> on_accept) override;
    Future<Result<std::unique_ptr<Connection>>> connect(const Address& address, TrafficClass traffic_class) override;
    std::unique_ptr<Connection> attach(std::unique_ptr<DetachedConnection> connection) override;
    void set_output_gate(absl::AnyInvocable<bool()> is_open) override { is_gate_open_ = std::move(is_open); }

    SimulatedExecutor& get_executor() const { return executor_; }
    void request_output(std::shared_ptr<SimulatedSocket> socket);
    // Closes this thread's ports and sockets after a crash.
    void close_all(bool is_silent);

private:
    using ConnectPromise = Promise<Result<std::unique_ptr<Connection>>>;

    void try_connect(const Address& address, TrafficClass traffic_class, const ConnectPromise& promise);
    Result<std::unique_ptr<Connection>> establish_connection(const Address& address, TrafficClass traffic_class);
    // Returns true if the gate holds some output.
    bool send_output();

    NetworkFabric& fabric_;
    SimulatedExecutor& executor_;
    std::string host_;
    absl::AnyInvocable<bool()> is_gate_open_;
    std::vector<std::shared_ptr<SimulatedSocket>> sockets_with_output_;
};

}  // namespace vdarray

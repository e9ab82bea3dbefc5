// The client connections of one protocol on one worker, and the memory budget that they share.
#pragma once

#include <map>

#include "frontend/client_connection.h"

namespace vdarray {

class ConnectionPool final : public WriterProver {
public:
    static constexpr size_t kMaxConnectionCount = 16384;
    static constexpr Duration kStallCheckInterval = 5s;

    ConnectionPool(const FrontendWorker& worker, std::string_view protocol);

    // Closes `stream` if the pool is full.
    void add_connection(ConnectionId id, std::unique_ptr<Connection> stream, Buffer unread_input,
                        ConnectionFactory factory);
    // Returns null if the connection has closed or moved.
    ClientConnection* find_connection(ConnectionId id) const;
    void close_connection(ConnectionId id);
    // Closes every connection, also those that are on their way here, and ignores the results of their requests.
    void reset();
    void notify_topology_change();
    TrafficMeter& get_traffic_meter() const { return worker_.traffic_meter; }

    // These may be called on any thread.
    void request_proof(const ProofRequest& request) override;
    const Runtime& get_runtime() const { return worker_.runtime; }
    Executor& get_executor() const { return worker_.runtime.executor; }
    VolumeService& get_service() const { return worker_.service; }
    std::string_view get_protocol() const { return protocol_; }

private:
    friend class ClientConnection;

    // The tasks of a connection use the members of its derived class, so they must end first.
    struct ConnectionDeleter {
        void operator()(ClientConnection* connection) const;
    };
    using OwnedConnection = std::unique_ptr<ClientConnection, ConnectionDeleter>;

    struct MovingConnection {
        ConnectionId id = 0;
        std::unique_ptr<DetachedConnection> stream;
        Buffer unread_input;
        ConnectionFactory factory;
    };
    struct SubmittedRequest {
        ClientConnection* connection = nullptr;  // Null if the entry is free or the connection has closed.
        ClientRequest request;
        size_t list_position = 0;  // In ClientConnection::request_indexes_.
    };

    void send_connection(ConnectionPool& target, MovingConnection connection) const;
    void remove_connection(ClientConnection& connection);
    void for_each_connection(void (ClientConnection::*method)());

    bool try_charge(ClientConnection& connection, const Reservation& reservation);
    void add_charge(ClientConnection& connection, BudgetAccount account, size_t charge);
    void remove_charge(ClientConnection& connection, BudgetAccount account, size_t charge);
    void schedule_wake_up();
    void wake_waiting_connections();

    void submit(ClientConnection& connection, ClientRequest request);
    void complete_request(uint32_t index, IoResult result);
    void finish_proof(const ProofRequest& request, bool is_proven) const;

    const FrontendWorker worker_;
    const std::string_view protocol_;
    prometheus::Gauge& connection_gauge_;
    // All pools of a frontend have the same count while its port is open.
    uint32_t reset_count_ = 0;

    std::vector<SubmittedRequest> requests_;
    std::vector<uint32_t> free_request_indexes_;

    ChargeTable charges_;  // Of all connections, and of the submitted requests of closed ones.
    size_t unreserved_input_size_ = 0;
    std::vector<ConnectionId> waiting_connections_;
    bool is_wake_up_scheduled_ = false;
    Timer stall_timer_;

    std::map<ConnectionId, OwnedConnection> connections_;
    std::vector<OwnedConnection> closed_connections_;
};

}  // namespace vdarray

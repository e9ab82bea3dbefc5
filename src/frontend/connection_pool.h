// The client connections of one protocol on one worker, and the memory budget that they share.
#pragma once

#include <map>

#include "frontend/client_connection.h"

namespace vdarray {

class ConnectionPool {
public:
    static constexpr size_t kMaxConnectionCount = 16384;
    // A request is charged its payload and a fixed amount, so each limit bounds both bytes and request counts. A limit
    // can be exceeded by one request.
    static constexpr size_t kMaxConnectionCharge = 32 * kMiB;
    static constexpr size_t kMaxWorkerCharge = 256 * kMiB;
    // Available to each connection even when others have exhausted kMaxWorkerCharge.
    static constexpr size_t kGuaranteedCharge = 128 * kKiB;
    static constexpr Duration kStallCheckInterval = 5s;

    static constexpr size_t get_request_charge(size_t data_size) { return data_size + 4 * kKiB; }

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

    // These may be called on any thread.
    const Runtime& get_runtime() const { return worker_.runtime; }
    Executor& get_executor() const { return worker_.runtime.executor; }
    VolumeService& get_service() const { return worker_.service; }
    std::string_view get_protocol() const { return protocol_; }

private:
    friend class ClientConnection;

    struct MovingConnection {
        ConnectionId id = 0;
        std::unique_ptr<DetachedConnection> stream;
        Buffer unread_input;
        ConnectionFactory factory;
    };
    struct SubmittedRequest {
        ClientConnection* connection = nullptr;  // Null if the entry is free or the connection has closed.
        ClientRequest request;
    };

    void send_connection(ConnectionPool& target, MovingConnection connection) const;
    void remove_connection(ClientConnection& connection);
    void for_each_connection(void (ClientConnection::*method)());

    bool try_charge(ClientConnection& connection, size_t data_size);
    void adjust_charge(ClientConnection& connection, size_t removed, size_t added);
    void schedule_wake_up();
    void wake_waiting_connections();

    void submit(ClientConnection& connection, ClientRequest request);
    void complete_request(uint32_t index, IoResult result);

    const FrontendWorker worker_;
    const std::string_view protocol_;
    prometheus::Gauge& connection_gauge_;
    // All pools of a frontend have the same count while its port is open.
    uint32_t reset_count_ = 0;

    std::vector<SubmittedRequest> requests_;
    std::vector<uint32_t> free_request_indexes_;

    size_t charge_ = 0;  // Of all connections, and of the submitted requests of closed ones.
    std::vector<ConnectionId> waiting_connections_;
    bool is_wake_up_scheduled_ = false;
    Timer stall_timer_;

    std::map<ConnectionId, std::unique_ptr<ClientConnection>> connections_;
    std::vector<std::unique_ptr<ClientConnection>> closed_connections_;
};

}  // namespace vdarray

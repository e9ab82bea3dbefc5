// A Frontend with one ConnectionPool per worker.
#pragma once

#include <deque>

#include "frontend/connection_pool.h"

namespace vdarray {

// Worker kListeningWorker accepts all connections and runs their handshakes, which choose the worker that serves them.
class PooledFrontend : public Frontend {
public:
    static constexpr size_t kListeningWorker = 0;

    // `protocol` is a string literal.
    PooledFrontend(const FrontendOptions& options, std::string_view protocol, uint16_t port);

    Status open_ports(size_t worker_index) final;
    void reset_clients(size_t worker_index) final;
    void on_topology_change(size_t worker_index) final { pools_[worker_index].notify_topology_change(); }

    // These may be called on any thread.
    ConnectionPool& get_pool(size_t worker_index) { return pools_[worker_index]; }
    size_t get_worker_count() const { return pools_.size(); }

private:
    virtual std::unique_ptr<ClientConnection> make_handshake(ConnectionContext context) = 0;

    const Address address_;
    std::deque<ConnectionPool> pools_;
    ConnectionId next_connection_id_;  // The high bits are the port, which no other frontend has.
    std::unique_ptr<Listener> listener_;
};

}  // namespace vdarray

#include "frontend/connection_pool.h"

#include <spdlog/spdlog.h>

#include <set>

namespace vdarray {
namespace {

// Returns a copy that takes over the data and the close monitor, which changes no reference count.
IoRequest take_owned_members(IoRequest& request) {
    Buffer data = std::exchange(request.data, {});
    std::shared_ptr<CloseMonitor> close_monitor = std::exchange(request.close_monitor, {});
    IoRequest copy = request;
    copy.data = std::move(data);
    copy.close_monitor = std::move(close_monitor);
    return copy;
}

}  // namespace

void ConnectionPool::ConnectionDeleter::operator()(ClientConnection* connection) const {
    connection->scope_.cancel_all();
    std::default_delete<ClientConnection>()(connection);
}

ConnectionPool::ConnectionPool(const FrontendWorker& worker, std::string_view protocol)
    : worker_(worker),
      protocol_(protocol),
      connection_gauge_(worker.runtime.metrics.get_gauge("client_connections", "Open client connections.",
                                                         {{"protocol", std::string(protocol)}})),
      stall_timer_(worker.runtime.executor) {}

void ConnectionPool::add_connection(ConnectionId id, std::unique_ptr<Connection> stream, Buffer unread_input,
                                    ConnectionFactory factory) {
    if (connections_.size() >= kMaxConnectionCount) {
        spdlog::warn("refusing the {} connection from {}: its worker has the maximum of {} connections", protocol_,
                     stream->get_peer_address().host, kMaxConnectionCount);
        return;
    }
    ClientConnection& connection =
        *(connections_[id] = OwnedConnection(factory({*this, id, std::move(stream)}).release()));
    connection_gauge_.Increment();
    connection.start(std::move(unread_input));
}

void ConnectionPool::send_connection(ConnectionPool& target, MovingConnection connection) const {
    target.get_executor().post([&target, reset_count = reset_count_, moving = std::move(connection)]() mutable {
        // A target that is behind closes the connection when its own reset arrives.
        if (reset_count < target.reset_count_) return;
        target.add_connection(moving.id, target.get_runtime().network.attach(std::move(moving.stream)),
                              std::move(moving.unread_input), std::move(moving.factory));
    });
}

ClientConnection* ConnectionPool::find_connection(ConnectionId id) const {
    const auto entry = connections_.find(id);
    return entry == connections_.end() ? nullptr : entry->second.get();
}

void ConnectionPool::close_connection(ConnectionId id) {
    if (ClientConnection* connection = find_connection(id)) connection->close();
}

void ConnectionPool::remove_connection(ClientConnection& connection) {
    for (const auto& [account, charge] : connection.charges_.get_charges()) charges_.remove_charge(account, charge);
    connection.release_output_charge(connection.output_charge_);
    unreserved_input_size_ -= connection.unreserved_input_size_;
    std::set<ShardId> shards;
    for (const uint32_t index : connection.request_indexes_) {
        requests_[index].connection = nullptr;
        requests_[index].request.measurement = {};
        const Reservation reservation = make_reservation(requests_[index].request.io);
        charges_.add_charge(reservation.account, reservation.get_charge());
        shards.insert(requests_[index].request.io.shard);
    }
    for (const ShardId shard : shards) get_service().cancel_requests(shard, connection.id_);
    connection_gauge_.Decrement();
    if (closed_connections_.empty()) get_executor().defer([this] { closed_connections_.clear(); });
    closed_connections_.push_back(std::move(connections_.extract(connection.id_).mapped()));
}

// `method` may close any connection.
void ConnectionPool::for_each_connection(void (ClientConnection::*method)()) {
    for (auto entry = connections_.begin(); entry != connections_.end();) {
        const ConnectionId id = entry->first;
        (*entry->second.*method)();
        entry = connections_.upper_bound(id);
    }
}

void ConnectionPool::reset() {
    ++reset_count_;
    for (const auto& [id, connection] : connections_) connection->request_indexes_.clear();
    requests_.clear();
    free_request_indexes_.clear();
    for_each_connection(&ClientConnection::on_reset);
    for (const auto& [id, connection] : connections_) {
        connection->release_output_charge(connection->output_charge_);
        connection->charges_.clear_charges();
    }
    charges_.clear_charges();
}

void ConnectionPool::notify_topology_change() {
    if (const CatalogSnapshot& catalog = get_service().get_cached_catalog()) {
        absl::flat_hash_map<VolumeId, VolumeRates> limited_volumes;
        for (const auto& [id, volume] : catalog->volumes) {
            if (volume.iops_limit != 0 || volume.bandwidth_limit != 0)
                limited_volumes[id] = {volume.iops_limit, volume.bandwidth_limit};
        }
        charges_.set_limited_volumes(std::move(limited_volumes));
        schedule_wake_up();
    }
    for_each_connection(&ClientConnection::on_topology_change);
}

bool ConnectionPool::try_charge(ClientConnection& connection, const Reservation& reservation) {
    const BudgetAccount account = reservation.account;
    const size_t charge = reservation.get_charge();
    const ChargeTable& own_charges = connection.charges_;
    const auto has_shared_budget = [&] {
        const size_t connection_charge = own_charges.get_charge(account) + connection.output_charge_;
        const size_t limit = kMaxConnectionCharge + (reservation.is_small_transfer() ? kSmallTransferReserve : 0);
        return (connection_charge < limit && !is_budget_exhausted(charges_, account, charge)) ||
               can_use_overdue_reserve(charges_, reservation, connection_charge);
    };
    if (own_charges.get_direction_charge(account) + connection.output_charge_ + charge <= kGuaranteedCharge ||
        has_shared_budget()) {
        add_charge(connection, account, charge);
        return true;
    }
    if (!std::exchange(connection.is_waiting_for_budget_, true)) waiting_connections_.push_back(connection.id_);
    if (!stall_timer_.is_pending()) {
        stall_timer_.start(kStallCheckInterval, [this] {
            if (!waiting_connections_.empty()) for_each_connection(&ClientConnection::close_if_stalled);
            schedule_wake_up();
        });
    }
    return false;
}

void ConnectionPool::add_charge(ClientConnection& connection, BudgetAccount account, size_t charge) {
    connection.charges_.add_charge(account, charge);
    charges_.add_charge(account, charge);
}

void ConnectionPool::remove_charge(ClientConnection& connection, BudgetAccount account, size_t charge) {
    connection.charges_.remove_charge(account, charge);
    charges_.remove_charge(account, charge);
    schedule_wake_up();
}

void ConnectionPool::schedule_wake_up() {
    if (waiting_connections_.empty() || std::exchange(is_wake_up_scheduled_, true)) return;
    get_executor().defer([this] { wake_waiting_connections(); });
}

void ConnectionPool::wake_waiting_connections() {
    is_wake_up_scheduled_ = false;
    std::vector<ConnectionId> ids = std::exchange(waiting_connections_, {});
    // Connections that fail again keep their order, so the rotation gives each of them the first attempt in turn.
    std::ranges::rotate(ids, ids.begin() + 1);
    for (const ConnectionId id : ids) {
        ClientConnection* connection = find_connection(id);
        if (connection != nullptr && std::exchange(connection->is_waiting_for_budget_, false)) {
            connection->on_budget_available();
        }
    }
}

void ConnectionPool::submit(ClientConnection& connection, ClientRequest request) {
    if (free_request_indexes_.empty()) {
        free_request_indexes_.push_back(requests_.size());
        requests_.emplace_back();
    }
    const uint32_t index = free_request_indexes_.back();
    free_request_indexes_.pop_back();
    IoRequest io = take_owned_members(request.io);
    requests_[index] = {&connection, std::move(request), connection.request_indexes_.size()};
    connection.request_indexes_.push_back(index);
    // The captures fit the 16 inline bytes of a Callback.
    get_service().submit(std::move(io), [this, index, reset_count = reset_count_](IoResult result) {
        if (reset_count == reset_count_) complete_request(index, std::move(result));
    });
}

void ConnectionPool::request_proof(const ProofRequest& request) {
    get_executor().post([this, request] {
        ClientConnection* connection = find_connection(request.connection);
        connection != nullptr ? connection->request_proof(request) : finish_proof(request, false);
    });
}

void ConnectionPool::finish_proof(const ProofRequest& request, bool is_proven) const {
    get_executor().defer([&service = get_service(), request, is_proven] { service.finish_proof(request, is_proven); });
}

void ConnectionPool::complete_request(uint32_t index, IoResult result) {
    ClientConnection* connection = std::exchange(requests_[index].connection, nullptr);
    ClientRequest request = std::move(requests_[index].request);
    free_request_indexes_.push_back(index);
    if (connection != nullptr) {
        std::vector<uint32_t>& indexes = connection->request_indexes_;
        const size_t position = requests_[index].list_position;
        requests_[indexes.back()].list_position = position;
        indexes[position] = indexes.back();
        indexes.pop_back();
        return connection->handle_result(std::move(request), std::move(result));
    }
    const Reservation reservation = make_reservation(request.io);
    charges_.remove_charge(reservation.account, reservation.get_charge());
    schedule_wake_up();
}

}  // namespace vdarray

#include "frontend/pooled_frontend.h"

namespace vdarray {

PooledFrontend::PooledFrontend(const FrontendOptions& options, std::string_view protocol, uint16_t port)
    : address_{options.config.controllers[options.controller].host, port},
      next_connection_id_(ConnectionId{port} << 48) {
    for (const FrontendWorker& worker : options.workers) pools_.emplace_back(worker, protocol);
}

Status PooledFrontend::open_ports(size_t worker_index) {
    if (worker_index != kListeningWorker || listener_) return {};
    auto on_accept = [this](std::unique_ptr<Connection> stream) {
        pools_[kListeningWorker].add_connection(
            next_connection_id_++, std::move(stream), {},
            [this](ConnectionContext context) { return make_handshake(std::move(context)); });
    };
    Result<std::unique_ptr<Listener>> listener =
        pools_[kListeningWorker].get_runtime().network.listen(address_, TrafficClass::kLowLatency, on_accept);
    RETURN_IF_ERROR(listener.status());
    listener_ = *std::move(listener);
    return {};
}

void PooledFrontend::reset_clients(size_t worker_index) {
    if (worker_index == kListeningWorker) listener_.reset();
    pools_[worker_index].reset();
}

}  // namespace vdarray

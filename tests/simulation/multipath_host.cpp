#include "simulation/multipath_host.h"

#include <spdlog/spdlog.h>

#include "bench/nbd_client.h"
#include "bench/nvme_host.h"
#include "frontend/nvme/host_setup.h"

namespace vdarray {

constexpr Duration kConnectTimeout = 1500ms;
constexpr Duration kMaxReconnectDelay = 200ms;

MultipathHost::MultipathHost(VolumeRecord& record, ControllerIndex controller, std::string name, bool has_generations)
    : record_(record),
      controller_(controller),
      name_(std::move(name)),
      has_generations_(has_generations),
      connect_task_(record.context.client.executor) {}

Task<RecordedConnection*> MultipathHost::acquire_connection() {
    while (current_connection_ == nullptr) {
        if (connect_task_.get_task_count() == 0) connect_task_.spawn(connect());
        co_await connected_.wait();
    }
    co_return current_connection_;
}

Task<BlockResult> MultipathHost::execute(BlockRequest request, std::optional<Duration> request_timeout) {
    while (true) {
        RecordedConnection& connection = *co_await acquire_connection();
        std::optional<BlockResult> result = co_await await_with_timeout(
            connection.submit(request), request_timeout.value_or(record_.context.tunables.workload.request_timeout));
        if (result && !absl::IsUnavailable(result->status())) {
            if (result->ok() && request.operation != BlockOperation::kRead) fence_older_generations(connection);
            co_return *std::move(result);
        }
        if (current_connection_ == &connection) switch_controller();
    }
}

Task<> MultipathHost::connect() {
    RunContext& context = record_.context;
    while (true) {
        std::optional<BlockClientResult> client = co_await await_with_timeout(
            context.tunables.workload.uses_nvme ? open_nvme_client() : open_nbd_client(), kConnectTimeout);
        spdlog::debug("{} opens {} on controller {} in generation {}: {}", name_, record_.volume.name, controller_,
                      generation_, client ? client->status().ToString() : "timeout");
        if (client && client->ok()) {
            current_connection_ = &connections_.emplace_back(record_, controller_, **std::move(client));
            connected_.notify_all();
            co_return;
        }
        controller_ = 1 - controller_;
        co_await sleep_for(context.random.generate_duration(0ns, kMaxReconnectDelay));
    }
}

Task<BlockClientResult> MultipathHost::open_nbd_client() {
    const ControllerNodeConfig& node = record_.context.config.controllers[controller_];
    std::string export_name = record_.volume.name;
    if (has_generations_) export_name = make_fencing_export_name(export_name, name_, ++generation_);
    return connect_nbd(record_.context.client.network, {node.host, node.nbd_port}, export_name);
}

Task<BlockClientResult> MultipathHost::open_nvme_client() {
    const Config& config = record_.context.config;
    const ControllerNodeConfig& node = config.controllers[controller_];
    NvmeHost host(record_.context.client.network, {.address = {node.host, node.nvme_port},
                                                   .subsystem_nqn = get_subsystem_nqn(config.array.name),
                                                   .host_nqn = "nqn.2027-01.dev.vdarray:" + name_,
                                                   .io_queue_count = 1});
    co_return co_await host.open_namespace(record_.volume.id);
}

void MultipathHost::fence_older_generations(const RecordedConnection& connection) {
    if (!has_generations_) return;
    for (RecordedConnection& older : connections_) {
        if (&older == &connection) return;
        older.mark_fenced("a write of a later generation was acknowledged");
        older.expire_writes();
    }
}

void MultipathHost::submit_on_abandoned_connection(BlockRequest request) {
    if (abandoned_connection_ != nullptr && abandoned_connection_->is_connected()) {
        std::ignore = abandoned_connection_->submit(std::move(request));
    }
}

void MultipathHost::switch_controller() {
    if (current_connection_ == nullptr) return;
    if (abandoned_connection_ != nullptr) abandoned_connection_->disconnect();
    abandoned_connection_ = std::exchange(current_connection_, nullptr);
    const bool must_disconnect = has_generations_ && record_.context.tunables.workload.uses_nvme;
    if (must_disconnect || record_.context.random.generate_bool(0.3)) abandoned_connection_->disconnect();
    controller_ = 1 - controller_;
}

void MultipathHost::disconnect() {
    connect_task_.cancel_all();
    for (RecordedConnection& connection : connections_) connection.disconnect();
    current_connection_ = nullptr;
}

}  // namespace vdarray

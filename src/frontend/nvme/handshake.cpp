#include "frontend/nvme/handshake.h"

#include "frontend/nvme/admin_queue.h"
#include "frontend/nvme/io_queue.h"
#include "io/async.h"

namespace vdarray::nvme {
namespace {

constexpr Duration kMaxInitializationDelay = 8s;  // Linux waits for 10 s.

std::string get_nqn_text(const NqnField& field) { return {field.begin(), std::ranges::find(field, '\0')}; }

class Handshake final : public CommandQueue {
public:
    Handshake(ConnectionContext context, Subsystem& subsystem)
        : CommandQueue(std::move(context), {}), subsystem_(subsystem) {}

private:
    void on_start() override {
        set_timeout(kHandshakeTimeout, "no queue was connected within the handshake timeout");
        pause_input();
        spawn(delay_initialization());
    }

    // If this process exits, Linux notices that while it awaits the initialization response, but not during Connect.
    Task<> delay_initialization() {
        is_catalog_available_ = (co_await await_with_timeout(wait_for_catalog(), kMaxInitializationDelay)).has_value();
        resume_input();
    }

    void on_reset() override { waiting_connect_ ? refuse_waiting_connect() : close(); }

    // Linux ignores a reset while it connects, and waits 60 s for the completion.
    void refuse_waiting_connect() {
        complete_command(*std::exchange(waiting_connect_, std::nullopt), CommandStatus::kConnectControllerBusy);
        close_after_send();
    }

    void execute_command(CommandIndex index) override {
        const CommandStatus status = connect_queue(index);
        if (status != CommandStatus::kSuccess) complete_command(index, status);
    }

    CommandStatus connect_queue(CommandIndex index) {
        const Command& command = get_command(index);
        const Buffer& data_bytes = get_command_data(index);
        if (command.opcode != kFabricsOpcode ||
            static_cast<FabricsType>(command.namespace_id) != FabricsType::kConnect) {
            return CommandStatus::kSequenceError;
        }
        if (data_bytes.size() != sizeof(ConnectData)) return CommandStatus::kInvalidSglLength;
        if ((command.dword10 & 0xffff) != 0) return CommandStatus::kConnectIncompatibleFormat;
        const auto data = load_object<ConnectData>(data_bytes.get_span());
        HostIdentity host{get_peer_address().host, get_nqn_text(data.host_nqn)};
        if (host.nqn.empty()) return CommandStatus::kConnectInvalidHost;
        host.name_hint = get_service().get_cached_catalog()->resolve_host_access(host).host_name;

        const std::string subsystem_nqn = get_nqn_text(data.subsystem_nqn);
        const bool is_discovery = subsystem_nqn == kDiscoveryNqn;
        const uint32_t queue_size = (command.dword11 & 0xffff) + 1;
        if ((!is_discovery && subsystem_nqn != subsystem_.get_nqn()) || queue_size < 2 || queue_size > kMaxQueueSize) {
            return CommandStatus::kConnectInvalidParameters;
        }
        const QueueSettings settings{get_transport_settings(), static_cast<uint16_t>(command.dword10 >> 16),
                                     static_cast<uint16_t>(queue_size), command.command_id};
        if (settings.queue_id != 0) return connect_io_queue(settings, data.controller_id, host);
        if (data.controller_id != kDynamicControllerId) return CommandStatus::kConnectInvalidParameters;
        pause_input();
        waiting_connect_ = index;
        spawn(connect_admin_queue(
            {settings, host, is_discovery, std::chrono::milliseconds(command.dword12), data.host_id}));
        return CommandStatus::kSuccess;
    }

    // A host removes the namespaces that a stale catalog omits, so the association starts from a confirmed one.
    Task<> connect_admin_queue(AdminQueueOptions options) {
        if (waiting_connect_ && !is_catalog_available_) co_return refuse_waiting_connect();
        set_timeout(0s, {});
        const std::optional<CatalogSnapshot> catalog =
            co_await await_with_timeout(wait_for_catalog(), deadline_ - get_pool().get_executor().get_time());
        if (!waiting_connect_) co_return;
        if (!catalog) co_return refuse_waiting_connect();
        waiting_connect_.reset();
        options.catalog = *catalog;
        move_to(get_pool(), [&subsystem = subsystem_, options](ConnectionContext context) {
            return std::make_unique<AdminQueue>(std::move(context), subsystem, options);
        });
    }

    CommandStatus connect_io_queue(const QueueSettings& settings, uint16_t controller_id, const HostIdentity& host) {
        AdminQueue* admin_queue = subsystem_.find_admin_queue(controller_id);
        // The association can have ended a moment ago, so the host should try again.
        if (admin_queue == nullptr) return CommandStatus::kConnectControllerBusy;
        ConnectionPool& pool = subsystem_.choose_io_pool();
        const CommandStatus status = admin_queue->add_io_queue(settings.queue_id, host, pool, get_id());
        if (status != CommandStatus::kSuccess) return status;
        const IoQueueOptions options{settings, host, admin_queue->get_key(), admin_queue->get_host_id()};
        move_to(pool, [&subsystem = subsystem_, options](ConnectionContext context) {
            return make_io_queue(std::move(context), subsystem, options);
        });
        return status;
    }

    Subsystem& subsystem_;
    bool is_catalog_available_ = false;
    std::optional<CommandIndex> waiting_connect_;  // For the catalog.
    const Instant deadline_ = get_pool().get_executor().get_time() + kHandshakeTimeout;
};

}  // namespace

std::unique_ptr<ClientConnection> make_handshake(ConnectionContext context, Subsystem& subsystem) {
    return std::make_unique<Handshake>(std::move(context), subsystem);
}

}  // namespace vdarray::nvme

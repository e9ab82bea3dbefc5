#include "frontend/nvme/handshake.h"

#include "frontend/host_authentication.h"
#include "frontend/nvme/admin_queue.h"
#include "frontend/nvme/io_queue.h"
#include "io/async.h"

namespace vdarray::nvme {
namespace {

constexpr Duration kMaxInitializationDelay = 8s;  // Linux waits for 10 s.

std::string get_nqn_text(const NqnField& field) { return {field.begin(), std::ranges::find(field, '\0')}; }

class Handshake final : public AuthenticatingQueue {
public:
    Handshake(ConnectionContext context, Subsystem& subsystem)
        : AuthenticatingQueue(std::move(context), {}), subsystem_(subsystem) {}

private:
    void on_start() override {
        set_timeout(kHandshakeTimeout, "no queue was connected within the handshake timeout");
        pause_input();
        spawn(delay_initialization());
    }

    // If this process exits, Linux notices that while it awaits the initialization response, but not during Connect.
    Task<> delay_initialization() {
        is_catalog_available_ =
            (co_await await_with_timeout(wait_for_committed_catalog(), kMaxInitializationDelay)).has_value();
        resume_input();
    }

    void on_reset() override {
        unauthenticated_queue_.reset();
        waiting_connect_ ? refuse_waiting_connect() : close();
    }

    void on_closed() override {
        if (unauthenticated_queue_) record_refusal(unauthenticated_queue_->host, "the host did not authenticate");
    }

    // Linux ignores a reset while it connects, and waits 60 s for the completion.
    void refuse_waiting_connect() {
        complete_command(*std::exchange(waiting_connect_, std::nullopt), CommandStatus::kConnectControllerBusy);
        close_after_send();
    }

    void execute_command(CommandIndex index) override {
        if (unauthenticated_queue_ && is_authentication_command(get_command(index)))
            return execute_authentication_command(index, subsystem_, unauthenticated_queue_->host);
        const CommandStatus status =
            unauthenticated_queue_ ? CommandStatus::kAuthenticationRequired : connect_queue(index);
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
        const QueueSettings settings{.transport = get_transport_settings(),
                                     .queue_id = static_cast<uint16_t>(command.dword10 >> 16),
                                     .queue_size = static_cast<uint16_t>(queue_size),
                                     .connect_command_id = command.command_id,
                                     .queue_head = 1};
        if (settings.queue_id != 0 && subsystem_.find_admin_queue(data.controller_id) != nullptr &&
            must_authenticate(host)) {
            request_authentication(index, {.settings = settings, .host = host, .controller_id = data.controller_id});
            return CommandStatus::kSuccess;
        }
        if (settings.queue_id != 0) return connect_io_queue(settings, data.controller_id, host, /*secret_id=*/0);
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
            co_await await_with_timeout(wait_for_committed_catalog(), deadline_ - get_pool().get_executor().get_time());
        if (!waiting_connect_) co_return;
        if (!catalog) co_return refuse_waiting_connect();
        const CommandIndex index = *std::exchange(waiting_connect_, std::nullopt);
        options.catalog = *catalog;
        if (options.is_discovery || !is_authentication_required((*catalog)->resolve_host_access(options.host)))
            co_return move_to_admin_queue(options);
        options.controller_id = subsystem_.choose_controller_id();
        request_authentication(index, std::move(options));
        resume_input();
    }

    // delay_initialization has brought the cached catalog up to date.
    bool must_authenticate(const HostIdentity& host) const {
        return is_authentication_required(get_service().get_cached_catalog()->resolve_host_access(host));
    }

    // The queue joins no association until then, so that an impostor cannot disturb the host.
    void request_authentication(CommandIndex connect_index, AdminQueueOptions options) {
        set_timeout(kHandshakeTimeout, "the host did not authenticate within the handshake timeout");
        options.settings.is_connect_completed = true;
        set_queue_settings(options.settings);
        unauthenticated_queue_ = options;
        complete_command(connect_index, CommandStatus::kSuccess, options.controller_id | kConnectNeedsAuthentication);
    }

    void on_authentication_end(const Result<HostSecretId>& outcome) override {
        std::optional<AdminQueueOptions> options = std::exchange(unauthenticated_queue_, std::nullopt);
        if (!options || !outcome.ok()) return close_after_send();
        options->settings = get_queue_settings();
        options->secret_id = *outcome;
        if (is_secret_removed(get_service().get_cached_catalog()->resolve_host_access(options->host), *outcome))
            return close_with_reason("its secret was removed");
        if (options->settings.queue_id == 0) return move_to_admin_queue(*options);
        if (connect_io_queue(options->settings, options->controller_id, options->host, *outcome) !=
            CommandStatus::kSuccess)
            close_after_send();
    }

    void move_to_admin_queue(const AdminQueueOptions& options) {
        move_to(get_pool(), [&subsystem = subsystem_, options](ConnectionContext context) {
            return std::make_unique<AdminQueue>(std::move(context), subsystem, options);
        });
    }

    CommandStatus connect_io_queue(const QueueSettings& settings, uint16_t controller_id, const HostIdentity& host,
                                   HostSecretId secret_id) {
        AdminQueue* admin_queue = subsystem_.find_admin_queue(controller_id);
        // The association can have ended a moment ago, so the host should try again.
        if (admin_queue == nullptr) return CommandStatus::kConnectControllerBusy;
        ConnectionPool& pool = subsystem_.choose_io_pool();
        const CommandStatus status = admin_queue->add_io_queue(settings.queue_id, host, pool, get_id());
        if (status != CommandStatus::kSuccess) return status;
        const IoQueueOptions options{settings,
                                     host,
                                     admin_queue->get_key(),
                                     admin_queue->get_host_id(),
                                     secret_id,
                                     get_service().get_cached_catalog()};
        move_to(pool, [&subsystem = subsystem_, options](ConnectionContext context) {
            return make_io_queue(std::move(context), subsystem, options);
        });
        return status;
    }

    Subsystem& subsystem_;
    bool is_catalog_available_ = false;
    std::optional<CommandIndex> waiting_connect_;  // For the catalog.
    // An I/O queue uses only the settings, the host and the controller id.
    std::optional<AdminQueueOptions> unauthenticated_queue_;
    const Instant deadline_ = get_pool().get_executor().get_time() + kHandshakeTimeout;
};

}  // namespace

std::unique_ptr<ClientConnection> make_handshake(ConnectionContext context, Subsystem& subsystem) {
    return std::make_unique<Handshake>(std::move(context), subsystem);
}

}  // namespace vdarray::nvme

// An admin queue and the state of its association. It stays on the listening worker.
#pragma once

#include "frontend/nvme/authenticating_queue.h"
#include "frontend/nvme/device_features.h"
#include "frontend/nvme/pages.h"
#include "frontend/nvme/queue_credential.h"
#include "frontend/nvme/rejected_namespace_tracker.h"
#include "frontend/nvme/subsystem.h"
#include "io/semaphore.h"

namespace vdarray::nvme {

struct AdminQueueOptions {
    QueueSettings settings;
    HostIdentity host;
    bool is_discovery = false;
    Duration keep_alive_timeout{};  // 0: none.
    NvmeHostId host_id{};
    CatalogSnapshot catalog;
    uint16_t controller_id = 0;  // Given only if Connect has been answered.
    HostSecretId secret_id = 0;  // The one that the host has proved.
};

// Closing it ends the association and closes the I/O queues.
class AdminQueue final : public AuthenticatingQueue {
public:
    AdminQueue(ConnectionContext context, Subsystem& subsystem, AdminQueueOptions options);

    const AssociationKey& get_key() const { return key_; }
    const HostIdentity& get_host() const { return host_; }
    const NvmeHostId& get_host_id() const { return host_id_; }
    // The path is optimized for the local shards whose rank modulo `path_count` is `index`.
    void set_path_index(size_t index, size_t path_count);
    // Absent until the association has an I/O queue.
    std::optional<HostPath> get_host_path() const;
    // Registers `connection`, which is about to move to `pool`. A queue id is accepted once per association.
    CommandStatus add_io_queue(uint16_t queue_id, const HostIdentity& host, ConnectionPool& pool,
                               ConnectionId connection);
    // Calls `on_proof` once the host has shown that it used this association after this call.
    //
    // The challenge is a notice, and the response is the host's next event request. A host has only one outstanding,
    // so it cannot have sent that request before it saw the notice. A read of the ANA log proves nothing, because it
    // can have been in flight.
    //
    // The argument is false if the host has also stopped its keep-alives. Linux does so while it deletes a path, and
    // waits for that path's writes. Without a keep-alive timeout, it is false after 15 s without an event request.
    void request_proof(Callback<bool> on_proof);
    // Ends the association soon, because its host may not have seen that connection end, and still wait for its
    // commands.
    void handle_lost_io_queue();

private:
    struct IoQueueLocation {
        ConnectionPool* pool = nullptr;
        ConnectionId connection = 0;
    };

    void on_start() override;
    void on_closed() override;
    void on_topology_change() override;
    void execute_command(CommandIndex index) override;
    void on_authentication_end(const Result<HostSecretId>& outcome) override;

    void execute_fabrics_command(CommandIndex index);
    std::optional<uint64_t> get_property(Property property) const;
    void set_configuration(uint32_t configuration);
    bool is_ready() const;
    void end_association();
    void restart_keep_alive_timer();

    Task<> execute_with_confirmed_catalog(CommandIndex index, uint64_t association);
    Task<> request_rescan_after_outage();
    void execute_page_command(CommandIndex index);
    void execute_identify(CommandIndex index);
    Task<> send_namespace_page(CommandIndex index, Volume volume, uint64_t association);
    Task<> release_io_for_scan(NamespaceId id);
    void execute_get_log_page(CommandIndex index);
    std::optional<Bytes> read_log_page(const Command& command);
    void execute_feature_command(CommandIndex index, bool is_setting);
    CommandStatus set_io_queue_limit(uint32_t requested_counts);

    void start_proof_timer();
    void execute_event_request(CommandIndex index);
    void send_pending_notice();
    void update_namespaces(CatalogSnapshot catalog);
    HostAccess resolve_access() const;
    void add_initial_namespaces();
    void update_namespace(VolumeId volume_id, const HostAccess& access);
    void remove_namespace(NamespaceId id);
    void record_namespace_change(NamespaceId id);
    void request_rescan_of_rejected_namespaces();
    void update_ana_states();

    Subsystem& subsystem_;
    const HostIdentity host_;
    const NvmeHostId host_id_;
    const bool is_discovery_;
    Duration keep_alive_timeout_;
    AssociationKey key_;
    QueueCredential credential_;
    uint32_t configuration_ = 0;
    DeviceFeatures device_features_;
    uint32_t io_queue_limit_ = kMaxIoQueueCount;
    std::map<uint16_t, IoQueueLocation> io_queues_;

    CatalogSnapshot catalog_;
    bool is_catalog_unavailable_ = false;  // From a command's timeout until the next confirmation.
    Semaphore page_semaphore_{1};
    NamespaceMap namespaces_;
    std::map<NamespaceId, Attachment> attachments_;  // One per namespace.
    std::set<NamespaceId> changed_namespaces_;
    RejectedNamespaceTracker rejected_namespaces_;
    Duration rescan_delay_{};
    Timer rescan_timer_{get_pool().get_executor()};
    size_t path_index_ = 0;
    size_t path_count_ = 1;
    std::vector<AnaState> ana_states_;
    uint64_t ana_change_count_ = 0;

    // Sets of kEnableNamespaceNotice and kEnableAnaNotice.
    uint32_t enabled_notices_ = 0;
    uint32_t pending_notices_ = 0;
    uint64_t namespace_notice_count_ = 0;
    std::optional<CommandIndex> event_request_;
    std::vector<Callback<bool>> proofs_awaiting_notice_;
    std::vector<Callback<bool>> proofs_awaiting_response_;
    Instant keep_alive_time_;
    Instant proof_start_time_;  // Since then, proofs have waited without a new event request.
    Timer proof_timer_{get_pool().get_executor()};
    Timer shutdown_timer_{get_pool().get_executor()};
};

}  // namespace vdarray::nvme

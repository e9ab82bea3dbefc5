// The NVMe subsystem as one array controller presents it.
#pragma once

#include "frontend/pooled_frontend.h"
#include "rpc/node_directory.h"

namespace vdarray::nvme {

class AdminQueue;

// A host's admin queue and the I/O queues that it creates.
struct AssociationKey {
    uint16_t controller_id = 0;
    uint64_t association = 0;  // WriterIdentity::association.
};

// Admin queues stay on the listening worker, and only that worker uses the methods that are not const.
class Subsystem final : public PooledFrontend {
public:
    explicit Subsystem(const FrontendOptions& options);

    // With the current address of the other controller.
    Config get_config() const { return directory_ != nullptr ? *directory_->get_config() : config_; }
    const std::string& get_nqn() const { return nqn_; }
    const KeyRing& get_data_keys() const { return data_keys_; }

    // Returns a free controller id, which the peer controller never uses.
    uint16_t choose_controller_id();
    // Fails if another queue has taken `controller_id` since it was chosen.
    bool try_register_admin_queue(uint16_t controller_id, AdminQueue& queue) {
        return admin_queues_.emplace(controller_id, &queue).second;
    }
    void unregister_admin_queue(uint16_t controller_id) { admin_queues_.erase(controller_id); }
    AdminQueue* find_admin_queue(uint16_t controller_id) const;
    // Call when `queue` gets its first I/O queue, and when it loses one. Divides the shards among its host's paths.
    void set_path_usable(AdminQueue& queue, bool is_usable);
    ConnectionPool& choose_io_pool();
    // The namespaces that were created, resized or deleted. The result for the last pair of versions is cached.
    const std::vector<VolumeId>& list_changed_volumes(const Catalog& previous, const Catalog& current);

    HostPathList get_host_paths(size_t worker_index) override;
    void invalidate_host_paths() { host_paths_.reset(); }

private:
    std::unique_ptr<ClientConnection> make_handshake(ConnectionContext context) override;

    const Config& config_;
    const NodeDirectory* directory_;
    const KeyRing& data_keys_;
    const std::string nqn_;
    const uint16_t first_controller_id_;
    std::map<uint16_t, AdminQueue*> admin_queues_;
    std::map<std::string, std::vector<AdminQueue*>> usable_paths_;  // By host NQN, oldest first.
    HostPathList host_paths_;  // Cached, because every heartbeat asks for it on a thread that serves I/O.
    size_t io_queue_count_ = 0;
    std::pair<uint64_t, uint64_t> compared_versions_;
    std::vector<VolumeId> changed_volumes_;
};

}  // namespace vdarray::nvme

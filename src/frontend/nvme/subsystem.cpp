#include "frontend/nvme/subsystem.h"

#include <set>

#include "frontend/nvme/admin_queue.h"
#include "frontend/nvme/handshake.h"
#include "frontend/nvme/host_setup.h"
#include "frontend/nvme/nvme_frontend.h"

namespace vdarray {
namespace nvme {
namespace {

constexpr uint16_t kControllerIdsPerNode = 0x7ff0;  // Ids from 0xfff0 are reserved.
static_assert(ConnectionPool::kMaxConnectionCount < kControllerIdsPerNode);

}  // namespace

Subsystem::Subsystem(const FrontendOptions& options)
    : PooledFrontend(options, "nvme", options.config.controllers[options.controller].nvme_port),
      config_(options.config),
      directory_(options.workers.front().runtime.directory),
      data_keys_(options.data_keys),
      nqn_(get_subsystem_nqn(options.config.array.name)),
      first_controller_id_(1 + options.controller * kControllerIdsPerNode) {}

// The id is random, so that a delayed Connect is unlikely to name a later association, also after a restart.
uint16_t Subsystem::choose_controller_id() {
    Random& random = get_pool(kListeningWorker).get_runtime().random;
    while (true) {
        const uint16_t id = first_controller_id_ + random.generate_below(kControllerIdsPerNode);
        if (!admin_queues_.contains(id)) return id;
    }
}

AdminQueue* Subsystem::find_admin_queue(uint16_t controller_id) const {
    const auto entry = admin_queues_.find(controller_id);
    return entry == admin_queues_.end() ? nullptr : entry->second;
}

// A write that follows one on another association needs a proof. Linux's round-robin and queue-depth policies alternate
// between the optimized paths, so a host gets only one for each shard. Of the paths from one address only the newest
// counts, because the host may have abandoned the others.
void Subsystem::set_path_usable(AdminQueue& queue, bool is_usable) {
    std::vector<AdminQueue*>& paths = usable_paths_[queue.get_host().nqn];
    std::erase(paths, &queue);
    if (is_usable) paths.push_back(&queue);
    std::map<std::string_view, AdminQueue*> newest_paths;
    for (AdminQueue* path : paths) newest_paths[path->get_host().address] = path;
    for (AdminQueue* path : paths) {
        const auto newest = newest_paths.find(path->get_host().address);
        const size_t index = std::distance(newest_paths.begin(), newest->second == path ? newest : newest_paths.end());
        path->set_path_index(index, newest_paths.size());
    }
    if (paths.empty()) usable_paths_.erase(queue.get_host().nqn);
}

// Takes turns between the workers, but leaves those that are reserved for failover asleep.
ConnectionPool& Subsystem::choose_io_pool() {
    const VolumeService& service = get_pool(kListeningWorker).get_service();
    std::set<size_t> workers;
    for (size_t shard = 0; shard < service.get_cached_catalog()->shard_count; ++shard) {
        if (config_.controller.reserve_failover_workers && service.is_shard_local(shard))
            workers.insert(service.get_home_worker(shard));
    }
    const size_t queue_index = io_queue_count_++;
    return get_pool(workers.empty() ? queue_index % get_worker_count()
                                    : *std::next(workers.begin(), queue_index % workers.size()));
}

const std::vector<VolumeId>& Subsystem::list_changed_volumes(const Catalog& previous, const Catalog& current) {
    const std::pair versions(previous.version, current.version);
    if (std::exchange(compared_versions_, versions) == versions) return changed_volumes_;
    changed_volumes_.clear();
    for (const auto namespaces : {&Catalog::volumes, &Catalog::granted_snapshots}) {
        for (const auto& [id, volume] : previous.*namespaces) {
            const Volume* next = current.find_namespace(id);
            if (next == nullptr || next->size_bytes != volume.size_bytes) changed_volumes_.push_back(id);
        }
        for (const auto& [id, volume] : current.*namespaces) {
            if (previous.find_namespace(id) == nullptr) changed_volumes_.push_back(id);
        }
    }
    return changed_volumes_;
}

HostPathList Subsystem::get_host_paths(size_t worker_index) {
    if (worker_index != kListeningWorker) return nullptr;
    if (host_paths_) return host_paths_;
    std::vector<HostPath> paths;
    for (const auto& [id, queue] : admin_queues_) {
        if (std::optional<HostPath> path = queue->get_host_path()) paths.push_back(*std::move(path));
    }
    return host_paths_ = std::make_shared<const std::vector<HostPath>>(std::move(paths));
}

std::unique_ptr<ClientConnection> Subsystem::make_handshake(ConnectionContext context) {
    return nvme::make_handshake(std::move(context), *this);
}

}  // namespace nvme

std::unique_ptr<Frontend> make_nvme_frontend(const FrontendOptions& options) {
    return std::make_unique<nvme::Subsystem>(options);
}

}  // namespace vdarray

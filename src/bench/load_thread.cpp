#include "bench/load_thread.h"

namespace vdarray {

LoadThread::LoadThread(std::unique_ptr<ReactorThread> thread, std::vector<PlannedVolume> volumes,
                       const LoadGeneratorOptions& options, bool should_check_history)
    : thread_(std::move(thread)), volumes_(std::move(volumes)), scope_(thread_->get_reactor()) {
    thread_->start();
    thread_->get_reactor().post([=, this] { create_generator(options, should_check_history); });
}

// Runs on the thread, so that the state is in its part of the heap.
void LoadThread::create_generator(const LoadGeneratorOptions& options, bool should_check_history) {
    Reactor& reactor = thread_->get_reactor();
    Random& random = thread_->get_random();
    std::vector<LoadVolume> load_volumes;
    for (const PlannedVolume& volume : volumes_) {
        const uint64_t seed = random.generate_uint64();
        load_volumes.push_back({volume.name, volume.layout,
                                should_check_history ? make_history_verifier(reactor, seed)
                                                     : make_version_verifier(volume.layout.get_slot_count(), seed)});
    }
    generator_.emplace(reactor, options, std::move(load_volumes), random.generate_uint64());
}

std::future<Status> LoadThread::connect_volumes(std::vector<VolumeDescription> descriptions, ConnectionOptions options,
                                                ArrayPorts ports) {
    return start_task([=, this] { return open_clients(descriptions, options, ports); });
}

void LoadThread::update_owners(std::vector<VolumeDescription> descriptions) {
    thread_->get_reactor().post(
        [this, descriptions = std::move(descriptions)] { connector_->update_owners(descriptions); });
}

Task<Status> LoadThread::open_clients(std::vector<VolumeDescription> descriptions, ConnectionOptions options,
                                      ArrayPorts ports) {
    if (generator_->is_connected() && options == connection_options_ && descriptions == connected_descriptions_) {
        co_return Status();
    }
    generator_->detach_clients();
    // The wall clock supplies NBD generations that exceed those of earlier connections.
    connector_.emplace(thread_->get_reactor(), thread_->get_network(), options, std::move(ports),
                       std::chrono::system_clock::now().time_since_epoch() / 1us);
    std::vector<VolumeClients> clients;
    for (const PlannedVolume& volume : volumes_) {
        Result<VolumeClients> opened = co_await connector_->open_clients(descriptions[volume.index]);
        CO_RETURN_IF_ERROR(opened.status());
        clients.push_back(std::move(*opened));
    }
    generator_->attach_clients(std::move(clients), options.is_multipath);
    connection_options_ = std::move(options);
    connected_descriptions_ = std::move(descriptions);
    co_return Status();
}

}  // namespace vdarray

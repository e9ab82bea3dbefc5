#include "bench/load_thread.h"

namespace vdarray {

LoadThread::LoadThread(std::unique_ptr<ReactorThread> thread, std::vector<LoadVolume> volumes,
                       const LoadGeneratorOptions& options, std::string client_suffix)
    : thread_(std::move(thread)),
      volumes_(std::move(volumes)),
      client_suffix_(std::move(client_suffix)),
      scope_(thread_->get_reactor()) {
    thread_->start();
    thread_->get_reactor().post([=, this] {
        generator_.emplace(thread_->get_reactor(), options, volumes_, thread_->get_random().generate_uint64());
    });
}

std::future<Status> LoadThread::connect_volumes(std::vector<VolumeDescription> descriptions, ConnectionOptions options,
                                                ArrayPorts ports) {
    options.client_suffix = client_suffix_;
    return start_task([=, this] { return open_clients(descriptions, options, ports); });
}

void LoadThread::update_owners(std::vector<VolumeDescription> descriptions) {
    thread_->get_reactor().post(
        [this, descriptions = std::move(descriptions)] { connector_->update_owners(descriptions); });
}

Task<Status> LoadThread::open_clients(std::vector<VolumeDescription> descriptions, ConnectionOptions options,
                                      ArrayPorts ports) {
    if (generator_->get_dispatcher().is_connected() && options == connection_options_ &&
        descriptions == connected_descriptions_) {
        co_return Status();
    }
    generator_->get_dispatcher().detach_clients();
    // The wall clock supplies NBD generations that exceed those of earlier connections.
    connector_.emplace(thread_->get_reactor(), thread_->get_network(), options, std::move(ports),
                       std::chrono::system_clock::now().time_since_epoch() / 1us);
    std::vector<VolumeClients> clients;
    for (const LoadVolume& volume : volumes_) {
        Result<VolumeClients> opened = co_await connector_->open_clients(descriptions[volume.index]);
        CO_RETURN_IF_ERROR(opened.status());
        clients.push_back(std::move(*opened));
    }
    generator_->get_dispatcher().attach_clients(std::move(clients), options.is_multipath);
    connection_options_ = std::move(options);
    connected_descriptions_ = std::move(descriptions);
    co_return Status();
}

}  // namespace vdarray

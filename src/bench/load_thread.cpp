#include "bench/load_thread.h"

namespace vdarray {

// The wall clock supplies NBD generations that exceed those of earlier runs.
LoadThread::LoadThread(std::unique_ptr<ReactorThread> thread, const ConnectionOptions& connection,
                       const ArrayPorts& ports)
    : thread_(std::move(thread)),
      connector_(thread_->get_reactor(), thread_->get_network(), connection, ports,
                 std::chrono::system_clock::now().time_since_epoch() / 1us),
      scope_(thread_->get_reactor()) {
    thread_->start();
}

std::future<Status> LoadThread::connect_volumes(std::vector<PlannedVolume> volumes, LoadGeneratorOptions options,
                                                bool should_check_history) {
    return start_task([=, this] { return create_generator(volumes, options, should_check_history); });
}

void LoadThread::update_owners(std::vector<VolumeDescription> volumes) {
    thread_->get_reactor().post([this, volumes = std::move(volumes)] { connector_.update_owners(volumes); });
}

Task<Status> LoadThread::create_generator(std::vector<PlannedVolume> volumes, LoadGeneratorOptions options,
                                          bool should_check_history) {
    Reactor& reactor = thread_->get_reactor();
    Random& random = thread_->get_random();
    std::vector<LoadVolume> load_volumes;
    for (const auto& [description, layout] : volumes) {
        auto clients = co_await connector_.open_clients(description);
        CO_RETURN_IF_ERROR(clients.status());
        const uint64_t seed = random.generate_uint64();
        load_volumes.push_back({description.name, layout,
                                should_check_history ? make_history_verifier(reactor, seed)
                                                     : make_version_verifier(layout.get_slot_count(), seed),
                                std::move(*clients)});
    }
    options.seed = random.generate_uint64();
    generator_.emplace(reactor, options, std::move(load_volumes));
    co_return Status();
}

}  // namespace vdarray

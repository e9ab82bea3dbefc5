// A frontend on two simulated workers, and blocking client streams to it.
#pragma once

#include <gmock/gmock.h>

#include "common/codec.h"
#include "frontend/wire.h"
#include "support/fake_volume_service.h"
#include "support/simulation.h"
#include "support/test_data.h"

namespace vdarray {

inline Bytes copy_bytes(ByteSpan bytes) { return {bytes.begin(), bytes.end()}; }
inline Bytes make_random_bytes(size_t size, uint64_t seed) { return copy_bytes(make_random_buffer(size, seed)); }

inline void append_bytes(Bytes& target, ByteSpan bytes) { target.insert(target.end(), bytes.begin(), bytes.end()); }

// Each wait runs the simulation.
class TestStream final : private ConnectionHandler {
public:
    TestStream(Simulation& simulation, const Address& address)
        : simulation_(simulation),
          connection_(simulation.run_task(simulation.get_runtime().network.connect(address, TrafficClass::kLowLatency))
                          .value()) {
        connection_->start(*this);
    }

    void send_bytes(ByteSpan bytes) {
        if (!is_closed_ && !bytes.empty()) connection_->send_copy(bytes);
    }
    void send_object(const auto& object) { send_bytes(get_object_bytes(object)); }
    // Throws if the stream closes or times out first.
    Bytes receive_bytes(size_t size) {
        simulation_.run_until([&] { return input_.size() >= size || is_closed_; });
        if (input_.size() < size) throw std::runtime_error(fmt::format("received {} of {} bytes", input_.size(), size));
        Bytes bytes(input_.begin(), input_.begin() + size);
        input_.erase(input_.begin(), input_.begin() + size);
        return bytes;
    }
    template <typename T>
    T receive_object() {
        return load_object<T>(receive_bytes(sizeof(T)));
    }
    bool wait_for_input(Duration timeout = 1s) {
        return simulation_.run_until([&] { return !input_.empty(); }, timeout);
    }
    bool wait_for_close(Duration timeout = 1s) {
        return simulation_.run_until([&] { return is_closed_; }, timeout);
    }
    void set_receive_paused(bool is_paused) { connection_->set_receive_paused(is_paused); }

private:
    void on_receive(ByteSpan bytes) override { append_bytes(input_, bytes); }
    void on_close(const Status& /*reason*/) override { is_closed_ = true; }

    Simulation& simulation_;
    std::unique_ptr<Connection> connection_;
    Bytes input_;
    bool is_closed_ = false;
};

class FrontendFixture : public testing::Test {
protected:
    static constexpr uint64_t kVolumeSize = 8 * kGiB;
    static constexpr const char* kHostNqn = "nqn.2027-01.test:host";

    // Creates the volume "data", whose home is worker 1, and grants it to the test's host.
    explicit FrontendFixture(const FrontendFactory& factory) {
        config.controller.reserve_failover_workers = false;
        config.controllers.resize(kControllerCount);
        config.controllers[0].host = process.get_host();
        array.start_frontend(factory, config);
        volume = add_granted_volume("data", 1);
    }

    VolumeId add_granted_volume(const std::string& name, ShardId shard) {
        const VolumeId id = array.add_volume(name, kVolumeSize, shard);
        publish_catalog_edit([&](Catalog& catalog) {
            Host& host = catalog.hosts.try_emplace("host", Host{kHostNqn, {"test"}}).first->second;
            host.granted_volumes.push_back(id);
        });
        return id;
    }
    // The workers' cached catalogs stay stale.
    void edit_catalog(const std::function<void(Catalog&)>& edit) {
        const auto update = [&](Catalog& catalog) {
            edit(catalog);
            return Status();
        };
        ASSERT_TRUE(array.edit_catalog(update).ok());
    }
    void publish_catalog_edit(const std::function<void(Catalog&)>& edit) {
        edit_catalog(edit);
        array.notify_topology_change();
        simulation.run_for(10ms);
    }
    void reset_clients() {
        array.post_to_workers([](Frontend& frontend, size_t index) { frontend.reset_clients(index); });
        simulation.run_for(10ms);
    }
    void open_ports() {
        array.post_to_workers([](Frontend& frontend, size_t index) { EXPECT_TRUE(frontend.open_ports(index).ok()); });
        simulation.run_for(10ms);
    }
    Bytes read_volume(uint64_t offset, size_t length) { return copy_bytes(array.read_volume(volume, offset, length)); }

    Simulation simulation;
    SimulatedProcess& process = simulation.add_process("controller-0", 2);
    Config config;
    FakeArray array{{process.get_runtime(0), process.get_runtime(1)}};
    VolumeId volume = 0;
};

}  // namespace vdarray

// One production drive in a simulation, and a client of its log port.
#pragma once

#include "drive/drive_node.h"
#include "drive/log_layout.h"
#include "format/record.h"
#include "rpc/channel.h"
#include "support/simulation.h"

namespace vdarray {

// Returns the fragment for slot 0 of a write whose payload depends only on the arguments.
Buffer make_test_fragment(ShardId shard, Epoch epoch, Sequence sequence, size_t payload_size = kBlockSize);
Buffer concatenate_buffers(const std::vector<Buffer>& buffers);

class DriveHarness {
public:
    explicit DriveHarness(uint64_t ring_size, uint64_t seed = 1);
    ~DriveHarness();

    // Returns true once the drive is connected, or false after a fatal error or `timeout`.
    bool start_drive(size_t index = 0, Duration timeout = 10s);
    void crash_drive();
    bool restart_drive();

    SimulatedProcess& get_process() const { return *process_; }
    Channel& get_channel() const { return *client_->get_channel(); }
    bool is_connected() const { return client_->get_channel() != nullptr; }
    ChannelOptions get_bulk_options() const;
    double get_counter(const std::string& name) const;

    // Throws if the request fails.
    template <typename Request>
    Response<typename Request::Reply> call(const Request& request, Buffer attachment = {}) {
        auto response = simulation.run_task(get_channel().call(request, std::move(attachment)));
        if (!response.ok()) throw std::runtime_error(response.status().ToString());
        return *std::move(response);
    }
    DriveHeartbeat::Reply send_heartbeat() { return call(DriveHeartbeat{}).body; }
    // Stores `root`, reports it committed, and lets the drive finish the trim.
    void commit_root(const Root& root);

    Simulation simulation;
    SimulatedDevice& device;
    Status fatal_error;
    uint64_t memory_bytes = UINT64_MAX;  // For the next start.

private:
    Config config_;
    SimulatedDirectory& directory_;
    SimulatedProcess* process_ = nullptr;
    std::unique_ptr<Disk> disk_;
    std::array<std::unique_ptr<LocalDisk>, 2> files_;
    std::unique_ptr<DriveNode> node_;
    ChannelHandler handler_;
    std::unique_ptr<ChannelClient> client_;
};

}  // namespace vdarray

#include <gmock/gmock.h>

#include "bench/volume_connector.h"
#include "frontend/nbd/nbd_frontend.h"
#include "frontend/nvme/host_setup.h"
#include "frontend/nvme/nvme_frontend.h"
#include "support/fake_volume_service.h"
#include "support/simulation.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

// The production frontend of each controller serves a separate in-memory volume, which shows the path of a request.
class BlockClientTest : public testing::TestWithParam<ClientProtocol> {
protected:
    BlockClientTest() {
        config.controllers.resize(kControllerCount);
        ports.subsystem_nqn = get_subsystem_nqn(config.array.name);
        for (ControllerIndex index = 0; index < kControllerCount; ++index) start_controller(index);
        simulation.run_for(10ms);
    }

    void start_controller(ControllerIndex index) {
        ControllerNodeConfig& node = config.controllers[index];
        node.host = fmt::format("controller-{}", index);
        ports.nbd[index] = {node.host, node.nbd_port};
        ports.nvme[index] = {node.host, node.nvme_port};
        processes.push_back(&simulation.add_process(node.host));
        FakeArray& array = arrays.emplace_back(std::vector{processes.back()->get_runtime()});
        array.start_frontend(GetParam() == ClientProtocol::kNbd ? make_nbd_frontend : make_nvme_frontend, config,
                             index);
        array.is_requiring_proofs = GetParam() == ClientProtocol::kNvme;
        volume.id = array.add_volume(volume.name, kGiB);
        const auto grant_volume = [&](Catalog& catalog) {
            catalog.hosts["test"] = {ConnectionOptions().host_nqn, {"test"}, {volume.id}};
            return Status();
        };
        ASSERT_EQ(array.edit_catalog(grant_volume), Status());
        array.notify_topology_change();
    }

    Status open_client(bool is_multipath) {
        connector.emplace(simulation.get_executor(), simulation.get_runtime().network,
                          ConnectionOptions{.protocol = GetParam(), .is_multipath = is_multipath}, ports, 1);
        auto clients = simulation.run_task(connector->open_clients(volume));
        if (clients.ok()) client = std::move(clients->front());
        return clients.status();
    }
    BlockResult execute_request(BlockRequest request) { return simulation.run_task(client->execute(request)); }
    StatusCode write_block() {
        return execute_request({BlockOperation::kWrite, 0, kBlockSize, make_random_buffer(kBlockSize, 1)})
            .status()
            .code();
    }
    void reset_clients(ControllerIndex index) {
        arrays[index].post_to_workers([](Frontend& frontend, size_t worker) { frontend.reset_clients(worker); });
    }
    // Returns the controller that receives a write.
    size_t find_path() {
        const size_t previous_count = arrays[1].request_counts[0];
        EXPECT_EQ(write_block(), StatusCode::kOk);
        return arrays[1].request_counts[0] > previous_count ? 1 : 0;
    }

    Simulation simulation;
    Config config;
    ArrayPorts ports;
    std::vector<SimulatedProcess*> processes;
    std::deque<FakeArray> arrays;
    VolumeDescription volume{.name = "data", .owner = 0};
    std::optional<VolumeConnector> connector;
    std::unique_ptr<BlockClient> client;
};

TEST_P(BlockClientTest, WritesZeroesAndReads) {
    ASSERT_EQ(open_client(false), Status());
    for (const uint32_t size : {1024, 4096, 16896, 1 << 20}) {
        const Buffer data = make_random_buffer(size, size);
        ASSERT_EQ(execute_request({BlockOperation::kWrite, kSectorSize, size, data}).status(), Status());
        ASSERT_EQ(execute_request({BlockOperation::kZero, kSectorSize, kSectorSize}).status(), Status());
        const Buffer expected = Buffer::copy_from(data);
        std::fill_n(expected.data(), kSectorSize, 0);
        EXPECT_TRUE(std::ranges::equal(execute_request({BlockOperation::kRead, kSectorSize, size}).value(), expected));
    }
}

TEST_P(BlockClientTest, CompletesMoreRequestsThanTheQueuesHold) {
    ASSERT_EQ(open_client(false), Status());
    size_t success_count = 0;
    for (size_t index = 0; index < 2000; ++index) {
        client->submit({BlockOperation::kRead, 0, kSectorSize},
                       [&](BlockResult result) { success_count += result.ok(); });
    }
    EXPECT_TRUE(simulation.run_until([&] { return success_count == 2000; }));
}

TEST_P(BlockClientTest, DistinguishesServerErrorsFromConnectionFailures) {
    ASSERT_EQ(open_client(false), Status());
    arrays[0].injected_status = IoStatus::kNoSpace;
    EXPECT_EQ(write_block(), StatusCode::kResourceExhausted);
    simulation.run_for(1min);
    EXPECT_TRUE(client->is_connected());
    reset_clients(0);
    EXPECT_EQ(write_block(), StatusCode::kUnavailable);
    EXPECT_EQ(write_block(), StatusCode::kUnavailable);
    EXPECT_FALSE(client->is_connected());
}

TEST_P(BlockClientTest, RefusesAnUnknownVolume) {
    volume = {.name = "missing", .id = 99};
    EXPECT_THAT(open_client(false).ToString(), testing::HasSubstr("cannot open volume missing"));
}

TEST_P(BlockClientTest, MultipathChangesPathAfterAReset) {
    ASSERT_EQ(open_client(true), Status());
    EXPECT_EQ(find_path(), 0);
    reset_clients(0);
    EXPECT_EQ(write_block(), StatusCode::kUnavailable);
    EXPECT_EQ(find_path(), 1);
}

TEST_P(BlockClientTest, MultipathLeavesASilentControllerAndReturns) {
    ASSERT_EQ(open_client(true), Status());
    EXPECT_EQ(find_path(), 0);
    processes[0]->pause();
    const Duration start = simulation.get_elapsed_time();
    EXPECT_EQ(write_block(), StatusCode::kUnavailable);
    EXPECT_EQ(find_path(), 1);
    EXPECT_NEAR((simulation.get_elapsed_time() - start) / 1ms, 1050, 100);
    processes[0]->resume();
    simulation.run_for(5s);
    EXPECT_EQ(find_path(), 0);
}

TEST_P(BlockClientTest, MultipathFollowsTheOwner) {
    ASSERT_EQ(open_client(true), Status());
    EXPECT_EQ(find_path(), 0);
    volume.owner = 1;
    connector->update_owners({volume});
    simulation.run_for(2s);
    EXPECT_EQ(find_path(), 1);
}

INSTANTIATE_TEST_SUITE_P(Protocols, BlockClientTest, testing::Values(ClientProtocol::kNbd, ClientProtocol::kNvme));

}  // namespace
}  // namespace vdarray

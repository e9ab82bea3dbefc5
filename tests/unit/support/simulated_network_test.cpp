#include <gtest/gtest.h>

#include "support/simulation.h"

namespace vdarray {
namespace {

struct RecordingHandler final : ConnectionHandler {
    void on_receive(ByteSpan bytes) override {
        received.insert(received.end(), bytes.begin(), bytes.end());
        ++receive_count;
    }
    void on_close(const Status& /*reason*/) override { is_closed = true; }
    void on_drain() override { ++drain_count; }

    Bytes received;
    int receive_count = 0;
    int drain_count = 0;
    bool is_closed = false;
};

class SimulatedNetworkTest : public testing::Test {
protected:
    void SetUp() override {
        listener = *server_process.get_runtime().network.listen(address, TrafficClass::kBulk, [this](auto accepted) {
            server = std::move(accepted);
            server->start(server_handler);
        });
        client = *simulation.run_task(connect());
        client->start(client_handler);
        ASSERT_TRUE(simulation.run_until([&] { return server != nullptr; }));
    }
    Future<Result<std::unique_ptr<Connection>>> connect() {
        return simulation.get_runtime().network.connect(address, TrafficClass::kBulk);
    }
    Bytes send_random_bytes(size_t size) {
        Bytes bytes(size);
        for (uint8_t& byte : bytes) byte = simulation.get_random().generate_uint64();
        client->send_copy(bytes);
        simulation.run_for(1s);
        return bytes;
    }

    Simulation simulation;
    NetworkFabric& fabric = simulation.get_network();
    SimulatedProcess& server_process = simulation.add_process("server", 2);
    const Address address{"server", 1};
    RecordingHandler client_handler;
    RecordingHandler server_handler;
    std::unique_ptr<Listener> listener;
    std::unique_ptr<Connection> client;
    std::unique_ptr<Connection> server;
};

TEST_F(SimulatedNetworkTest, DeliversTheStreamInArbitraryPieces) {
    fabric.options.split_probability = 1;
    const Bytes sent = send_random_bytes(10'000);
    EXPECT_EQ(server_handler.received, sent);
    EXPECT_GT(server_handler.receive_count, 1);
}

TEST_F(SimulatedNetworkTest, PausedReceiverBlocksTheSender) {
    server->set_receive_paused(true);
    const Bytes sent = send_random_bytes(3 * kMiB);
    EXPECT_EQ(server_handler.receive_count, 0);
    EXPECT_EQ(client->get_queued_bytes(), 3 * kMiB - fabric.options.window_size);
    server->set_receive_paused(false);
    simulation.run_for(1s);
    EXPECT_EQ(server_handler.received, sent);
    EXPECT_EQ(client_handler.drain_count, 1);
}

TEST_F(SimulatedNetworkTest, GateHoldsOutputUntilALaterIteration) {
    bool is_open = false;
    simulation.get_runtime().network.set_output_gate([&] { return is_open; });
    client->enable_output_gate();
    const Bytes sent = send_random_bytes(10);
    EXPECT_EQ(server_handler.receive_count, 0);
    simulation.get_executor().post([&] { is_open = true; });
    simulation.run_for(1s);
    EXPECT_EQ(server_handler.received, sent);
}

TEST_F(SimulatedNetworkTest, DetachedConnectionKeepsInputAndOutput) {
    server->send_copy(Bytes{1, 2});
    auto detached = simulation.run_task(server_process.get_runtime(0).executor, server->detach());
    server.reset();
    const Bytes sent = send_random_bytes(10);
    EXPECT_EQ(server_handler.receive_count, 0);
    server = server_process.get_runtime(1).network.attach(std::move(detached));
    server->start(server_handler);
    simulation.run_for(1s);
    EXPECT_EQ(server_handler.received, sent);
    EXPECT_EQ(client_handler.received, (Bytes{1, 2}));
}

TEST_F(SimulatedNetworkTest, CloseAfterSendDeliversOutputAndClosesBothEnds) {
    client->send_copy(Bytes{1});
    client->close_after_send();
    simulation.run_for(1s);
    EXPECT_EQ(server_handler.received, Bytes{1});
    EXPECT_TRUE(client_handler.is_closed && server_handler.is_closed);
}

TEST_F(SimulatedNetworkTest, OneWayPartitionHoldsDataUntilItHeals) {
    fabric.block_link("test", "server");
    server->send_copy(Bytes{1});
    const Bytes sent = send_random_bytes(10);
    EXPECT_EQ(client_handler.received, Bytes{1});
    EXPECT_EQ(server_handler.receive_count, 0);
    EXPECT_FALSE(simulation.try_run_task(simulation.get_executor(), connect(), 5s));
    fabric.unblock_link("test", "server");
    simulation.run_for(1s);
    EXPECT_EQ(server_handler.received, sent);
}

TEST_F(SimulatedNetworkTest, ResetDiscardsHeldDataAndClosesBothEnds) {
    fabric.partition_hosts("test", "server");
    send_random_bytes(1000);
    fabric.reset_connections("test", "server");
    simulation.run_for(1s);
    EXPECT_FALSE(client_handler.is_closed || server_handler.is_closed);
    fabric.reconnect_hosts("test", "server");
    simulation.run_for(1s);
    EXPECT_TRUE(client_handler.is_closed && server_handler.is_closed);
    EXPECT_EQ(server_handler.receive_count, 0);
}

TEST_F(SimulatedNetworkTest, KilledProcessClosesConnectionsAndRefusesNewOnes) {
    server_process.crash();
    EXPECT_FALSE(simulation.run_task(connect()).ok());
    EXPECT_TRUE(simulation.run_until([&] { return client_handler.is_closed; }, 1s));
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilTheHostRestarts) {
    server_process.crash(CrashMode::kPowerLoss);
    server.reset();
    send_random_bytes(10);
    EXPECT_FALSE(client_handler.is_closed);
    simulation.add_process("server");
    EXPECT_TRUE(simulation.run_until([&] { return client_handler.is_closed; }, 1s));
}

}  // namespace
}  // namespace vdarray

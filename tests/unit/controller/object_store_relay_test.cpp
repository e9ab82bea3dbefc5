#include "controller/control_plane/object_store_relay.h"

#include <gtest/gtest.h>

#include "support/simulation.h"

namespace vdarray {
namespace {

class ObjectStoreRelayTest : public testing::Test, public PeerLink::Listener {
protected:
    void on_peer_connect() override {}
    void on_peer_disconnect() override {}
    void on_peer_message(Channel& /*channel*/, const Message& /*message*/) override {}

    Status serve_object(size_t size) {
        EXPECT_EQ(
            simulation.run_task(simulation.get_runtime().object_store.put_object("key", Buffer::allocate_zeroed(size))),
            Status());
        return simulation.run_task(relay.serve({ObjectOperation::kGet, "key"})).status();
    }

    Simulation simulation;
    Config config;
    PeerLink peer{simulation.get_runtime(), config, *this};
    ObjectStoreRelay relay{simulation.get_runtime(), peer};
};

// Sending a larger reply would end the process.
TEST_F(ObjectStoreRelayTest, RefusesAnObjectThatDoesNotFitInAMessage) {
    EXPECT_EQ(serve_object(Channel::kMaxBodySize - kKiB), Status());
    EXPECT_TRUE(absl::IsDataLoss(serve_object(Channel::kMaxBodySize)));
}

}  // namespace
}  // namespace vdarray

#include <absl/cleanup/cleanup.h>

#include "frontend/pooled_frontend.h"
#include "unit/frontend/frontend_fixture.h"

namespace vdarray {
namespace {

constexpr uint16_t kPort = 7000;

using EventList = std::vector<std::string>;

class SuspendedConnection final : public ClientConnection {
public:
    SuspendedConnection(ConnectionContext context, EventList& events)
        : ClientConnection(std::move(context)), events_(events) {}
    ~SuspendedConnection() override { events_.emplace_back("connection destroyed"); }

private:
    static Task<> wait_for_cancellation(EventList& events) {
        const absl::Cleanup record_cancellation = [&events] { events.emplace_back("task cancelled"); };
        co_await sleep_for(1h);
    }

    void on_start() override {
        spawn(wait_for_cancellation(events_));
        close();
    }
    void on_input() override {}
    void on_budget_available() override {}

    EventList& events_;
};

class SuspendedFrontend final : public PooledFrontend {
public:
    explicit SuspendedFrontend(const FrontendOptions& options) : PooledFrontend(options, "test", kPort) {}

    static inline EventList events;

private:
    std::unique_ptr<ClientConnection> make_handshake(ConnectionContext context) override {
        return std::make_unique<SuspendedConnection>(std::move(context), events);
    }
};

class ClientConnectionTest : public FrontendFixture {
protected:
    ClientConnectionTest()
        : FrontendFixture([](const FrontendOptions& options) { return std::make_unique<SuspendedFrontend>(options); }) {
        SuspendedFrontend::events.clear();
    }
};

TEST_F(ClientConnectionTest, TasksEndBeforeTheMembersOfTheDerivedClass) {
    TestStream stream(simulation, {process.get_host(), kPort});
    ASSERT_TRUE(stream.wait_for_close());
    EXPECT_THAT(SuspendedFrontend::events, testing::ElementsAre("task cancelled", "connection destroyed"));
}

}  // namespace
}  // namespace vdarray

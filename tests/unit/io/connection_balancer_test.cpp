#include "io/connection_balancer.h"

#include <gtest/gtest.h>

#include <array>

namespace vdarray {
namespace {

constexpr Duration kInterval = 30ms;

class ConnectionBalancerTest : public testing::Test {
protected:
    struct TestConnection {
        ConnectionBalancer::Assignment assignment;
        int sends_per_interval = 0;  // 50 take 1% of a CPU.
        bool is_client_connection = false;
    };

    void add_connections(int count, int sends_per_interval, bool is_client_connection) {
        for (int index = 0; index < count; ++index)
            connections.push_back({balancer.assign_connection(), sends_per_interval, is_client_connection});
    }
    // Returns the number of moves.
    int run_intervals(int interval_count) {
        int move_count = 0;
        for (int interval = 0; interval < interval_count; ++interval) {
            loads = other_loads;
            for (auto& [assignment, send_count, is_client_connection] : connections) {
                for (int index = 0; index < send_count; ++index) {
                    balancer.record_send(assignment, 16);
                    move_count += balancer.rebalance_connection(assignment, is_client_connection);
                    loads[assignment.thread_index] += 6.0us / kInterval;
                }
            }
            for (size_t index = 0; index < loads.size(); ++index)
                busy_times[index] += std::chrono::duration_cast<Duration>(loads[index] * kInterval);
            balancer.update_loads(time += kInterval, busy_times);
        }
        return move_count;
    }

    ConnectionBalancer balancer{2};
    std::vector<TestConnection> connections;
    std::array<double, 3> other_loads{};
    std::array<double, 3> loads{};
    std::array<Duration, 3> busy_times{};
    Instant time;
};

TEST_F(ConnectionBalancerTest, EvensOutLoadsAndThenStopsMovingConnections) {
    other_loads = {0.4, 0.6, 0.3};
    add_connections(10, 250, false);
    EXPECT_GT(run_intervals(3), 0);
    EXPECT_EQ(run_intervals(20), 0);
    for (const double load : loads) EXPECT_NEAR(load, 0.6, 0.06);
}

TEST_F(ConnectionBalancerTest, BusyReactorThreadReturnsItsConnections) {
    add_connections(20, 250, false);
    run_intervals(3);
    EXPECT_GT(loads[0], 0.2);
    other_loads[0] = 0.9;
    run_intervals(3);
    EXPECT_EQ(loads[0], 0.9);
}

TEST_F(ConnectionBalancerTest, ClientConnectionsStayOnNetworkThreads) {
    other_loads[1] = 0.4;
    add_connections(20, 250, true);
    run_intervals(3);
    EXPECT_EQ(loads[0], 0);
    EXPECT_NEAR(loads[1], loads[2], 0.08);
}

TEST_F(ConnectionBalancerTest, DominantConnectionDoesNotAlternateBetweenThreads) {
    add_connections(1, 4000, false);
    EXPECT_EQ(run_intervals(10), 0);
}

TEST_F(ConnectionBalancerTest, RarelyUsedConnectionsDoNotMove) {
    add_connections(400, 20, false);
    EXPECT_EQ(run_intervals(5), 0);
    EXPECT_TRUE(ConnectionBalancer::is_rarely_used(connections.front().assignment));
}

}  // namespace
}  // namespace vdarray

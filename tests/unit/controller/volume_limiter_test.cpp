#include "controller/data_path/volume_limiter.h"

#include <gmock/gmock.h>

#include "support/simulation.h"

namespace vdarray {
namespace {

class VolumeLimiterTest : public testing::Test {
protected:
    void set_iops_limit(uint64_t limit) {
        Catalog catalog;
        catalog.volumes[1] = {.id = 1, .iops_limit = limit};
        limiter.set_limits(catalog);
    }
    void submit_request(ConnectionId connection) {
        limiter.submit({.volume = 1, .connection = connection},
                       [this](IoResult result) { statuses.push_back(result.status); });
    }

    Simulation simulation;
    std::vector<ConnectionId> released_connections;
    std::vector<IoStatus> statuses;
    VolumeLimiter limiter{simulation.get_runtime().executor, [this](IoRequest request, Callback<IoResult>) {
                              released_connections.push_back(request.connection);
                          }};
};

TEST_F(VolumeLimiterTest, CancelledRequestsUseNoAllowance) {
    set_iops_limit(1);
    for (const ConnectionId connection : {1, 1, 1, 2}) submit_request(connection);
    limiter.cancel_requests(1);
    EXPECT_THAT(statuses, testing::ElementsAre(IoStatus::kCancelled, IoStatus::kCancelled));
    simulation.run_for(1500ms);
    EXPECT_THAT(released_connections, testing::ElementsAre(1, 2));
}

TEST_F(VolumeLimiterTest, RemovingALimitReleasesTheWaitingRequests) {
    set_iops_limit(1);
    for (const ConnectionId connection : {1, 2}) submit_request(connection);
    set_iops_limit(0);
    submit_request(3);
    simulation.run_for(2s);
    EXPECT_THAT(released_connections, testing::ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace vdarray

// Delays the requests of volumes that have an IOPS or bandwidth limit.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>

#include "controller/volume_service.h"

namespace vdarray {

class VolumeLimiter {
public:
    using Sink = Callback<IoRequest, Callback<IoResult>>;

    VolumeLimiter(Executor& executor, Sink sink) : executor_(executor), sink_(std::move(sink)) {}

    void set_limits(const Catalog& catalog);
    // Passes the request to the sink, now or when the volume's limits allow it. Each volume's requests leave in order.
    void submit(IoRequest request, Callback<IoResult> on_complete);
    void cancel_requests(ConnectionId connection);
    // Destroys the callbacks without calling them.
    void discard_requests();

private:
    struct LimitedVolume {
        explicit LimitedVolume(Executor& executor) : timer(executor) {}

        uint64_t iops_limit = 0;
        uint64_t bandwidth_limit = 0;
        Instant next_release_time;
        std::deque<std::pair<IoRequest, Callback<IoResult>>> requests;
        Timer timer;
    };

    void release_requests(LimitedVolume& volume);

    Executor& executor_;
    Sink sink_;
    absl::node_hash_map<VolumeId, LimitedVolume> volumes_;  // Those with a limit, or with waiting requests.
};

}  // namespace vdarray

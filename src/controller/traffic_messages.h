// The messages with which the controllers share their measurements, on the control connection.
#pragma once

#include "controller/host_path.h"
#include "controller/traffic_history.h"
#include "format/message_type.h"

namespace vdarray {

// The clients of one controller.
struct VolumeReport {
    VolumeTrafficMap traffic;  // Over the last 5 to 10 s. Idle volumes have no entry.
    std::vector<NbdPath> nbd_paths;

    VDARRAY_FIELDS(traffic, nbd_paths)
};

struct GetVolumeReport {
    static constexpr MessageType kType = MessageType::kGetVolumeReport;
    using Reply = VolumeReport;

    void visit_fields(auto&& /*visitor*/) const {}
};

struct GetTrafficHistory {
    static constexpr MessageType kType = MessageType::kGetTrafficHistory;
    static constexpr size_t kMaxPointCount = 360;  // Heartbeats share the connection.
    struct Reply {
        std::vector<HistoryPoint> points;

        VDARRAY_FIELDS(points)
    };

    uint64_t start_time_ms = 0;

    VDARRAY_FIELDS(start_time_ms)
};

}  // namespace vdarray

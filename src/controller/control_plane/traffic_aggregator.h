// Computes one controller's traffic from the batches of its workers' TrafficMeters.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>

#include "controller/control_plane/request_counts.h"
#include "controller/data_path/traffic_meter.h"
#include "controller/traffic_messages.h"

namespace vdarray {

struct TrafficCounts {
    void merge(const TrafficCounts& other) {
        reads.merge(other.reads);
        writes.merge(other.writes);
    }

    RequestCounts reads;
    RequestCounts writes;
};

using VolumeCountsMap = absl::flat_hash_map<VolumeId, TrafficCounts>;

class TrafficAggregator {
public:
    // A volume's figures cover the current window and the previous one.
    static constexpr Duration kWindowDuration = 5s;

    struct WorkerSample {
        TrafficBatch batch;
        Instant time;
        std::vector<std::pair<VolumeId, uint64_t>> throttled_counts;  // Needed only at the end of a period.
    };

    TrafficAggregator(size_t worker_count, Instant start_time);

    // The samples of a worker must be added in order.
    void add_sample(size_t worker_index, const WorkerSample& sample);
    // Updates the results of the methods below, and returns the period's counts.
    TrafficCounts finish_period(Instant time, absl::FunctionRef<bool(VolumeId)> does_volume_exist);

    // If no period has ended recently, because a worker hangs, nothing has completed and the waiting requests age.
    TrafficStatus get_status(Instant time) const;
    VolumeReport make_volume_report(Instant time) const;
    // Since the controller started.
    const VolumeCountsMap& get_volume_totals() const { return total_counts_; }

private:
    struct WorkerState {
        absl::flat_hash_map<uint64_t, TrafficBatch::Start> open_requests;  // By request number.
        Instant sample_time;
        std::vector<std::pair<VolumeId, uint64_t>> throttled_counts;
    };
    struct Window {
        Instant start_time;
        VolumeCountsMap counts;
    };

    void record_end(const TrafficBatch::Start& start, Instant time);
    VolumeTrafficMap count_waiting_requests() const;
    // Adds the waiting figures to each result.
    VolumeTrafficMap summarize_volumes(const VolumeCountsMap& counts, Duration period) const;
    void discard_if_outdated(Traffic& traffic, Instant time) const;

    std::vector<WorkerState> workers_;
    std::vector<std::weak_ptr<const NbdPath>> nbd_paths_;
    Window period_;
    Window current_window_;
    Window previous_window_;
    VolumeCountsMap total_counts_;
    VolumeTrafficMap waiting_requests_;  // At the end of the last period.
    TrafficStatus status_;
};

}  // namespace vdarray

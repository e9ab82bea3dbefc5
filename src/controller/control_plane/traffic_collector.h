// Collects the traffic of this controller's workers, and keeps the array's history together with the other controller.
#pragma once

#include "controller/control_plane/status_collector.h"
#include "controller/control_plane/traffic_aggregator.h"

namespace vdarray {

class TrafficCollector {
public:
    struct Options {
        Runtime runtime;
        const WorkerContext& context;
        PeerLink& peer;
        const StatusCollector& reports;
        const CatalogSnapshot& catalog;
        const Epoch& view;  // Zero while this controller does not serve.
    };

    explicit TrafficCollector(const Options& options);

    TrafficStatus get_status() const { return aggregator_.get_status(executor_.get_time()); }
    VolumeReport make_volume_report() const { return aggregator_.make_volume_report(executor_.get_time()); }
    const VolumeCountsMap& get_volume_totals() const { return aggregator_.get_volume_totals(); }
    // By controller. That of a controller that does not respond is empty.
    Task<std::array<VolumeReport, kControllerCount>> collect_volume_reports();
    TrafficHistory& get_history() { return history_; }
    using AttachmentObserver = std::function<void(const NewAttachment&)>;
    void set_attachment_observer(AttachmentObserver observer) { attachment_observer_ = std::move(observer); }
    using RefusalObserver = std::function<void(const HostRefusal&)>;
    void set_refusal_observer(RefusalObserver observer) { refusal_observer_ = std::move(observer); }

    // The other controller's requests.
    Task<Result<VolumeReport>> serve(GetVolumeReport request);
    Task<Result<GetTrafficHistory::Reply>> serve(GetTrafficHistory request);

private:
    Task<> run_sampling();
    Task<> sample_workers(bool should_count_throttled);
    void record_history_sample();
    Task<> copy_peer_history();

    Options options_;
    Executor& executor_;
    TrafficAggregator aggregator_;
    std::vector<TrafficBatch> spare_batches_;  // By worker.
    TrafficHistory history_;
    AttachmentObserver attachment_observer_;
    RefusalObserver refusal_observer_;
    TaskScope tasks_;
};

}  // namespace vdarray

#include "admin/traffic_api.h"

#include "admin/history_backup.h"
#include "admin/snapshot_api.h"
#include "admin/status_report.h"
#include "admin/traffic_report.h"
#include "admin/volume_paths.h"
#include "catalog/catalog_edits.h"
#include "common/unix_time.h"
#include "controller/control_plane/traffic_collector.h"
#include "controller/control_plane/traffic_metrics.h"

namespace vdarray {
namespace {

constexpr uint64_t kMaxHistorySeconds = 24h / 1s;
constexpr uint64_t kMaxHistoryPointCount = 360;
constexpr std::array<Duration, 8> kVolumeLatencyBoundaries = {500us, 1ms, 2ms, 8ms, 64ms, 512ms, 4096ms, 65536ms};

using VolumeReports = std::array<VolumeReport, kControllerCount>;

VolumeReports collect_volume_reports(BlockingController& controller) {
    return controller.call([](ControllerNode& node) { return node.get_traffic().collect_volume_reports(); });
}

Traffic get_volume_traffic(const VolumeReport& report, VolumeId volume) {
    const auto entry = report.traffic.find(volume);
    return entry == report.traffic.end() ? Traffic{} : entry->second;
}

// Works while the catalog is unavailable, which is when it is needed most.
struct VolumeStatistics {
    VolumeStatistics(BlockingController::View array_view, VolumeReports volume_reports)
        : view(std::move(array_view)), reports(std::move(volume_reports)), paths(view.status, *view.catalog, reports) {
        for (const Snapshot& snapshot : view.catalog->snapshots.get_entries()) {
            if (!snapshot.is_active()) continue;
            for (const SnapshotMember& member : snapshot.members) ++snapshot_counts[member.volume];
        }
    }
    explicit VolumeStatistics(BlockingController& controller)
        : VolumeStatistics(controller.get_view(), collect_volume_reports(controller)) {}

    Json describe_statistics(const Volume& volume) const {
        Json result = describe_volume(*view.status.config, view.status, *view.catalog, volume);
        result["traffic"] = describe_traffic(
            sum_traffic(get_volume_traffic(reports[0], volume.id), get_volume_traffic(reports[1], volume.id)));
        result["hosts"] = paths.list_hosts(volume.id);
        result["path_count"] = paths.count_paths(volume.id);
        result["snapshot_count"] = snapshot_counts.contains(volume.id) ? snapshot_counts.at(volume.id) : 0;
        return result;
    }

    BlockingController::View view;
    VolumeReports reports;
    VolumePaths paths;
    absl::flat_hash_map<VolumeId, size_t> snapshot_counts;
};

Result<Json> list_volume_statistics(BlockingController& controller, const ApiRequest& /*request*/) {
    const VolumeStatistics statistics(controller);
    RETURN_IF_ERROR(statistics.view.check_has_catalog());
    Json volumes = Json::array();
    for (const auto& [id, volume] : statistics.view.catalog->volumes) {
        if (!volume.is_deleting) volumes.push_back(statistics.describe_statistics(volume));
    }
    return volumes;
}

Result<Json> show_volume(BlockingController& controller, const ApiRequest& request) {
    const VolumeStatistics statistics(controller);
    RETURN_IF_ERROR(statistics.view.check_has_catalog());
    const Result<const Volume*> volume = get_volume(*statistics.view.catalog, request.name);
    // An outdated catalog does not show that the volume is absent.
    if (!volume.ok()) {
        const Result<CatalogSnapshot> catalog = controller.read_catalog();
        RETURN_IF_ERROR(catalog.status());
        RETURN_IF_ERROR(get_volume(**catalog, request.name).status());
        return make_error(StatusCode::kUnavailable, "volume {} was created during this request; repeat it",
                          request.name);
    }
    Json result = statistics.describe_statistics(**volume);
    result["paths"] = statistics.paths.describe_paths((*volume)->id);
    result["snapshots"] = describe_snapshots(controller, *statistics.view.catalog, (*volume)->id);
    return result;
}

Result<Json> get_history(BlockingController& controller, const ApiRequest& request) {
    RETURN_IF_ERROR(request.check_parameter_names({"seconds", "end_time_ms"}));
    std::optional<uint64_t> seconds;
    RETURN_IF_ERROR(request.read_positive_parameter("seconds", kMaxHistorySeconds, seconds));
    const uint64_t range_ms = 1000 * seconds.value_or(kMaxHistorySeconds);
    const uint64_t interval_ms =
        round_up(divide_rounding_up(range_ms, kMaxHistoryPointCount), TrafficHistory::kIntervalMs);
    std::optional<uint64_t> requested_time_ms;
    RETURN_IF_ERROR(request.read_positive_parameter("end_time_ms", UINT64_MAX, requested_time_ms));
    const uint64_t end_time_ms =
        std::max(range_ms, std::min(requested_time_ms.value_or(UINT64_MAX), controller.get_unix_time_ms()));
    const uint64_t start_time_ms = (end_time_ms - range_ms) / interval_ms * interval_ms;
    const std::vector<HistoryPoint> recorded_points = controller.call([&](ControllerNode& node) {
        return make_ready_future(node.get_traffic().get_history().list_points(start_time_ms, end_time_ms + 1));
    });
    Json points = Json::array();
    for (const HistoryPoint& point : downsample_points(recorded_points, interval_ms)) {
        points.push_back(
            {{"time", format_unix_time(point.start_time_ms)}, {"traffic", describe_traffic(point.traffic)}});
    }
    Json gaps = Json::array();
    uint64_t covered_time_ms = start_time_ms;
    const auto add_gap = [&](uint64_t time_ms) {
        gaps.push_back({{"start_time", format_unix_time(covered_time_ms)}, {"end_time", format_unix_time(time_ms)}});
    };
    for (const HistoryPoint& point : recorded_points) {
        if (point.start_time_ms > covered_time_ms) add_gap(point.start_time_ms);
        covered_time_ms = point.start_time_ms + TrafficHistory::kIntervalMs;
    }
    if (end_time_ms > covered_time_ms + TrafficHistory::kIntervalMs) add_gap(end_time_ms);
    return Json{{"start_time", format_unix_time(start_time_ms)},
                {"end_time", format_unix_time(end_time_ms)},
                {"interval_seconds", interval_ms / 1000},
                {"points", std::move(points)},
                {"gaps", std::move(gaps)}};
}

Task<> back_up_history(ControllerNode& node) {
    while (!node.get_cached_catalog()) co_await sleep_for(200ms);
    co_await run_history_backup(node.get_runtime(), node.get_cached_catalog()->array_id,
                                node.get_traffic().get_history());
}

}  // namespace

void add_traffic_routes(HttpServer& server, BlockingController& controller) {
    controller.spawn_task(back_up_history(controller.get_node()));
    server.add_api_route(HttpMethod::kGet, "/v1/history", Precondition::kNone,
                         std::bind_front(get_history, std::ref(controller)));
    server.add_api_route(HttpMethod::kGet, "/v1/volume-statistics", Precondition::kNone,
                         std::bind_front(list_volume_statistics, std::ref(controller)));
    server.add_api_route(HttpMethod::kGet, "/v1/volumes/{name}", Precondition::kNone,
                         std::bind_front(show_volume, std::ref(controller)));
}

void export_volume_metrics(BlockingController& controller, ControllerIndex index, const BlockingController::View& view,
                           Metrics& metrics) {
    const VolumeStatistics statistics(view, collect_volume_reports(controller));
    VolumeCountsMap totals =
        controller.call([](ControllerNode& node) { return make_ready_future(node.get_traffic().get_volume_totals()); });
    for (const auto& [id, volume] : view.catalog->volumes) {
        if (volume.is_deleting) continue;
        const Metrics::Labels labels = {{"volume", volume.name}};
        export_traffic_metrics({"volume", labels, kVolumeLatencyBoundaries}, totals[id],
                               get_volume_traffic(statistics.reports[index], id), metrics);
        const Json figures = statistics.describe_statistics(volume);
        const auto set_gauge = [&](const char* name, const char* help, const Json& value) {
            metrics.get_gauge(name, help, labels).Set(value.get<double>());
        };
        set_gauge("volume_size_bytes", "Size of the volume.", volume.size_bytes);
        set_gauge("volume_allocated_bytes", "Flushed blocks that have not been discarded.",
                  figures.at("allocated_bytes"));
        set_gauge("volume_stored_bytes", "Allocated blocks after compression, without parity.",
                  figures.at("stored_bytes"));
        set_gauge("volume_snapshots", "Snapshots of the volume.", figures.at("snapshot_count"));
        set_gauge("volume_hosts", "Hosts with a grant or a path.", figures.at("hosts").size());
        set_gauge("volume_paths", "NBD connections and NVMe associations, on both controllers.",
                  figures.at("path_count"));
    }
}

}  // namespace vdarray

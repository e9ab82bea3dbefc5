#include "simulation/recovery_drill.h"

#include "bench/nbd_client.h"
#include "simulation/restore_checks.h"

namespace vdarray {
namespace {

constexpr const char* kHostPrefix = "drill-";
constexpr const char* kHoldName = "drill";
constexpr Duration kMaxPhaseDuration = 3s;
constexpr Duration kCompletionTimeout = 60s;

}  // namespace

Config make_drill_config(Config config) {
    visit_nodes(config, [](NodeConfig& node) { node.host = kHostPrefix + node.host; });
    config.store.flush_age = 200ms;
    return config;
}

RecoveryDrill::RecoveryDrill(Scenario& scenario, bool uses_hold)
    : scenario_(scenario), uses_hold_(uses_hold), config_(make_drill_config(context_.config)) {
    context_.simulation.get_bucket().on_request = std::bind_front(&RecoveryDrill::check_request, this);
    task_.spawn(run_drill());
}

RecoveryDrill::~RecoveryDrill() { context_.simulation.get_bucket().on_request = nullptr; }

void RecoveryDrill::expect_completion() {
    if (context_.wait_until([this] { return task_.get_task_count() == 0; }, kCompletionTimeout)) return;
    context_.abort_run("progress", "the recovery drill has not finished");
}

void RecoveryDrill::check_request(std::string_view method, const std::string& key) {
    const SimulatedExecutor* executor = context_.simulation.get_scheduler().get_current_executor();
    if (executor == nullptr || !executor->get_name().starts_with(kHostPrefix)) return;
    if ((method != "PUT" && method != "DELETE") || !key.starts_with(get_array_prefix(scenario_.array_id))) return;
    context_.report_violation("foreign prefix", fmt::format("{} sent {} {}", executor->get_name(), method, key));
}

Task<> RecoveryDrill::run_drill() {
    co_await sleep_for(context_.random.generate_duration(0ns, kMaxPhaseDuration));
    const Instant included_time = uses_hold_ ? Instant(context_.get_time()) : Instant::min();
    if (uses_hold_) co_await scenario_.admin.create_hold(kHoldName);
    co_await sleep_for(context_.random.generate_duration(0ns, kMaxPhaseDuration));
    co_await restore_second_array();
    std::vector<Result<Bytes>> images;
    for (VolumeWorkload* workload : scenario_.get_permanent_workloads()) {
        images.push_back(co_await check_volume(*workload, included_time));
        co_await overwrite_volume(*workload);
    }
    if (uses_hold_) check_restored_volumes(scenario_, images, included_time);
    co_await sleep_for(kMaxPhaseDuration);
    array_.crash_all(CrashMode::kKill);
    if (uses_hold_) co_await scenario_.admin.release_hold(kHoldName);
}

Task<> RecoveryDrill::restore_second_array() {
    for (SimulatedDrive& drive : array_.drives) drive.start();
    const RestoreOptions options{{scenario_.array_id, uses_hold_ ? kHoldName : ""}, !uses_hold_, /*is_drill=*/true};
    while (true) {
        const Status status = (co_await restore_array(context_.client, config_, options)).status();
        if (status.ok()) break;
        if (uses_hold_ && (absl::IsDataLoss(status) || absl::IsNotFound(status))) {
            context_.report_violation("restore", get_message(status));
        }
        co_await sleep_for(500ms);
    }
    for (SimulatedController& controller : array_.controllers) controller.start();
}

// Without a hold, the volume can be absent or unreadable, but never wrong.
Task<Result<Bytes>> RecoveryDrill::check_volume(VolumeWorkload& workload, Instant included_time) {
    Result<Bytes> image = co_await read_restored_range(context_, config_, workload);
    if (image.ok() || uses_hold_) check_restored_range(context_, workload, image, included_time);
    co_return image;
}

Task<> RecoveryDrill::overwrite_volume(VolumeWorkload& workload) {
    const ControllerNodeConfig& node = config_.controllers.front();
    const Volume& volume = workload.get_record().volume;
    const BlockClientResult client =
        co_await connect_nbd(context_.client.network, {node.host, node.nbd_port}, volume.name);
    if (!client.ok()) co_return;
    const uint32_t length = volume.size_bytes - workload.get_active_offset();
    (co_await (*client)->execute({BlockOperation::kZero, workload.get_active_offset(), length})).IgnoreError();
}

}  // namespace vdarray

#include "simulation/restore_checks.h"

#include <spdlog/spdlog.h>

#include "bench/nbd_client.h"

namespace vdarray {
namespace {

constexpr Duration kRestoreTimeout = 30s;

// Decides whether an image of a volume is the result of a prefix of its writes.
class PrefixChecker {
public:
    PrefixChecker(const VolumeRecord& record, uint64_t offset, ByteSpan image)
        : operations_(record.history.get_operations()), offset_(offset) {
        const SectorPattern pattern(record.volume.id, record.context.tunables.workload.is_compressible);
        for (size_t position = 0; position < image.size(); position += kSectorSize) {
            tags_.push_back(pattern.decode_tag(offset + position, image.subspan(position)));
        }
    }

    Instant get_last_visible_start_time() const {
        Instant start_time = Instant::min();
        for (const WriteTag tag : tags_) {
            if (tag != kZeroTag && History::get_writer(tag) < operations_.size())
                start_time = std::max(start_time, operations_[History::get_writer(tag)].start);
        }
        return start_time;
    }

    // Every write that was acknowledged before `included_time` must be in the prefix.
    std::string describe_violation(Instant included_time) const {
        // A visible write follows every write that was acknowledged before it started.
        included_time = std::max(included_time, get_last_visible_start_time());
        std::vector<Instant> visible_end_times(tags_.size(), Instant::min());
        for (size_t index = 0; index < tags_.size(); ++index) {
            if (tags_[index] == kZeroTag) continue;
            if (History::get_writer(tags_[index]) >= operations_.size()) {
                return fmt::format("sector {} holds data that was never written", index);
            }
            visible_end_times[index] = operations_[History::get_writer(tags_[index])].end;
        }
        for (const History::Operation& operation : operations_) {
            if (operation.type != BlockOperation::kZero) continue;
            for (size_t index = get_first_sector(operation); index < get_end_sector(operation); ++index) {
                if (tags_[index] == kZeroTag)
                    visible_end_times[index] = std::max(visible_end_times[index], operation.end);
            }
        }
        for (size_t id = 0; id < operations_.size(); ++id) {
            const History::Operation& operation = operations_[id];
            if (operation.type == BlockOperation::kRead || !operation.is_completed || operation.end > included_time)
                continue;
            for (size_t index = get_first_sector(operation); index < get_end_sector(operation); ++index) {
                if (visible_end_times[index] < operation.start)
                    return fmt::format("sector {} lacks operation {}", index, id);
            }
        }
        return "";
    }

private:
    size_t get_first_sector(const History::Operation& operation) const {
        return (operation.offset - offset_) / kSectorSize;
    }
    size_t get_end_sector(const History::Operation& operation) const {
        return get_first_sector(operation) + operation.length / kSectorSize;
    }

    const std::deque<History::Operation>& operations_;
    uint64_t offset_;
    std::vector<WriteTag> tags_;
};

}  // namespace

Status try_restore(Scenario& scenario, RestoreOptions options) {
    RunContext& context = scenario.context;
    spdlog::warn("destroying every node, log device and local disk");
    scenario.array.crash_all(CrashMode::kKill);
    for (size_t index = 0; index < scenario.array.drives.size(); ++index) {
        SimulatedDrive& drive = scenario.array.drives[index];
        scenario.budget.record_log_loss(index, LogLoss::kDetectable);
        drive.device.contents.clear();
        drive.directory.files.clear();
        drive.start();
    }
    const auto run_restore = [&] {
        return context.try_run_task(restore_array(context.client, context.config, options), kRestoreTimeout)
            .value_or(absl::DeadlineExceededError("timeout"));
    };
    Result<RestoredArray> restored = run_restore();
    if (get_message(restored.status()).starts_with("the bucket holds several arrays")) {
        options.source.array_id = scenario.array_id;
        restored = run_restore();
    }
    RETURN_IF_ERROR(restored.status());
    if (restored->catalog.restore.source_id != std::exchange(scenario.array_id, restored->catalog.array_id)) {
        context.abort_run("restore", "another array was restored");
    }
    for (SimulatedController& controller : scenario.array.controllers) controller.start();
    return {};
}

void restore_from_bucket(Scenario& scenario, const RestoreOptions& options) {
    if (const Status status = try_restore(scenario, options); !status.ok())
        scenario.context.abort_run("restore", status.ToString());
}

Task<Result<Bytes>> read_restored_range(RunContext& context, const Config& config, VolumeWorkload& workload) {
    const Volume& volume = workload.get_record().volume;
    const uint64_t offset = workload.get_active_offset();
    while (true) {
        const ControllerNodeConfig& node = config.controllers[context.random.generate_below(kControllerCount)];
        const BlockClientResult client =
            co_await connect_nbd(context.client.network, {node.host, node.nbd_port}, volume.name);
        if (absl::IsNotFound(client.status())) co_return client.status();
        if (client.ok()) {
            const uint32_t length = volume.size_bytes - offset;
            const BlockResult data = co_await (*client)->execute({.offset = offset, .length = length});
            if (data.ok()) co_return Bytes(data->begin(), data->end());
            if (!absl::IsUnavailable(data.status())) co_return data.status();
        }
        co_await sleep_for(100ms);
    }
}

void check_restored_range(RunContext& context, VolumeWorkload& workload, const Result<Bytes>& image,
                          Instant included_time) {
    const VolumeRecord& record = workload.get_record();
    const std::string violation =
        image.ok() ? PrefixChecker(record, workload.get_active_offset(), *image).describe_violation(included_time)
                   : image.status().ToString();
    if (!violation.empty()) context.report_violation("restore", fmt::format("{}: {}", record.volume.name, violation));
}

void check_restored_volumes(Scenario& scenario, std::span<const Result<Bytes>> images, Instant included_time) {
    const std::vector<VolumeWorkload*>& workloads = scenario.get_permanent_workloads();
    std::vector<std::pair<std::string, PrefixChecker>> checkers;
    Instant last_start_time = Instant::min();
    for (size_t index = 0; index < workloads.size(); ++index) {
        const Result<Bytes>& image = images[index];
        if (absl::IsNotFound(image.status()) && included_time == Instant::min()) continue;
        check_restored_range(scenario.context, *workloads[index], image, included_time);
        if (!image.ok()) continue;
        const VolumeRecord& record = workloads[index]->get_record();
        checkers.emplace_back(record.volume.name, PrefixChecker(record, workloads[index]->get_active_offset(), *image));
        last_start_time = std::max(last_start_time, checkers.back().second.get_last_visible_start_time());
    }
    // Every volume is created before the first write.
    if (checkers.size() < workloads.size() && last_start_time != Instant::min())
        scenario.context.report_violation("one instant", "a volume is absent, and another has a later write");
    for (const auto& [name, checker] : checkers) {
        if (const std::string violation = checker.describe_violation(last_start_time); !violation.empty())
            scenario.context.report_violation("one instant", fmt::format("{}: {}", name, violation));
    }
}

void expect_restored_volumes(Scenario& scenario, Instant included_time) {
    RunContext& context = scenario.context;
    std::vector<Result<Bytes>> images;
    for (VolumeWorkload* workload : scenario.get_permanent_workloads()) {
        auto image = context.try_run_task(read_restored_range(context, context.config, *workload), kRestoreTimeout);
        if (!image) context.abort_run("restore", fmt::format("cannot read {}", workload->get_record().volume.name));
        images.push_back(*std::move(image));
    }
    check_restored_volumes(scenario, images, included_time);
}

void expect_restore(Scenario& scenario, const RestoreOptions& options, Instant included_time) {
    restore_from_bucket(scenario, options);
    expect_restored_volumes(scenario, included_time);
}

void expect_restore(Scenario& scenario, bool is_flushed) {
    expect_restore(scenario, {}, is_flushed ? Instant::max() : Instant::min());
}

}  // namespace vdarray

#include "simulation/storage_checks.h"

#include <spdlog/spdlog.h>

#include "bench/nbd_client.h"
#include "controller/control_plane/array_format.h"
#include "format/strip.h"

namespace vdarray {
namespace {

constexpr Duration kCleanUpTimeout = 120s;
constexpr Duration kRestoreTimeout = 30s;

struct SegmentSummary {
    size_t strip_count = 0;
    uint64_t data_size = 0;
};
using SegmentSummaries = std::map<std::pair<ShardId, SegmentId>, SegmentSummary>;

SegmentSummaries summarize_segments(Scenario& scenario) {
    SegmentSummaries segments;
    for (const auto& [name, data] : scenario.context.simulation.get_bucket().objects) {
        const std::optional<StripKey> key = parse_object_key(name);
        if (!key) continue;
        SegmentSummary& segment = segments[{key->shard, key->segment}];
        ++segment.strip_count;
        segment.data_size = (data.size() - kStripTrailerSize) * kDataStripCount;
    }
    return segments;
}

std::string describe_unflushed_or_orphaned_data(Scenario& scenario) {
    const std::optional<ArrayStatus> status = scenario.get_status(0);
    if (!status || status->shards.empty()) return "controller 0 gives no status";
    for (const ShardStatus& shard : status->shards) {
        if (shard.usage.unflushed_bytes > 0) return fmt::format("shard {} has unflushed data", shard.shard);
    }
    std::vector<uint64_t> bucket_sizes(status->shards.size());
    for (const auto& [id, segment] : summarize_segments(scenario)) {
        bucket_sizes.at(id.first) += segment.data_size;
        if (segment.strip_count == kGroupSize) continue;
        return fmt::format("segment {}-{} of shard {} has {} strips", id.second.epoch.get_counter(), id.second.number,
                           id.first, segment.strip_count);
    }
    for (const ShardStatus& shard : status->shards) {
        if (bucket_sizes[shard.shard] == shard.usage.stored_bytes) continue;
        return fmt::format("shard {} refers to {} bytes, and has {} in the bucket", shard.shard,
                           shard.usage.stored_bytes, bucket_sizes[shard.shard]);
    }
    return "";
}

std::string describe_local_disk_difference(Scenario& scenario) {
    const auto& objects = scenario.context.simulation.get_bucket().objects;
    for (const auto& [name, data] : objects) {
        const std::optional<StripKey> key = parse_object_key(name);
        if (!key) continue;
        const auto& files = scenario.array.drives[key->drive].directory.files;
        const auto file = files.find(format_file_name(*key));
        if (file == files.end()) return fmt::format("{} is missing from its local disk", name);
        if (!std::ranges::equal(file->second, data)) return fmt::format("{} differs on its local disk", name);
    }
    for (const SimulatedDrive& drive : scenario.array.drives) {
        for (const auto& [name, data] : drive.directory.files) {
            const std::optional<StripKey> key = parse_file_name(name);
            if (key && !objects.contains(format_object_key(*key))) return fmt::format("file {} is an orphan", name);
        }
    }
    return "";
}

Task<Bytes> read_restored_range(RunContext& context, const Volume& volume, uint64_t offset) {
    while (true) {
        const ControllerNodeConfig& node = context.config.controllers[context.random.generate_below(kControllerCount)];
        const BlockClientResult client =
            co_await connect_nbd(context.client.network, {node.host, node.nbd_port}, volume.name);
        if (absl::IsNotFound(client.status())) co_return Bytes();
        if (client.ok()) {
            const uint32_t length = volume.size_bytes - offset;
            const BlockResult data = co_await (*client)->execute({.offset = offset, .length = length});
            if (data.ok()) co_return Bytes(data->begin(), data->end());
            if (!absl::IsUnavailable(data.status())) context.report_violation("restore", get_message(data.status()));
        }
        co_await sleep_for(100ms);
    }
}

// Decides whether an image of a volume is the result of a prefix of its writes.
class PrefixChecker {
public:
    PrefixChecker(const VolumeRecord& record, uint64_t offset, ByteSpan image)
        : operations_(record.history.get_operations()), offset_(offset) {
        const SectorPattern pattern(record.volume.id);
        for (size_t position = 0; position < image.size(); position += kSectorSize) {
            tags_.push_back(pattern.decode_tag(offset + position, image.subspan(position)));
        }
    }

    // Every write that was acknowledged before `included_time` must be in the prefix.
    std::string describe_violation(Instant included_time) const {
        // A visible write follows every write that was acknowledged before it started.
        std::vector<Instant> visible_end_times(tags_.size(), Instant::min());
        for (size_t index = 0; index < tags_.size(); ++index) {
            if (tags_[index] == kZeroTag) continue;
            if (History::get_writer(tags_[index]) >= operations_.size()) {
                return fmt::format("sector {} holds data that was never written", index);
            }
            const History::Operation& writer = operations_[History::get_writer(tags_[index])];
            included_time = std::max(included_time, writer.start);
            visible_end_times[index] = writer.end;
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

void restore_from_bucket(Scenario& scenario, const RestoreOptions& options) {
    RunContext& context = scenario.context;
    spdlog::warn("destroying every node, log device and local disk");
    scenario.array.crash_all(CrashMode::kKill);
    scenario.live_data_monitor.forget_removals();
    for (size_t index = 0; index < scenario.array.drives.size(); ++index) {
        SimulatedDrive& drive = scenario.array.drives[index];
        scenario.budget.record_log_loss(index, LogLoss::kDetectable);
        drive.device.contents.clear();
        drive.directory.files.clear();
        drive.start();
    }
    const auto restored = context.try_run_task(restore_array(context.client, context.config, options), kRestoreTimeout);
    if (!restored || !restored->ok())
        context.abort_run("restore", restored ? restored->status().ToString() : "timeout");
    for (SimulatedController& controller : scenario.array.controllers) controller.start();
}

}  // namespace

void expect_clean_storage(Scenario& scenario) {
    scenario.expect_within("clean storage", kCleanUpTimeout, [&] {
        const std::string obstacle = describe_unflushed_or_orphaned_data(scenario);
        return obstacle.empty() ? describe_local_disk_difference(scenario) : obstacle;
    });
}

void expect_space_after_deletion(Scenario& scenario) {
    RunContext& context = scenario.context;
    for (VolumeWorkload* workload : scenario.get_permanent_workloads()) {
        if (!context.try_run_task(scenario.admin.delete_volume(*workload), kRestoreTimeout)) {
            context.abort_run("progress", fmt::format("cannot delete {}", workload->get_record().volume.name));
        }
    }
    scenario.expect_within("free space", kCleanUpTimeout, [&]() -> std::string {
        const SegmentSummaries segments = summarize_segments(scenario);
        if (segments.size() <= 2 * context.config.array.shard_count) return "";
        return fmt::format("{} segments remain", segments.size());
    });
}

void expect_space_after_deletion_and_restore(Scenario& scenario) {
    std::map<std::string, Buffer>& objects = scenario.context.simulation.get_bucket().objects;
    std::map<std::string, Buffer> old_objects = objects;
    expect_space_after_deletion(scenario);
    scenario.context.wait_for(10s);
    for (const auto& [key, object] : objects) {
        if (key.find(fmt::format("/roots/{:04x}/", kCatalogShard)) != std::string::npos) old_objects[key] = object;
    }
    objects = std::move(old_objects);
    restore_from_bucket(scenario, {});
    scenario.expect_within("free space", kCleanUpTimeout, [&]() -> std::string {
        const std::optional<ArrayStatus> status = scenario.get_status(0);
        if (!status || status->shards.empty() || !std::ranges::all_of(status->shards, &ShardStatus::is_settled))
            return "not serving";
        const auto has_data = [](const ShardStatus& shard) { return shard.usage.stored_bytes >= kMaxRecordPayload; };
        return std::ranges::any_of(status->shards, has_data) ? "a shard still has the data of a deleted volume" : "";
    });
}

void expect_restore(Scenario& scenario, bool is_flushed) {
    RunContext& context = scenario.context;
    // Without a wait for the flush, the loss can precede a shard's first root copy.
    restore_from_bucket(scenario, {.discard_shards_without_root = !is_flushed});
    for (VolumeWorkload* workload : scenario.get_permanent_workloads()) {
        const VolumeRecord& record = workload->get_record();
        const uint64_t offset = workload->get_active_offset();
        const auto image = context.try_run_task(read_restored_range(context, record.volume, offset), kRestoreTimeout);
        if (!image) context.abort_run("restore", fmt::format("cannot read {}", record.volume.name));
        if (image->empty() && !is_flushed) continue;
        if (image->empty()) context.abort_run("restore", fmt::format("{} is missing", record.volume.name));
        const std::string violation =
            PrefixChecker(record, offset, *image).describe_violation(is_flushed ? Instant::max() : Instant::min());
        if (!violation.empty()) context.abort_run("restore", fmt::format("{}: {}", record.volume.name, violation));
    }
}

}  // namespace vdarray

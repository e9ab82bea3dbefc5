#include "simulation/storage_checks.h"

#include "format/strip.h"
#include "simulation/restore_checks.h"

namespace vdarray {
namespace {

constexpr Duration kCleanUpTimeout = 120s;
constexpr Duration kDeletionTimeout = 30s;

struct SegmentSummary {
    size_t strip_count = 0;
    uint64_t data_size = 0;
};
using SegmentSummaries = std::map<std::pair<ShardId, SegmentId>, SegmentSummary>;

SegmentSummaries summarize_segments(Scenario& scenario) {
    SegmentSummaries segments;
    for (const auto& [name, data] : scenario.context.simulation.get_bucket().objects) {
        const std::optional<StripKey> key = parse_object_key(name);
        if (!key || key->array_id != scenario.array_id) continue;
        SegmentSummary& segment = segments[{key->shard, key->segment}];
        ++segment.strip_count;
        segment.data_size = (data.size() - kStripTrailerSize) * key->segment.get_data_strip_count();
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
        if (segment.strip_count == id.second.get_width()) continue;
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
        if (!key || key->array_id != scenario.array_id) continue;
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
        if (!context.try_run_task(scenario.admin.delete_volume(*workload), kDeletionTimeout)) {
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
    restore_from_bucket(scenario, {.source = {.uses_newest_shards = true}});
    scenario.expect_within("free space", kCleanUpTimeout, [&]() -> std::string {
        const std::optional<ArrayStatus> status = scenario.get_status(0);
        if (!status || status->shards.empty() || !std::ranges::all_of(status->shards, &ShardStatus::is_settled))
            return "not serving";
        const auto has_data = [](const ShardStatus& shard) { return shard.usage.stored_bytes >= kMaxRecordPayload; };
        return std::ranges::any_of(status->shards, has_data) ? "a shard still has the data of a deleted volume" : "";
    });
}

}  // namespace vdarray

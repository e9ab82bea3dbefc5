#include "simulation/live_data_monitor.h"

#include "admin/health.h"
#include "store/manifest.h"

namespace vdarray {
namespace {

constexpr Duration kRemovalCheckInterval = 100ms;
constexpr Duration kStatusCheckInterval = 1s;
// A drive lists a small prefix every 5 s, and scans a small local disk every 10 s.
constexpr int kMaxHealthySampleCount = 14;

// Reads the strips of one shard from the archive.
class ArchiveStorage final : public SegmentStorage {
public:
    using Archive = std::map<std::pair<ShardId, SegmentId>, std::array<Buffer, kWideSegmentWidth>>;

    explicit ArchiveStorage(const Archive& archive) : archive_(archive) {}

    Task<Result<Buffer>> read_strip(ShardAddress shard, StripRead read) override {
        const auto segment = archive_.find({shard.shard, read.segment});
        if (segment == archive_.end()) co_return absl::NotFoundError("the segment was never uploaded");
        const Buffer& strip = segment->second[read.strip_index];
        Bytes bytes;
        for (const ByteRange& range : read.ranges) {
            if (!range.is_within(strip.size())) co_return absl::NotFoundError("the strip was never uploaded");
            std::copy_n(strip.data() + range.offset, range.length, std::back_inserter(bytes));
        }
        if (!read.is_valid(bytes)) co_return absl::DataLossError("the archive has another array's strip");
        co_return Buffer::copy_from(bytes);
    }
    Task<> write_segment(ShardAddress /*shard*/, SegmentId /*segment*/, SegmentData /*data*/) override { std::abort(); }
    Task<std::vector<SegmentId>> delete_segments(ShardAddress /*shard*/, std::vector<SegmentId> /*segments*/,
                                                 int /*max_attempt_count*/) override {
        std::abort();
    }
    Task<Result<std::vector<ListedSegment>>> list_segments(ShardAddress /*shard*/, bool /*needs_all_strips*/) override {
        std::abort();
    }
    std::span<const std::unique_ptr<DriveLink>> get_write_links() override { return {}; }

private:
    const Archive& archive_;
};

}  // namespace

LiveDataMonitor::LiveDataMonitor(RunContext& context, SimulatedArray& array, DriveObserver& observer)
    : context_(context), array_(array), observer_(observer), tasks_(context.client.executor) {
    for (size_t drive = 0; drive < array.drives.size(); ++drive) watch_local_disk(drive);
    tasks_.spawn(check_removals());
    tasks_.spawn(check_status());
}

void LiveDataMonitor::watch_local_disk(size_t drive) {
    array_.drives[drive].directory.on_removal = std::bind_front(&LiveDataMonitor::record_file_removal, this, drive);
}

void LiveDataMonitor::record_object_change(const std::string& key, const Buffer* data) {
    const std::optional<RestorePointKey> point = parse_restore_point_key(key);
    if (point && point->hold_id == kNoHold && data != nullptr && tasks_.get_task_count() > 0)
        tasks_.spawn(record_restore_point(decode_restore_point_manifest(*point, *data).value()));
    const std::optional<StripKey> strip = parse_object_key(key);
    if (!strip) return;
    if (data == nullptr) {
        check_retention(*deleted_segments_.emplace(strip->array_id, strip->shard, strip->segment).first);
        unchecked_shards_.insert(strip->shard);
        return record_removal(*strip, "object " + key);
    }
    archive_[{strip->shard, strip->segment}][get_strip_index(*strip)] = *data;
    uploaded_strips_.push_back(*strip);
}

std::vector<StripKey> LiveDataMonitor::list_undeleted_strips() const {
    std::vector<StripKey> keys = uploaded_strips_;
    std::erase_if(
        keys, [this](const StripKey& key) { return first_removals_.contains({key.array_id, key.shard, key.segment}); });
    return keys;
}

void LiveDataMonitor::record_file_removal(size_t drive, const std::string& name, const Buffer& data) {
    const std::optional<StripKey> key = parse_file_name(name);
    if (!key || key->drive != drive) {
        context_.report_violation("live copies", fmt::format("drive {} removed the foreign file {}", drive, name));
    } else if (is_valid_strip(data, *key)) {
        record_removal(*key, "file " + name);
    }
}

void LiveDataMonitor::record_removal(const StripKey& key, const std::string& description) {
    if (protected_arrays_.contains(key.array_id)) {
        context_.report_violation("live copies", fmt::format("{} of another array was removed", description));
    }
    if (first_removals_.try_emplace({key.array_id, key.shard, key.segment}, context_.get_time(), description).second) {
        unchecked_shards_.insert(key.shard);
    }
}

Task<std::optional<std::vector<SegmentKeys>>> LiveDataMonitor::read_live_segments(ShardId shard) {
    std::vector<Root> roots;
    for (QueryShard::Reply& reply : co_await observer_.query_shard(shard)) {
        if (reply.root) roots.push_back(*std::move(reply.root));
    }
    if (!roots.empty()) shards_with_local_checkpoint_.erase(shard);
    if (std::ranges::any_of(roots, [](const Root& root) { return root.local_checkpoint.has_value(); })) {
        shards_with_local_checkpoint_.insert(shard);
    }
    // Of the 4 holders of a committed root, 2 can have an old device, so at most 1 may be silent.
    if (roots.size() < kDriveGroupSize - 1) co_return std::nullopt;
    co_return co_await read_segments(std::ranges::max(roots, {}, &Root::get_version));
}

Task<std::optional<std::vector<SegmentKeys>>> LiveDataMonitor::read_segments(Root root) {
    std::vector<SegmentKeys> segments;
    if (root.checkpoint.state.empty()) co_return segments;
    ArchiveStorage storage(archive_);
    const ChunkReader reader{storage,
                             {root.array_id, root.shard, context_.config.get_drive_group_count(), root.lineage}};
    const ManifestState state = decode_manifest_state(root.checkpoint.state).value();
    for (const RunReference& reference : state.runs) {
        const Result<RunPointer> run = co_await load_run(reader, reference);
        if (!run.ok()) co_return std::nullopt;
        for (const SegmentUsage& segment : (*run)->footer.segments) {
            if (!segment.is_released()) segments.push_back(reader.shard.get_strip_keys(segment.id));
        }
    }
    co_return segments;
}

Task<> LiveDataMonitor::record_restore_point(RestorePointManifest manifest) {
    std::set<SegmentName> segments;
    for (const Root& root : manifest.shard_roots) {
        for (const SegmentKeys& keys : (co_await read_segments(root)).value_or(std::vector<SegmentKeys>()))
            segments.emplace(root.array_id, root.shard, keys[0].segment);
    }
    auto& newest = newest_restore_points_[manifest.key.array_id];
    if (manifest.key <= newest.first) co_return;
    newest = {manifest.key, segments};
    co_await sleep_for(0ns);  // The upload takes effect.
    for (const SegmentName& segment : segments) {
        if (deleted_segments_.contains(segment)) check_retention(segment);
    }
}

bool LiveDataMonitor::is_in_newest_restore_point(const StripKey& key) const {
    const auto point = newest_restore_points_.find(key.array_id);
    return point != newest_restore_points_.end() &&
           point->second.second.contains({key.array_id, key.shard, key.segment});
}

void LiveDataMonitor::check_retention(const SegmentName& segment) {
    const auto& [array_id, shard, id] = segment;
    const auto& [key, segments] = newest_restore_points_[array_id];
    if (!segments.contains(segment) || tasks_.get_task_count() == 0) return;
    const std::string name = format_restore_point_key(key);
    if (!context_.simulation.get_bucket().objects.contains(name)) return;
    context_.report_violation("retention", fmt::format("{} needs the deleted segment {}-{:x} of shard {}", name,
                                                       id.epoch.get_counter(), id.number, shard));
}

// A segment that was rightly removed is in no later manifest.
Task<> LiveDataMonitor::check_removals() {
    while (true) {
        co_await sleep_for(kRemovalCheckInterval);
        for (const ShardId shard : std::exchange(unchecked_shards_, {})) {
            const Duration query_time = context_.get_time();
            const std::optional<std::vector<SegmentKeys>> segments = co_await read_live_segments(shard);
            if (!segments) unchecked_shards_.insert(shard);
            for (const SegmentKeys& keys : segments.value_or(std::vector<SegmentKeys>())) {
                const auto removal = first_removals_.find({keys[0].array_id, shard, keys[0].segment});
                if (removal == first_removals_.end() || removal->second.first >= query_time) continue;
                const auto& [time, description] = removal->second;
                context_.report_violation("live copies",
                                          fmt::format("{} is live, and was removed at {} ms", description, time / 1ms));
            }
        }
    }
}

Task<std::set<std::string>> LiveDataMonitor::list_missing_copies() {
    const std::map<std::string, Buffer>& objects = context_.simulation.get_bucket().objects;
    std::set<std::string> names;
    for (size_t shard = 0; shard < context_.config.array.shard_count; ++shard) {
        const std::optional<std::vector<SegmentKeys>> segments = co_await read_live_segments(shard);
        if (!segments || segments->empty()) continue;
        const std::string prefix = fmt::format("{}{:04x}/", get_roots_prefix(segments->front()[0].array_id), shard);
        if (objects.lower_bound(prefix) == objects.lower_bound(prefix + "z")) names.insert(prefix);
        for (const SegmentKeys& keys : *segments) {
            for (const StripKey& key : keys) {
                if (std::string name = format_object_key(key); !objects.contains(name)) names.insert(std::move(name));
                const std::string name = format_file_name(key);
                if (!array_.drives[key.drive].directory.files.contains(name)) names.insert(name);
            }
        }
    }
    co_return names;
}

Task<bool> LiveDataMonitor::is_reported_healthy() {
    for (SimulatedController& controller : array_.controllers) {
        const auto status = co_await controller.call([](ControllerNode& node) { return node.get_status(); });
        if (status && assess_health(*status->config, *status).health == Health::kHealthy) co_return true;
    }
    co_return false;
}

Task<> LiveDataMonitor::check_status() {
    std::map<std::string, int> healthy_sample_counts;  // By missing copy.
    while (true) {
        co_await sleep_for(kStatusCheckInterval);
        // A segment can be committed after the check that its removal caused.
        for (size_t shard = 0; shard < context_.config.array.shard_count; ++shard) unchecked_shards_.insert(shard);
        const std::set<std::string> names = co_await list_missing_copies();
        std::erase_if(healthy_sample_counts, [&](const auto& entry) { return !names.contains(entry.first); });
        if (names.empty() || !co_await is_reported_healthy()) continue;
        for (const std::string& name : names) {
            if (++healthy_sample_counts[name] <= kMaxHealthySampleCount) continue;
            context_.report_violation("truthful status", fmt::format("the array is healthy without {}", name));
        }
    }
}

}  // namespace vdarray

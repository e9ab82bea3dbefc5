#include "strip_cluster.h"

#include <spdlog/spdlog.h>

#include "support/test_data.h"

namespace vdarray {
namespace {

// Counters are looked up by name alone, so the help text does not matter.
double read_counter(Metrics& metrics, const std::string& name, const Metrics::Labels& labels) {
    for (const prometheus::MetricFamily& family : metrics.get_registry().Collect()) {
        if (family.name == "vdarray_" + name) return metrics.get_counter(name, family.help, labels).Value();
    }
    throw std::invalid_argument("no counter is named " + name);
}

}  // namespace

TestDrive::TestDrive(Simulation& simulation, const Config& config, size_t index, SimulatedDirectory& directory)
    : process_(simulation.add_process(config.drives[index].host, 2)),
      log_device_(simulation.add_device(kMiB).open(process_.get_thread(0).executor)),
      foreground_reader_(directory.open(process_.get_thread(0).executor)),
      local_disk_(directory.open(process_.get_thread(1).executor)),
      options_{config,
               index,
               process_.get_runtime(0),
               *log_device_,
               *foreground_reader_,
               bucket_guard_.protect_runtime(process_.get_runtime(1)),
               *local_disk_},
      service_(make_strip_service(options_, bucket_guard_, process_.get_runtime(1).object_store).value()) {
    const DriveNodeConfig& node = config.drives[index];
    const ChannelOptions channel_options{{node.host, node.log_port}, node.name, config.array.secret};
    log_port_ = make_channel_server(options_.foreground, channel_options, *this).value();
    verdict_client_ = make_channel_client(options_.foreground, channel_options, verdict_sender_);
    service_->set_array_id(StripCluster::kShard.array_id);
}

double TestDrive::get_counter(const std::string& name, const Metrics::Labels& labels) {
    return read_counter(process_.get_metrics(), name, labels);
}

StripCluster::StripCluster(uint64_t seed, size_t segment_width)
    : simulation(seed), directories(segment_width), drives(segment_width) {
    spdlog::set_level(spdlog::level::off);
    config.array.secret = "a secret for tests";
    for (size_t drive = 0; drive < drives.size(); ++drive) {
        DriveNodeConfig& node = config.drives.emplace_back();
        node.name = node.host = fmt::format("drive-{:02}", drive);
        directories[drive] = &simulation.add_directory();
    }
    for (size_t drive = 0; drive < drives.size(); ++drive) start_drive(drive);
    restart_controller();
}

SegmentKeys StripCluster::get_keys(uint64_t number) const {
    return get_segment_keys(kShard.array_id, 0, kShard.shard, get_segment_id(number));
}

Buffer StripCluster::get_payload(uint64_t number, size_t strip_index) {
    return make_random_buffer(kPayloadSize, number * kDriveGroupSize + strip_index);
}

uint64_t StripCluster::find_segment_on(size_t drive, uint64_t first_number) const {
    while (get_keys(first_number)[0].drive != drive) ++first_number;
    return first_number;
}

void StripCluster::start_drive(size_t drive) {
    drives[drive] = std::make_unique<TestDrive>(simulation, config, drive, *directories[drive]);
}

void StripCluster::crash_drive(size_t drive, CrashMode mode) {
    drives[drive]->get_process().crash(mode);
    drives[drive].reset();
}

void StripCluster::restart_controller() {
    if (controller != nullptr) controller->crash();
    live_set_sender.reset();
    bulk_storage.reset();
    worker_storage.reset();
    controller = &simulation.add_process("controller");
    bulk_storage = make_segment_storage(controller->get_runtime(), config, TrafficClass::kBulk);
    worker_storage = make_segment_storage(controller->get_runtime(), config, TrafficClass::kLowLatency);
    ++epoch_.value;
    live_set_sender.emplace(LiveSetSender::Options{get_executor(), *bulk_storage, kShard, 1, epoch_});
    uncommitted_numbers_.clear();
    std::vector<LiveSetChange> changes;
    changes.reserve(manifest_.size());
    for (const auto& [segment, strip_size] : manifest_) changes.push_back({segment, strip_size});
    commit_changes(changes);
    simulation.run_for(500ms);
}

void StripCluster::commit_changes(const std::vector<LiveSetChange>& changes) {
    for (const auto& [segment, strip_size] : changes) {
        manifest_[segment] = strip_size;
        uncommitted_numbers_.erase(segment.get_counter());
    }
    const uint64_t floor = uncommitted_numbers_.empty() ? next_number_ : *uncommitted_numbers_.begin();
    live_set_sender->update_set(changes, get_segment_id(floor));
}

Task<> StripCluster::start_write(uint64_t number) {
    SegmentData data(drives.size(), kPayloadSize);
    for (size_t index = 0; index < drives.size() - kParityStripCount; ++index)
        data.append_bytes(index, get_payload(number, index));
    uncommitted_numbers_.insert(number);
    next_number_ = std::max(next_number_, number + 1);
    co_await bulk_storage->write_segment(kShard, get_segment_id(number), std::move(data));
    commit_changes({{get_segment_id(number), kStripSize}});
}

void StripCluster::write_segments(uint64_t first_number, uint64_t count) {
    for (uint64_t number = first_number; number < first_number + count; ++number) {
        simulation.run_task(get_executor(), start_write(number));
        for (const StripKey& key : get_keys(number)) ASSERT_TRUE(is_valid_strip(get_object(key), key));
    }
}

void StripCluster::delete_segments(uint64_t first_number, uint64_t count) {
    std::vector<SegmentId> segments(count);
    for (uint64_t index = 0; index < count; ++index) segments[index] = get_segment_id(first_number + index);
    simulation.run_task(get_executor(), delete_in_batches(segments), 1h);
}

void StripCluster::delete_orphans() {
    const std::vector<ListedSegment> listed =
        simulation.run_task(get_executor(), bulk_storage->list_segments(kShard, /*needs_all_strips=*/false)).value();
    std::vector<SegmentId> segments;
    for (const ListedSegment& segment : listed) {
        if (manifest_[segment.id] == 0) segments.push_back(segment.id);
    }
    simulation.run_task(get_executor(), delete_in_batches(segments));
}

Task<> StripCluster::delete_in_batches(std::vector<SegmentId> segments) {
    for (const SegmentId& segment : segments) commit_changes({{segment, 0}});
    for (auto first = segments.begin(); first != segments.end();) {
        const auto last = std::ranges::next(first, SegmentStorage::kDeletionBatchSize, segments.end());
        co_await bulk_storage->delete_segments(kShard, std::vector(std::exchange(first, last), last), INT_MAX);
    }
}

Task<Result<Buffer>> StripCluster::start_read(uint64_t number, size_t strip_index, std::vector<ByteRange> ranges,
                                              TrafficClass traffic_class) {
    const Buffer payload = get_payload(number, strip_index);
    Bytes expected;
    for (const ByteRange& range : ranges)
        std::copy_n(payload.data() + range.offset, range.length, std::back_inserter(expected));
    StripRead read{get_segment_id(number), static_cast<uint8_t>(strip_index), std::move(ranges),
                   [expected](ByteSpan bytes) { return std::ranges::equal(bytes, expected); }};
    SegmentStorage& storage = traffic_class == TrafficClass::kBulk ? *bulk_storage : *worker_storage;
    return storage.read_strip(kShard, std::move(read));
}

Status StripCluster::read_block(uint64_t number, size_t strip_index) {
    const Result<Buffer> bytes = simulation.run_task(get_executor(), start_read(number, strip_index));
    const Buffer expected = get_payload(number, strip_index).get_slice(kBlock.offset, kBlock.length);
    EXPECT_TRUE(!bytes.ok() || std::ranges::equal(*bytes, expected));
    return bytes.status();
}

Duration StripCluster::measure_read(uint64_t number, size_t strip_index) {
    const Duration start_time = simulation.get_elapsed_time();
    EXPECT_EQ(read_block(number, strip_index), Status()) << "number=" << number << " strip_index=" << strip_index;
    return simulation.get_elapsed_time() - start_time;
}

void StripCluster::expect_readable(uint64_t first_number, uint64_t count) {
    for (uint64_t number = first_number; number < first_number + count; ++number) {
        for (size_t index = 0; index < drives.size() - kParityStripCount; ++index) measure_read(number, index);
    }
}

void StripCluster::flip_bit(Buffer& strip, uint32_t offset) {
    strip = Buffer::copy_from(strip);
    strip.data()[offset] ^= 4;
}

bool StripCluster::is_in_sync(size_t drive) {
    const LocalDiskStatus status = drives[drive]->get_service().get_status();
    if (!status.is_reconciled || status.refill_remaining_bytes > 0) return false;
    const std::map<std::string, Buffer>& files = directories[drive]->files;
    const std::string prefix = get_drive_prefix(kShard.array_id, drive);
    size_t object_count = 0;
    uint64_t object_bytes = 0;
    for (auto object = bucket.objects.lower_bound(prefix);
         object != bucket.objects.end() && object->first.starts_with(prefix); ++object) {
        const StripKey key = parse_object_key(object->first).value();
        const auto file = files.find(format_file_name(key));
        if (file == files.end() || !is_valid_strip(file->second, key) || !is_valid_strip(object->second, key))
            return false;
        ++object_count;
        object_bytes += object->second.size();
    }
    return files.size() == object_count && status.used_bytes == object_bytes;
}

bool StripCluster::wait_until_in_sync(Duration timeout) {
    const Duration deadline = simulation.get_elapsed_time() + timeout;
    for (; simulation.get_elapsed_time() < deadline; simulation.run_for(100ms)) {
        size_t drive = 0;
        while (drive < drives.size() && (!drives[drive] || is_in_sync(drive))) ++drive;
        if (drive == drives.size()) return true;
    }
    return false;
}

double StripCluster::get_controller_counter(const std::string& name) {
    return read_counter(controller->get_metrics(), name, {});
}

}  // namespace vdarray

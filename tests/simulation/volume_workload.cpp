#include "simulation/volume_workload.h"

#include "controller/data_path/split_read.h"
#include "frontend/nvme/protocol.h"

namespace vdarray {
namespace {

constexpr uint32_t kMaxWriteSize = kMaxRecordPayload + 32 * kKiB;
constexpr double kSwitchProbability = 0.02;
constexpr double kAbandonedRequestProbability = 0.1;

// Centers the hot range on the last boundary at which reads are split, so that writes cross it during large reads.
uint64_t compute_hot_offset(uint64_t active_offset, const WorkloadOptions& options) {
    const uint64_t boundary =
        (active_offset + options.active_size - options.hot_size) / kReadPieceSize * kReadPieceSize;
    const uint64_t lower_size = options.hot_size / 2 / kBlockSize * kBlockSize;
    return boundary < active_offset + lower_size ? 0 : boundary - lower_size - active_offset;
}

}  // namespace

VolumeWorkload::VolumeWorkload(RunContext& context, StallMonitor& stall_monitor, Volume volume)
    : record_(context, stall_monitor, std::move(volume)),
      options_(context.tunables.workload),
      random_(context.random),
      active_offset_(record_.volume.size_bytes - options_.active_size),
      hot_offset_(compute_hot_offset(active_offset_, options_)),
      tasks_(context.client.executor) {}

MultipathHost& VolumeWorkload::add_host(ControllerIndex controller, bool has_client_id) {
    return hosts_.emplace_back(record_, controller, fmt::format("host{}", hosts_.size()), has_client_id);
}

void VolumeWorkload::start() {
    for (size_t index = 0; index < options_.host_count; ++index) {
        MultipathHost& host =
            add_host(index % kControllerCount, random_.generate_bool(options_.generation_probability));
        for (size_t depth = 0; depth < options_.queue_depth; ++depth) tasks_.spawn(run_requests(host));
    }
}

void VolumeWorkload::stop() {
    tasks_.cancel_all();
    for (MultipathHost& host : hosts_) host.disconnect();
}

void VolumeWorkload::start_burst(size_t request_count) {
    burst_request_count_ = request_count;
    burst_started_.notify_all();
}

bool VolumeWorkload::has_progress_since(Duration time) const {
    return record_.last_read_start_time > time && record_.last_write_start_time > time;
}

Task<> VolumeWorkload::run_requests(MultipathHost& host) {
    const Duration max_think_time = 2 * options_.think_time * options_.host_count * options_.queue_depth;
    while (true) {
        if (burst_request_count_ == 0) co_await burst_started_.wait_for(random_.generate_duration(0ns, max_think_time));
        if (burst_request_count_ > 0) --burst_request_count_;
        if (random_.generate_bool(kSwitchProbability)) host.switch_controller();
        if (random_.generate_bool(kAbandonedRequestProbability))
            host.submit_on_abandoned_connection(generate_request());
        std::ignore = co_await host.execute(generate_request());
        expire_deposed_writes();
    }
}

BlockRequest VolumeWorkload::generate_request() {
    BlockRequest request{.operation = BlockOperation::kWrite};
    if (random_.generate_bool(options_.read_probability)) {
        request.operation = BlockOperation::kRead;
    } else if (random_.generate_bool(options_.zero_probability)) {
        request.operation = BlockOperation::kZero;
    }
    const uint32_t unit = random_.generate_bool(0.7) ? kBlockSize : kSectorSize;
    const uint64_t active_size = record_.volume.size_bytes - active_offset_;
    const uint64_t max_read_length =
        options_.uses_nvme ? std::min<uint64_t>(active_size, nvme::kMaxDataSize) : active_size;
    const uint64_t large_length = request.operation == BlockOperation::kRead ? max_read_length : kMaxWriteSize;
    const uint64_t max_length =
        random_.generate_bool(options_.large_probability) ? large_length : random_.choose_from({1, 1, 3}) * kBlockSize;
    const bool is_hot = random_.generate_bool(0.5);
    uint64_t offset = random_.generate_below((is_hot ? options_.hot_size : active_size) / unit) * unit;
    if (is_hot) offset += hot_offset_;
    request.offset = active_offset_ + offset;
    request.length = std::min(random_.generate_between(1, max_length / unit) * unit, active_size - offset);
    return request;
}

Task<Bytes> VolumeWorkload::read_active_range(ControllerIndex controller) {
    MultipathHost& host = add_host(controller, /*has_client_id=*/false);
    Bytes image;
    for (uint64_t offset = active_offset_; offset < record_.volume.size_bytes; offset += kMaxRecordPayload) {
        const uint32_t length = std::min<uint64_t>(kMaxRecordPayload, record_.volume.size_bytes - offset);
        const BlockResult data = co_await host.execute({.offset = offset, .length = length});
        if (data.ok()) image.insert(image.end(), data->begin(), data->end());
    }
    host.disconnect();
    co_return image;
}

void VolumeWorkload::mark_deposed(ControllerIndex controller, Duration isolation_time, bool must_be_silent) {
    for (MultipathHost& host : hosts_) {
        for (RecordedConnection& connection : host.get_connections()) {
            if (connection.get_controller() != controller || connection.get_open_time() > isolation_time) continue;
            connection.mark_fenced("it was deposed");
            if (must_be_silent) connection.forbid_acknowledgments();
            deposed_connections_.push_back(&connection);
        }
    }
    deposition_time_ = record_.context.get_time();
}

void VolumeWorkload::expire_deposed_writes() {
    // The successor has settled the writes of its predecessor by the time that it acknowledges a later one.
    if (record_.last_write_start_time <= deposition_time_) return;
    for (RecordedConnection* connection : std::exchange(deposed_connections_, {})) connection->expire_writes();
}

}  // namespace vdarray

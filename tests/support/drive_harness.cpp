#include "support/drive_harness.h"

#include "common/checksum.h"
#include "support/test_data.h"

namespace vdarray {

Buffer make_test_fragment(ShardId shard, Epoch epoch, Sequence sequence, size_t payload_size) {
    const Buffer payload = make_random_buffer(payload_size, (shard * 1000 + epoch.value) * 1000003 + sequence);
    const RecordHeader header{.epoch = epoch,
                              .sequence = sequence,
                              .length = payload_size,
                              .payload_checksum = compute_crc32c(payload),
                              .shard = shard,
                              .commit_distance = 1};
    Buffer fragment = Buffer::allocate(get_fragment_size(header));
    const std::array<uint8_t*, kDriveGroupSize> destinations{fragment.data()};
    encode_fragments({header, payload}, destinations);
    return fragment;
}

Buffer concatenate_buffers(const std::vector<Buffer>& buffers) {
    Bytes bytes;
    for (const Buffer& buffer : buffers) bytes.insert(bytes.end(), buffer.begin(), buffer.end());
    return Buffer::copy_from(bytes);
}

DriveHarness::DriveHarness(uint64_t ring_size, uint64_t seed)
    : simulation(seed),
      device(simulation.add_device(kLogRingOffset + ring_size)),
      directory_(simulation.add_directory()) {
    config_.array.secret = "secret";
    config_.controllers.resize(kControllerCount);
    config_.drives.resize(kDriveGroupSize);
    for (DriveNodeConfig& drive : config_.drives) drive.name = drive.host = "drive";
}

DriveHarness::~DriveHarness() { crash_drive(); }

bool DriveHarness::start_drive(size_t index, Duration timeout) {
    fatal_error = {};
    process_ = &simulation.add_process("drive", 2);
    disk_ = device.open(process_->get_thread(0).executor);
    for (const size_t thread : {0, 1}) files_[thread] = directory_.open(process_->get_thread(thread).executor);
    DriveOptions options{config_,
                         index,
                         process_->get_runtime(0),
                         *disk_,
                         *files_[0],
                         process_->get_runtime(1),
                         *files_[1],
                         [this](Status error) { fatal_error = std::move(error); }};
    options.memory_bytes = memory_bytes;
    node_ = make_drive_node(options);
    const DriveNodeConfig& drive = config_.drives[index];
    client_ = make_channel_client(simulation.get_runtime(),
                                  {{drive.host, drive.log_port}, drive.name, config_.array.secret}, handler_);
    simulation.run_until([&] { return is_connected() || !fatal_error.ok(); }, timeout);
    return is_connected();
}

void DriveHarness::crash_drive() {
    if (!node_) return;
    process_->crash();
    node_.reset();
    client_.reset();
}

bool DriveHarness::restart_drive() {
    crash_drive();
    return start_drive();
}

ChannelOptions DriveHarness::get_bulk_options() const {
    const DriveNodeConfig& drive = config_.drives.front();
    return {{drive.host, drive.bulk_port}, drive.name, config_.array.secret, TrafficClass::kBulk};
}

double DriveHarness::get_counter(const std::string& name) const {
    return process_->get_metrics().get_counter(name, "").Value();
}

void DriveHarness::commit_root(const Root& root) {
    call(StoreRoot{root});
    get_channel().send(RootCommitted{root.shard, root.epoch, root.revision});
    simulation.run_for(10ms);
}

}  // namespace vdarray

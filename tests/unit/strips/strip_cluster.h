// The simulated drives of one segment without logs, and a controller that writes and reads segments, and sends
// their live set.
#pragma once

#include <gtest/gtest.h>

#include "drive/strip_service.h"
#include "format/strip.h"
#include "segment/live_set_sender.h"
#include "support/simulation.h"

namespace vdarray {

// Stands in for a BucketVerifier.
class VerdictSender final : public ChannelHandler {
    void on_open(Channel& channel) override { channel.send(SetBucketVerdict{true}); }
};

class TestDrive final : private ChannelHandler {
public:
    TestDrive(Simulation& simulation, const Config& config, size_t index, SimulatedDirectory& directory);

    SimulatedProcess& get_process() { return process_; }
    StripService& get_service() { return *service_; }
    double get_counter(const std::string& name, const Metrics::Labels& labels = {});

private:
    void on_message(Channel& channel, const Message& message) override { service_->handle_message(channel, message); }

    SimulatedProcess& process_;
    std::unique_ptr<Disk> log_device_;
    std::unique_ptr<LocalDisk> foreground_reader_;
    std::unique_ptr<LocalDisk> local_disk_;
    BucketGuard bucket_guard_;
    DriveOptions options_;
    std::unique_ptr<StripService> service_;
    std::unique_ptr<ChannelServer> log_port_;
    VerdictSender verdict_sender_;
    std::unique_ptr<ChannelClient> verdict_client_;
};

class StripCluster : public testing::Test {
public:
    static constexpr int kStartupListingCount = 2;  // Once the bucket is verified, and once every live set has arrived.
    static constexpr ShardAddress kShard{0xa11a7, 3};
    static constexpr uint32_t kPayloadSize = 16 * kKiB;
    static constexpr uint32_t kStripSize = kPayloadSize + kStripTrailerSize;
    static constexpr ByteRange kBlock{kBlockSize, kBlockSize};

    explicit StripCluster(uint64_t seed = 1, size_t segment_width = kNarrowSegmentWidth);

    SegmentId get_segment_id(uint64_t number) const {
        return drives.size() == kWideSegmentWidth ? SegmentId::make(Epoch{7}, number, 0, kWideSegmentWidth)
                                                  : SegmentId{Epoch{7}, number};
    }
    SegmentKeys get_keys(uint64_t number) const;
    static Buffer get_payload(uint64_t number, size_t strip_index);
    // Returns the first segment at or after `first_number` whose strip 0 is on `drive`.
    uint64_t find_segment_on(size_t drive, uint64_t first_number = 0) const;

    void start_drive(size_t drive);
    void crash_drive(size_t drive, CrashMode mode = CrashMode::kKill);
    void restart_controller();
    Executor& get_executor() { return controller->get_runtime().executor; }

    // Adds segments to the manifest or removes them.
    void commit_changes(const std::vector<LiveSetChange>& changes);
    // Commits the segment once it is written.
    Task<> start_write(uint64_t number);
    void write_segments(uint64_t first_number, uint64_t count);
    void delete_segments(uint64_t first_number, uint64_t count);
    // Deletes what interrupted and delayed operations left in the bucket, as a shard's owner does.
    void delete_orphans();
    Task<> delete_in_batches(std::vector<SegmentId> segments);
    Task<Result<Buffer>> start_read(uint64_t number, size_t strip_index, std::vector<ByteRange> ranges = {kBlock},
                                    TrafficClass traffic_class = TrafficClass::kLowLatency);
    Status read_block(uint64_t number, size_t strip_index);
    // Expects success.
    Duration measure_read(uint64_t number, size_t strip_index);
    void expect_readable(uint64_t first_number, uint64_t count);

    Buffer& get_file(const StripKey& key) { return directories[key.drive]->files.at(format_file_name(key)); }
    Buffer& get_object(const StripKey& key) { return bucket.objects.at(format_object_key(key)); }
    size_t count_strip_objects() const { return bucket.objects.size(); }
    // Flips a bit inside kBlock.
    static void flip_bit(Buffer& strip, uint32_t offset = kBlock.offset + 9);
    // True if the drive reports that it is filled, and its files are exactly its objects, all of them valid.
    bool is_in_sync(size_t drive);
    bool wait_until_in_sync(Duration timeout = 30s);
    double get_controller_counter(const std::string& name);

    Simulation simulation;
    SimulatedBucket& bucket = simulation.get_bucket();
    Config config;
    std::vector<SimulatedDirectory*> directories;
    std::vector<std::unique_ptr<TestDrive>> drives;
    SimulatedProcess* controller = nullptr;
    std::unique_ptr<SegmentStorage> bulk_storage;
    std::unique_ptr<SegmentStorage> worker_storage;
    std::optional<LiveSetSender> live_set_sender;

private:
    std::map<SegmentId, uint32_t> manifest_;
    std::set<uint64_t> uncommitted_numbers_;
    uint64_t next_number_ = 0;
    Epoch epoch_;
};

}  // namespace vdarray

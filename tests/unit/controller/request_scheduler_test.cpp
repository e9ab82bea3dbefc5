#include <gmock/gmock.h>

#include <ctime>

#include "controller/data_path/shard_router.h"
#include "support/simulation.h"

namespace vdarray {
namespace {

constexpr Duration kBaseLatency = 400us;
constexpr VolumeId kOtherWorkerVolume = 1000;  // In shard 2, which has its own scheduler.
constexpr Duration kTimePerByte = 1ns;
constexpr uint64_t kBytesPerSecond = 1s / kTimePerByte;

// A closed loop of requests.
struct Client {
    Duration compute_p99() {
        std::ranges::sort(latencies);
        return latencies.at(latencies.size() * 99 / 100);
    }
    uint64_t count_bytes() const { return latencies.size() * length; }

    IoOperation operation = IoOperation::kWrite;
    VolumeId volume = 0;
    uint64_t length = kBlockSize;
    size_t queue_depth = 1;
    bool is_log = false;
    uint64_t next_offset = 0;
    std::vector<Duration> latencies;
};

// The owners of all shards share one FIFO queue with a fixed bandwidth. A volume's shard is its parity, except for
// kOtherWorkerVolume.
class RequestSchedulerTest : public testing::Test, ShardRouter::Listener {
protected:
    RequestSchedulerTest() {
        for (ShardRouter& router : routers) router.set_owner(Epoch{1});
    }

    void send_piece(Piece piece) override {
        started_connections.push_back(piece.request.connection);
        if (piece.id.is_mutation && piece.id.shard == stalled_shard) return;
        transfer_end_time =
            std::max(transfer_end_time, executor.get_time()) + kTimePerByte * get_data_size(piece.request);
        if (step_piece_count++ == 0) executor.add_timer(executor.get_time(), [this] { step_piece_count = 0; });
        max_step_piece_count = std::max(max_step_piece_count, step_piece_count);
        const Instant result_time = transfer_end_time + base_latency + step_duration - 1ns;
        executor.add_timer(result_time - result_time.time_since_epoch() % step_duration, [this, id = piece.id] {
            routers.at(id.shard).complete_piece(id, {.backpressure = backpressure});
        });
    }

    void submit_request(IoRequest request, Callback<IoResult> on_complete) {
        request.shard = request.volume == kOtherWorkerVolume ? 2 : request.volume % 2;
        if (request.operation == IoOperation::kWrite) request.data = data.get_slice(0, request.length);
        routers.at(request.shard).submit(request, std::move(on_complete));
    }
    void submit_request(IoRequest request) {
        submit_request(std::move(request), [this](IoResult result) { statuses.push_back(result.status); });
    }
    void submit_next_request(Client& client) {
        const uint64_t offset = client.next_offset;
        client.next_offset += client.is_log ? client.length - kSectorSize : 2 * client.length;
        submit_request({client.operation, 0, client.volume, offset, client.length},
                       [this, &client, start_time = executor.get_time()](const IoResult&) {
                           client.latencies.push_back(executor.get_time() - start_time);
                           submit_next_request(client);
                       });
    }
    // All clients use one connection.
    Client& add_client(Client options) {
        Client& client = clients.emplace_back(std::move(options));
        client.next_offset = clients.size() * 64 * kGiB;
        for (size_t count = 0; count < client.queue_depth; ++count) submit_next_request(client);
        return client;
    }
    void measure_one_second() {
        simulation.run_for(300ms);
        for (Client& client : clients) client.latencies.clear();
        simulation.run_for(1s);
    }
    void set_volume_limit(uint64_t iops, uint64_t bandwidth) {
        Catalog catalog;
        catalog.volumes[0] = {.iops_limit = iops, .bandwidth_limit = bandwidth};
        scheduler.set_volume_limits(catalog);
    }

    Simulation simulation;
    Executor& executor = simulation.get_runtime().executor;
    const std::shared_ptr<DelayController::Reports> delay_reports = std::make_shared<DelayController::Reports>(2);
    RequestScheduler scheduler{executor, {delay_reports, 0}};
    RequestScheduler other_scheduler{executor, {delay_reports, 1}};
    std::array<ShardRouter, 3> routers{ShardRouter(simulation.get_runtime(), 0, scheduler, *this),
                                       ShardRouter(simulation.get_runtime(), 0, scheduler, *this),
                                       ShardRouter(simulation.get_runtime(), 0, other_scheduler, *this)};
    const Buffer data = Buffer::allocate_zeroed(8 * kMiB);
    std::deque<Client> clients;
    Instant transfer_end_time;
    Duration base_latency = kBaseLatency;
    Duration step_duration = 1ns;  // Results arrive at multiples of this.
    size_t step_piece_count = 0;
    size_t max_step_piece_count = 0;
    uint8_t backpressure = 0;
    std::optional<ShardId> stalled_shard;
    std::vector<ConnectionId> started_connections;
    std::vector<IoStatus> statuses;
};

TEST_F(RequestSchedulerTest, BacklogAloneGetsTheWholeBandwidth) {
    const Client& bulk = add_client({.length = kMiB, .queue_depth = 4});
    measure_one_second();
    EXPECT_GT(bulk.count_bytes(), kBytesPerSecond * 0.98);
}

TEST_F(RequestSchedulerTest, LogPassesACheckpointOnItsConnection) {
    const Client& checkpoint = add_client({.length = 16 * kKiB, .queue_depth = 1024});
    Client& log = add_client({.length = 64 * kKiB, .is_log = true});
    measure_one_second();
    EXPECT_LT(log.compute_p99(), kBaseLatency + 300us);
    EXPECT_GT(checkpoint.count_bytes() + log.count_bytes(), kBytesPerSecond * 0.8);
}

TEST_F(RequestSchedulerTest, BulkWritesYieldToCommitsOnAnotherWorker) {
    const Client& bulk = add_client({.volume = kOtherWorkerVolume, .length = kMiB, .queue_depth = 4});
    measure_one_second();
    Client& log = add_client({.length = 16 * kKiB, .is_log = true});
    measure_one_second();
    EXPECT_LT(log.compute_p99(), kBaseLatency + 300us);
    EXPECT_GT(bulk.count_bytes(), kBytesPerSecond * 0.8);
}

TEST_F(RequestSchedulerTest, BackupYieldsToCommitsWithoutPageReads) {
    const Client& backup = add_client({.operation = IoOperation::kRead, .length = kMiB, .queue_depth = 8});
    Client& log = add_client({.length = 16 * kKiB, .is_log = true});
    measure_one_second();
    EXPECT_LT(log.compute_p99(), kBaseLatency + kTimePerByte * 2 * kMinBacklogLimits[0]);
    EXPECT_GT(backup.count_bytes(), kBytesPerSecond * 0.8);
}

TEST_F(RequestSchedulerTest, BacklogRegainsItsRateAfterTheBaseLatencyRises) {
    const Client& bulk = add_client({.length = kMiB, .queue_depth = 4});
    Client& log = add_client({.queue_depth = 4, .is_log = true});
    measure_one_second();
    base_latency = 2 * kBaseLatency;
    simulation.run_for(3s);
    measure_one_second();
    EXPECT_LT(log.compute_p99(), base_latency * 3 / 2);
    EXPECT_GT(bulk.count_bytes(), kBytesPerSecond * 0.8);
}

TEST_F(RequestSchedulerTest, BurstOfASparseFlowPassesTheBacklogs) {
    for (VolumeId volume = 2; volume < 20; ++volume) add_client({.volume = volume, .length = kMiB});
    Client& sparse = add_client({.length = 16 * kKiB});
    measure_one_second();
    for (uint64_t index = 0; index < 64; ++index)
        submit_request({IoOperation::kWrite, 0, sparse.volume, index * kMiB, sparse.length});
    simulation.run_for(5ms);
    EXPECT_EQ(statuses.size(), 64);
}

TEST_F(RequestSchedulerTest, BackupPausesDuringASurgeOfCommitsAndThenResumes) {
    const Client& backup = add_client({.operation = IoOperation::kRead, .length = kMiB, .queue_depth = 8});
    add_client({.volume = 1});
    measure_one_second();
    for (VolumeId volume = 2; volume < 100; ++volume) {
        submit_request({.operation = IoOperation::kWrite, .volume = volume, .length = kBlockSize, .connection = 1});
    }
    started_connections.clear();
    simulation.run_for(1ms);
    EXPECT_LE(started_connections.size(), 2);
    measure_one_second();
    EXPECT_GT(backup.count_bytes(), kBytesPerSecond * 0.9);
}

TEST_F(RequestSchedulerTest, CheckpointYieldsOnASaturatedWorkerOnlyToSparseFlows) {
    TaskScope scope(executor);
    scope.spawn([](Executor& worker) -> Task<> {
        for (;; worker.consume_cpu_time(500us)) co_await sleep_for(550us);
    }(executor));
    const Client& checkpoint = add_client({.length = 16 * kKiB, .queue_depth = 2048});
    measure_one_second();
    const uint64_t unrestricted_bytes = checkpoint.count_bytes();
    EXPECT_GT(unrestricted_bytes, kBytesPerSecond / 4);
    add_client({.volume = 1, .length = 16 * kKiB, .is_log = true});
    measure_one_second();
    EXPECT_LT(checkpoint.count_bytes(), unrestricted_bytes / 4);
    EXPECT_GT(checkpoint.count_bytes(), 100 * checkpoint.length);
}

TEST_F(RequestSchedulerTest, LogThatIsBehindOutrunsManyCheckpoints) {
    for (VolumeId volume = 2; volume < 40; ++volume)
        add_client({.volume = volume, .length = 16 * kKiB, .queue_depth = 8});
    const Client& log = add_client({.length = 16 * kKiB, .queue_depth = 256, .is_log = true});
    measure_one_second();
    EXPECT_GT(log.count_bytes(), kBytesPerSecond / 5);
}

TEST_F(RequestSchedulerTest, BackloggedFlowsShareByBytes) {
    const Client& small = add_client({.volume = 0, .queue_depth = 1024});
    const Client& large = add_client({.volume = 2, .length = kMiB, .queue_depth = 16});
    measure_one_second();
    EXPECT_NEAR(1.0 * small.count_bytes() / large.count_bytes(), 1, 0.1);
}

TEST_F(RequestSchedulerTest, NoFlowStarvesInAnOverload) {
    SeededRandom random(1);
    for (VolumeId volume = 0; volume < 200; ++volume) {
        add_client({.operation = volume % 3 == 0 ? IoOperation::kRead : IoOperation::kWrite,
                    .volume = volume,
                    .length = kBlockSize << random.generate_below(7),
                    .queue_depth = size_t{1} << random.generate_below(6),
                    .is_log = volume % 3 == 1});
    }
    measure_one_second();
    for (const Client& client : clients) {
        EXPECT_GT(client.count_bytes(), kBytesPerSecond / clients.size() / 20) << "volume=" << client.volume;
    }
}

TEST_F(RequestSchedulerTest, StalledWritesDelayNeitherReadsNorAnotherShard) {
    stalled_shard = 0;
    for (VolumeId volume = 0; volume < 100; volume += 2)
        add_client({.volume = volume, .length = kMiB, .queue_depth = 4});
    Client& reader = add_client({.operation = IoOperation::kRead, .volume = 0});
    Client& writer = add_client({.volume = 1, .length = 256 * kKiB});
    measure_one_second();
    for (Client* client : {&reader, &writer}) EXPECT_LT(client->compute_p99(), kBaseLatency + 300us);
}

TEST_F(RequestSchedulerTest, StalledCommitsDoNotPauseABackup) {
    stalled_shard = 0;
    for (VolumeId volume = 0; volume < 100; volume += 2) add_client({.volume = volume});
    const Client& backup = add_client({.operation = IoOperation::kRead, .length = kMiB, .queue_depth = 4});
    measure_one_second();
    EXPECT_GT(backup.count_bytes(), kBytesPerSecond * 0.98);
}

TEST_F(RequestSchedulerTest, BackpressureSlowsTheBacklogAndNotTheLogOfItsVolume) {
    backpressure = UINT8_MAX / 2;
    const Client& checkpoint = add_client({.length = 16 * kKiB, .queue_depth = 64});
    Client& log = add_client({.length = 16 * kKiB, .is_log = true});
    Client& light = add_client({.volume = 2});
    measure_one_second();
    EXPECT_NEAR(compute_limiting_backpressure(checkpoint.count_bytes()), 0.5, 0.01);
    for (Client* client : {&log, &light}) EXPECT_LT(client->compute_p99(), kBaseLatency + 100us);
    backpressure = 0;
    measure_one_second();
    EXPECT_GT(checkpoint.count_bytes(), kBytesPerSecond / 2);
}

TEST_F(RequestSchedulerTest, FlowsOfAVolumeShareItsLimit) {
    set_volume_limit(0, 10'000'000);
    const Client& writer = add_client({.length = 64 * kKiB, .queue_depth = 64});
    Client& reader = add_client({.operation = IoOperation::kRead});
    Client& neighbor = add_client({.volume = 2, .length = 256 * kKiB});
    measure_one_second();
    EXPECT_NEAR(writer.count_bytes() + reader.count_bytes(), 10'000'000, 100'000);
    EXPECT_LT(reader.compute_p99(), 15ms);
    EXPECT_LT(neighbor.compute_p99(), kBaseLatency + 400us);
}

TEST_F(RequestSchedulerTest, IopsLimitCountsRequestsAndNotPieces) {
    set_volume_limit(100, 0);
    const Client& writer = add_client({.length = kMiB, .queue_depth = 4});
    measure_one_second();
    EXPECT_NEAR(writer.latencies.size(), 100, 1);
}

TEST_F(RequestSchedulerTest, CancelledRequestsUseNoAllowance) {
    set_volume_limit(1, 0);
    for (const ConnectionId connection : {1, 1, 1, 2}) submit_request({.connection = connection});
    routers[0].cancel_requests({1});
    EXPECT_THAT(statuses, testing::ElementsAre(IoStatus::kCancelled, IoStatus::kCancelled));
    simulation.run_for(1500ms);
    EXPECT_THAT(started_connections, testing::ElementsAre(1, 2));
}

TEST_F(RequestSchedulerTest, CancellationsAmongManyFlowsShareOneScanAndStartNoPiece) {
    constexpr ConnectionId kConnectionCount = 100;
    set_volume_limit(1, 0);
    for (ConnectionId connection = 1; connection <= kConnectionCount; ++connection)
        submit_request({.connection = connection});
    routers[0].cancel_requests({2});
    routers[0].cancel_requests({3});
    EXPECT_THAT(statuses, testing::IsEmpty());
    set_volume_limit(0, 0);
    simulation.run_for(1s);
    EXPECT_EQ(std::ranges::count(statuses, IoStatus::kCancelled), 2);
    EXPECT_EQ(started_connections.size(), kConnectionCount - 2);
    EXPECT_THAT(started_connections, testing::Each(testing::Not(testing::AnyOf(2, 3))));
}

TEST_F(RequestSchedulerTest, RemovingALimitReleasesTheWaitingRequests) {
    set_volume_limit(1, 0);
    for (const ConnectionId connection : {1, 2}) submit_request({.connection = connection});
    set_volume_limit(0, 0);
    submit_request({.connection = 3});
    simulation.run_for(10ms);
    EXPECT_THAT(started_connections, testing::ElementsAre(1, 2, 3));
}

TEST_F(RequestSchedulerTest, ReadsStartInBoundedStepsAndDoNotDelayWrites) {
    for (VolumeId volume = 0; volume < 100; ++volume) submit_request({.volume = volume, .length = kBlockSize});
    submit_request({.operation = IoOperation::kWrite, .length = kBlockSize, .connection = 1});
    EXPECT_LT(started_connections.size(), 20);
    EXPECT_EQ(started_connections.back(), 1);
    simulation.run_for(kBaseLatency / 2);
    EXPECT_EQ(started_connections.size(), 101);
}

TEST_F(RequestSchedulerTest, SpacedReadsStartWithinTheirSubmission) {
    for (size_t index = 0; index < 10; ++index) {
        submit_request({.offset = index * kMiB, .length = kBlockSize});
        EXPECT_EQ(started_connections.size(), index + 1);
        simulation.run_for(kBaseLatency / 4);
    }
}

TEST_F(RequestSchedulerTest, OpenFlowOutlivesTheRemovalOfIdleFlows) {
    const Client& client = add_client({.volume = 1});
    for (ConnectionId connection = 1; connection <= 5000; ++connection) {
        submit_request({.length = kBlockSize, .connection = connection});
        simulation.run_for(kBaseLatency / 4);
    }
    measure_one_second();
    EXPECT_EQ(statuses.size(), 5000);
    EXPECT_EQ(scheduler.get_flow_count(), 1);
    EXPECT_GT(client.latencies.size(), 2000);
}

// A batch takes 64 blocks per step, and sparse flows need their share of them.
TEST_F(RequestSchedulerTest, BusyWorkerStartsAtMostHalfABatchOfBackloggedWritesPerStep) {
    step_duration = 2ms;
    const Client& client = add_client({.queue_depth = 4096});
    simulation.run_for(500ms);
    max_step_piece_count = 0;
    measure_one_second();
    EXPECT_LE(max_step_piece_count, 32);
    EXPECT_GT(client.latencies.size(), 80000);
}

TEST_F(RequestSchedulerTest, FlowsThatWaitForAnOverlappingMutationAddNoCpuTimePerResult) {
    set_volume_limit(1, 0);
    add_client({.volume = 2});
    const auto measure_cpu_time = [&] {
        const std::clock_t start_time = std::clock();
        simulation.run_for(5s);
        return std::clock() - start_time;
    };
    const std::clock_t initial_cpu_time = measure_cpu_time();
    for (ConnectionId connection = 0; connection < 2000; ++connection)
        submit_request({.operation = IoOperation::kWrite, .length = kBlockSize, .connection = connection});
    EXPECT_LT(measure_cpu_time(), 20 * initial_cpu_time);
    set_volume_limit(0, 0);
    simulation.run_for(1s);
    EXPECT_EQ(statuses.size(), 2000);
}

TEST_F(RequestSchedulerTest, OverlappingMutationsOfDifferentFlowsStartInArrivalOrder) {
    submit_request({.operation = IoOperation::kWrite, .length = 8 * kMiB, .connection = 1});
    submit_request({.operation = IoOperation::kZeroRange, .offset = 7 * kMiB, .length = kGiB, .connection = 2});
    submit_request({.operation = IoOperation::kWrite, .offset = kGiB, .length = kBlockSize, .connection = 3});
    submit_request(
        {.operation = IoOperation::kWrite, .offset = kGiB + 7 * kMiB, .length = kBlockSize, .connection = 4});
    EXPECT_EQ(started_connections.back(), 4);
    simulation.run_for(1s);
    EXPECT_THAT(std::span(started_connections).last(3), testing::ElementsAre(1, 2, 3));
}

TEST_F(RequestSchedulerTest, CancellingAMutationReleasesThoseThatOverlapIt) {
    set_volume_limit(1, 0);
    for (const ConnectionId connection : {1, 2, 3}) {
        submit_request({.operation = IoOperation::kWrite, .length = kBlockSize, .connection = connection});
    }
    simulation.run_for(100ms);
    routers[0].cancel_requests({2});
    simulation.run_for(1s);
    EXPECT_THAT(started_connections, testing::ElementsAre(1, 3));
}

TEST_F(RequestSchedulerTest, RequestsWithoutAVolumeStartInTheRouterOfTheirShard) {
    constexpr size_t kRequestCount = 64;
    for (size_t index = 0; index < kRequestCount; ++index) {
        const ShardId shard = index % 2;
        routers.at(shard).submit({IoOperation::kEnforceCatalog, shard},
                                 [this](IoResult result) { statuses.push_back(result.status); });
    }
    simulation.run_for(1s);
    EXPECT_EQ(statuses.size(), kRequestCount);
}

}  // namespace
}  // namespace vdarray

#include "bench/load_generator.h"

#include <gmock/gmock.h>
#include <lz4.h>

#include "support/simulation.h"

namespace vdarray {
namespace {

using testing::HasSubstr;

// A volume that serves one request at a time.
class SerialVolume final : public BlockClient {
public:
    explicit SerialVolume(Executor& executor) : executor_(executor), scope_(executor) {}

    void submit(BlockRequest request, Callback<BlockResult> on_complete) override {
        max_pending_count = std::max(max_pending_count, ++pending_count_);
        busy_until = std::max(busy_until, executor_.get_time()) + service_time;
        scope_.spawn(serve_request(std::move(request), std::move(on_complete)));
    }
    bool is_connected() const override { return true; }
    void disconnect() override {}

    Duration service_time = 10us;
    Instant busy_until;
    uint64_t max_pending_count = 0;
    bool is_dropping_writes = false;
    Status next_error;
    std::map<uint64_t, Buffer> contents;  // Sectors by offset.
    std::vector<BlockRequest> requests;

private:
    Task<> serve_request(BlockRequest request, Callback<BlockResult> on_complete) {
        co_await sleep_for(busy_until - executor_.get_time());
        --pending_count_;
        on_complete(apply_request(request));
    }
    BlockResult apply_request(const BlockRequest& request) {
        RETURN_IF_ERROR(std::exchange(next_error, {}));
        requests.push_back({request.operation, request.offset, request.length});
        const bool is_read = request.operation == BlockOperation::kRead;
        const Buffer data = request.data.empty() ? Buffer::allocate_zeroed(request.length) : request.data;
        for (uint32_t position = 0; position < request.length; position += kSectorSize) {
            Buffer& sector = contents[request.offset + position];
            if (is_read) std::ranges::copy(sector, data.data() + position);
            if (!is_read && !is_dropping_writes) sector = data.get_slice(position, kSectorSize);
        }
        return is_read ? data : Buffer();
    }

    Executor& executor_;
    uint64_t pending_count_ = 0;
    TaskScope scope_;
};

class LoadGeneratorTest : public testing::Test {
protected:
    void start_generator(bool should_check_history = false) {
        std::vector<LoadVolume> volumes(1);
        volumes[0].name = "data";
        volumes[0].layout = VolumeLayout::create(options.workload, 1, kGiB).value();
        volumes[0].verifier = should_check_history
                                  ? make_history_verifier(options.workload, executor, 1)
                                  : make_version_verifier(options.workload, volumes[0].layout.get_slot_count(), 1);
        volume = new SerialVolume(executor);
        std::vector<VolumeClients> clients(1);
        clients[0].emplace_back(volume);
        generator.emplace(executor, options, std::move(volumes), 0);
        generator->get_dispatcher().attach_clients(std::move(clients), false);
        ASSERT_EQ(simulation.run_task(generator->prefill_slots()), Status());
    }
    Result<PhaseStatistics> run_phase(const LoadPhase& phase) {
        return simulation.run_task(generator->run_phase(phase, executor.get_time()));
    }
    std::string verify_slots() { return std::string(get_message(simulation.run_task(generator->verify_slots()))); }

    Simulation simulation;
    Executor& executor = simulation.get_executor();
    LoadGeneratorOptions options{.workload = {.working_set_size = 256 * kKiB}};
    SerialVolume* volume = nullptr;
    std::optional<LoadGenerator> generator;
};

TEST_F(LoadGeneratorTest, OffersTheRateAndMixAndAcceptsCorrectData) {
    const RequestMix mix{.read_share = 0.7, .zero_share = 0.1, .repeat_share = 0.5};
    for (const bool should_check_history : {false, true}) {
        start_generator(should_check_history);
        const PhaseStatistics statistics = run_phase({.rate = 10000, .duration = 2s, .mix = mix}).value();
        EXPECT_NEAR(statistics.reply_count, 20000, 500);
        EXPECT_NEAR(statistics.read_latency.get_count(), 14000, 500);
        EXPECT_EQ(statistics.unsent_count, 0);
        EXPECT_EQ(verify_slots(), "");
    }
}

TEST_F(LoadGeneratorTest, CountsEveryArrivalDuringAStall) {
    start_generator();
    volume->busy_until = executor.get_time() + 1s;
    const PhaseStatistics statistics = run_phase({.rate = 1000, .duration = 2s}).value();
    EXPECT_NEAR(statistics.write_latency.get_percentile_us(0.75), 500000, 60000);
    EXPECT_NEAR(statistics.longest_stall / 1ms, 1000, 20);
    EXPECT_EQ(statistics.seconds[0].reply_count, 0);
    EXPECT_GT(statistics.seconds[0].latency.get_percentile_us(0.99), 950000);
}

TEST_F(LoadGeneratorTest, BoundsPendingRequestsAndCountsUnsentOnesWhenOverloaded) {
    options.workload.request_size = 256 * kKiB;
    start_generator();
    volume->service_time = 10ms;
    const PhaseStatistics statistics = run_phase({.rate = 10000, .duration = 1s}).value();
    EXPECT_EQ(volume->max_pending_count * options.workload.request_size, RequestDispatcher::kMaxPendingBytes);
    EXPECT_NEAR(statistics.reply_count, 100, 2);
    EXPECT_NEAR(statistics.unsent_count, 9300, 400);
    EXPECT_NEAR(statistics.write_latency.get_count(), 10000, 400);
    EXPECT_GT(statistics.write_latency.get_percentile_us(0.5), 1000000);
}

TEST_F(LoadGeneratorTest, KeepsTheQueueDepthInAClosedLoop) {
    start_generator();
    volume->max_pending_count = 0;
    volume->service_time = 1ms;
    EXPECT_NEAR(run_phase({.queue_depth = 7, .duration = 1s})->reply_count, 1000, 2);
    EXPECT_EQ(volume->max_pending_count, 7);
}

TEST_F(LoadGeneratorTest, DetectsLostWrites) {
    for (const bool should_check_history : {false, true}) {
        start_generator(should_check_history);
        volume->is_dropping_writes = true;
        ASSERT_EQ(run_phase({.rate = 100, .duration = 100ms}).status(), Status());
        EXPECT_THAT(verify_slots(), HasSubstr(should_check_history ? "stale read" : "expected write #"));
    }
}

TEST_F(LoadGeneratorTest, DetectsCorruptAndZeroedBlocks) {
    start_generator();
    volume->contents.rbegin()->second.data()[500] ^= 1;
    EXPECT_THAT(verify_slots(), HasSubstr("corrupt data"));
    start_generator();
    volume->contents.begin()->second = Buffer::allocate_zeroed(kSectorSize);
    EXPECT_THAT(verify_slots(), HasSubstr("read zeros"));
}

TEST_F(LoadGeneratorTest, FailsOnAnIoError) {
    start_generator();
    volume->next_error = absl::UnavailableError("reset");
    EXPECT_THAT(run_phase({.rate = 100, .duration = 1s}).status().ToString(), HasSubstr("volume data: offset"));
}

TEST_F(LoadGeneratorTest, FailsAfterTheTimeout) {
    start_generator();
    volume->service_time = 1h;
    EXPECT_EQ(run_phase({.rate = 100, .duration = 1s}).status().code(), StatusCode::kDeadlineExceeded);
}

class DatabaseLoadTest : public LoadGeneratorTest {
protected:
    void SetUp() override {
        options.workload = {.working_set_size = 4 * kMiB, .is_compressible = true, .is_database = true};
        start_generator();
        volume->service_time = 100us;
        volume->max_pending_count = 0;
        volume->requests.clear();
    }
    void disable_bulk_jobs() {
        phase.database.checkpoints.concurrent_count = phase.database.backups.concurrent_count = 0;
    }

    LoadPhase phase{.rate = 4000, .duration = 500ms, .mix = {.read_share = 0.6}};
};

TEST_F(DatabaseLoadTest, OffersTheSameRateOverSeparateAndSharedConnections) {
    phase.database.checkpoints.concurrent_count = 1;
    phase.database.checkpoints.pause = phase.database.backups.pause = 20ms;
    for (const double shared_rate : {0.0, phase.rate}) {
        phase.shared_rate = shared_rate;
        const PhaseStatistics statistics = run_phase(phase).value();
        EXPECT_NEAR(statistics.write_latency.get_count(), 800, 100);
        EXPECT_NEAR(statistics.read_latency.get_count(), 1200, 120);
        for (const BulkJob job : {BulkJob::kNone, BulkJob::kCheckpoint, BulkJob::kBackup}) {
            EXPECT_TRUE(statistics.streams.contains({DatabaseStream::kSmallCommit, job}));
        }
        EXPECT_EQ(verify_slots(), "");
    }
}

TEST_F(DatabaseLoadTest, CommitsRewriteTheLastBlockOfACircularLog) {
    disable_bulk_jobs();
    phase.mix.read_share = 0;
    phase.database.rewrite_share = 1;
    ASSERT_EQ(run_phase(phase).status(), Status());
    uint64_t log_end = 0;
    for (const BlockRequest& request : volume->requests) {
        const uint64_t last_block = std::max<uint64_t>(log_end, kSectorSize) - kSectorSize;
        ASSERT_EQ(request.offset, last_block + request.length > kMiB ? 0 : last_block);
        log_end = request.offset + request.length;
    }
    EXPECT_GT(log_end, 0);
}

TEST_F(DatabaseLoadTest, DetectsLostCommits) {
    disable_bulk_jobs();
    volume->is_dropping_writes = true;
    ASSERT_EQ(run_phase(phase).status(), Status());
    EXPECT_THAT(verify_slots(), HasSubstr("expected write #"));
}

TEST_F(DatabaseLoadTest, PageReadsDetectLostCheckpointWrites) {
    phase.database.backups.concurrent_count = 0;
    volume->is_dropping_writes = true;
    EXPECT_THAT(run_phase(phase).status().ToString(), HasSubstr("expected write #"));
    EXPECT_GE(volume->max_pending_count, phase.database.checkpoints.queue_depth / 2);
}

TEST(SectorPatternTest, Lz4HalvesCompressibleData) {
    for (const int size : {4096, 65536}) {
        const Buffer data = SectorPattern(1, true).generate_data(0, size, 1);
        std::vector<char> output(size);
        const int compressed_size =
            LZ4_compress_default(reinterpret_cast<const char*>(data.data()), output.data(), size, size);
        EXPECT_NEAR(static_cast<double>(size) / compressed_size, 2, 0.06);
    }
}

TEST(SizeDistributionTest, DrawsAlignedSizesByWeightAndRefusesMalformedText) {
    const SizeDistribution distribution = SizeDistribution::parse("513-1536:3,8KiB").value();
    SeededRandom random(1);
    std::map<uint32_t, double> counts;
    for (int index = 0; index < 8000; ++index) ++counts[distribution.draw_size(random, kSectorSize)];
    const auto match_count = [](uint32_t size, double count) {
        return testing::Pair(size, testing::DoubleNear(count, 150));
    };
    EXPECT_THAT(counts,
                testing::ElementsAre(match_count(1024, 3000), match_count(1536, 3000), match_count(8192, 2000)));
    for (const char* text : {"", "4K,", "100", "2MiB", "8K-4K", "4K:0", "4K:nan", "4K:1:2"}) {
        EXPECT_FALSE(SizeDistribution::parse(text).ok()) << text;
    }
}

TEST(WorkloadTest, SlotsAreDisjointAndSpanTheVolume) {
    for (const uint32_t size : {512, 1536, 4096, 4608, 65536}) {
        const VolumeLayout layout = VolumeLayout::create({.request_size = size}, 0.1, kGiB).value();
        uint64_t end = 0;
        for (uint64_t slot = 0; slot < layout.get_slot_count(); ++slot) {
            ASSERT_GE(layout.get_slot_offset(slot), end);
            end = layout.get_slot_offset(slot) + size;
        }
        EXPECT_LE(end, kGiB);
        EXPECT_GT(end, kGiB * 0.98);
    }
    EXPECT_FALSE(VolumeLayout::create({}, 1, kMiB).ok());
}

TEST(WorkloadTest, ThreadsGetEqualShares) {
    const std::vector<double> shares = compute_zipf_shares(400, 0.8);
    EXPECT_NEAR(shares[0] / shares[31], 16, 1e-9);
    const std::vector<size_t> threads = assign_threads(shares, 4);
    std::vector<double> totals(4);
    for (size_t index = 0; index < shares.size(); ++index) totals[threads[index]] += shares[index];
    EXPECT_THAT(totals, testing::Each(testing::DoubleNear(0.25, 0.001)));
}

TEST(WorkloadTest, PhaseIsDividedByActiveSlots) {
    const std::vector<uint64_t> slot_counts = {30, 0, 10};
    const std::vector<LoadPhase> open_loop = divide_phase({.rate = 1000}, slot_counts).value();
    EXPECT_EQ(open_loop[0].rate, 750);
    EXPECT_EQ(open_loop[1].rate, 0);
    EXPECT_EQ(open_loop[2].rate, 250);
    const std::vector<LoadPhase> closed_loop = divide_phase({.queue_depth = 102}, slot_counts).value();
    EXPECT_EQ(closed_loop[0].queue_depth, 76);
    EXPECT_EQ(closed_loop[2].queue_depth, 26);
    EXPECT_FALSE(divide_phase({.queue_depth = 1}, slot_counts).ok());
}

TEST(LatencyHistogramTest, PercentilesAreUpperBoundsWithinOnePercent) {
    LatencyHistogram histogram;
    for (int value = 1; value <= 100000; ++value) histogram.record(value * 1us);
    for (const double fraction : {0.001, 0.00257, 0.01, 0.5, 0.99, 1.0}) {
        EXPECT_GE(histogram.get_percentile_us(fraction), std::floor(fraction * 100000));
        EXPECT_LE(histogram.get_percentile_us(fraction), fraction * 101000);
    }
}

}  // namespace
}  // namespace vdarray

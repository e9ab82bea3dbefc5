// Builds the block map of one shard at 75% fill, opens a store on it, then overwrites and reads it at random.
// Everything but the block payloads is real. Time in the object store and on drives is simulated.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "payload_free_storage.h"
#include "store/block_map.h"
#include "store/manifest.h"
#include "store/run_writer.h"
#include "support/store_harness.h"

namespace vdarray {
namespace {

constexpr uint64_t kStripSize = 8 * kMiB;
constexpr uint64_t kMapCacheSize = 256 * kMiB;  // The default controller.map_cache_size, over 32 shards.
constexpr uint64_t kVolumeCount = 12;
constexpr uint32_t kBlockChunkSize = kBlockSize + kChunkTrailerSize;
// Greedy collection at 75% fill leaves segments that are between 55% and 95% live.
constexpr double kMinLiveFraction = 0.55;
constexpr double kMaxLiveFraction = 0.95;
constexpr double kStoredFraction = 0.955;      // Of the capacity, in steady state.
constexpr double kPassStoredFraction = 0.975;  // When a pass is due.
constexpr size_t kWritesPerMillisecond = 60;
constexpr size_t kConcurrentReadCount = 64;

// Measures CPU time, which other load on the machine distorts less than elapsed time.
class Stopwatch {
public:
    double get_seconds() const { return static_cast<double>(std::clock() - start_time_) / CLOCKS_PER_SEC; }

private:
    std::clock_t start_time_ = std::clock();
};

long get_peak_resident_kib() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss;
}

class BlockMapBenchmark {
public:
    BlockMapBenchmark(uint64_t entry_count, double map_fraction)
        : map_fraction_(map_fraction), blocks_per_volume_(map_fraction * entry_count / kVolumeCount) {}

    void run_benchmark(double update_fraction, size_t write_rate, size_t read_count) {
        fmt::print("entries: {}\n", get_entry_count());
        const Stopwatch stopwatch;
        const Checkpoint checkpoint = simulation_.run_task(build_base_run(), 24h);
        fmt::print("build: {:.1f} s, {:.2f} bytes per entry\n", stopwatch.get_seconds(),
                   static_cast<double>(storage_.get_written_map_bytes()) / get_entry_count());
        harness_.emplace(simulation_, storage_,
                         StoreSettings{.strip_size = kStripSize,
                                       .write_buffer_size = 256 * kMiB,
                                       .map_cache_size = kMapCacheSize,
                                       .is_encrypted = false},
                         checkpoint);
        harness_->pool_capacity = decode_manifest_state(checkpoint.state)->stored_bytes / kStoredFraction;
        if (update_fraction == 0) return measure_pass(decode_manifest_state(checkpoint.state)->stored_bytes);
        measure_updates(std::max<uint64_t>(update_fraction * get_entry_count(), kMinUpdateCount), write_rate);
        measure_reads(read_count);
        const long peak_kib = get_peak_resident_kib();
        measure_open();
        simulation_.run_task(measure_cached_lookups());
        fmt::print("peak memory, with write buffer and segments in flight: {} MiB\n", peak_kib / kKiB);
    }

private:
    static constexpr uint64_t kMinUpdateCount = 2'000'000;

    uint64_t get_entry_count() const { return blocks_per_volume_ * kVolumeCount; }
    VolumeId generate_volume() { return 1 + random_.generate_below(kVolumeCount); }
    uint64_t generate_offset() { return random_.generate_below(blocks_per_volume_) * kBlockSize; }

    ChunkLocation generate_location(size_t segment_count) {
        for (;;) {
            const uint32_t index = random_.generate_below(segment_count);
            const double live_fraction = std::lerp(kMinLiveFraction, kMaxLiveFraction, 1.0 * index / segment_count);
            if (random_.generate_fraction() * kMaxLiveFraction > live_fraction) continue;
            return {index,
                    static_cast<uint32_t>(random_.generate_below(kStripSize / kBlockChunkSize) * kBlockChunkSize),
                    kBlockSize, static_cast<uint8_t>(random_.generate_below(kNarrowDataStripCount))};
        }
    }

    Task<Checkpoint> build_base_run() {
        const size_t segment_count =
            get_entry_count() / (map_fraction_ * 0.75 * get_segment_block_capacity(kStripSize));
        std::vector<SegmentUsage> segments(segment_count);
        for (size_t number = 0; number < segment_count; ++number) {
            const uint32_t omitted_count = (1 - map_fraction_) * get_segment_block_capacity(kStripSize) *
                                           std::lerp(kMinLiveFraction, kMaxLiveFraction, 1.0 * number / segment_count);
            segments[number] = {
                {.number = number}, kNarrowDataStripCount * kStripSize, omitted_count * kBlockChunkSize, omitted_count};
        }
        const KeyRing no_keys;
        BlockCipher cipher(no_keys, random_);
        const JobContext context{.executor = simulation_.get_executor(),
                                 .reader = {storage_, {.array_id = 1}},
                                 .cipher = cipher,
                                 .allocator = std::make_shared<SegmentAllocator>(Epoch(), 0, kMiB),
                                 .strip_size = kStripSize,
                                 .metrics = StoreMetrics(simulation_.get_runtime().metrics)};
        RunWriter writer(context, context.metrics.map, {kBottomTier, true, std::move(segments)});
        for (uint64_t index = 0; index < get_entry_count(); ++index) {
            const BlockKey key = make_block_key(static_cast<FamilyId>(1 + index / blocks_per_volume_),
                                                index % blocks_per_volume_ * kBlockSize);
            writer.add_entry({{key, key + 1}, generate_location(segment_count)});
            if (index % kMiB == 0) co_await writer.yield_thread();
        }
        std::vector<SegmentUsage> released_segments;
        const RunPointer run = writer.finish_run(released_segments);
        co_await writer.wait_until_written();
        co_return Checkpoint{.state = encode_manifest_state(ManifestState{.stored_bytes = run->usage.stored_bytes,
                                                                          .live_bytes = run->usage.live_bytes,
                                                                          .runs = {run->reference}})};
    }

    void write_random_blocks(size_t count) {
        for (; count > 0; --count) harness_->write(generate_volume(), generate_offset(), storage_.get_block());
    }

    void measure_updates(uint64_t update_count, size_t write_rate) {
        const Stopwatch stopwatch;
        const uint64_t initial_map_bytes = storage_.get_written_map_bytes();
        const auto get_pass_count = [this] { return harness_->get_counter("store_collection_passes_total"); };
        uint64_t write_count = 0;
        const Duration start_time = simulation_.get_elapsed_time();
        Duration stall{};
        Duration longest_stall{};
        // Ends with a pass, so that the writes since the last one do not lower the average.
        for (double pass_count = 0; write_count < update_count || get_pass_count() == pass_count;) {
            pass_count = get_pass_count();
            if (harness_->get_store().get_backpressure() == 0) {
                write_random_blocks(write_rate / 1000);
                write_count += write_rate / 1000;
                stall = {};
            } else {
                longest_stall = std::max(longest_stall, stall += 1ms);
            }
            simulation_.run_for(1ms);
        }
        const double map_bytes = storage_.get_written_map_bytes() - initial_map_bytes;
        const double user_bytes = write_count * kBlockSize;
        const double relocated_bytes = harness_->get_counter("store_segment_bytes_total", {{"cause", "collection"}});
        fmt::print("updates: {} in {:.1f} s, {} passes, relocated bytes {:.2f} of user bytes\n", write_count,
                   stopwatch.get_seconds(), get_pass_count(), relocated_bytes / user_bytes);
        fmt::print("achieved {:.0f} of {} writes per simulated second, longest stall {:.1f} s\n",
                   write_count / ((simulation_.get_elapsed_time() - start_time) / 1.0s), write_rate,
                   longest_stall / 1.0s);
        fmt::print("map writes: {:.1f}% of user bytes, {:.1f}% of flushed and relocated bytes\n",
                   100 * map_bytes / user_bytes, 100 * map_bytes / (user_bytes + relocated_bytes));
    }

    // The shard starts above its garbage allowance. The space that a pass frees per second bounds the write rate.
    void measure_pass(uint64_t initial_bytes) {
        harness_->pool_capacity = initial_bytes / kPassStoredFraction;
        const Stopwatch stopwatch;
        const Duration start_time = simulation_.get_elapsed_time();
        while (harness_->get_counter("store_collection_passes_total") == 0) {
            write_random_blocks(1);
            simulation_.run_for(100ms);
        }
        const double io_seconds = (simulation_.get_elapsed_time() - start_time) / 1.0s;
        const double cpu_seconds = stopwatch.get_seconds();
        harness_->flush_records();
        const double relocated_bytes = harness_->get_counter("store_segment_bytes_total", {{"cause", "collection"}});
        const uint64_t final_bytes =
            decode_manifest_state(harness_->get_durable_state().checkpoint.state)->stored_bytes;
        const double freed_bytes = map_fraction_ * (initial_bytes + relocated_bytes - final_bytes) - relocated_bytes;
        fmt::print(
            "pass: frees {:.1f} GB in {:.0f} s of simulated I/O and {:.0f} s of CPU: {:.0f} writes/s, peak memory {} "
            "MiB\n",
            freed_bytes / 1e9, io_seconds, cpu_seconds, freed_bytes / kBlockSize / (io_seconds + cpu_seconds),
            get_peak_resident_kib() / kKiB);
    }

    Task<> read_random_blocks(size_t count) {
        for (; count > 0; --count) {
            const Result<Buffer> block =
                co_await harness_->get_store().read({BranchId{generate_volume()}}, generate_offset(), kBlockSize);
            ASSERT_INVARIANT(block.ok() && block->data()[0] == storage_.get_block().data()[0], "wrong block");
        }
    }

    double count_map_reads(size_t read_count) {
        const double initial_count = harness_->get_counter("store_map_reads_total");
        std::vector<Task<>> readers;
        while (readers.size() < kConcurrentReadCount)
            readers.push_back(read_random_blocks(read_count / kConcurrentReadCount));
        simulation_.run_task(harness_->get_executor(), await_all(std::move(readers)), 24h);
        return harness_->get_counter("store_map_reads_total") - initial_count;
    }

    // Doubles the capacity so that no pass starts, and adds the upper runs that accumulate between two passes.
    void measure_reads(size_t read_count) {
        harness_->pool_capacity *= 2;
        for (uint64_t count = 0; count < get_entry_count() / 100; count += kWritesPerMillisecond) {
            write_random_blocks(kWritesPerMillisecond);
            simulation_.run_for(1ms);
        }
        harness_->flush_records();
        const double cold_count = count_map_reads(read_count);
        const double warm_count = count_map_reads(read_count);
        const size_t run_count = decode_manifest_state(harness_->get_durable_state().checkpoint.state)->runs.size();
        fmt::print("map reads per look-up in {} runs: {:.2f} while warming, {:.2f} warm\n", run_count,
                   cold_count / read_count, warm_count / read_count);
    }

    void measure_open() {
        harness_->depose_owner();
        const Stopwatch stopwatch;
        const Duration start_time = simulation_.get_elapsed_time();
        simulation_.run_task(harness_->get_executor(), read_random_blocks(1));
        fmt::print("open and first read: {:.1f} ms of CPU and {:.1f} ms of simulated I/O\n",
                   1e3 * stopwatch.get_seconds(), (simulation_.get_elapsed_time() - start_time) / 1.0ms);
    }

    Task<> measure_cached_lookups() {
        constexpr size_t kKeyCount = 2000;
        constexpr size_t kRoundCount = 200;
        const ChunkReader reader{storage_, {.array_id = 1}};
        const Result<ManifestState> state = decode_manifest_state(harness_->get_durable_state().checkpoint.state);
        RunList runs;
        for (const RunReference& reference : state->runs) runs.push_back(*co_await load_run(reader, reference));
        const StoreMetrics metrics(simulation_.get_runtime().metrics);
        BlockMap map(reader, kMapCacheSize, metrics);
        std::vector<BlockKey> keys;
        while (keys.size() < kKeyCount) keys.push_back(make_block_key(FamilyId{generate_volume()}, generate_offset()));
        Stopwatch stopwatch;
        for (size_t round = 0; round <= kRoundCount; ++round) {
            for (const BlockKey key : keys) {
                const VersionFilter filter(get_block_family(key));
                BlockLookup lookup;
                const Status status = co_await map.find_blocks(runs, filter, key, {&lookup, 1});
                ASSERT_INVARIANT(status.ok() && lookup.address, "key={} is absent", key);
            }
            if (round == 0) stopwatch = {};
        }
        fmt::print("cached look-up: {:.0f} ns\n", 1e9 * stopwatch.get_seconds() / (kKeyCount * kRoundCount));
    }

    const double map_fraction_;
    const uint64_t blocks_per_volume_;
    SeededRandom random_{1};
    Simulation simulation_;
    PayloadFreeStorage storage_{simulation_.get_random()};
    std::optional<StoreHarness> harness_;
};

}  // namespace
}  // namespace vdarray

int main(int argc, char** argv) {
    uint64_t entry_count = 9'000'000;
    double update_fraction = 0.03;
    double map_fraction = 1;
    size_t write_rate = 60'000;
    size_t read_count = 2'000'000;
    CLI::App app("Measures the block map of one shard. The map is kept in memory files: 20 bytes per entry.");
    app.add_option("--entries", entry_count, "Blocks in the shard")->check(CLI::Range(1e5, 4e9))->capture_default_str();
    app.add_option("--update-fraction", update_fraction, "Share of the blocks to overwrite; 0 times one pass instead")
        ->capture_default_str();
    app.add_option("--rate", write_rate, "Writes per simulated second")
        ->check(CLI::Range(1e3, 1e6))
        ->capture_default_str();
    app.add_option("--reads", read_count, "Look-ups to warm the cache, and again to measure")->capture_default_str();
    app.add_option("--map-fraction", map_fraction,
                   "Below 1, builds only this share of the entries but all segments, and times that part of a pass")
        ->check(CLI::Range(0.01, 1.0));
    CLI11_PARSE(app, argc, argv);
    vdarray::BlockMapBenchmark(entry_count, map_fraction)
        .run_benchmark(map_fraction < 1 ? 0 : update_fraction, write_rate, read_count);
}

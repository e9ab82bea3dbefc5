// Overwrites the shards of an array at random, in simulated time, and reports what collection costs.
#include <CLI/CLI.hpp>
#include <numeric>

#include "payload_free_storage.h"
#include "support/store_harness.h"

namespace vdarray {
namespace {

// The reference configuration.
constexpr size_t kShardCount = 32;
constexpr size_t kVolumeCount = 400;
constexpr double kVolumeSizeExponent = -0.8;
constexpr uint64_t kStripSize = 1 * kMiB;
constexpr uint64_t kCapacity = 3 * kGiB * kNarrowDataStripCount;
constexpr Duration kTick = 1ms;
constexpr size_t kTicksPerHeartbeat = 100;

struct Options {
    double fill = 0.53;
    double hot_traffic_fraction = 0.5;  // Goes to the first 1 - hot_traffic_fraction of each shard.
    uint64_t rate = 250'000;
    double overwrite_count = 4;
    size_t size_divisor = 1;
    size_t segment_width = kWideSegmentWidth;
    bool is_bucket_slow = false;
};

class WriteAmplificationBenchmark {
public:
    explicit WriteAmplificationBenchmark(const Options& options) : options_(options) {
        storage_.size_scale = options.size_divisor;
        storage_.is_bucket_slow = options.is_bucket_slow;
        std::array<double, kShardCount> weights{};
        for (size_t index = 0; index < kVolumeCount; ++index) {
            weights[index % kShardCount] += std::pow(index + 1, kVolumeSizeExponent);
        }
        for (ShardId index = 0; index < kShardCount; ++index) {
            const double share = weights[index] / std::reduce(weights.begin(), weights.end());
            const StoreSettings settings{.strip_size = kStripSize / options.size_divisor,
                                         .write_buffer_size = 128 * kMiB / options.size_divisor,
                                         .map_cache_size = 128 * kMiB,
                                         .shard = index,
                                         .is_encrypted = false};
            shards_.push_back({std::make_unique<StoreHarness>(simulation_, storage_, settings), share,
                               static_cast<uint64_t>(share * options.fill * capacity_ / kBlockSize)});
        }
    }

    void run_benchmark() {
        const uint64_t block_count = options_.fill * capacity_ / kBlockSize;
        run_load((1 + options_.overwrite_count) * block_count);
        const Totals before = get_totals();
        const Samples samples = run_load(options_.overwrite_count * block_count);
        const Totals after = get_totals();
        const uint64_t capacity = exchange_pool_space().capacity_bytes;
        const auto get_increase = [&](double Totals::* member) { return after.*member - before.*member; };
        const double user_bytes = get_increase(&Totals::user_bytes);
        const double stored_bytes = get_increase(&Totals::flush_bytes) + get_increase(&Totals::collection_bytes) +
                                    get_increase(&Totals::map_bytes);
        fmt::print("write amplification {:.2f} (flush {:.2f}, collection {:.2f}, map {:.3f}), {:.0f} PUTs per GB, ",
                   stored_bytes / user_bytes, get_increase(&Totals::flush_bytes) / user_bytes,
                   get_increase(&Totals::collection_bytes) / user_bytes, get_increase(&Totals::map_bytes) / user_bytes,
                   options_.segment_width * get_increase(&Totals::segment_count) * 1e9 / user_bytes);
        fmt::print("drive groups differ by at most {:.1f} points, ", 100 * samples.peak_fill_spread);
        fmt::print("disk use mean {:.1f}% peak {:.1f}%, unflushed peak {} MiB, backpressure in {:.2f}% of the time\n",
                   100 * samples.stored_sum / samples.tick_count / capacity, 100.0 * samples.peak_stored / capacity,
                   options_.size_divisor * samples.peak_unflushed / kMiB,
                   100.0 * samples.backpressure_count / samples.tick_count / kShardCount);
    }

private:
    struct Shard {
        std::unique_ptr<StoreHarness> harness;
        double share = 0;
        uint64_t block_count = 0;
        uint64_t write_count = 0;
        double due_write_count = 0;
    };
    struct Totals {
        double user_bytes = 0;
        double flush_bytes = 0;
        double collection_bytes = 0;
        double map_bytes = 0;
        double segment_count = 0;
    };
    struct Samples {
        uint64_t tick_count = 0;
        uint64_t backpressure_count = 0;
        double stored_sum = 0;
        uint64_t peak_stored = 0;
        uint64_t peak_unflushed = 0;
        double peak_fill_spread = 0;
    };

    Totals get_totals() {
        Totals totals;
        for (const Shard& shard : shards_) {
            totals.user_bytes += shard.harness->get_counter("store_user_bytes_total");
            for (const auto& [cause, bytes] :
                 {std::pair("flush", &totals.flush_bytes), std::pair("collection", &totals.collection_bytes),
                  std::pair("map", &totals.map_bytes)}) {
                *bytes += shard.harness->get_counter("store_segment_bytes_total", {{"cause", cause}});
                totals.segment_count += shard.harness->get_counter("store_segments_total", {{"cause", cause}});
            }
        }
        return totals;
    }

    // Writes every block once, then follows the skew.
    uint64_t generate_block_index(Shard& shard) {
        if (shard.write_count < shard.block_count) return shard.write_count;
        const uint64_t hot_count = (1 - options_.hot_traffic_fraction) * shard.block_count;
        if (random_.generate_fraction() < options_.hot_traffic_fraction) return random_.generate_below(hot_count);
        return hot_count + random_.generate_below(shard.block_count - hot_count);
    }

    PoolSpace exchange_pool_space() {
        SpaceUsage usage;
        std::vector<double> fills;
        for (const Shard& shard : shards_) {
            const StoreStatus status = shard.harness->get_store().get_status();
            fills.push_back(status.write_buffer_fill);
            usage.add_usage(status.usage);
        }
        PoolSpace space = PoolSpace::make({{capacity_ / 2}, {capacity_ / 2}}, usage, options_.segment_width);
        space.write_buffer_scale = compute_write_buffer_scale(fills);
        for (const Shard& shard : shards_) shard.harness->pool_space = space;
        return space;
    }

    Samples run_load(uint64_t total_write_count) {
        Samples samples;
        for (uint64_t write_count = 0; write_count < total_write_count; simulation_.run_for(kTick)) {
            if (samples.tick_count++ % kTicksPerHeartbeat == 0) {
                const PoolSpace pool = exchange_pool_space();
                samples.peak_unflushed = std::max(samples.peak_unflushed, pool.usage.unflushed_bytes);
                samples.peak_fill_spread = std::max(samples.peak_fill_spread, get_fill_spread(pool));
            }
            samples.stored_sum += storage_.get_stored_bytes();
            samples.peak_stored = std::max(samples.peak_stored, storage_.get_stored_bytes());
            for (Shard& shard : shards_) {
                const double backpressure = shard.harness->get_store().get_backpressure();
                samples.backpressure_count += backpressure > 0;
                shard.due_write_count +=
                    (1 - backpressure) * shard.share * options_.rate / options_.size_divisor * (kTick / 1.0s);
                for (; shard.write_count < shard.due_write_count; ++shard.write_count, ++write_count) {
                    shard.harness->write(1, generate_block_index(shard) * kBlockSize, storage_.get_block());
                }
            }
        }
        return samples;
    }

    const Options options_;
    const uint64_t capacity_ = kCapacity / options_.size_divisor;
    SeededRandom random_{1};
    Simulation simulation_;
    PayloadFreeStorage storage_{simulation_.get_random()};
    std::vector<Shard> shards_;
};

}  // namespace
}  // namespace vdarray

int main(int argc, char** argv) {
    vdarray::Options options;
    CLI::App app("Measures write amplification in the reference configuration.");
    app.option_defaults()->always_capture_default();
    app.add_option("--fill", options.fill, "Live data as a share of the capacity at segment width 7")
        ->check(CLI::Range(0.05, 0.84));
    app.add_option("--segment-width", options.segment_width, "store.segment_width")->check(CLI::IsMember({7, 14}));
    app.add_option("--hot-traffic", options.hot_traffic_fraction,
                   "0.5 is uniform; 0.9 sends 90% of the writes to 10% of the blocks")
        ->check(CLI::Range(0.5, 0.99));
    app.add_option("--rate", options.rate, "Writes per simulated second")->check(CLI::PositiveNumber);
    app.add_option("--overwrites", options.overwrite_count,
                   "Multiples of the live data to write as warm-up, and again to measure")
        ->check(CLI::PositiveNumber);
    app.add_option("--size-divisor", options.size_divisor, "Divides all sizes and the rate, for a shorter run")
        ->check(CLI::Range(1, 16));
    app.add_flag("--slow-bucket", options.is_bucket_slow, "Requests take 200 ms, and 1% of them stall");
    CLI11_PARSE(app, argc, argv);
    vdarray::WriteAmplificationBenchmark(options).run_benchmark();
}

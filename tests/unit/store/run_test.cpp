// Writes runs whose stacks meet and exceed the limits of pages and partitions, and reads them back.
#include <gtest/gtest.h>

#include "store/block_map.h"
#include "store/run_merger.h"
#include "store/run_writer.h"
#include "support/store_harness.h"

namespace vdarray {
namespace {

constexpr FamilyId kFamily{1};

// The versions of one key, and the offsets of their chunks. Offset 0 stands for a tombstone.
using VersionOffsets = std::vector<std::pair<BlockVersion, uint32_t>>;

VersionOffsets list_versions(const EntryList& entries, BlockKey key) {
    VersionOffsets versions;
    std::ranges::transform(clip_entries(entries, {key, key + 1}), std::back_inserter(versions),
                           [](const MapEntry& entry) { return std::pair(entry.version, entry.location.offset); });
    return versions;
}

class RunTest : public testing::TestWithParam<uint64_t> {
protected:
    void generate_entries() {
        const double tombstone_probability = random.choose_from({0.0, 0.02, 0.6});
        const double tall_probability = random.choose_from({0.001, 0.05});
        for (KeyRange keys{.end = make_block_key(kFamily, 0)}; entries.size() < 30'000;) {
            const bool is_range = random.generate_bool(tombstone_probability);
            keys.begin = keys.end + random.generate_below(2);
            keys.end = keys.begin + (is_range ? random.generate_between(1, 3) : 1);
            const uint64_t count = random.generate_bool(tall_probability)
                                       ? random.choose_from({100, 200, 255, 256, 257, 512, 700, 9000})
                                       : random.choose_from({1, 1, 1, 2, 5});
            const BlockVersion lowest_version = random.generate_below(2);
            for (BlockVersion version = lowest_version + count; version-- > lowest_version;) {
                const ChunkLocation location{.offset = static_cast<uint32_t>(1 + entries.size()), .length = 1};
                const bool is_tombstone = is_range || random.generate_bool(tombstone_probability);
                entries.push_back({keys, is_tombstone ? ChunkLocation() : location, version});
            }
        }
    }

    Task<> write_run() {
        RunWriter writer(context, context.metrics.map,
                         {.is_base = random.generate_bool(0.5), .inherited_segments = {{.stored_bytes = kMiB}}});
        for (const MapEntry& entry : entries) writer.add_entry(entry);
        std::vector<SegmentUsage> released_segments;
        const RunPointer run = writer.finish_run(released_segments);
        co_await writer.wait_until_written();
        runs = {(co_await load_run(context.reader, run->reference)).value()};
    }

    Task<EntryList> merge_run() {
        EntryList merged;
        for (RunMerger merger(context.reader, runs); !merger.is_finished();) {
            std::ranges::copy((co_await merger.read_next_entries()).value(), std::back_inserter(merged));
        }
        co_return merged;
    }

    Task<> check_keys() {
        const EntryList merged = co_await merge_run();
        BlockMap map(context.reader, /*cache_size=*/32 * kKiB, context.metrics);
        for (BlockKey key = make_block_key(kFamily, 0); key <= entries.back().keys.end && !HasFailure(); ++key) {
            const VersionOffsets expected = list_versions(entries, key);
            EXPECT_EQ(list_versions(merged, key), expected) << "key " << key;
            const MapScan scan = (co_await map.scan_entries(runs, {key, key + 1})).value();
            EXPECT_EQ(list_versions(scan.entries, key), expected) << "key " << key;

            const Generation limit = random.generate_between(1, expected.size() + 1);
            const auto seen = std::ranges::find_if(expected, [limit](auto& version) { return version.first < limit; });
            BlockLookup lookup{.is_pending = true};
            const Status status = co_await map.find_blocks(runs, VersionFilter(kFamily, limit), key, {&lookup, 1});
            EXPECT_TRUE(status.ok()) << status;
            const std::optional<ChunkAddress>& address = lookup.address;
            EXPECT_EQ(address ? address->offset : 0, seen == expected.end() ? 0 : seen->second) << "key " << key;
        }
    }

    Simulation simulation{GetParam()};
    SimulationRandom& random = simulation.get_random();
    FakeSegmentStorage storage{random};
    const KeyRing no_keys{};
    BlockCipher cipher{no_keys, random};
    const JobContext context{.executor = simulation.get_executor(),
                             .reader = {storage, {.array_id = 1}},
                             .cipher = cipher,
                             .allocator = std::make_shared<SegmentAllocator>(Epoch::make(1, 0, 0), 0, kMiB),
                             .strip_size = 16 * kKiB,
                             .metrics = StoreMetrics(simulation.get_runtime().metrics)};
    EntryList entries;
    RunList runs;
};

TEST_P(RunTest, MergeScanAndLookUpReturnEveryVersion) {
    generate_entries();
    simulation.run_task(write_run());
    simulation.run_task(check_keys(), 1h);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RunTest, testing::Range<uint64_t>(1, 17));

}  // namespace
}  // namespace vdarray

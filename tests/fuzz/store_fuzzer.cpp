// A store on arbitrary segments. The first chunk is the manifest. Each further one is a selector and a data strip.
#include "fuzz/fuzz_target.h"
#include "support/store_harness.h"

namespace vdarray {
namespace {

constexpr VolumeId kVolume = 1;
constexpr uint64_t kBlockCount = 16;
const StoreSettings kSettings{.strip_size = 16 * kKiB};
constexpr Epoch kWriterEpoch = Epoch::make(1, 0, 0);

// Fails a read beyond the end of a strip, as the drives do. The fake takes that for a bug of its caller.
class BoundedStorage final : public SegmentStorage {
public:
    explicit BoundedStorage(SimulationRandom& random) : fake(random) {}

    Task<Result<Buffer>> read_strip(ShardAddress shard, StripRead read) override {
        const auto segment = fake.segments.find(read.segment);
        const size_t size = segment == fake.segments.end() ? 0 : segment->second.at(read.strip_index).size();
        for (const ByteRange& range : read.ranges) {
            if (uint64_t{range.offset} + range.length > size) co_return absl::DataLossError("beyond the strip");
        }
        co_return co_await fake.read_strip(shard, std::move(read));
    }
    Task<> write_segment(ShardAddress shard, SegmentId segment, SegmentData data) override {
        return fake.write_segment(shard, segment, std::move(data));
    }
    Task<std::vector<SegmentId>> delete_segments(ShardAddress shard, std::vector<SegmentId> ids,
                                                 int max_attempt_count) override {
        return fake.delete_segments(shard, std::move(ids), max_attempt_count);
    }
    std::span<const std::unique_ptr<DriveLink>> get_write_links() override { return {}; }
    Task<Result<std::vector<ListedSegment>>> list_segments(ShardAddress shard, bool needs_all_strips) override {
        return fake.list_segments(shard, needs_all_strips);
    }

    FakeSegmentStorage fake;
};

void write_compressible_blocks(StoreHarness& harness, uint64_t first_index, uint64_t step) {
    for (uint64_t index = first_index; index < kBlockCount; index += step) {
        const Buffer block = Buffer::allocate(kBlockSize);
        std::ranges::fill(block, index + 1);
        harness.write(kVolume, index * kBlockSize, block);
    }
}

}  // namespace

std::vector<FuzzInput> make_seed_inputs() {
    Simulation simulation;
    FakeSegmentStorage storage(simulation.get_random());
    StoreHarness harness(simulation, storage, kSettings);
    std::vector<FuzzInput> inputs;
    for (uint64_t round = 0; round < 3; ++round) {
        write_compressible_blocks(harness, round, 2);
        harness.apply_record(Operation::kZeroRange, kVolume, 4 * round * kBlockSize, 2 * kBlockSize);
        harness.flush_records();
        FuzzInput& chunks = inputs.emplace_back(FuzzInput{harness.get_durable_state().checkpoint.state});
        for (const auto& [id, strips] : storage.segments) {
            for (size_t index = 0; index < kNarrowDataStripCount; ++index) {
                chunks.push_back(make_chunk(id.number * kNarrowDataStripCount + index, strips[index]));
            }
        }
    }
    return inputs;
}

void run_fuzz_input(const FuzzInput& chunks) {
    if (chunks.empty()) return;
    Simulation simulation;
    BoundedStorage storage(simulation.get_random());
    for (const Bytes& chunk : std::span(chunks).subspan(1)) {
        storage.fake.segments.try_emplace({kWriterEpoch, chunk[0] / kNarrowDataStripCount}, kNarrowDataStripCount)
            .first->second[chunk[0] % kNarrowDataStripCount]
            .assign(chunk.begin() + 1, chunk.end());
    }
    StoreHarness harness(simulation, storage, kSettings, {.segment_floor = {kWriterEpoch, 256}, .state = chunks[0]});
    harness.crash_owners();
    Store& store = harness.get_store();
    simulation.try_run_task(harness.get_executor(), store.read({BranchId{kVolume}}, 0, kBlockCount * kBlockSize), 2s);
    simulation.try_run_task(harness.get_executor(), store.get_allocation({BranchId{kVolume}}, 0, kGiB), 2s);

    // More runs and little space start merging and collection. A partial block is merged with the stored one.
    harness.pool_capacity = 64 * kKiB;
    for (uint64_t round = 0; round < 6; ++round) {
        harness.write(kVolume, round * kBlockSize, Buffer::allocate_zeroed(kSectorSize));
        store.request_flush();
        simulation.run_for(300ms);
    }
    simulation.try_run_task(harness.get_executor(), store.read({BranchId{kVolume}}, 0, kBlockCount * kBlockSize), 2s);
}

}  // namespace vdarray

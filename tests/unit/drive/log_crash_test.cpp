// Random appends, roots and fences on a small ring, with crashes that tear the writes in flight.
#include "log_fixture.h"

// RapidCheck's adapter needs GoogleTest first.
#include <rapidcheck/gtest.h>

namespace vdarray {
namespace {

enum class Step { kAppend, kFlush, kFence, kWait, kCrash, kCrashDuringRecovery, kFlipBitAndCrash };

class CrashScenario {
public:
    explicit CrashScenario(uint64_t seed) : random_(seed), harness_(256 * kKiB, seed) {
        harness_.device.latency = {.minimum = 20us, .maximum = 1ms};
        RC_ASSERT(harness_.start_drive());
        log_id_ = harness_.send_heartbeat().member.log_id;
    }

    void run_step(Step step) {
        const ShardId shard = random_.generate_below(shards_.size());
        switch (step) {
            case Step::kAppend:
                return scope_.spawn(append_records(shard));
            case Step::kFlush:
                return scope_.spawn(flush_records(shard));
            case Step::kFence:
                return scope_.spawn(raise_promise(shard));
            case Step::kWait:
                return harness_.simulation.run_for(random_.generate_below(600) * 1us);
            default:
                return crash_and_verify(step);
        }
    }

private:
    // What the drive has confirmed, except for the first two members.
    struct ShardModel {
        Sequence next_sequence = 1;
        Epoch next_epoch{1};
        Epoch promised_epoch;
        uint64_t root_revision = 0;
        std::set<Sequence> unflushed_sequences;
    };
    // Above every promise, so that no append is rejected.
    static constexpr Epoch kRecordEpoch{1 << 20};

    static Buffer make_fragment(ShardId shard, Sequence sequence) {
        constexpr std::array<size_t, 5> kSizes{0, kSectorSize, kBlockSize, kBlockSize, 32 * kKiB};
        return make_test_fragment(shard, kRecordEpoch, sequence, kSizes[sequence % kSizes.size()]);
    }

    // Starts at a recent sequence, so that some fragments are duplicates.
    Task<> append_records(ShardId shard) {
        ShardModel& model = shards_[shard];
        const Sequence first = model.next_sequence - random_.generate_below(std::min<Sequence>(model.next_sequence, 3));
        const Sequence end = first + 1 + random_.generate_below(6);
        model.next_sequence = std::max(model.next_sequence, end);
        std::vector<Buffer> fragments;
        for (Sequence sequence = first; sequence < end; ++sequence) fragments.push_back(make_fragment(shard, sequence));
        const auto response = co_await harness_.get_channel().call(Append{}, concatenate_buffers(fragments));
        if (!response.ok() || response->body.is_log_full) co_return;
        for (Sequence sequence = first; sequence < end; ++sequence) model.unflushed_sequences.insert(sequence);
    }

    // RootCommitted follows at once, so the drive must delay the trim until the root is durable.
    Task<> flush_records(ShardId shard) {
        ShardModel& model = shards_[shard];
        const Root root =
            make_root(shard, model.next_epoch, ++revision_, std::max<Sequence>(model.next_sequence, 4) - 4);
        auto call = harness_.get_channel().call(StoreRoot{root});
        harness_.get_channel().send(RootCommitted{shard, root.epoch, root.revision});
        if ((co_await std::move(call)).ok()) model.root_revision = std::max(model.root_revision, root.revision);
    }

    Task<> raise_promise(ShardId shard) {
        ShardModel& model = shards_[shard];
        const Epoch epoch{++model.next_epoch.value};
        const auto response = co_await harness_.get_channel().call(Fence{{shard, epoch}});
        if (!response.ok()) co_return;
        model.promised_epoch = std::max(model.promised_epoch, epoch);
        for (const Sequence sequence : get_sequences(response->body, kRecordEpoch))
            model.unflushed_sequences.insert(sequence);
    }

    void crash_and_verify(Step step) {
        // Two seconds let the drive record its durable position, before which damage passes for an unfinished write.
        if (step == Step::kFlipBitAndCrash) harness_.simulation.run_for(2s);
        harness_.crash_drive();
        scope_.cancel_all();
        if (step == Step::kFlipBitAndCrash) harness_.device.flip_random_bit();
        if (step == Step::kCrashDuringRecovery) {
            harness_.start_drive(0, random_.generate_below(15000) * 1us);
            harness_.crash_drive();
        }
        RC_ASSERT(harness_.start_drive());
        if (const uint64_t log_id = harness_.send_heartbeat().member.log_id; std::exchange(log_id_, log_id) != log_id) {
            RC_ASSERT(step == Step::kFlipBitAndCrash);
            for (ShardModel& model : shards_) model.unflushed_sequences.clear();
        }
        for (size_t shard = 0; shard < shards_.size(); ++shard) verify_shard(shard);
    }

    void verify_shard(ShardId shard) {
        ShardModel& model = shards_[shard];
        const QueryShard::Reply stored = harness_.call(QueryShard{shard}).body;
        RC_ASSERT(stored.promise.epoch.value >= model.promised_epoch.value);
        const Root root = stored.root.value_or(Root{});
        RC_ASSERT(root.revision >= model.root_revision);
        std::erase_if(model.unflushed_sequences,
                      [&](Sequence value) { return value <= root.checkpoint.flushed_sequence; });

        const auto held = get_sequences(harness_.call(Fence{stored.promise}).body, kRecordEpoch);
        RC_ASSERT(std::ranges::includes(held, model.unflushed_sequences));
        std::vector<Buffer> expected;
        for (const Sequence sequence : held) {
            RC_ASSERT(sequence < model.next_sequence);
            expected.push_back(make_fragment(shard, sequence));
        }
        const ReadFragments request{{shard, kRecordEpoch}, make_record_set(kRecordEpoch, 1, model.next_sequence)};
        RC_ASSERT(std::ranges::equal(harness_.call(request).attachment, concatenate_buffers(expected)));
    }

    SeededRandom random_;
    DriveHarness harness_;
    std::array<ShardModel, 3> shards_;
    uint64_t log_id_ = 0;
    uint64_t revision_ = 0;
    TaskScope scope_{harness_.simulation.get_executor()};
};

RC_GTEST_PROP(LogCrashTest, KeepsEverythingThatItConfirmed, (uint64_t seed)) {
    const auto step_generator = rc::gen::weightedElement<Step>({{160, Step::kAppend},
                                                                {60, Step::kFlush},
                                                                {10, Step::kFence},
                                                                {160, Step::kWait},
                                                                {10, Step::kCrash},
                                                                {5, Step::kCrashDuringRecovery},
                                                                {1, Step::kFlipBitAndCrash}});
    const auto steps = *rc::gen::scale(20, rc::gen::container<std::vector<Step>>(step_generator));
    CrashScenario scenario(seed);
    for (const Step step : steps) scenario.run_step(step);
    scenario.run_step(Step::kCrash);
}

}  // namespace
}  // namespace vdarray

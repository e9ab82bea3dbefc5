#include "drive/shard_index.h"

#include "log_fixture.h"

namespace vdarray {
namespace {

using testing::IsEmpty;

Root make_local_root(Epoch epoch, uint64_t revision, Sequence durable_sequence, Sequence local_sequence) {
    Root root = make_root(0, epoch, revision, durable_sequence);
    root.ranges = {{kFirstEpoch, 1}};
    if (local_sequence > 0) root.local_checkpoint = {.flushed_sequence = local_sequence};
    return root;
}

TEST(ShardIndex, KeepsOnlyOneBitForEachRecordOfTheLocalCheckpoint) {
    constexpr Sequence kRecordCount = 20'000;
    Simulation simulation;
    Executor& executor = simulation.add_process("drive", 1).get_runtime().executor;
    ShardIndex index(/*device_size=*/256 * kMiB);
    for (Sequence sequence = 1; sequence <= kRecordCount; ++sequence) {
        if (sequence % 7 != 0)
            index.insert_fragment({{.epoch = kFirstEpoch, .sequence = sequence}, {sequence * kBlockSize}});
    }
    for (const Sequence durable_sequence : {0, 5000, 18'999, 19'000}) {
        const Root root = make_local_root(kFirstEpoch, 1, durable_sequence, 19'000);
        simulation.run_task(executor, index.trim_records(root));
        std::vector<Sequence> expected_sequences;
        for (Sequence sequence = durable_sequence + 1; sequence <= kRecordCount; ++sequence) {
            if (sequence % 7 == 0) continue;
            expected_sequences.push_back(sequence);
            ASSERT_EQ(index.find_fragment(kFirstEpoch, sequence) != nullptr, sequence > 19'000) << sequence;
        }
        EXPECT_EQ(get_sequences({.held = index.get_held_records()}, kFirstEpoch), expected_sequences);
        EXPECT_LE(index.get_oldest_position(), expected_sequences.front() * kBlockSize);
        EXPECT_GE(index.get_oldest_position() + kMiB, expected_sequences.front() * kBlockSize);
    }
}

class EvictedIndexTest : public LogFixture {
protected:
    EvictedIndexTest() {
        for (Sequence first = 1; first <= 200; first += 20) append_records(first, first + 19);
        commit_root(make_local_root(kFirstEpoch, 1, 20, 180));
    }

    Buffer read_as_owner(Epoch epoch, Sequence first, Sequence last) {
        return call(ReadFragments{{0, epoch}, make_record_set(kFirstEpoch, first, last)}).attachment;
    }
    void expect_fragments(Epoch epoch, Sequence first, Sequence last) {
        EXPECT_TRUE(std::ranges::equal(read_as_owner(epoch, first, last), make_fragments(0, kFirstEpoch, first, last)));
    }
};

TEST_F(EvictedIndexTest, LateReadOfTheSameOwnerStartsNoScan) {
    EXPECT_THAT(read_as_owner(kFirstEpoch, 21, 180), IsEmpty());
    expect_fragments(kFirstEpoch, 181, 200);
}

TEST_F(EvictedIndexTest, NewOwnerReadsEveryRecordAboveTheDurableCheckpoint) {
    EXPECT_EQ(get_sequences(send_fence(kSecondEpoch), kFirstEpoch).size(), 180U);
    expect_fragments(kSecondEpoch, 170, 190);
    expect_fragments(kSecondEpoch, 21, 200);
}

TEST_F(EvictedIndexTest, SecondReturnAfterARestartReadsTheRecordsAgain) {
    expect_fragments(kSecondEpoch, 21, 200);
    commit_root(make_local_root(kSecondEpoch, 1, 20, 100));
    expect_fragments(Epoch{3}, 21, 200);
    ASSERT_TRUE(restart_drive());
    EXPECT_THAT(read_as_owner(kSecondEpoch, 21, 100), IsEmpty());
    expect_fragments(Epoch{3}, 21, 200);
}

TEST_F(EvictedIndexTest, OnlyTheDurableCheckpointFreesTheRing) {
    simulation.run_for(2s);
    EXPECT_GT(send_heartbeat().log_used_bytes, 180 * kBlockSize / 2);
    commit_root(make_local_root(kFirstEpoch, 2, 200, 0));
    simulation.run_for(2s);
    EXPECT_EQ(send_heartbeat().log_used_bytes, 0U);
}

}  // namespace
}  // namespace vdarray

#include "common/checksum.h"
#include "log_fixture.h"

namespace vdarray {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using LogServiceTest = LogFixture;

TEST_F(LogServiceTest, ReturnsTheFragmentsAndHeadersThatItHolds) {
    append_records(1, 200);
    append_records(300, 301);
    EXPECT_TRUE(std::ranges::equal(read_fragments(2, 299), make_fragments(0, kFirstEpoch, 2, 200)));

    const auto headers = call(ReadHeaders{{0, kFirstEpoch}, make_record_set(kFirstEpoch, 200, 16000)});
    ASSERT_EQ(headers.attachment.size(), 3 * sizeof(RecordHeader));
    EXPECT_EQ(headers.body.header_checksum, compute_crc32c(headers.attachment));
    RecordHeader last;
    std::memcpy(&last, headers.attachment.end() - sizeof(last), sizeof(last));
    EXPECT_EQ(last.sequence, 301);
}

TEST_F(LogServiceTest, FenceReportsRecordsAndRoot) {
    call(StoreRoot{make_root(0, kFirstEpoch, 3)});
    for (const Sequence sequence : {70UL, 1UL, 1UL << 40}) append_records(sequence, sequence);
    const Fence::Reply reply = send_fence(kSecondEpoch);
    EXPECT_THAT(get_sequences(reply, kFirstEpoch), ElementsAre(1, 70, 1UL << 40));
    EXPECT_EQ(reply.held.front().highest_commit_sequence, 69);
    EXPECT_EQ(reply.root->revision, 3);
}

TEST_F(LogServiceTest, RejectsEveryRequestOfAFencedEpoch) {
    append_records(1, 1);
    call(StoreRoot{make_root(0, kFirstEpoch, 1, 1)});
    send_fence(kSecondEpoch);
    ASSERT_TRUE(restart_drive());
    EXPECT_EQ(append_records(2, 3).rejections.size(), 1);
    EXPECT_EQ(call(ConfirmEpochs{{{0, kFirstEpoch}, {1, kFirstEpoch}}}).body.rejections.size(), 1);
    EXPECT_EQ(call(Append{.epoch_checks = {{0, kFirstEpoch}, {1, kFirstEpoch}}}).body.rejections.size(), 1);
    EXPECT_EQ(send_fence(kFirstEpoch).rejection->epoch, kSecondEpoch);
    EXPECT_TRUE(call(StoreRoot{make_root(0, kFirstEpoch, 9)}).body.rejection);
    EXPECT_TRUE(call(ReadFragments{{0, kFirstEpoch}, make_record_set(kFirstEpoch, 1, 1)}).body.rejection);
    get_channel().send(RootCommitted{0, kFirstEpoch, 1});
    simulation.run_for(10ms);
    EXPECT_THAT(get_held_sequences(), ElementsAre(1));
}

TEST_F(LogServiceTest, RejectsAFenceUnderALowerView) {
    send_fence(kFirstEpoch, Epoch{5});
    EXPECT_EQ(send_fence(kSecondEpoch, Epoch{4}).rejection->view, Epoch{5});
    EXPECT_EQ(call(QueryShard{0}).body.promise.epoch, kFirstEpoch);
}

TEST_F(LogServiceTest, ChecksTheRepairEpochInPlaceOfTheRecords) {
    send_fence(kSecondEpoch);
    EXPECT_THAT(append_records(1, 1, kFirstEpoch, {kSecondEpoch}).rejections, IsEmpty());
    EXPECT_EQ(append_records(2, 2, kSecondEpoch, {kFirstEpoch}).rejections.size(), 1);
    EXPECT_THAT(get_held_sequences(), ElementsAre(1));
}

TEST_F(LogServiceTest, FenceWaitsForAWriteInFlight) {
    start_slow_append(1);
    EXPECT_THAT(get_sequences(send_fence(kSecondEpoch), kFirstEpoch), ElementsAre(1));
    EXPECT_GE(simulation.get_elapsed_time(), 100ms);
    ASSERT_TRUE(restart_drive());
    EXPECT_THAT(get_held_sequences(), ElementsAre(1));
}

TEST_F(LogServiceTest, AnAppendOvertakesASlowWriteButADuplicateWaitsForIt) {
    start_slow_append(1);
    const Duration start_time = simulation.get_elapsed_time();
    append_records(2, 2);
    EXPECT_LT(simulation.get_elapsed_time() - start_time, 10ms);
    const uint64_t used_bytes = send_heartbeat().log_used_bytes;
    append_records(1, 1);
    EXPECT_GT(simulation.get_elapsed_time() - start_time, 90ms);
    EXPECT_EQ(send_heartbeat().log_used_bytes, used_bytes);
}

TEST_F(LogServiceTest, AppendsThatArriveTogetherShareADeviceWrite) {
    simulation.get_network().options.split_probability = 0;
    const uint64_t write_count = device.get_write_count();
    for (Sequence sequence = 1; sequence < 10; ++sequence) {
        get_channel().send(Append{}, sequence, make_test_fragment(0, kFirstEpoch, sequence));
    }
    append_records(10, 10);
    EXPECT_EQ(device.get_write_count(), write_count + 1);
}

TEST_F(LogServiceTest, TrimsOnlyOnTheCommittedRoot) {
    append_records(1, 4);
    call(StoreRoot{make_root(0, kFirstEpoch, 2, 3)});
    get_channel().send(RootCommitted{0, kFirstEpoch, 1});
    simulation.run_for(10ms);
    EXPECT_THAT(get_held_sequences(), ElementsAre(1, 2, 3, 4));
    commit_root(make_root(0, kFirstEpoch, 2, 3));
    append_records(2, 2);
    EXPECT_THAT(get_held_sequences(), ElementsAre(4));
}

TEST_F(LogServiceTest, FreesOlderRecordsThatTheRootDoesNotAssign) {
    append_records(1, 5);
    append_records(4, 5, kSecondEpoch);
    append_records(9, 9, Epoch{3});
    Root root = make_root(0, kSecondEpoch, 1, 1);
    root.ranges = {{kFirstEpoch, 1}, {kSecondEpoch, 4}};
    commit_root(root);
    EXPECT_THAT(get_held_sequences(kFirstEpoch), ElementsAre(2, 3));
    EXPECT_THAT(get_held_sequences(kSecondEpoch), ElementsAre(4, 5));
    EXPECT_THAT(get_held_sequences(Epoch{3}), ElementsAre(9));
}

TEST_F(LogServiceTest, AFullLogStillServesTakeoverAndFlush) {
    commit_root(make_root(0, kFirstEpoch, 1));
    Sequence next = 1;
    while (!append_records(next, next).is_log_full) ++next;
    EXPECT_EQ(get_held_sequences().size(), next - 1);
    EXPECT_FALSE(append_records(1, 1).is_log_full);
    EXPECT_THAT(send_heartbeat().shards_to_flush, ElementsAre(0));

    send_fence(kSecondEpoch);
    EXPECT_FALSE(append_records(next, next + 100, kFirstEpoch, {kSecondEpoch}).is_log_full);
    EXPECT_TRUE(append_records(next + 101, next + 200, kFirstEpoch, {kSecondEpoch}).is_log_full);
    commit_root(make_root(0, kSecondEpoch, 1, next + 100));
    EXPECT_EQ(send_heartbeat().log_used_bytes, 0);
    EXPECT_FALSE(append_records(next + 101, next + 200, kSecondEpoch).is_log_full);
}

TEST_F(LogServiceTest, AsksAnIdleShardThatPinsTheTailToFlush) {
    call(Append{}, make_test_fragment(5, kFirstEpoch, 1));
    append_records(1, 10);
    EXPECT_THAT(send_heartbeat().shards_to_flush, IsEmpty());
    append_records(11, 150);
    commit_root(make_root(0, kFirstEpoch, 1, 150));
    append_records(151, 151);
    EXPECT_THAT(send_heartbeat().shards_to_flush, ElementsAre(5));
}

TEST_F(LogServiceTest, KeepsTheHighestRootAndOneArrayId) {
    EXPECT_EQ(send_heartbeat().array_id, 0);
    call(StoreRoot{make_root(0, kFirstEpoch, 2)});
    call(StoreRoot{make_root(0, kFirstEpoch, 1)});
    ASSERT_TRUE(restart_drive());
    EXPECT_EQ(call(QueryShard{0}).body.root->revision, 2);
    EXPECT_EQ(send_heartbeat().array_id, kTestArrayId);
    Root foreign = make_root(1, kSecondEpoch, 1);
    foreign.array_id = kTestArrayId + 1;
    EXPECT_TRUE(absl::IsFailedPrecondition(simulation.run_task(get_channel().call(StoreRoot{foreign})).status()));
}

TEST_F(LogServiceTest, StoresRootsUpToTheSizeLimit) {
    for (const auto& [shard, limit] :
         {std::pair<ShardId, size_t>(kMaxShardCount - 1, kMaxDataRootSize), {kCatalogShard, kMaxCatalogRootSize}}) {
        Root root = make_root(shard, kFirstEpoch, 1);
        root.checkpoint.state.resize(limit - encode(root).size(), 0xab);
        while (encode(root).size() > limit) root.checkpoint.state.pop_back();  // The field sizes have grown too.
        ASSERT_EQ(encode(root).size(), limit);
        call(StoreRoot{root});
        ASSERT_TRUE(restart_drive());
        EXPECT_EQ(encode(*call(QueryShard{shard}).body.root), encode(root));
        root.checkpoint.state.push_back(0);
        EXPECT_TRUE(absl::IsInvalidArgument(simulation.run_task(get_channel().call(StoreRoot{root})).status()));
    }
}

TEST_F(LogServiceTest, RelaysAPresenceUntilItsConnectionCloses) {
    call(DriveHeartbeat{1, ControllerPresence{.is_active = true}});
    simulation.run_for(300ms);
    const DriveHeartbeat::Reply reply = send_heartbeat();
    EXPECT_FALSE(reply.controllers[0]);
    EXPECT_TRUE(reply.controllers[1]->presence.is_active);
    EXPECT_GE(reply.controllers[1]->age, 300ms);
    get_channel().close(absl::CancelledError());
    ASSERT_TRUE(simulation.run_until([&] { return is_connected(); }));
    EXPECT_FALSE(send_heartbeat().controllers[1]);
}

TEST_F(LogServiceTest, ClosesTheChannelOnADamagedOrMisdirectedFragment) {
    const Buffer damaged = make_fragments(0, kFirstEpoch, 1, 2);
    *(damaged.end() - 1) ^= 1;
    EXPECT_FALSE(simulation.run_task(get_channel().call(Append{}, damaged)).ok());
    ASSERT_TRUE(restart_drive());
    EXPECT_THAT(get_held_sequences(), IsEmpty());

    crash_drive();
    device.contents.clear();
    ASSERT_TRUE(start_drive(1));
    EXPECT_FALSE(simulation.run_task(get_channel().call(Append{}, make_test_fragment(0, kFirstEpoch, 1))).ok());
}

TEST_F(LogServiceTest, AFailedWriteEndsServiceWithoutARetry) {
    device.write_error = absl::InternalError("I/O error");
    const uint64_t write_count = device.get_write_count();
    EXPECT_FALSE(simulation.run_task(get_channel().call(Append{}, make_test_fragment(0, kFirstEpoch, 1))).ok());
    device.write_error = {};
    simulation.run_for(30s);
    EXPECT_THAT(std::string(fatal_error.message()), testing::HasSubstr("I/O error"));
    EXPECT_FALSE(is_connected());
    EXPECT_EQ(device.get_write_count(), write_count + 1);
}

TEST_F(LogServiceTest, AHungWriteEndsService) {
    set_device_latency(1h);
    get_channel().send(Append{}, 1, make_test_fragment(0, kFirstEpoch, 1));
    simulation.run_for(29s);
    EXPECT_TRUE(is_connected());
    simulation.run_for(32s);
    EXPECT_FALSE(is_connected());
    EXPECT_TRUE(absl::IsDeadlineExceeded(fatal_error));
}

TEST_F(LogServiceTest, APauseDuringAWriteDoesNotEndService) {
    start_slow_append(1);
    get_process().pause();
    simulation.run_for(10min);
    get_process().resume();
    simulation.run_for(2min);
    EXPECT_TRUE(fatal_error.ok());
    EXPECT_THAT(get_held_sequences(), ElementsAre(1));
}

TEST_F(LogServiceTest, RetiredRootFreesTheRecordsDespiteAHigherPromise) {
    commit_root(make_root(0, kFirstEpoch, 1));
    append_records(1, 3);
    send_fence(Epoch{3});
    const Root root{.array_id = kTestArrayId, .epoch = kSecondEpoch, .revision = Root::kRetiredRevision};
    call(StoreRoot{root});
    get_channel().send(RootCommitted{0, root.epoch, root.revision});
    simulation.run_for(2s);
    EXPECT_EQ(send_heartbeat().log_used_bytes, 0);
}

}  // namespace
}  // namespace vdarray

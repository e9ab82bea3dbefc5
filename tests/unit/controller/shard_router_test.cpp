#include "controller/data_path/shard_router.h"

#include <gtest/gtest.h>

#include "support/simulation.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

class ShardRouterTest : public testing::Test, ShardRouter::Listener {
protected:
    void send_piece(Piece piece) override { pieces.push_back(std::move(piece)); }
    Instant reserve_bulk_start_time(size_t /*piece_size*/) override { return bulk_start_time; }
    bool can_start_read() const override { return pieces.size() < read_limit; }
    void on_request_complete(const IoRequest& /*request*/, Duration /*latency*/) override {}

    void submit(IoRequest request) {
        router.submit(std::move(request), [this](IoResult result) { results.push_back(std::move(result)); });
    }
    static IoRequest make_write(VolumeId volume, uint64_t offset, uint64_t length) {
        return {IoOperation::kWrite, 0, volume, offset, length, {}, make_random_buffer(length, offset)};
    }

    Instant bulk_start_time;
    size_t read_limit = SIZE_MAX;
    Simulation simulation;
    std::vector<Piece> pieces;
    std::vector<IoResult> results;
    ShardRouter router{simulation.get_runtime(), 0, *this};
};

TEST_F(ShardRouterTest, KeepsAnUnalignedWriteOfTheAtomicSizeInOnePiece) {
    router.set_owner(Epoch{1});
    submit(make_write(1, kSectorSize, kMaxRecordPayload));
    EXPECT_EQ(pieces.size(), 1);
}

TEST_F(ShardRouterTest, SplitsALargeWriteAtAlignedOffsets) {
    router.set_owner(Epoch{1});
    const IoRequest write = make_write(1, 60 * kKiB, 72 * kKiB);
    submit(write);
    ASSERT_EQ(pieces.size(), 3);
    EXPECT_EQ(pieces[1].request.offset, 64 * kKiB);
    EXPECT_EQ(pieces[2].request.length, 4 * kKiB);
    EXPECT_EQ(pieces[2].request.data.data(), write.data.data() + 68 * kKiB);
}

TEST_F(ShardRouterTest, ReadsAgainAsOnePieceWhenAWriteCrossedTheBoundaryBetweenTwo) {
    router.set_owner(Epoch{1});
    submit({IoOperation::kRead, 0, 1, 0, 2 * kReadPieceSize});
    const Buffer stale_data = make_random_buffer(kReadPieceSize, 1);
    router.complete_piece(PieceId(pieces.at(0).id), {.data = stale_data, .version = {.included_sequence = 6}});
    router.complete_piece(PieceId(pieces.at(1).id),
                          {.data = stale_data, .version = {.included_sequence = 7, .start_crossing_sequence = 7}});
    ASSERT_TRUE(results.empty());
    router.set_owner(Epoch{2});
    ASSERT_EQ(pieces.size(), 4);
    EXPECT_EQ(pieces[3].request.length, 2 * kReadPieceSize);
    const Buffer expected_data = make_random_buffer(2 * kReadPieceSize, 2);
    router.complete_piece(PieceId(pieces[3].id), {.data = expected_data, .version = {.included_sequence = 9}});
    EXPECT_TRUE(std::ranges::equal(results.at(0).data, expected_data));
}

TEST_F(ShardRouterTest, AFailedPieceFailsTheWholeRead) {
    router.set_owner(Epoch{1});
    submit({IoOperation::kRead, 0, 1, 0, 2 * kReadPieceSize});
    router.complete_piece(PieceId(pieces.at(0).id), {.status = IoStatus::kDataLoss});
    router.complete_piece(PieceId(pieces.at(1).id), {.data = make_random_buffer(kReadPieceSize, 1)});
    EXPECT_EQ(results.at(0).status, IoStatus::kDataLoss);
}

TEST_F(ShardRouterTest, SmallWritePassesABulkWriteThatWaitsForItsStartTime) {
    router.set_owner(Epoch{1});
    bulk_start_time = simulation.get_runtime().executor.get_time() + 1ms;
    submit(make_write(1, 0, 2 * kMaxRecordPayload));
    submit(make_write(2, 0, kBlockSize));
    ASSERT_EQ(pieces.size(), 1);
    EXPECT_EQ(pieces[0].request.volume, 2);
    simulation.run_for(1ms);
    router.resume_requests();
    EXPECT_EQ(pieces.size(), 3);
}

TEST_F(ShardRouterTest, ReadsBeyondTheListenersLimitWaitAndDoNotDelayWrites) {
    router.set_owner(Epoch{1});
    read_limit = 2;
    for (VolumeId volume = 1; volume <= 5; ++volume) submit({IoOperation::kRead, 0, volume, 0, kBlockSize});
    EXPECT_EQ(pieces.size(), 2);
    submit(make_write(3, 0, kBlockSize));
    ASSERT_EQ(pieces.size(), 3);
    EXPECT_TRUE(pieces.back().id.is_mutation);
    read_limit = SIZE_MAX;
    router.resume_requests();
    ASSERT_EQ(pieces.size(), 6);
    EXPECT_EQ(pieces.back().request.volume, 5);
}

TEST_F(ShardRouterTest, ResendsOpenPiecesToANewOwnerAndIgnoresTheOldOwnersResults) {
    submit(make_write(1, 0, kBlockSize));
    submit(make_write(1, kBlockSize, kBlockSize));
    router.set_owner(Epoch{1});
    ASSERT_EQ(pieces.size(), 2);
    EXPECT_FALSE(pieces[1].is_retry);
    router.complete_piece(pieces[0].id, {});

    router.set_owner(Epoch{2});
    router.set_owner(Epoch{2});
    ASSERT_EQ(pieces.size(), 3);
    EXPECT_TRUE(pieces[2].is_retry);
    EXPECT_EQ(pieces[2].id.number, pieces[1].id.number);
    router.complete_piece(pieces[1].id, {.status = IoStatus::kNoSpace});
    router.complete_piece(pieces[2].id, {});
    ASSERT_EQ(results.size(), 2);
    EXPECT_EQ(results[1].status, IoStatus::kOk);
}

TEST_F(ShardRouterTest, SendsASmallWriteAndAReadPastABulkWrite) {
    router.set_owner(Epoch{1});
    submit(make_write(1, 0, 8 * kMiB));
    const size_t bulk_piece_count = pieces.size();
    EXPECT_LT(bulk_piece_count, 8 * kMiB / kMaxRecordPayload);
    submit(make_write(2, 0, kBlockSize));
    submit({.operation = IoOperation::kRead, .volume = 1, .length = kBlockSize});
    EXPECT_EQ(pieces.size(), bulk_piece_count + 2);
}

TEST_F(ShardRouterTest, CancelsOnlyTheUnstartedRequestsOfTheConnection) {
    router.set_owner(Epoch{1});
    for (const ConnectionId connection : {1, 1, 2}) {
        IoRequest write = make_write(1, 0, kMiB);
        write.connection = connection;
        submit(write);
    }
    router.cancel_requests(1);
    ASSERT_EQ(results.size(), 1);
    EXPECT_EQ(results[0].status, IoStatus::kCancelled);
    for (size_t index = 0; index < 2 * kMiB / kMaxRecordPayload; ++index) {
        router.remove_idle_volumes();
        router.complete_piece(PieceId(pieces.at(index).id), {});
    }
    router.remove_idle_volumes();
    EXPECT_EQ(pieces.size(), 2 * kMiB / kMaxRecordPayload);
    EXPECT_EQ(pieces.back().request.connection, 2);
    ASSERT_EQ(results.size(), 3);
    EXPECT_EQ(results[1].status, IoStatus::kOk);
    EXPECT_EQ(results[2].status, IoStatus::kOk);
}

TEST_F(ShardRouterTest, KeepsTheBacklogOfAVolumeThatTheOwnerDelays) {
    router.set_owner(Epoch{1});
    submit(make_write(1, 0, kMaxRecordPayload));
    simulation.run_for(100ms);
    submit(make_write(1, 0, kBlockSize));
    submit(make_write(2, 0, 2 * kMaxRecordPayload));
    ASSERT_EQ(pieces.size(), 3);
    EXPECT_EQ(pieces[1].request.volume, 2);
    router.complete_piece(PieceId(pieces[0].id), {});
    EXPECT_EQ(pieces.size(), 4);
}

TEST_F(ShardRouterTest, NewWritesDoNotWaitForRetries) {
    router.set_owner(Epoch{1});
    submit(make_write(1, 0, kMaxRecordPayload));
    simulation.run_for(1s);
    submit(make_write(1, 0, kBlockSize));
    router.set_owner(Epoch{2});
    ASSERT_EQ(pieces.size(), 3);
    EXPECT_FALSE(pieces[2].is_retry);
}

TEST_F(ShardRouterTest, DoesNotRepeatAppliedPiecesAfterAProof) {
    router.set_owner(Epoch{1});
    IoRequest write = make_write(1, 0, 3 * kMaxRecordPayload);
    submit(write);
    router.complete_piece(pieces[0].id, {});
    router.complete_piece(pieces[1].id, {.status = IoStatus::kNeedsProof, .proof_token = 7});
    router.complete_piece(pieces[2].id, {});
    ASSERT_EQ(results.at(0).status, IoStatus::kNeedsProof);

    write.writer.proof_token = results[0].proof_token;
    submit(write);
    ASSERT_EQ(pieces.size(), 4);
    EXPECT_EQ(pieces[3].request.offset, kMaxRecordPayload);
    EXPECT_EQ(pieces[3].request.writer.proof_token, 7);
    router.complete_piece(pieces[3].id, {});
    EXPECT_EQ(results.at(1).status, IoStatus::kOk);
}

}  // namespace
}  // namespace vdarray

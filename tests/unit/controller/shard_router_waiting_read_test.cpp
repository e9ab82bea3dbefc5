#include "shard_router_fixture.h"

namespace vdarray {
namespace {

class WaitingReadTest : public ShardRouterTest {
protected:
    WaitingReadTest() { router.set_owner(Epoch{2}); }

    void submit_read(VolumeId volume, uint64_t length) { submit({IoOperation::kRead, 0, volume, 0, length}); }
    void answer_read(const Piece& piece) {
        router.complete_piece(PieceId(piece.id), {.data = Buffer::allocate(piece.request.length)});
    }
    void answer_reads_for(VolumeId volume, Duration duration) {
        for (; duration > 0s; duration -= 100ms) {
            simulation.run_for(100ms);
            for (; answered_piece_count < pieces.size(); ++answered_piece_count) {
                if (pieces[answered_piece_count].request.volume == volume) answer_read(pieces[answered_piece_count]);
            }
        }
    }
};

TEST_F(WaitingReadTest, AnyNumberOfLaterReadsComplete) {
    submit_read(1, kBlockSize);
    for (size_t count = 0; count < 300'000; ++count) {
        submit_read(2, kBlockSize);
        simulation.run_for(10us);
        ASSERT_EQ(pieces.size(), 2) << "count=" << count;
        answer_read(pieces.back());
        pieces.pop_back();
        results.clear();
    }
    EXPECT_TRUE(router.has_open_pieces());
    router.set_owner(Epoch{4});
    ASSERT_EQ(pieces.size(), 2);
    EXPECT_EQ(pieces[1].id.number, pieces[0].id.number);
    answer_read(pieces[1]);
    EXPECT_EQ(results.size(), 1);
    EXPECT_FALSE(router.has_open_pieces());
}

TEST_F(WaitingReadTest, LargeReadCompletesBehindAnother) {
    submit_read(1, 4 * kMiB);
    simulation.run_for(1s);
    submit_read(2, 4 * kMiB);
    answer_reads_for(2, 20s);
    ASSERT_EQ(results.size(), 1);
    EXPECT_EQ(results[0].status, IoStatus::kOk);
}

TEST_F(WaitingReadTest, StalledOwnerHoldsABoundedNumber) {
    for (int count = 0; count < 4000; ++count) submit_read(1, 16 * kKiB);
    simulation.run_for(1min);
    EXPECT_LT(pieces.size(), 1000);
}

// The read of volume 2 should complete. See journal/waiting-read-stops-its-shard.md.
TEST_F(WaitingReadTest, ExpectedFailureManyWaitingReadsDelayNoOtherVolume) {
    for (int count = 0; count < 1000; ++count) submit_read(1, 16 * kKiB);
    simulation.run_for(1min);
    submit_read(2, 4 * kMiB);
    answer_reads_for(2, 20s);
    EXPECT_TRUE(results.empty());
}

}  // namespace
}  // namespace vdarray

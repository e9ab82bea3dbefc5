#include "controller/data_path/confirmation_queue.h"

#include <gmock/gmock.h>

namespace vdarray {
namespace {

using Decision = ConfirmationQueue::Decision;
using testing::ElementsAre;
using testing::IsEmpty;

class ConfirmationQueueTest : public testing::Test {
protected:
    PieceId make_id(bool is_local, uint64_t number) const {
        return {.controller = is_local ? local_controller : remote_controller, .epoch = epoch, .number = number};
    }
    Decision add_write(const PieceId& id, uint64_t offset, uint64_t known_count = Piece::kConfirmed,
                       VolumeId volume = 1) {
        Piece piece{.id = id,
                    .known_local_mutation_count = known_count,
                    .request = {IoOperation::kWrite, 0, volume, offset, 2 * kBlockSize}};
        return queue.add_mutation(piece);
    }
    static std::vector<uint64_t> list_numbers(const std::vector<Piece>& pieces) {
        std::vector<uint64_t> numbers(pieces.size());
        std::ranges::transform(pieces, numbers.begin(), [](const Piece& piece) { return piece.id.number; });
        return numbers;
    }

    const Epoch epoch{2};
    const ControllerIndex local_controller = epoch.get_controller();
    const ControllerIndex remote_controller = 1 - local_controller;
    ConfirmationQueue queue;
};

TEST_F(ConfirmationQueueTest, HoldsOnlyAForwardedPieceThatMissedALocalMutationOfItsVolume) {
    EXPECT_EQ(add_write(make_id(false, 1), 0, 0), Decision::kPass);
    EXPECT_EQ(add_write(make_id(true, 2), 0, 0), Decision::kPass);
    EXPECT_EQ(add_write(make_id(false, 3), 0, queue.get_local_mutation_count()), Decision::kPass);
    EXPECT_EQ(add_write(make_id(false, 4), 0, 0, 2), Decision::kPass);
    EXPECT_EQ(add_write(make_id(false, 5), 0), Decision::kPass);
    EXPECT_EQ(add_write(make_id(false, 6), 0, 0), Decision::kHoldForConfirmation);
    EXPECT_TRUE(queue.resolve_piece(make_id(false, 6), /*is_cancelled=*/true).at(0).is_cancelled);
}

TEST_F(ConfirmationQueueTest, OverlappingMutationsKeepTheirOrderAndOthersPass) {
    add_write(make_id(true, 1), 0);
    add_write(make_id(false, 2), 0, 0);
    add_write(make_id(false, 3), kBlockSize, 0);
    EXPECT_EQ(add_write(make_id(true, 4), 2 * kBlockSize), Decision::kHold);
    EXPECT_EQ(add_write(make_id(true, 5), kMiB), Decision::kPass);
    EXPECT_THAT(queue.resolve_piece(make_id(false, 3), /*is_cancelled=*/false), IsEmpty());
    EXPECT_THAT(list_numbers(queue.resolve_piece(make_id(false, 2), /*is_cancelled=*/false)), ElementsAre(2, 3, 4));
}

TEST_F(ConfirmationQueueTest, TheEndOfASessionReleasesTheLocalPieces) {
    add_write(make_id(true, 1), 0);
    add_write(make_id(false, 2), 0, 0);
    add_write(make_id(true, 3), 0);
    EXPECT_THAT(list_numbers(queue.discard_pieces(remote_controller)), ElementsAre(3));
}

}  // namespace
}  // namespace vdarray

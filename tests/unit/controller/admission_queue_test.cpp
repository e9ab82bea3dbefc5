#include "controller/data_path/admission_queue.h"

#include <gmock/gmock.h>

#include <ctime>

#include "controller/data_path/local_mutation_counter.h"

namespace vdarray {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ControllerIndex kLocalController = 0;
constexpr ControllerIndex kRemoteController = 1;

PieceId make_id(ControllerIndex controller, uint64_t number) {
    return {.controller = controller, .epoch = Epoch{2}, .number = number};
}

TEST(LocalMutationCounterTest, HoldsOnlyAForwardedPieceThatMissedALocalMutationOfItsVolume) {
    LocalMutationCounter counter;
    const auto record_arrival = [&](ControllerIndex controller, uint64_t known_count, VolumeId volume) {
        return counter.record_arrival(
            {.id = make_id(controller, 0), .known_local_mutation_count = known_count, .request = {.volume = volume}});
    };
    EXPECT_FALSE(record_arrival(kRemoteController, 0, 1));
    EXPECT_FALSE(record_arrival(kLocalController, 0, 1));
    EXPECT_FALSE(record_arrival(kRemoteController, counter.get_count(), 1));
    EXPECT_FALSE(record_arrival(kRemoteController, 0, 2));
    EXPECT_FALSE(record_arrival(kRemoteController, Piece::kConfirmed, 1));
    EXPECT_TRUE(record_arrival(kRemoteController, 0, 1));
}

class AdmissionQueueTest : public testing::Test {
protected:
    void add_write(ControllerIndex controller, uint64_t number, uint64_t offset, AdmissionQueue::Holds holds = {}) {
        queue.add_piece(
            {.id = make_id(controller, number), .request = {IoOperation::kWrite, 0, 1, offset, 2 * kBlockSize}}, holds);
    }
    std::vector<uint64_t> admit_pieces(size_t max_count = SIZE_MAX) {
        std::vector<uint64_t> numbers;
        queue.admit_pieces([&](const Piece& piece) {
            if (numbers.size() == max_count) return false;
            numbers.push_back(piece.id.number);
            return true;
        });
        return numbers;
    }

    AdmissionQueue queue;
};

TEST_F(AdmissionQueueTest, OverlappingMutationsKeepTheirOrderAndOthersPass) {
    add_write(kRemoteController, 2, 0, {.needs_confirmation = true});
    add_write(kRemoteController, 3, kBlockSize, {.needs_confirmation = true});
    add_write(kLocalController, 4, 2 * kBlockSize);
    add_write(kLocalController, 5, kMiB);
    EXPECT_THAT(admit_pieces(), ElementsAre(5));
    queue.confirm_piece(make_id(kRemoteController, 3));
    EXPECT_THAT(admit_pieces(), IsEmpty());
    add_write(kLocalController, 6, kMiB);
    queue.confirm_piece(make_id(kRemoteController, 2));
    EXPECT_THAT(admit_pieces(1), ElementsAre(2));
    EXPECT_THAT(admit_pieces(), ElementsAre(3, 4, 6));
    EXPECT_TRUE(queue.is_empty());
}

TEST_F(AdmissionQueueTest, APieceWithTwoHoldsWaitsForBoth) {
    add_write(kRemoteController, 1, 0, {.needs_confirmation = true, .is_deferred = true});
    add_write(kRemoteController, 2, kMiB, {.needs_confirmation = true, .is_deferred = true});
    queue.confirm_piece(make_id(kRemoteController, 1));
    EXPECT_THAT(admit_pieces(), IsEmpty());
    queue.release_deferred_pieces([](const Piece&) { return false; });
    EXPECT_THAT(admit_pieces(), ElementsAre(1));
    EXPECT_FALSE(queue.has_deferred_pieces());
}

TEST_F(AdmissionQueueTest, CancellationOrTheEndOfASessionReleasesTheLocalPieces) {
    add_write(kRemoteController, 1, 0, {.needs_confirmation = true});
    add_write(kRemoteController, 2, 0, {.is_deferred = true});
    add_write(kLocalController, 3, 0);
    EXPECT_FALSE(queue.remove_piece(make_id(kLocalController, 2)));
    EXPECT_TRUE(queue.remove_piece(make_id(kRemoteController, 2)));
    EXPECT_THAT(admit_pieces(), IsEmpty());
    queue.remove_pieces(kRemoteController);
    EXPECT_THAT(admit_pieces(), ElementsAre(3));
}

TEST_F(AdmissionQueueTest, BacklogDoesNotMultiplyTheCpuTimePerWrite) {
    constexpr uint64_t kWriteCount = 30'000;
    const std::clock_t start_time = std::clock();
    for (uint64_t number = 0; number < kWriteCount; ++number)
        add_write(kRemoteController, number, number * kBlockSize, {.needs_confirmation = true});
    for (uint64_t number = 0; number < kWriteCount; ++number) {
        queue.confirm_piece(make_id(kRemoteController, number));
        ASSERT_EQ(admit_pieces(), std::vector{number});
    }
    EXPECT_LT(std::clock() - start_time, 4 * CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace vdarray

#include <gtest/gtest.h>

#include "catalog/persistent_reservation_edits.h"

namespace vdarray {
namespace {

TEST(ReservationEditsTest, ARepeatedCommitOfAPreemptionSucceedsAndChangesNothing) {
    constexpr VolumeId kVolume = 1;
    Catalog catalog;
    const auto apply_command = [&](const ReservationCommand& command) {
        return apply_reservation_command(catalog, kVolume, command);
    };
    Registrant survivor = make_registrant("survivor", {});
    const Registrant victim = make_registrant("victim", {});
    ASSERT_EQ(apply_command({.id = 1, .issuer = survivor, .argument_key = 10}), ReservationOutcome::kSuccess);
    ASSERT_EQ(apply_command({.id = 2, .issuer = victim, .argument_key = 20}), ReservationOutcome::kSuccess);
    survivor.key = 10;
    ReservationCommand preemption{
        .id = 3, .action = ReservationAction::kPreempt, .issuer = survivor, .argument_key = 20};
    ASSERT_EQ(apply_command(preemption), ReservationOutcome::kSuccess);

    const Bytes expected_bytes = encode(catalog);
    EXPECT_EQ(apply_command(preemption), ReservationOutcome::kSuccess);
    ++preemption.id;
    EXPECT_EQ(apply_command(preemption), ReservationOutcome::kConflict);
    EXPECT_EQ(encode(catalog), expected_bytes);
}

}  // namespace
}  // namespace vdarray

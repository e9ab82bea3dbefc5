#include <gtest/gtest.h>

#include "controller/data_path/applied_piece_table.h"
#include "controller/data_path/writer_table.h"

namespace vdarray {
namespace {

RecordHeader make_header(uint64_t session, uint64_t piece, uint16_t open_piece_span) {
    return {.origin_session = session, .origin_piece = piece, .origin_open_piece_span = open_piece_span};
}

TEST(AppliedPieceTableTest, HoldsExactlyTheCommittedPiecesOfTheLastSession) {
    AppliedPieceTable table({});
    table.add_record(make_header(1, 5, 5));
    table.add_record(make_header(2, 70, 70));
    const AppliedPieceTable restored(table.get_entries());
    EXPECT_TRUE(restored.contains({.session = 2, .number = 70}));
    EXPECT_FALSE(restored.contains({.session = 2, .number = 5}));
    EXPECT_FALSE(restored.contains({.controller = 1, .session = 2, .number = 70}));
}

TEST(AppliedPieceTableTest, DropsAnsweredPieces) {
    AppliedPieceTable table({});
    for (uint64_t piece = 100; piece < 100000; ++piece) table.add_record(make_header(1, piece, 100));
    EXPECT_LE(table.get_entries()[0].numbers.words.size(), 3);
    EXPECT_TRUE(table.contains({.session = 1, .number = 99899}));
}

TEST(WriterTableTest, RefusesAProofThatAnotherAssociationOvertook) {
    SeededRandom random(1);
    WriterTable table(random);
    const uint64_t old_token = table.admit_write(1, {.host = 1, .association = 10});
    const uint64_t new_token = table.admit_write(1, {.host = 1, .association = 11});
    ASSERT_NE(old_token, 0);
    EXPECT_EQ(table.admit_write(1, {1, 11, new_token}), 0);
    EXPECT_NE(table.admit_write(1, {1, 10, old_token}), 0);
    EXPECT_EQ(table.admit_write(1, {.host = 1, .association = 11}), 0);
    EXPECT_EQ(table.admit_write(1, {}), 0);
}

}  // namespace
}  // namespace vdarray

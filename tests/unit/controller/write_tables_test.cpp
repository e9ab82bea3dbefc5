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

class WriterTableTest : public testing::Test, public Clock {
protected:
    Instant get_time() const override { return now; }
    uint64_t admit_write(uint64_t association, uint64_t token = 0) {
        return table.admit_write(1, {1, association, token}, *this);
    }

    SeededRandom random{1};
    WriterTable table{random};
    Instant now{1s};
};

TEST_F(WriterTableTest, NewWriterInvalidatesOnlyTheProofsOfItsExclusiveHost) {
    const auto request_token = [&](WriterIdentity writer) {
        writer.proof_id = table.admit_write(1, writer, *this);
        return writer;
    };
    const WriterIdentity old_writer = request_token({.host = 1, .association = 10, .exclusive_host = 7});
    const WriterIdentity new_writer = request_token({.host = 2, .association = 11, .exclusive_host = 7});
    const WriterIdentity other_host_writer = request_token({.host = 3, .association = 12, .exclusive_host = 8});
    EXPECT_EQ(table.admit_write(1, new_writer, *this), 0);
    EXPECT_NE(table.admit_write(1, old_writer, *this), 0);
    EXPECT_EQ(table.admit_write(1, other_host_writer, *this), 0);
    EXPECT_EQ(table.admit_write(1, new_writer, *this), 0);
}

TEST_F(WriterTableTest, RefusesAProofThatAnotherAssociationOvertook) {
    const uint64_t old_beacon = admit_write(10);
    const uint64_t new_token = admit_write(11);
    ASSERT_NE(old_beacon, 0);
    EXPECT_EQ(admit_write(11, new_token), 0);
    EXPECT_NE(admit_write(10, old_beacon), 0);
    EXPECT_EQ(admit_write(11), 0);
    EXPECT_EQ(table.admit_write(1, {}, *this), 0);
}

TEST_F(WriterTableTest, RefusesAProofThatTheRecordedAssociationOvertook) {
    ASSERT_EQ(admit_write(11, admit_write(11)), 0);
    const uint64_t delayed_token = admit_write(10);
    // Each abandoned write presents the same token, and only the first starts a reservation.
    ASSERT_EQ(admit_write(11), 0);
    EXPECT_NE(admit_write(10, delayed_token), 0);
    now += 100ms;
    EXPECT_NE(admit_write(10, delayed_token), 0);
    EXPECT_EQ(admit_write(11), 0);
}

TEST_F(WriterTableTest, EveryLiveAssociationProgressesWhileAllWriteContinuously) {
    struct Path {
        Duration proof_latency;
        uint64_t token = 0;
        Instant next_write_time;
        Instant admission_time{1s};
    };
    std::array<Path, 3> paths{{{1ms}, {3ms}, {700ms}}};
    for (; now < Instant(60s); now += 1ms) {
        for (size_t association = 0; association < paths.size(); ++association) {
            Path& path = paths[association];
            ASSERT_LT(now - path.admission_time, 5s) << "association=" << association;
            if (now < path.next_write_time) continue;
            path.token = admit_write(association, path.token);
            if (path.token == 0) path.admission_time = now;
            if (path.token != 0) path.next_write_time = now + path.proof_latency;
        }
    }
}

}  // namespace
}  // namespace vdarray

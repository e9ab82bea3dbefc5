#include "controller/data_path/shard_router.h"

#include <gtest/gtest.h>

#include <random>

#include "controller/data_path/local_mutation_counter.h"
#include "shard_router_fixture.h"

namespace vdarray {
namespace {

TEST_F(ShardRouterTest, KeepsAnUnalignedWriteOfTheAtomicSizeInOnePiece) {
    router.set_owner(Epoch{1});
    submit(make_write(1, kSectorSize, kMaxRecordPayload));
    EXPECT_EQ(pieces.size(), 1);
}

TEST_F(ShardRouterTest, SplitsALargeWriteAtAlignedOffsets) {
    router.set_owner(Epoch{1});
    IoRequest write = make_write(1, 60 * kKiB, 72 * kKiB);
    write.writer.host = 1;
    submit(write);
    ASSERT_EQ(pieces.size(), 3);
    EXPECT_EQ(pieces[1].request.offset, 64 * kKiB);
    EXPECT_EQ(pieces[2].request.length, 4 * kKiB);
    EXPECT_TRUE(std::ranges::equal(pieces[2].request.data, write.data.get_slice(68 * kKiB, 4 * kKiB)));
}

TEST_F(ShardRouterTest, APieceDoesNotRetainTheBufferOfItsRequest) {
    router.set_owner(Epoch{1});
    IoRequest write = make_write(1, 0, 2 * kMaxRecordPayload);
    write.writer.host = 1;
    submit(write);
    EXPECT_NE(pieces.at(0).request.data.data(), write.data.data());
}

TEST_F(ShardRouterTest, ReadsAgainAsOnePieceWhenAWriteCrossedTheBoundaryBetweenTwo) {
    router.set_owner(Epoch{1});
    submit({IoOperation::kRead, 0, 1, 0, 2 * kReadPieceSize});
    const Buffer stale_data = make_random_buffer(kReadPieceSize, 1);
    router.complete_piece(PieceId(pieces.at(0).id), {.data = stale_data, .version = {.included_sequence = 6}});
    router.complete_piece(PieceId(pieces.at(1).id),
                          {.data = stale_data, .version = {.included_sequence = 7, .start_crossing_sequence = 7}});
    simulation.run_for(1us);
    ASSERT_TRUE(results.empty());
    router.set_owner(Epoch{2});
    ASSERT_EQ(pieces.size(), 4);
    EXPECT_EQ(pieces[3].request.length, 2 * kReadPieceSize);
    const Buffer expected_data = make_random_buffer(2 * kReadPieceSize, 2);
    router.complete_piece(PieceId(pieces[3].id), {.data = expected_data, .version = {.included_sequence = 9}});
    EXPECT_TRUE(std::ranges::equal(join_buffers(results.at(0).get_read_data()), expected_data));
}

TEST_F(ShardRouterTest, AFailedPieceFailsTheWholeRead) {
    router.set_owner(Epoch{1});
    submit({IoOperation::kRead, 0, 1, 0, 2 * kReadPieceSize});
    router.complete_piece(PieceId(pieces.at(0).id), {.status = IoStatus::kDataLoss});
    router.complete_piece(PieceId(pieces.at(1).id), {.data = make_random_buffer(kReadPieceSize, 1)});
    EXPECT_EQ(results.at(0).status, IoStatus::kDataLoss);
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

TEST_F(ShardRouterTest, CancelsAllRequestsOfTheConnectionAndNoOther) {
    router.set_owner(Epoch{1});
    for (const ConnectionId connection : {1, 1, 2}) {
        IoRequest write = make_write(1, 0, kMiB);
        write.connection = connection;
        write.writer.host = 1;
        submit(write);
    }
    const size_t open_count = pieces.size();
    router.cancel_requests({1});
    EXPECT_EQ(cancellation_count, open_count);
    ASSERT_EQ(results.size(), 1);
    EXPECT_EQ(results[0].status, IoStatus::kCancelled);
    answer_pieces_for(5s);
    EXPECT_EQ(pieces.size(), open_count + kMiB / kMaxRecordPayload);
    EXPECT_EQ(pieces.back().request.connection, 2);
    ASSERT_EQ(results.size(), 3);
    EXPECT_EQ(results[1].status, IoStatus::kCancelled);
    EXPECT_EQ(results[2].status, IoStatus::kOk);
}

TEST_F(ShardRouterTest, KeepsTheBacklogOfAStalledOwnerAndNewWritesDoNotWaitForRetries) {
    router.set_owner(Epoch{1});
    submit(make_write(1, 0, 8 * kMiB));
    simulation.run_for(1s);
    const size_t open_count = pieces.size();
    EXPECT_LE(open_count, kMiB / kMaxRecordPayload);
    router.set_owner(Epoch{2});
    simulation.run_for(1us);
    ASSERT_GT(pieces.size(), 2 * open_count);
    EXPECT_FALSE(pieces.back().is_retry);
}

TEST_F(ShardRouterTest, ContinuesAPartlyStartedWriteOnAnotherWorker) {
    router.set_owner(Epoch{1});
    submit(make_write(1, 0, 2 * kMiB));
    EXPECT_EQ(router.leave_worker().size(), 1);
    RequestScheduler other_scheduler(simulation.get_runtime().executor);
    router.join_worker(simulation.get_runtime().executor, other_scheduler, *this);
    for (size_t index = 0; index < 2 * kMiB / kMaxRecordPayload; ++index) {
        EXPECT_EQ(pieces.at(index).request.offset, index * kMaxRecordPayload);
        router.complete_piece(PieceId(pieces[index].id), {});
        simulation.run_for(10ms);
    }
    EXPECT_EQ(results.at(0).status, IoStatus::kOk);
}

TEST_F(ShardRouterTest, StopsTheStartedAnonymousWriteOfAClosedConnection) {
    router.set_owner(Epoch{1});
    IoRequest write = make_write(1, 0, 8 * kMiB);
    write.connection = 1;
    submit(write);
    const size_t open_count = pieces.size();
    router.cancel_requests({1});
    router.set_owner(Epoch{2});
    simulation.run_for(1s);
    ASSERT_EQ(pieces.size(), 2 * open_count);
    for (size_t index = open_count; index < 2 * open_count; ++index) {
        EXPECT_TRUE(pieces[index].is_cancelled);
        router.complete_piece(PieceId(pieces[index].id), {});
    }
    EXPECT_EQ(results.at(0).status, IoStatus::kCancelled);
}

TEST_F(ShardRouterTest, StartsNoPieceAfterAnUndeliveredCloseUnlessADisconnectRequestPrecedesIt) {
    SilentConnection connection;
    IoRequest write = make_write(1, 0, 8 * kMiB);
    write.close_monitor = std::make_shared<CloseMonitor>(connection);
    router.set_owner(Epoch{1});
    submit(write);
    simulation.run_for(1s);
    const size_t started_count = pieces.size();
    connection.has_peer_closed = true;
    answer_pieces_for(10s);
    EXPECT_EQ(pieces.size(), started_count);
    EXPECT_TRUE(results.empty());
    write.close_monitor->set_disconnect_requested(true);
    answer_pieces_for(30s);
    EXPECT_EQ(results.at(0).status, IoStatus::kOk);
}

class CloseDetectionTest : public ShardRouterTest {
protected:
    void submit_monitored_write(uint64_t offset) {
        IoRequest write = make_write(1, offset, kBlockSize);
        write.connection = 1;
        write.close_monitor = close_monitor;
        submit(write);
    }

    // No time passes between a query that finds the connection open, its close, `event`, and a write at 1 MiB.
    void expect_no_write_after(absl::FunctionRef<void()> event) {
        router.set_owner(Epoch{1});
        submit_monitored_write(kMiB);
        router.complete_piece(PieceId(pieces.at(0).id), {});
        connection.has_peer_closed = true;
        event();
        const size_t expected_count = pieces.size();
        submit_monitored_write(kMiB);
        simulation.run_for(1s);
        EXPECT_EQ(pieces.size(), expected_count);
    }

    SilentConnection connection;
    std::shared_ptr<CloseMonitor> close_monitor = std::make_shared<CloseMonitor>(connection);
};

TEST_F(CloseDetectionTest, StartsNoWriteAfterAnOverlappingWrite) {
    expect_no_write_after([this] { submit(make_write(1, kMiB - kSectorSize, 2 * kSectorSize)); });
}

TEST_F(CloseDetectionTest, StartsNoWriteAfterAnOverlappingRead) {
    expect_no_write_after([this] { submit({IoOperation::kRead, 0, 1, kMiB, kBlockSize}); });
}

TEST_F(CloseDetectionTest, StartsNoWriteAfterALargeDiscard) {
    expect_no_write_after([this] { submit({IoOperation::kZeroRange, 0, 1, 0, kGiB}); });
}

TEST_F(CloseDetectionTest, StartsNoWriteAfterAnOverlappingForwardedPiece) {
    expect_no_write_after([this] { router.record_forwarded_piece({.request = make_write(1, kMiB, kBlockSize)}); });
}

TEST_F(CloseDetectionTest, StartsNoWriteAfterASnapshotMarker) {
    expect_no_write_after([this] { submit({IoOperation::kOrderMarker}); });
}

TEST_F(CloseDetectionTest, StartsNoWriteAfterTheMarkerRequestOfARestorePoint) {
    expect_no_write_after([this] { router.record_marker_request(); });
}

TEST_F(CloseDetectionTest, ForwardedPieceWhoseEndOverflowsAffectsNoOtherRange) {
    router.set_owner(Epoch{1});
    submit_monitored_write(kMiB);
    router.record_forwarded_piece({.request = make_write(1, UINT64_MAX - kSectorSize + 1, kBlockSize)});
    submit_monitored_write(2 * kMiB);
    EXPECT_EQ(pieces.size(), 2);
    EXPECT_EQ(connection.query_count, 1);
}

TEST_F(CloseDetectionTest, StartsNoWriteAfterAnOverlappingWriteAndAChangeOfWorker) {
    expect_no_write_after([this] {
        submit(make_write(1, kMiB, kBlockSize));
        router.leave_worker();
        router.join_worker(simulation.get_runtime().executor, scheduler, *this);
    });
}

TEST_F(CloseDetectionTest, StartsNoWriteAfterAChangeOfEpoch) {
    expect_no_write_after([this] { router.set_owner(Epoch{2}); });
}

TEST_F(CloseDetectionTest, StartsNoWriteAfterTheCloseEvent) {
    expect_no_write_after([this] { close_monitor->mark_closed(); });
}

TEST_F(CloseDetectionTest, StartsNoWriteAfterTheMaximumResultAge) {
    expect_no_write_after([this] { simulation.run_for(CloseDetector::kMaxResultAge); });
}

TEST_F(CloseDetectionTest, ForwardsNoWriteAfterAnUndeliveredClose) {
    router.set_owner(Epoch{uint64_t{1} << 32});
    expect_no_write_after([] {});
}

TEST_F(CloseDetectionTest, QueriesTheSocketOnceWhileOtherConnectionsAccessOtherRanges) {
    router.set_owner(Epoch{1});
    for (size_t index = 0; index < 100; ++index) {
        submit_monitored_write(index * kBlockSize);
        submit(make_write(1, kMiB + index * kBlockSize, kBlockSize));
        for (const size_t piece_index : {2 * index, 2 * index + 1})
            router.complete_piece(PieceId(pieces.at(piece_index).id), {});
    }
    EXPECT_EQ(connection.query_count, 1);
}

// The ranges cross regions, the regions share entries of the table, and new monitors reuse addresses.
TEST(CloseDetectorTest, NeverReportsOpenForARangeThatAnotherConnectionAccessedAfterTheClose) {
    struct Client {
        SilentConnection connection;
        std::shared_ptr<CloseMonitor> monitor;
        std::vector<std::pair<uint64_t, uint64_t>> ranges_accessed_after_close;
    };
    std::array<Client, 4> clients;
    CloseDetector detector;
    std::mt19937_64 random(1);
    size_t conflict_count = 0;
    for (size_t step = 0; step < 200'000; ++step) {
        Client& client = clients[random() % clients.size()];
        if (!client.monitor) client.monitor = std::make_shared<CloseMonitor>(client.connection);
        clients[random() % clients.size()].connection.has_peer_closed |= random() % 16 == 0;
        const uint64_t offset = random() % (random() % 4 == 0 ? kMiB : kGiB) / kSectorSize * kSectorSize;
        const uint64_t length = round_up(1 + random() % kMaxRecordPayload, kSectorSize);
        IoRequest write{IoOperation::kWrite, 0, 1, offset, length};
        write.close_monitor = client.monitor;
        const bool has_conflict = std::ranges::any_of(client.ranges_accessed_after_close, [&](const auto& range) {
            return range.first < offset + length && offset < range.second;
        });
        conflict_count += has_conflict;
        if (detector.get_connection_state(RoutedRequest(write, {}, {}), {}) != CloseMonitor::State::kOpen) {
            client.monitor.reset();
            client.connection.has_peer_closed = false;
            client.ranges_accessed_after_close.clear();
            continue;
        }
        ASSERT_FALSE(has_conflict) << "step=" << step;
        detector.record_access(write);
        for (Client& other : clients) {
            if (&other != &client && other.connection.has_peer_closed)
                other.ranges_accessed_after_close.emplace_back(offset, offset + length);
        }
    }
    EXPECT_GT(conflict_count, 1000);
}

TEST_F(ShardRouterTest, CancelsAWriteThatArrivesAfterTheCancellationOfItsConnection) {
    const SilentConnection connection;
    IoRequest write = make_write(1, 0, kBlockSize);
    write.close_monitor = std::make_shared<CloseMonitor>(connection);
    write.close_monitor->mark_closed();
    router.set_owner(Epoch{1});
    router.cancel_requests({write.connection});
    submit(write);
    simulation.run_for(1s);
    EXPECT_TRUE(pieces.empty());
    EXPECT_EQ(results.at(0).status, IoStatus::kCancelled);
}

TEST_F(ShardRouterTest, ConfirmsAPieceOfAClosedConnectionOnlyAfterADisconnectRequest) {
    SilentConnection connection;
    IoRequest write = make_write(1, 0, kBlockSize);
    write.close_monitor = std::make_shared<CloseMonitor>(connection);
    router.set_owner(Epoch{1});
    submit(write);
    EXPECT_EQ(pieces.at(0).known_local_mutation_count, 0);
    connection.has_peer_closed = true;
    simulation.run_for(1s);
    router.complete_piece(pieces.at(0).id, {.status = IoStatus::kNeedsConfirmation, .local_mutation_count = 7});
    simulation.run_for(1s);
    EXPECT_EQ(confirmation_count, 0);
    write.close_monitor->set_disconnect_requested(true);
    simulation.run_for(1s);
    EXPECT_EQ(confirmation_count, 1);
    EXPECT_TRUE(results.empty());
    submit(write);
    EXPECT_EQ(pieces.at(1).known_local_mutation_count, 7);
    router.set_owner(Epoch{2});
    EXPECT_EQ(pieces.back().known_local_mutation_count, 0);
}

TEST_F(ShardRouterTest, ANewOwnerHoldsARetryWhoseConnectionHasAnUndeliveredClose) {
    SilentConnection connection;
    IoRequest write = make_write(1, 0, kBlockSize);
    write.close_monitor = std::make_shared<CloseMonitor>(connection);
    router.set_owner(Epoch{1});
    submit(write);
    router.set_owner(Epoch{2});
    EXPECT_FALSE(LocalMutationCounter().record_arrival(pieces.at(1)));
    connection.has_peer_closed = true;
    simulation.run_for(1s);
    for (const Epoch epoch : {Epoch{3}, Epoch{uint64_t{1} << 32}}) {  // One of each controller.
        router.set_owner(epoch);
        EXPECT_TRUE(LocalMutationCounter().record_arrival(pieces.back()));
    }
}

TEST_F(ShardRouterTest, SlowSmallWritesDoNotStarveALargeWrite) {
    router.set_owner(Epoch{1});
    submit(make_write(1, 0, kBlockSize));
    simulation.run_for(100ms);
    submit(make_write(2, 0, kMiB));
    for (size_t round = 1, answered_count = 0; round <= 20; ++round) {
        const size_t sent_count = pieces.size();
        submit(make_write(1, round * kMiB, kBlockSize));
        simulation.run_for(100ms);
        while (answered_count < sent_count) router.complete_piece(PieceId(pieces[answered_count++].id), {});
        simulation.run_for(100ms);
    }
    EXPECT_EQ(std::ranges::count(pieces, 2, [](const Piece& piece) { return piece.request.volume; }),
              kMiB / kMaxRecordPayload);
}

TEST_F(ShardRouterTest, ARequestPassesTheVolumeLimitAtItsDeadlineAndIsChargedAfterwards) {
    constexpr size_t kWriteCount = 100;
    scheduler.set_volume_limits({.volumes = {{1, {.id = 1, .iops_limit = 2}}}});
    router.set_owner(Epoch{1});
    const Instant start_time = simulation.get_runtime().executor.get_time();
    for (size_t index = 0; index < 2 * kWriteCount; ++index) {
        IoRequest write = make_write(1, index * kMiB, kBlockSize);
        write.writer = {.host = 1, .association = 1, .is_multipath = index < kWriteCount};
        // The last request of the flow has the first deadline, as after a wait for memory.
        if (index < kWriteCount) write.limit_deadline = start_time + (index == kWriteCount - 1 ? 15s : 30s);
        submit(write);
    }
    const auto count_multipath_pieces = [&] {
        return std::ranges::count_if(pieces, [](const Piece& piece) { return piece.request.writer.is_multipath; });
    };
    answer_pieces_for(14s);
    EXPECT_NEAR(pieces.size(), 2 * 14, 2);
    answer_pieces_for(4s);
    EXPECT_EQ(count_multipath_pieces(), kWriteCount);
    const size_t piece_count = pieces.size();
    EXPECT_LT(piece_count, kWriteCount + 22);
    answer_pieces_for(40s);
    EXPECT_NEAR(pieces.size() - piece_count, 40, 2);
    answer_pieces_for(38s);
    EXPECT_NEAR(pieces.size(), 2 * 96, 5);
    EXPECT_EQ(std::ranges::count(results, IoStatus::kOk, &IoResult::status), results.size());
}

TEST_F(ShardRouterTest, RaisingAVolumeLimitEndsTheWaitForTheOldOne) {
    scheduler.set_volume_limits({.volumes = {{1, {.id = 1, .bandwidth_limit = 100}}}});
    router.set_owner(Epoch{1});
    submit(make_write(1, 0, 4 * kMiB));
    answer_pieces_for(1s);
    ASSERT_TRUE(results.empty());
    scheduler.set_volume_limits({.volumes = {{1, {.id = 1, .bandwidth_limit = 4 * kMiB}}}});
    answer_pieces_for(2s);
    EXPECT_EQ(results.size(), 1);
}

// Expected failure: see journal/rate-limit-reset-the-path.md.
TEST_F(ShardRouterTest, ExpectedFailureABacklogOfOver15SecondsKeepsTheVolumeLimit) {
    constexpr size_t kIopsLimit = 2;
    scheduler.set_volume_limits({.volumes = {{1, {.id = 1, .iops_limit = kIopsLimit}}}});
    router.set_owner(Epoch{1});
    for (size_t index = 0; index < 100; ++index) {
        IoRequest write = make_write(1, index * kMiB, kBlockSize);
        write.writer = {.host = 1, .association = 1, .is_multipath = true};
        write.limit_deadline = simulation.get_runtime().executor.get_time() + 15s;
        submit(write);
    }
    answer_pieces_for(20s);
    EXPECT_GT(pieces.size(), 21 * kIopsLimit) << "the bug is fixed: invert this check, and remove the known issue";
}

TEST_F(ShardRouterTest, AWriteWithoutADeadlinePassesTheVolumeLimitIfItHoldsAnOverdueOne) {
    scheduler.set_volume_limits({.volumes = {{1, {.id = 1, .bandwidth_limit = 100 * kKiB}}}});
    router.set_owner(Epoch{1});
    submit(make_write(1, 0, 4 * kMiB));
    IoRequest write = make_write(1, 3 * kMiB, kBlockSize);
    write.writer = {.host = 1, .association = 1, .is_multipath = true};
    write.limit_deadline = simulation.get_runtime().executor.get_time() + 15s;
    submit(write);
    answer_pieces_for(14s);
    EXPECT_TRUE(results.empty());
    answer_pieces_for(8s);
    EXPECT_EQ(results.size(), 2);
    EXPECT_TRUE(pieces.back().request.writer.is_multipath);
}

TEST_F(ShardRouterTest, BackpressureFailsNoRequestHoweverLongItWaits) {
    constexpr size_t kWriteCount = 1000;
    router.set_owner(Epoch{1});
    for (size_t index = 0; index < 2 * kWriteCount; ++index) {
        IoRequest write = make_write(1, index * kMiB, kBlockSize);
        write.writer = {.host = 1, .association = 1, .is_multipath = index < kWriteCount};
        submit(write);
    }
    answer_pieces_for(40s, {.backpressure = UINT8_MAX});
    EXPECT_LT(std::ranges::count_if(pieces, [](const Piece& piece) { return piece.request.writer.is_multipath; }),
              kWriteCount);
    answer_pieces_for(100s);
    EXPECT_EQ(std::ranges::count(results, IoStatus::kOk, &IoResult::status), 2 * kWriteCount);
}

}  // namespace
}  // namespace vdarray

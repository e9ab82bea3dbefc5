#include <gmock/gmock.h>

#include <random>

#include "controller/data_path/admission_queue.h"
#include "controller/data_path/writer_table.h"
#include "shard_router_fixture.h"

namespace vdarray {
namespace {

using testing::ElementsAre;

class RefusalTest : public ShardRouterTest, public WriterProver {
protected:
    RefusalTest() { router.set_owner(Epoch{1}); }

    void request_proof(const ProofRequest& request) override { proofs.push_back(request); }

    IoRequest make_host_write(uint64_t association, uint64_t offset, uint64_t length = kBlockSize) {
        IoRequest write = make_write(1, offset, length);
        write.writer = {.host = 1, .association = association};
        write.connection = association;
        write.prover = this;
        return write;
    }
    IoResult decide_piece(const Piece& piece) {
        const bool has_missed_refusal = refusals.has_missed_refusal(piece);
        const uint64_t token =
            has_missed_refusal ? 0 : writers->admit_write(1, piece.request.writer, simulation.get_runtime().executor);
        if (has_missed_refusal || token != 0)
            return {
                .status = IoStatus::kNeedsProof, .proof_id = token, .refusal_number = refusals.record_refusal(piece)};
        admitted_offsets.push_back(piece.request.offset);
        return {};
    }
    void run_owner_for(Duration duration) {
        for (; duration > 0s; duration -= 10ms) {
            while (answered_piece_count < pieces.size()) {
                const Piece piece = pieces[answered_piece_count++];
                router.complete_piece(piece.id, decide_piece(piece));
            }
            simulation.run_for(10ms);
        }
    }
    void finish_proofs() {
        for (const ProofRequest& proof : std::exchange(proofs, {})) router.finish_proof(proof, true);
    }

    SeededRandom token_source{1};
    std::optional<WriterTable> writers{token_source};
    RefusalTable refusals;
    std::vector<ProofRequest> proofs;
    std::vector<uint64_t> admitted_offsets;
};

TEST_F(RefusalTest, DoesNotRepeatAppliedPiecesAfterAProof) {
    submit(make_host_write(10, 0, 3 * kMaxRecordPayload));
    router.complete_piece(pieces[0].id, {});
    router.complete_piece(pieces[1].id, {.status = IoStatus::kNeedsProof, .proof_id = 7, .refusal_number = 1});
    router.complete_piece(pieces[2].id, {});
    ASSERT_EQ(pieces.size(), 3);
    finish_proofs();
    ASSERT_EQ(pieces.size(), 4);
    EXPECT_EQ(pieces[3].request.offset, kMaxRecordPayload);
    EXPECT_EQ(pieces[3].request.writer.proof_id, 7);
    EXPECT_TRUE(results.empty());
    router.complete_piece(pieces[3].id, {});
    EXPECT_EQ(results.at(0).status, IoStatus::kOk);
}

TEST_F(RefusalTest, AProofDoesNotCoverATokenThatArrivedAfterItsStart) {
    submit(make_host_write(10, 0));
    submit(make_host_write(10, kMiB));
    router.complete_piece(pieces[0].id, {.status = IoStatus::kNeedsProof, .proof_id = 7, .refusal_number = 1});
    router.set_owner(Epoch{2});
    router.complete_piece(pieces[2].id, {.status = IoStatus::kNeedsProof, .proof_id = 8, .refusal_number = 1});
    finish_proofs();
    EXPECT_EQ(pieces.size(), 3);
    finish_proofs();
    EXPECT_EQ(pieces.at(3).request.writer.proof_id, 8);
}

TEST_F(RefusalTest, OverlappingWritesArePipelinedAndNoneStartsDuringTheProof) {
    submit(make_host_write(10, 0));
    submit(make_host_write(10, kSectorSize));
    EXPECT_EQ(pieces.size(), 2);
    run_owner_for(10ms);
    submit(make_host_write(10, 2 * kSectorSize));
    run_owner_for(1s);
    submit(make_host_write(10, 3 * kSectorSize));
    EXPECT_EQ(pieces.size(), 2);
    ASSERT_EQ(proofs.size(), 1);
    EXPECT_EQ(router.leave_worker().size(), 4);
    router.join_worker(simulation.get_runtime().executor, scheduler, *this);
    finish_proofs();
    run_owner_for(10ms);
    EXPECT_THAT(admitted_offsets, ElementsAre(0, kSectorSize, 2 * kSectorSize, 3 * kSectorSize));
}

TEST_F(RefusalTest, TheBacklogOfAnAbandonedAssociationDoesNotHoldItsRetries) {
    submit(make_host_write(10, 0, 8 * kMiB));
    run_owner_for(10ms);
    const ProofRequest abandoned_proof = std::exchange(proofs, {}).at(0);
    submit(make_host_write(11, 7 * kMiB));
    run_owner_for(100ms);
    finish_proofs();
    run_owner_for(10ms);
    EXPECT_THAT(admitted_offsets, ElementsAre(7 * kMiB));
    EXPECT_LE(pieces.size(), 2 + kMiB / kMaxRecordPayload);
    router.finish_proof(abandoned_proof, false);
    ASSERT_EQ(results.size(), 2);
    EXPECT_EQ(results[1].status, IoStatus::kCancelled);
}

TEST_F(RefusalTest, AnotherConnectionOfTheAssociationRepeatsAFailedProof) {
    submit(make_host_write(10, 0));
    IoRequest write = make_host_write(10, kMiB);
    write.connection = 11;
    submit(write);
    run_owner_for(10ms);
    router.finish_proof(std::exchange(proofs, {}).at(0), false);
    EXPECT_EQ(proofs.at(0).connection, 11);
    finish_proofs();
    run_owner_for(10ms);
    EXPECT_THAT(admitted_offsets, ElementsAre(kMiB));
}

TEST_F(RefusalTest, AWriteWhoseClientClosedDuringTheProofNeedsAConfirmation) {
    SilentConnection connection;
    IoRequest write = make_host_write(10, 0);
    write.close_monitor = std::make_shared<CloseMonitor>(connection);
    submit(write);
    run_owner_for(10ms);
    connection.has_peer_closed = true;
    finish_proofs();
    EXPECT_EQ(pieces.at(1).known_local_mutation_count, Piece::kUnconfirmed);
}

TEST_F(RefusalTest, ARefusedWriteCountsOnceAgainstTheVolumeLimit) {
    scheduler.set_volume_limits({.volumes = {{1, {.id = 1, .iops_limit = 10}}}});
    for (uint64_t host = 1; host <= 100; ++host) {
        IoRequest write = make_host_write(host, host * kMiB, 8 * kKiB);
        write.writer.host = host;
        submit(write);
    }
    for (int step = 0; step < 100; ++step) {
        run_owner_for(10ms);
        finish_proofs();
    }
    EXPECT_GE(admitted_offsets.size(), 10);
    EXPECT_LE(admitted_offsets.size(), 11);
}

TEST_F(RefusalTest, AfterAProofACommitPassesTheBacklogOfItsConnection) {
    scheduler.set_volume_limits({.volumes = {{1, {.id = 1, .iops_limit = 10}}}});
    submit(make_host_write(10, 0, 8 * kKiB));
    for (uint64_t index = 0; index < 400; ++index) submit(make_host_write(10, (1 + index % 200) * kMiB, 20 * kKiB));
    submit(make_host_write(10, 4 * kKiB, 8 * kKiB));
    run_owner_for(1s);
    EXPECT_EQ(pieces.size(), 1);
    finish_proofs();
    run_owner_for(500ms);
    EXPECT_THAT(admitted_offsets, testing::Contains(4 * kKiB));
}

TEST_F(RefusalTest, RestoresTheSubmissionOrderOfEachWorker) {
    for (const SubmissionOrder order : {SubmissionOrder{3, 1}, {2, 1}, {1, 0}, {1, 1}, {4, 1}}) {
        IoRequest write = make_write(1, order.worker_index * order.number * kSectorSize, kBlockSize);
        write.submission = order;
        submit(write);
    }
    run_owner_for(100ms);
    EXPECT_THAT(admitted_offsets, ElementsAre(0, kSectorSize, 2 * kSectorSize, 3 * kSectorSize, 4 * kSectorSize));
}

// Two associations contend, messages are delayed, results are reordered, and each new owner defers the retries.
TEST_F(RefusalTest, OverlappingWritesKeepTheirOrderThroughRefusalsAndEpochs) {
    constexpr uint64_t kWriteCount = 20'000;
    std::mt19937 random(1);
    AdmissionQueue queue;
    std::vector<std::pair<PieceId, IoResult>> pending_results;
    std::set<uint64_t> applied_pieces;
    std::map<std::pair<uint64_t, uint64_t>, uint64_t> last_write_numbers;  // By association and offset.
    const auto admit_piece = [&](const Piece& piece) {
        const bool is_applied = applied_pieces.contains(piece.id.number);
        pending_results.emplace_back(piece.id, is_applied ? IoResult{} : decide_piece(piece));
        if (is_applied || pending_results.back().second.status != IoStatus::kOk) return true;
        applied_pieces.insert(piece.id.number);
        const IoRequest& write = piece.request;
        uint64_t& last_number = last_write_numbers[{write.writer.association, write.offset}];
        EXPECT_LT(std::exchange(last_number, write.catalog_version), write.catalog_version);
        return true;
    };
    for (uint64_t step = 0, write_count = 0, epoch = 1; results.size() < kWriteCount && !HasFailure(); ++step) {
        ASSERT_LT(step, 100 * kWriteCount);
        const unsigned action = random() % 200;
        if (action < 40 && write_count < std::min(kWriteCount, results.size() + 20)) {
            IoRequest write = make_host_write(10 + random() % 2, random() % 4 * kMiB, kSectorSize);
            write.catalog_version = ++write_count;
            submit(write);
        } else if (action < 110 && answered_piece_count < pieces.size()) {
            Piece& piece = pieces[answered_piece_count++];
            const bool is_retry = piece.is_retry;
            queue.add_piece(std::move(piece), {.is_deferred = is_retry});
        } else if (action < 180 && !pending_results.empty()) {
            std::swap(pending_results[random() % pending_results.size()], pending_results.back());
            router.complete_piece(pending_results.back().first, std::move(pending_results.back().second));
            pending_results.pop_back();
        } else if (action >= 180 && action < 196) {
            finish_proofs();
            simulation.run_for(10ms);
        } else if (action >= 196 && action < 199) {
            queue.release_deferred_pieces([](const Piece&) { return false; });
        } else if (action == 199) {
            queue = {};
            refusals = {};
            writers.emplace(token_source);
            answered_piece_count = pieces.size();
            router.set_owner(Epoch{++epoch});
        }
        queue.admit_pieces(admit_piece);
    }
    EXPECT_EQ(admitted_offsets.size(), kWriteCount);
}

}  // namespace
}  // namespace vdarray

#include "frontend/write_sequencer.h"

#include <gtest/gtest.h>

#include <ctime>
#include <deque>

#include "controller/data_path/writer_table.h"
#include "controller/piece.h"

namespace vdarray {
namespace {

// One connection and its owner, with a queue for each step between them.
class WriteSequencerTest : public testing::Test {
protected:
    static constexpr size_t kBlockCount = 32;

    bool generate_bool(double probability) {
        return static_cast<double>(random.generate_below(1000)) < 1000 * probability;
    }
    void send_write(uint64_t first_block, uint64_t block_count) {
        ClientRequest write{{IoOperation::kWrite, 0, 1, first_block * kBlockSize, block_count * kBlockSize, {1, 1}},
                            ++sent_count};
        if (sequencer.try_start_request(write)) submitted_writes.push_back(std::move(write));
    }
    void admit_next_write() {
        if (submitted_writes.empty()) return;
        ClientRequest& write = submitted_writes.front();
        const uint64_t token = owner->admit_write(1, write.io.writer, now += 1s);
        for (uint64_t offset = 0; token == 0 && offset < write.io.length; offset += kBlockSize) {
            ASSERT_LT(std::exchange(block_tags[(write.io.offset + offset) / kBlockSize], write.tag), write.tag);
        }
        results.emplace_back(std::move(write),
                             IoResult{.proof_id = token, .refusal_version = owner->get_refusal_version()});
        submitted_writes.pop_front();
    }
    void deliver_random_result() {
        if (results.empty()) return;
        std::swap(results[random.generate_below(results.size())], results.back());
        auto [write, result] = std::move(results.back());
        results.pop_back();
        if (result.proof_id == 0) {
            ++finished_count;
            std::ranges::move(sequencer.finish_request(write, result.refusal_version),
                              std::back_inserter(submitted_writes));
        } else if (sequencer.handle_refusal(write)) {
            write.io.writer.proof_id = result.proof_id;
            writes_in_proof.push_back(std::move(write));
        }
    }
    void complete_proof() {
        std::ranges::move(std::exchange(writes_in_proof, {}), std::back_inserter(submitted_writes));
    }
    void finish_writes() {
        while (!submitted_writes.empty() || !results.empty() || !writes_in_proof.empty()) {
            ASSERT_NO_FATAL_FAILURE(admit_next_write());
            deliver_random_result();
            complete_proof();
        }
        EXPECT_EQ(finished_count, sent_count);
    }

    SeededRandom random{1};
    std::optional<WriterTable> owner{random};
    WriteSequencer sequencer;
    Instant now;
    uint64_t sent_count = 0;
    uint64_t finished_count = 0;
    std::array<uint64_t, 2 * kBlockCount> block_tags{};
    std::deque<ClientRequest> submitted_writes;
    std::vector<std::pair<ClientRequest, IoResult>> results;
    std::vector<ClientRequest> writes_in_proof;
};

TEST_F(WriteSequencerTest, OverlappingWritesArePipelinedWhileNoneIsRefused) {
    send_write(0, 1);
    finish_writes();
    for (int index = 0; index < 300; ++index) send_write(0, 1);
    EXPECT_EQ(submitted_writes.size(), 300);
    finish_writes();
}

TEST_F(WriteSequencerTest, OverlappingWritesKeepTheirOrderThroughRefusalsAndEpochs) {
    for (int step = 0; step < 200000 && !HasFailure(); ++step) {
        if (sent_count - finished_count < (step % 20000 < 10000 ? 8U : 200U) && generate_bool(0.4))
            send_write(random.generate_below(kBlockCount),
                       1 + random.generate_below(generate_bool(0.05) ? kBlockCount : 4));
        if (generate_bool(0.5)) admit_next_write();
        if (generate_bool(0.5)) deliver_random_result();
        if (generate_bool(0.1)) complete_proof();
        if (generate_bool(0.002)) owner.emplace(random);
        if (!generate_bool(0.02)) continue;
        // Another queue of the same association, or another path.
        WriterIdentity writer{1, 1 + random.generate_below(2)};
        writer.proof_id = owner->admit_write(1, writer, now);
        owner->admit_write(1, writer, now);
    }
    finish_writes();
    EXPECT_GT(sent_count, 10000);
}

TEST_F(WriteSequencerTest, RefusedConditionalWriteKeepsItsStream) {
    send_write(0, 1);
    finish_writes();
    send_write(0, 1);
    send_write(0, 1);
    submitted_writes.at(1).io.stream = RequestStream{.id = 3};
    ASSERT_FALSE(sequencer.handle_refusal(submitted_writes[1]));
    const auto started_writes = sequencer.finish_request(submitted_writes[0], owner->get_refusal_version());
    EXPECT_EQ(started_writes.at(0).io.stream.value_or(RequestStream{}).id, 3);
}

// Returns the CPU time of random writes, of which about a tenth overlap one of the `queue_depth` unfinished ones.
double measure_cpu_time(size_t queue_depth, bool has_large_writes) {
    SeededRandom random{1};
    WriteSequencer sequencer;
    std::deque<ClientRequest> submitted_writes;
    const std::clock_t start_time = std::clock();
    for (size_t index = 0; index < 200000; ++index) {
        const uint32_t length = has_large_writes && index % 20000 == 19999 ? 2 * kMaxRecordPayload : kBlockSize;
        const uint64_t offset = random.generate_below(10 * queue_depth) * kBlockSize;
        ClientRequest write{{IoOperation::kWrite, 0, 1, offset, length, {1, 1}}};
        if (sequencer.try_start_request(write)) submitted_writes.push_back(std::move(write));
        if (index < queue_depth) continue;
        std::ranges::move(sequencer.finish_request(submitted_writes.at(0), /*refusal_version=*/1),
                          std::back_inserter(submitted_writes));
        submitted_writes.pop_front();
    }
    return static_cast<double>(std::clock() - start_time);
}

TEST(WriteSequencerCostTest, BacklogDoesNotMultiplyTheCpuTimePerWrite) {
    for (const bool has_large_writes : {false, true}) {
        EXPECT_LT(measure_cpu_time(16384, has_large_writes), 60 * measure_cpu_time(64, has_large_writes));
    }
}

}  // namespace
}  // namespace vdarray

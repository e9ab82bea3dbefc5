#include "bench/history_checker.h"

#include <gmock/gmock.h>

#include <map>

#include "bench/register_checker.h"
#include "io/random.h"

namespace vdarray {
namespace {

using testing::HasSubstr;

class FrozenClock final : public Clock {
public:
    Instant get_time() const override { return {}; }
};

// Drives a History against an in-memory volume, to which the test applies writes explicitly.
class HistoryCheckerTest : public testing::Test {
protected:
    struct Write {
        History::OperationId id = 0;
        BlockRequest request;
    };

    Write begin_write(uint64_t offset = 0, uint32_t length = kBlockSize, BlockOperation type = BlockOperation::kWrite) {
        Write write{.request = {type, offset, length}};
        write.id = history.begin_operation(write.request);
        if (type == BlockOperation::kZero) write.request.data = Buffer::allocate_zeroed(length);
        return write;
    }
    void apply_write(const Write& write, size_t length = SIZE_MAX) {
        std::copy_n(write.request.data.data(), std::min(length, write.request.data.size()),
                    volume.data() + write.request.offset);
    }
    Write execute_write(uint64_t offset = 0, uint32_t length = kBlockSize,
                        BlockOperation type = BlockOperation::kWrite) {
        Write write = begin_write(offset, length, type);
        apply_write(write);
        history.complete_operation(write.id);
        return write;
    }
    void execute_read(uint64_t offset = 0, uint32_t length = kBlockSize) {
        BlockRequest request{BlockOperation::kRead, offset, length};
        history.complete_operation(history.begin_operation(request), volume.get_slice(offset, length));
    }
    std::string get_violation() const { return std::string(get_message(check_history(history))); }

    FrozenClock clock;
    History history{clock, 1};
    Buffer volume = Buffer::allocate_zeroed(256 * kKiB);
};

TEST_F(HistoryCheckerTest, AcceptsConcurrentOverlappingOperationsOfACorrectVolume) {
    SeededRandom random(1);
    std::vector<Write> unapplied;
    for (int step = 0; step < 20000; ++step) {
        const uint64_t offset = random.generate_below(32) * kSectorSize;
        const uint32_t length = (1 + random.generate_below(16)) * kSectorSize;
        const uint64_t choice = random.generate_below(10);
        if (choice < 3) {
            unapplied.push_back(
                begin_write(offset, length, choice == 0 ? BlockOperation::kZero : BlockOperation::kWrite));
        } else if (choice < 6 || unapplied.empty()) {
            execute_read(offset, length);
        } else {
            std::swap(unapplied[random.generate_below(unapplied.size())], unapplied.back());
            const uint64_t outcome = random.generate_below(10);
            if (outcome > 0) apply_write(unapplied.back());
            if (outcome > 1) history.complete_operation(unapplied.back().id);
            unapplied.pop_back();
        }
    }
    EXPECT_EQ(get_violation(), "");
}

TEST_F(HistoryCheckerTest, DetectsStaleReadAndNamesTheOperations) {
    execute_write();
    history.complete_operation(begin_write().id);
    execute_read();
    EXPECT_EQ(get_violation(),
              "offset 0: stale read: a read returned data that had already been overwritten\n"
              "  #0 write 0+4096: sent at 0.000000001 s, answered at 0.000000002 s\n"
              "  #1 write 0+4096: sent at 0.000000003 s, answered at 0.000000004 s\n"
              "  #2 read 0+4096: sent at 0.000000005 s, answered at 0.000000006 s, returned #0 at 0+4096");
}

TEST_F(HistoryCheckerTest, DetectsReadOlderThanAnEarlierRead) {
    const Write old_write = execute_write();
    apply_write(begin_write());
    execute_read();
    apply_write(old_write);
    execute_read();
    EXPECT_THAT(get_violation(), HasSubstr("stale read"));
}

TEST_F(HistoryCheckerTest, DetectsLostWrite) {
    history.complete_operation(begin_write().id);
    execute_read();
    EXPECT_THAT(get_violation(), HasSubstr("lost write"));
}

TEST_F(HistoryCheckerTest, DetectsWriteResurrectedAfterZeroing) {
    const Write write = execute_write();
    execute_write(0, kBlockSize, BlockOperation::kZero);
    apply_write(write);
    execute_read();
    EXPECT_THAT(get_violation(), HasSubstr("stale read"));
}

TEST_F(HistoryCheckerTest, AcceptsLateIndeterminateWriteUnlessItExpired) {
    const Write abandoned = begin_write();
    const Write expired = begin_write();
    history.expire_operation(expired.id);
    execute_write();
    apply_write(abandoned);
    execute_read();
    EXPECT_EQ(get_violation(), "");
    apply_write(expired);
    execute_read();
    EXPECT_THAT(get_violation(), HasSubstr("expired at"));
}

TEST_F(HistoryCheckerTest, DetectsZeroingAppliedTwice) {
    const Write zeroing = begin_write(0, kBlockSize, BlockOperation::kZero);
    for (const char* expected : {"", "lost write"}) {
        execute_write();
        apply_write(zeroing);
        execute_read();
        EXPECT_THAT(get_violation(), HasSubstr(expected));
    }
}

TEST_F(HistoryCheckerTest, DetectsTornWriteWithinOneRead) {
    execute_write(0, kMaxRecordPayload);
    apply_write(begin_write(0, kMaxRecordPayload), kSectorSize);
    execute_read(0, kMaxRecordPayload);
    EXPECT_THAT(get_violation(), HasSubstr("torn write"));
}

TEST_F(HistoryCheckerTest, DetectsTornWriteWithinAReadAboveTheAtomicSize) {
    apply_write(begin_write(0, 2 * kBlockSize), kBlockSize);
    execute_read(0, kMaxRecordPayload + kSectorSize);
    EXPECT_THAT(get_violation(), HasSubstr("torn write"));
}

TEST_F(HistoryCheckerTest, DetectsTornWriteAcrossReads) {
    apply_write(begin_write(0, kMaxRecordPayload), kBlockSize);
    execute_read(0);
    execute_read(kBlockSize);
    EXPECT_THAT(get_violation(), HasSubstr("first read at"));
}

TEST_F(HistoryCheckerTest, AcceptsTornWriteAboveTheAtomicSize) {
    apply_write(begin_write(0, kMaxRecordPayload + kSectorSize), kBlockSize);
    execute_read(0, kMaxRecordPayload);
    execute_read(0, kMaxRecordPayload);
    EXPECT_EQ(get_violation(), "");
}

TEST_F(HistoryCheckerTest, DetectsFlippedBit) {
    execute_write();
    volume.data()[kBlockSize - 1] ^= 1;
    execute_read();
    EXPECT_THAT(get_violation(), HasSubstr("offset 3584: corrupt data"));
}

TEST_F(HistoryCheckerTest, DetectsMisdirectedWrite) {
    Write write = begin_write();
    write.request.offset = kBlockSize;
    apply_write(write);
    execute_read(kBlockSize);
    EXPECT_THAT(get_violation(), HasSubstr("corrupt data"));
}

// Tries every order of `remaining`.
bool is_linearizable(const std::vector<RegisterAccess>& remaining, WriteTag value) {
    for (size_t index = 0; index < remaining.size(); ++index) {
        const RegisterAccess& next = remaining[index];
        if (std::ranges::any_of(remaining, [&](const auto& other) { return other.end < next.start; })) continue;
        std::vector<RegisterAccess> rest = remaining;
        rest.erase(rest.begin() + index);
        if (next.is_optional && is_linearizable(rest, value)) return true;
        if ((next.is_write || next.tag == value) && is_linearizable(rest, next.tag)) return true;
    }
    return remaining.empty();
}

std::vector<RegisterAccess> generate_accesses(Random& random) {
    std::vector<RegisterAccess> accesses;
    std::vector<WriteTag> tags = {kZeroTag, kZeroTag};
    const size_t count = 2 + random.generate_below(8);
    for (uint32_t id = 0; id < count; ++id) {
        // The low digits make all times distinct.
        const uint64_t start = id * 2 + random.generate_below(4);
        const uint64_t end = start + random.generate_below(random.generate_below(3) == 0 ? 16 : 3);
        RegisterAccess access{.id = id,
                              .tag = tags[random.generate_below(tags.size())],
                              .is_write = random.generate_below(2) == 0,
                              .start = Instant(Duration(start * 100 + id)),
                              .end = Instant(Duration(end * 100 + 50 + id))};
        if (access.is_write) {
            access.tag = random.generate_below(3) == 0 ? kZeroTag : tags.emplace_back(History::get_tag(id));
            access.is_optional = random.generate_below(4) == 0;
        }
        accesses.push_back(access);
    }
    return accesses;
}

TEST(RegisterCheckerTest, AgreesWithExhaustiveSearch) {
    std::map<bool, int> counts;
    for (uint64_t seed = 0; seed < 200000; ++seed) {
        SeededRandom random(seed);
        const std::vector<RegisterAccess> accesses = generate_accesses(random);
        const bool expected = is_linearizable(accesses, kZeroTag);
        ASSERT_EQ(!check_register(accesses).has_value(), expected) << "seed " << seed;
        ++counts[expected];
    }
    EXPECT_GT(std::min(counts[false], counts[true]), 20000);
}

}  // namespace
}  // namespace vdarray

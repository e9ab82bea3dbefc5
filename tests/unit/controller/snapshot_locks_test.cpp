#include "catalog/snapshot_locks.h"

#include <ctime>

#include "catalog/repetition.h"
#include "common/error_code.h"
#include "common/unix_time.h"
#include "unit/controller/snapshot_fixture.h"

namespace vdarray {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr uint64_t kDaySeconds = 24h / 1s;
constexpr uint64_t kDayMs = 24h / 1ms;

class SnapshotLocksTest : public SnapshotFixture {
protected:
    bool is_repetition(uint64_t lock_seconds, uint64_t time_ms) const {
        return is_already_applied(check_snapshot_is_new(catalog, "s", {kData, kWal}, lock_seconds, time_ms, {}));
    }
    bool is_locked(uint64_t time_ms) const {
        return !check_is_unlocked(catalog, catalog.volumes.at(kData), time_ms).ok();
    }
};

TEST_F(SnapshotLocksTest, RepeatedRequestNeedsALockInForceOfTheRequestedDuration) {
    take_snapshot("s");
    EXPECT_FALSE(is_repetition(60, kTimeMs));
    ASSERT_EQ(lock_snapshot(catalog, 1, kTimeMs, 60), Status());
    EXPECT_TRUE(is_repetition(60, kTimeMs + 59'000));
    EXPECT_FALSE(is_repetition(61, kTimeMs));
    EXPECT_FALSE(is_repetition(60, kTimeMs + 60'000));
    EXPECT_TRUE(is_repetition(0, kTimeMs + 60'000));
}

TEST_F(SnapshotLocksTest, LockFromTheFutureEndsAfterItsDurationAndNotBefore) {
    take_snapshot("s");
    ASSERT_EQ(lock_snapshot(catalog, 1, kTimeMs, kDaySeconds), Status());
    EXPECT_THAT(list_future_locks(catalog, kTimeMs - 1000), IsEmpty());
    const uint64_t time_ms = kTimeMs - 730 * kDayMs;
    EXPECT_THAT(list_future_locks(catalog, time_ms), ElementsAre(Pair(kTimeMs + kDayMs, kDayMs)));
    end_future_locks(catalog, {{kTimeMs + kDayMs, kDayMs - 1}}, time_ms);
    EXPECT_TRUE(is_locked(time_ms));
    EXPECT_TRUE(is_locked(kTimeMs + kDayMs - 1)) << "the earlier clock can be the wrong one";
    end_future_locks(catalog, {{kTimeMs + kDayMs, kDayMs}}, time_ms);
    EXPECT_FALSE(is_locked(time_ms));
}

TEST_F(SnapshotLocksTest, LockFromTheFutureIsReportedWithTheEndOfItsDuration) {
    take_snapshot("s");
    ASSERT_EQ(lock_snapshot(catalog, 1, kTimeMs, kDaySeconds), Status());
    catalog.future_lock_ages_ms[kTimeMs + kDayMs] = 60'000;
    const uint64_t time_ms = kTimeMs - 730 * kDayMs;
    const auto has_end_time = testing::HasSubstr(format_unix_time(time_ms + kDayMs - 60'000));
    EXPECT_THAT(delete_unlocked_snapshots(catalog, {"s"}, time_ms).ToString(), has_end_time);
    EXPECT_THAT(lock_snapshot(catalog, 1, time_ms, 2 * kDaySeconds).ToString(), has_end_time);
    EXPECT_THAT(delete_unlocked_snapshots(catalog, {"s"}, kTimeMs).ToString(),
                testing::HasSubstr(format_unix_time(kTimeMs + kDayMs)));
}

TEST_F(SnapshotLocksTest, LockOfAnOldSnapshotUnderAWrongClockLastsAtMost366Days) {
    take_snapshot("s");
    ASSERT_EQ(lock_snapshot(catalog, 1, kTimeMs + 730 * kDayMs, kDaySeconds), Status());
    EXPECT_THAT(list_future_locks(catalog, kTimeMs), ElementsAre(Pair(kTimeMs + 731 * kDayMs, 366 * kDayMs)));
}

TEST_F(SnapshotLocksTest, CorrectLockOfASnapshotFromTheFutureIsNotShortened) {
    take_snapshot("s");
    ASSERT_EQ(lock_snapshot(catalog, 1, kTimeMs - 2 * kDayMs, 3 * kDaySeconds), Status());
    EXPECT_THAT(list_future_locks(catalog, kTimeMs - 2 * kDayMs), IsEmpty());
}

TEST_F(SnapshotLocksTest, OneLockedNameRefusesTheWholeDeletion) {
    take_snapshot("s");
    take_snapshot("t");
    ASSERT_EQ(lock_snapshot(catalog, 2, kTimeMs, 60), Status());
    EXPECT_TRUE(absl::IsFailedPrecondition(delete_unlocked_snapshots(catalog, {"data@s", "wal@t"}, kTimeMs)));
    EXPECT_TRUE(absl::IsFailedPrecondition(delete_unlocked_snapshots(catalog, {"t"}, kTimeMs)));
    EXPECT_EQ(delete_unlocked_snapshots(catalog, {"data@s", "wal@t"}, kTimeMs + 60'000), Status());
    EXPECT_THAT(list_snapshots(), ElementsAre("wal@s", "data@t"));
}

// The ratio is about 3 for a linear algorithm, and over 300 for one scan of the table per name.
TEST_F(SnapshotLocksTest, DeletionOfManyNamesTakesLinearCpuTime) {
    std::vector<Snapshot> snapshots;
    std::vector<std::string> names;
    for (size_t index = 0; index < 60'000; ++index) {
        snapshots.push_back(make_pending_snapshot(catalog, fmt::format("s{}", index), {kData}, kTimeMs));
        names.push_back("data@" + snapshots.back().name);
    }
    add_snapshots(catalog, std::move(snapshots));
    activate_snapshots();
    const auto measure_cpu_time = [this](const std::vector<std::string>& deleted_names) {
        Catalog edited = catalog;
        const std::clock_t start_time = std::clock();
        EXPECT_EQ(delete_unlocked_snapshots(edited, deleted_names, kTimeMs), Status());
        return std::clock() - start_time;
    };
    EXPECT_LT(measure_cpu_time(names), 100 * measure_cpu_time({names[0], names[1]}));
}

}  // namespace
}  // namespace vdarray

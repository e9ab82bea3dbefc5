#include "catalog/snapshot_schedules.h"

#include "unit/controller/snapshot_fixture.h"

namespace vdarray {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

class SnapshotSchedulesTest : public SnapshotFixture {
protected:
    SnapshotSchedulesTest() { EXPECT_EQ(set_schedule(catalog, "h", {std::vector{kData}, 3600, 2}), Status()); }

    void run_schedules_at(Duration elapsed, const std::set<VolumeId>& attachment_ids = {}) {
        request_scheduled_snapshots(catalog, kTimeMs + elapsed / 1ms);
        activate_snapshots();
        delete_snapshot_members(catalog, find_expired_snapshots(catalog, attachment_ids, kTimeMs + elapsed / 1ms));
    }
};

TEST_F(SnapshotSchedulesTest, TakesOnePerIntervalAndDeletesOnlyItsOwn) {
    take_snapshot("h-20200101T000000Z", {kData});
    for (const Duration elapsed : {0min, 44min, 45min, 46min, 600min, 601min}) run_schedules_at(elapsed);
    EXPECT_THAT(list_snapshots(),
                ElementsAre("data@h-20200101T000000Z", "data@h-20270108T070000Z", "data@h-20270108T161500Z"));
}

TEST_F(SnapshotSchedulesTest, PendingSnapshotNeitherAccumulatesNorExpiresOthers) {
    for (const Duration elapsed : {0h, 1h}) run_schedules_at(elapsed);
    for (const Duration elapsed : {2h, 3h}) request_scheduled_snapshots(catalog, kTimeMs + elapsed / 1ms);
    EXPECT_THAT(catalog.snapshots.get_entries(), SizeIs(3));
    EXPECT_THAT(find_expired_snapshots(catalog, {}, kTimeMs), SizeIs(0));
}

TEST_F(SnapshotSchedulesTest, GrantedAndAttachedSnapshotsExpireAfterTheirUse) {
    for (const Duration elapsed : {0h, 1h}) run_schedules_at(elapsed);
    const std::vector<std::string> names = list_snapshots();
    ASSERT_EQ(set_grants(catalog, "db", {names[0]}, true), Status());
    for (const Duration elapsed : {2h, 3h, 4h})
        run_schedules_at(elapsed, {catalog.find_snapshot(names[1])->get_attachment_id()});
    EXPECT_THAT(list_snapshots(),
                ElementsAre(names[0], names[1], "data@h-20270108T091500Z", "data@h-20270108T101500Z"));
    ASSERT_EQ(set_grants(catalog, "db", {names[0]}, false), Status());
    run_schedules_at(4h);
    EXPECT_THAT(list_snapshots(), SizeIs(2));
}

TEST_F(SnapshotSchedulesTest, IgnoresClockSkewAndRecoversFromAWrongClock) {
    for (const Duration elapsed : {45min, 44min}) run_schedules_at(elapsed);
    EXPECT_THAT(list_snapshots(), SizeIs(1));
    for (const Duration elapsed : {9000h, 2h, 3h}) run_schedules_at(elapsed);
    EXPECT_THAT(list_snapshots(), ElementsAre("data@h-20270108T081500Z", "data@h-20270108T091500Z"));
}

TEST_F(SnapshotSchedulesTest, PausesWhileItsVolumeIsDeletedAndEndsWithItsPurge) {
    delete_volume(catalog, kData, kTimeMs);
    run_schedules_at(0h);
    ASSERT_EQ(undelete_volume(catalog, "data", std::nullopt, "data"), Status());
    run_schedules_at(1h);
    EXPECT_THAT(list_snapshots(), SizeIs(1));
    purge_volume(catalog, kData);
    EXPECT_THAT(catalog.schedules, SizeIs(0));
}

TEST_F(SnapshotSchedulesTest, LockedSnapshotsOutlastALowerKeepCount) {
    ASSERT_EQ(set_schedule(
                  catalog, "h",
                  {.volumes = std::vector{kData}, .interval_seconds = 3600, .keep_count = 3, .lock_seconds = 3 * 3600},
                  /*may_replace=*/true),
              Status());
    for (const Duration elapsed : {0h, 1h}) run_schedules_at(elapsed);
    ASSERT_EQ(set_schedule(catalog, "h", {std::vector{kData}, 3600, 1}, /*may_replace=*/true), Status());
    run_schedules_at(2h);
    EXPECT_THAT(list_snapshots(), SizeIs(3));
    run_schedules_at(4h);
    EXPECT_THAT(list_snapshots(), SizeIs(1));
}

TEST_F(SnapshotSchedulesTest, KeepCountIncludesLockedSnapshots) {
    const SnapshotSchedule schedule{
        .volumes = std::vector{kData}, .interval_seconds = 3600, .keep_count = 3, .lock_seconds = 2 * 3600};
    ASSERT_EQ(set_schedule(catalog, "h", schedule, /*may_replace=*/true), Status());
    for (Duration elapsed = 0h; elapsed < 8h; elapsed += 1h) run_schedules_at(elapsed);
    EXPECT_THAT(list_snapshots(), SizeIs(3));
}

TEST_F(SnapshotSchedulesTest, RefusesSettingsBeyondTheLimits) {
    EXPECT_EQ(set_schedule(catalog, "x", {std::nullopt, 0, 1}).code(), StatusCode::kInvalidArgument);
    EXPECT_EQ(set_schedule(catalog, "x", {std::nullopt, UINT64_MAX, 1}).code(), StatusCode::kInvalidArgument);
    EXPECT_EQ(set_schedule(catalog, "x", {std::nullopt, 1, 0}).code(), StatusCode::kInvalidArgument);
    EXPECT_EQ(set_schedule(catalog, std::string(47, 'x'), {std::nullopt, 1, 1}).code(), StatusCode::kInvalidArgument);
    EXPECT_EQ(set_schedule(catalog, "x", {std::nullopt, 1, 40'000}).code(), StatusCode::kResourceExhausted);
}

}  // namespace
}  // namespace vdarray

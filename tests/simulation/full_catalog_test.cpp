// A catalog at its size limit can still shrink, and completes the operations that it has accepted.
#include <gtest/gtest.h>

#include "catalog/catalog_size.h"
#include "catalog/snapshot_edits.h"
#include "catalog/snapshot_schedules.h"
#include "catalog/volume_deletion.h"
#include "catalog/volume_edits.h"
#include "simulation/script.h"

namespace vdarray {
namespace {

// Applies `update`, and pads the result to the limit.
void fill_catalog(Script& script, const CatalogUpdate& update) {
    const auto update_and_pad = [update](Catalog& catalog) {
        RETURN_IF_ERROR(create_volumes(catalog, {"data", "wal"}, kMiB, /*volume_group=*/""));
        RETURN_IF_ERROR(update(catalog));
        std::string& padding = catalog.hosts["padding"].nqn;
        padding.resize(kMiB);  // The length prefixes then have their final size.
        padding.resize(kMiB + kMaxGrowingCatalogSize - encode_catalog(catalog).size());
        return Status();
    };
    ASSERT_TRUE(script.context.try_run_task(script.scenario.admin.update_catalog(update_and_pad), 2s));
    script.wait_for(2s);
}

bool try_update_catalog(Script& script, CatalogUpdate update) {
    return script.context.try_run_task(script.scenario.admin.update_catalog(std::move(update)), 1s).has_value();
}

CatalogSnapshot read_catalog(Script& script) {
    return script.context.try_run_task(script.scenario.admin.read_catalog(), 1s).value();
}

TEST(FullCatalogTest, RefusesGrowthAndAcceptsDeletionsThatFirstTakeSpace) {
    const auto steps = [](Script& script) {
        fill_catalog(script,
                     [](Catalog& catalog) { return request_snapshot(catalog, "s", list_volume_ids(catalog), 0); });
        EXPECT_TRUE(read_catalog(script)->find_snapshot("wal@s"));
        EXPECT_TRUE(try_update_catalog(script, [](Catalog& catalog) {
            delete_volume(catalog, catalog.find_volume("data")->id, /*time_ms=*/0);
            return Status();
        }));
        EXPECT_TRUE(try_update_catalog(script, [](Catalog& catalog) { return delete_snapshot(catalog, "wal@s"); }));
        EXPECT_FALSE(
            try_update_catalog(script, [](Catalog& catalog) { return create_volumes(catalog, {"new"}, kMiB, ""); }));
        // The final read needs room for an NBD session, which provisioning never takes.
        EXPECT_TRUE(try_update_catalog(script, [](Catalog& catalog) {
            catalog.hosts.erase("padding");
            return Status();
        }));
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps})).violation, std::nullopt);
}

TEST(FullCatalogTest, RegistrationsLeaveRoomForNbdSessions) {
    Catalog catalog;
    catalog.hosts["padding"].nqn.resize(kMaxProvisionedCatalogSize);
    for (VolumeId id = 1;; ++id) {
        Catalog edited = catalog;
        edited.persistent_reservations[id].registrants.resize(32);
        if (!check_catalog_size(edited, encode_catalog(edited).size(), catalog).ok()) break;
        catalog = std::move(edited);
    }
    EXPECT_FALSE(catalog.persistent_reservations.empty());
    Catalog edited = catalog;
    edited.nbd_sessions["data"].push_back({.address = std::string(48 * kKiB, 'a')});
    EXPECT_EQ(check_catalog_size(edited, encode_catalog(edited).size(), catalog), Status());
}

// A rollback and a restore assign namespace ids likewise.
TEST(FullCatalogTest, ExpectedFailureUndeletionStaysWithinTheProvisioningLimit) {
    Catalog catalog{.feature_version = kSecondFeatureVersion, .shard_count = 1};
    catalog.volumes[1] = {.id = 1, .name = "data", .size_bytes = kMiB};
    catalog.next_volume_id = 2;
    for (int index = 0; index < 64; ++index) catalog.hosts[std::to_string(index)].granted_volumes = {1};
    delete_volume(catalog, 1, /*time_ms=*/0);
    std::string& padding = catalog.hosts["padding"].nqn;
    padding.resize(kMiB);
    padding.resize(kMiB + kMaxProvisionedCatalogSize - compute_provisioned_size(catalog));
    ASSERT_EQ(check_provisioned_size(catalog), Status());
    ASSERT_EQ(undelete_volume(catalog, "data", std::nullopt, "data"), Status());
    EXPECT_FALSE(check_provisioned_size(catalog).ok());
}

TEST(FullCatalogTest, ScheduleReportsItsLimitUntilThereIsRoom) {
    const auto steps = [](Script& script) {
        fill_catalog(script, [](Catalog& catalog) {
            return set_schedule(catalog, "hourly", {.interval_seconds = 3600, .keep_count = 1});
        });
        EXPECT_TRUE(read_catalog(script)->schedules.at("hourly").is_at_limit);
        EXPECT_TRUE(try_update_catalog(script, [](Catalog& catalog) {
            catalog.hosts.erase("padding");
            return Status();
        }));
        script.wait_for(2s);
        EXPECT_FALSE(read_catalog(script)->schedules.at("hourly").is_at_limit);
        EXPECT_EQ(read_catalog(script)->snapshots.get_entries().size(), 1);
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps})).violation, std::nullopt);
}

}  // namespace
}  // namespace vdarray

// Restore points and holds of an array that has already lost data.
#include "admin/health.h"
#include "admin/volume_growth.h"
#include "catalog/snapshot_edits.h"
#include "catalog/volume_deletion.h"
#include "simulation/backup_fixture.h"

namespace vdarray {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class DamagedBackupTest : public BackupTest {
public:
    ArrayStatus get_status() {
        const auto fetch_status = [](ControllerNode& node) { return node.get_status(); };
        return context.try_run_task(array.controllers[0].call(fetch_status), 10s).value().value();
    }

    void restart_nodes() {
        array.crash_all(CrashMode::kKill);
        for (SimulatedDrive& drive : array.drives) drive.start();
        run_controllers();
    }

    std::vector<StripKey> list_first_shard_strips() const {
        std::vector<StripKey> keys;
        for (const auto& [name, data] : bucket.objects) {
            if (const std::optional<StripKey> key = parse_object_key(name); key && key->shard == 0)
                keys.push_back(*key);
        }
        return keys;
    }

    void create_clone() {
        update_catalog([&](Catalog& catalog) {
            return request_snapshot(catalog, "origin", {catalog.find_volume("blank")->id}, get_time_ms());
        });
        context.wait_for(10s);
        update_catalog([](Catalog& catalog) { return clone_snapshot(catalog, "blank@origin", "clone"); });
        write_volume("clone");
        context.wait_for(10s);
    }

    void purge_clone() {
        update_catalog([](Catalog& catalog) {
            purge_volume(catalog, catalog.find_volume("clone")->id);
            return Status();
        });
        context.wait_for(10s);
        write_volume("v0");
        context.wait_for(10s);
    }

    // As a forced takeover that accepts `earlier`.
    void force_catalog(const Catalog& earlier) {
        update_catalog([&](Catalog& catalog) {
            catalog.volumes = earlier.volumes;
            catalog.branches = earlier.branches;
            catalog.branches.skip_ids(100);
            return Status();
        });
        restart_nodes();
        write_volume("v0");
    }

    void convert_manifests_to_previous_release() {
        for (auto& [name, data] : bucket.objects) {
            const std::optional<RestorePointKey> key = parse_restore_point_key(name);
            if (!key) continue;
            RestorePointManifest manifest = decode_restore_point_manifest(*key, data).value();
            for (Root& root : manifest.shard_roots) root.checkpoint.retained_heads.reset();
            data = encode_restore_point_manifest(manifest);
        }
    }

    std::vector<std::string> list_unreadable_volumes(const ArraySelection& selection) {
        return inspect_bucket(selection).value().list_volume_names(&InspectedVolume::is_unreadable);
    }
};

TEST_F(DamagedBackupTest, RootCopyShowsTheDamageThatAManifestOfThePreviousReleaseOmits) {
    create_clone();
    const CatalogSnapshot earlier = array.get_catalog();
    purge_clone();
    force_catalog(*earlier);
    create_hold();
    replace_nodes();
    convert_manifests_to_previous_release();
    EXPECT_THAT(list_unreadable_volumes({}), ElementsAre("clone"));
    EXPECT_THAT(list_unreadable_volumes({.hold_name = "nightly"}), ElementsAre("clone"));
    ASSERT_EQ(try_to_restore({.accepts_data_loss = true}).status(), Status());
    run_controllers();
    EXPECT_THAT(get_status().shards[0].redundancy.unreadable_volumes, ElementsAre(earlier->find_volume("clone")->id));
}

TEST_F(DamagedBackupTest, HoldOfThePreviousReleaseIsWholeIfItPredatesTheDamage) {
    force_catalog(*array.get_catalog());
    create_clone();
    create_hold();
    const CatalogSnapshot earlier = array.get_catalog();
    purge_clone();
    convert_manifests_to_previous_release();
    EXPECT_THAT(list_unreadable_volumes({.hold_name = "nightly"}), IsEmpty());
    force_catalog(*earlier);
    replace_nodes();
    EXPECT_THAT(list_unreadable_volumes({.hold_name = "nightly"}), IsEmpty());
}

// The hold should lack "clone". See journal/restore-served-a-damaged-volume.md.
TEST_F(DamagedBackupTest, ExpectedFailureHoldOfThePreviousReleaseShowsTheDamageOfAVolumeThatWasPurgedLater) {
    create_clone();
    const CatalogSnapshot earlier = array.get_catalog();
    purge_clone();
    force_catalog(*earlier);
    create_hold();
    purge_clone();
    convert_manifests_to_previous_release();
    EXPECT_THAT(list_unreadable_volumes({.hold_name = "nightly"}), IsEmpty());
}

TEST_F(DamagedBackupTest, PartialHoldIsTakenAgainAfterAFurtherLoss) {
    write_volume("v0");
    context.wait_for(10s);
    array.crash_all(CrashMode::kKill);
    for (const StripKey& key : list_first_shard_strips()) bucket.objects.erase(format_object_key(key));
    for (SimulatedDrive& drive : array.drives) drive.directory.files.clear();
    restart_nodes();
    write_volume("blank");
    context.wait_for(10s);

    // Shard 0 takes the hold, and shard 1 delays it.
    bucket.faults.denials = {{.operation = ObjectOperation::kList, .prefix = get_shard_prefix(array_id, 0, 1)}};
    create_hold();
    ASSERT_EQ(get_status().shards[0].holds.taken_ids.size(), 1);
    const std::vector<StripKey> held_keys = list_first_shard_strips();
    ASSERT_FALSE(held_keys.empty());
    for (const StripKey& key : held_keys) bucket.objects.erase(format_object_key(key));
    bucket.faults.denials.clear();
    for (const StripKey& key : held_keys)
        bucket.faults.denials.push_back({.operation = ObjectOperation::kPut, .prefix = format_object_key(key)});
    context.wait_for(30s);
    EXPECT_EQ(array.get_catalog()->holds.begin()->second.state, HoldState::kPending);

    bucket.faults.denials.clear();
    context.wait_for(30s);
    EXPECT_EQ(array.get_catalog()->holds.begin()->second.state, HoldState::kPartial);
    const RestorePoint point = inspect_bucket({.hold_name = "nightly"}).value();
    EXPECT_GT(point.shards[0].segment_count, 0);
    EXPECT_EQ(point.count_missing_strips(), 0);
}

// The restore should report the corrupt strip, because the hold has not checked it. See docs/recovery.md.
TEST_F(DamagedBackupTest, ExpectedFailureRestoreChecksAHoldWhoseVerificationWasCancelled) {
    write_volume("v0");
    update_catalog([&](Catalog& catalog) {
        RETURN_IF_ERROR(add_hold(catalog, context.client.random.generate_id(), "nightly", get_time_ms()));
        catalog.holds.begin()->second.is_verification_cancelled = true;
        return Status();
    });
    context.wait_for(20s);
    ASSERT_EQ(array.get_catalog()->holds.begin()->second.state, HoldState::kPartial);
    replace_nodes();
    for (const StripKey& key : list_first_shard_strips()) {
        if (key.drive == 0) flip_bit(format_object_key(key), bucket.objects.at(format_object_key(key)).size() / 2);
    }
    ASSERT_GT(inspect_bucket({.hold_name = "nightly"}).value().count_missing_strips(), 0);
    const RestorePoint point = try_to_restore({{.hold_name = "nightly"}}).value().source;
    EXPECT_THAT(point.list_volume_names(&InspectedVolume::is_degraded), IsEmpty());
    EXPECT_EQ(point.count_missing_strips(), 0);
}

TEST_F(DamagedBackupTest, RestoredVolumeCannotGrowOverItsEarlierWrites) {
    write_volume("v0");
    replace_nodes();
    ASSERT_EQ(try_to_restore().status(), Status());
    run_controllers();
    // A restore leaves the catalog's size if the pages of the block map are lost.
    const auto check_growth = [&](const std::string& name, uint64_t restored_size_bytes) {
        update_catalog([&](Catalog& catalog) {
            catalog.volumes.at(catalog.find_volume(name)->id).size_bytes = restored_size_bytes;
            return Status();
        });
        const auto check_range = [&](ControllerNode& node) { return check_added_range_is_blank(node, name, kMiB); };
        return context.try_run_task(array.controllers[0].call(check_range), 20s).value().value();
    };
    EXPECT_THAT(check_growth("v0", 0).ToString(), HasSubstr("copy it to a new volume"));
    EXPECT_THAT(check_growth("v0", kBlockSize - kSectorSize).ToString(), HasSubstr("copy it to a new volume"));
    EXPECT_EQ(check_growth("v0", kBlockSize), Status());
    EXPECT_EQ(check_growth("blank", kBlockSize + kSectorSize), Status());
}

TEST_F(DamagedBackupTest, StatusReportsAnUpgradeThatRecordedTooFewDriveGroups) {
    const auto list_problems = [&] {
        const ArrayStatus status = get_status();
        std::string text;
        for (const Problem& problem : assess_health(*status.config, status).problems) text += problem.description;
        return text;
    };
    update_catalog([](Catalog& catalog) {
        catalog.creation_time_ms = 0;  // As in an array of release 0.1.
        return Status();
    });
    restart_nodes();
    EXPECT_THAT(list_problems(), testing::Not(HasSubstr("zeros")));
    const uint16_t unlisted_drive = context.config.drives.size();
    const std::string key = format_object_key({array_id, unlisted_drive, 2, {Epoch{1}, 0}});
    bucket.objects[key] = Buffer();
    restart_nodes();
    EXPECT_THAT(list_problems(), HasSubstr("shard 2 can read as zeros"));
    bucket.objects.erase(key);
    context.wait_for(40s);
    EXPECT_THAT(list_problems(), testing::Not(HasSubstr("zeros")));
}

}  // namespace
}  // namespace vdarray

// What was revoked or retired after a restore point stays so, and what is current works.
#include "catalog/catalog_size.h"
#include "catalog/nbd_sessions.h"
#include "catalog/volume_deletion.h"
#include "encryption/data_keys.h"
#include "encryption/key_file.h"
#include "simulation/backup_fixture.h"
#include "simulation/runner.h"

namespace vdarray {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Key;

class RestoredCredentialsTest : public BackupTest {
public:
    RestoredCredentialsTest() {
        for (SimulatedController& controller : array.controllers) controller.own_config = config;
        add_granted_host("db", "10.1.0.1");
        add_granted_host("web", "10.1.0.2");
        write_volume("v0");
        create_hold();
    }

    void add_granted_host(const std::string& name, const std::string& address) {
        update_catalog([&](Catalog& catalog) {
            RETURN_IF_ERROR(add_host(catalog, name, "", {address}));
            return set_grants(catalog, name, {"v0"}, /*is_granted=*/true);
        });
        replace_secret(name, 1);
    }

    void replace_secret(const std::string& name, HostSecretId id) {
        update_catalog([&](Catalog& catalog) {
            catalog.hosts.at(name).secrets = {{id, {.data_key = catalog.encryption.data_key_count}}};
            return Status();
        });
    }

    void remove_host(const std::string& name) {
        update_catalog([&](Catalog& catalog) {
            catalog.hosts.erase(name);
            return Status();
        });
    }

    KeyId rotate_key() {
        KeyList& keys = config.encryption.keys;
        keys.push_back({static_cast<uint8_t>(keys.size() + 1)});
        for (SimulatedController& controller : array.controllers) controller.own_config->encryption.keys = keys;
        context.wait_for(5s);
        const auto request_rotation = [](ControllerNode& node) { return node.rotate_key(/*is_forced=*/false); };
        EXPECT_EQ(context.try_run_task(array.controllers[0].call(request_rotation, 1min), 1min).value(), Status());
        return compute_key_id(keys.back());
    }

    RestoredArray restore_hold() {
        replace_nodes();
        return try_to_restore({{.array_id = first_id, .hold_name = "nightly"}}).value();
    }

    const ArrayId first_id = array_id;
};

TEST_F(RestoredCredentialsTest, RemovedHostsGetNoGrantsAlsoIfTheirNameIsReused) {
    remove_host("db");
    remove_host("web");
    update_catalog([](Catalog& catalog) { return add_host(catalog, "web", "", {"10.1.0.2"}); });
    const RestoredArray restored = restore_hold();
    EXPECT_THAT(restored.host_changes.removed_names, ElementsAre("db", "web"));
    EXPECT_THAT(restored.catalog.hosts, ElementsAre(Key("web")));
    EXPECT_THAT(restored.catalog.hosts.at("web").granted_volumes, IsEmpty());
    run_controllers();
}

TEST_F(RestoredCredentialsTest, HostWhoseLastSecretWasRemovedKeepsItsGrants) {
    update_catalog([](Catalog& catalog) {
        catalog.hosts.at("db").secrets.clear();
        catalog.hosts.at("db").has_removed_last_secret = true;
        return set_grants(catalog, "db", {"v0"}, /*is_granted=*/false);
    });
    const RestoredArray restored = restore_hold();
    EXPECT_THAT(restored.host_changes.removed_names, IsEmpty());
    EXPECT_EQ(restored.catalog.hosts.at("db").granted_volumes.size(), 1);
    EXPECT_THAT(restored.catalog.hosts.at("db").secrets, IsEmpty());
}

// The host should keep its grant. See journal/restore-dropped-host-without-secret.md.
TEST_F(RestoredCredentialsTest, ExpectedFailureHostWhoseLastSecretWasRemovedBeforeFinalizationKeepsItsGrants) {
    update_catalog([](Catalog& catalog) {
        catalog.hosts.at("db").secrets.clear();  // kFirstFeatureVersion does not set has_removed_last_secret.
        return set_grants(catalog, "db", {"v0"}, /*is_granted=*/false);
    });
    EXPECT_THAT(restore_hold().catalog.hosts.at("db").granted_volumes, IsEmpty());
}

TEST_F(RestoredCredentialsTest, RevocationsOfTheFirstBucketApplyToARestoreFromTheReplica) {
    copy_to_replica();
    remove_host("db");
    const KeyId key_id = rotate_key();
    replace_nodes();
    const Catalog catalog = try_to_restore({{.bucket = "replica"}}).value().catalog;
    EXPECT_THAT(catalog.hosts, ElementsAre(Key("web")));
    EXPECT_EQ(catalog.encryption.key_id, key_id);
}

TEST_F(RestoredCredentialsTest, CurrentKeyAndItsSecretsAreKeptAlthoughTheFileHasTheRetiredKey) {
    const KeyId key_id = rotate_key();
    replace_secret("db", 2);
    const KeyList data_keys = unwrap_data_keys(array.get_catalog()->encryption, config.encryption.keys).value();
    const RestoredArray restored = restore_hold();
    EXPECT_EQ(restored.catalog.encryption.key_id, key_id);
    EXPECT_EQ(restored.catalog.encryption.active_data_key, 2);
    EXPECT_EQ(unwrap_data_keys(restored.catalog.encryption, config.encryption.keys).value(), data_keys);
    EXPECT_THAT(restored.catalog.hosts.at("db").secrets, ElementsAre(Key(2)));
    EXPECT_THAT(restored.host_changes.locked_out_names, IsEmpty());
}

TEST_F(RestoredCredentialsTest, RetiredKeyAloneNeedsAnOption) {
    rotate_key();
    replace_secret("db", 2);
    replace_nodes();
    config.encryption.keys.pop_back();
    EXPECT_EQ(inspect_bucket({.hold_name = "nightly"}).status(), Status());
    EXPECT_THAT(try_to_restore({{.hold_name = "nightly"}}).status().ToString(), HasSubstr("--accept-retired-key"));
    const Result<RestoredArray> restored =
        try_to_restore({.source = {.hold_name = "nightly"}, .accepts_retired_key = true});
    EXPECT_THAT(restored.value().host_changes.locked_out_names, ElementsAre("db"));
}

TEST_F(RestoredCredentialsTest, SecondRestoreKeepsTheRevocationsOfTheFirstAndTheLaterHosts) {
    add_granted_host("later", "10.1.0.3");
    EXPECT_THAT(restore_hold().catalog.hosts.at("later").granted_volumes, IsEmpty());
    run_controllers();
    const ArrayId second_id = array_id;
    const KeyId key_id = rotate_key();
    replace_secret("db", 2);
    remove_host("web");
    // Each of these restores replaces the array of the one before it.
    for (const ArraySelection& selection : {ArraySelection{first_id}, {first_id, "nightly"}, {second_id}, {first_id}}) {
        replace_nodes();
        const Catalog catalog = try_to_restore({selection}).value().catalog;
        EXPECT_THAT(catalog.hosts, ElementsAre(Key("db"), Key("later")));
        EXPECT_THAT(catalog.hosts.at("db").secrets, ElementsAre(Key(2)));
        EXPECT_EQ(catalog.hosts.at("db").granted_volumes.size(), 1);
        EXPECT_EQ(catalog.hosts.at("later").granted_volumes.size(),
                  selection.array_id == first_id && selection.hold_name.empty());
        EXPECT_EQ(catalog.encryption.key_id, key_id);
        run_controllers();
    }
}

TEST_F(RestoredCredentialsTest, CurrentKeyOfAReplacementOpensAHoldOfItsSource) {
    restore_hold();
    run_controllers();
    const KeyId key_id = rotate_key();
    config.encryption.keys = {config.encryption.keys.back()};
    EXPECT_EQ(try_to_export({"blank", {first_id, "nightly"}}).status(), Status());
    const KeyList data_keys = unwrap_data_keys(array.get_catalog()->encryption, config.encryption.keys).value();
    const RestoredArray restored = restore_hold();
    EXPECT_EQ(restored.catalog.encryption.key_id, key_id);
    EXPECT_EQ(restored.source.data_keys, data_keys);
}

TEST_F(RestoredCredentialsTest, ReplacementWithAnotherDataKeyOfTheSameNumberDoesNotOpenItsSource) {
    rotate_key();
    context.wait_for(10s);
    ASSERT_EQ(array.get_catalog()->encryption.active_data_key, 2);
    write_volume("v0");
    replace_nodes();
    config.encryption.keys.pop_back();
    ASSERT_EQ(try_to_restore({.source = {.hold_name = "nightly"}, .accepts_retired_key = true}).status(), Status());
    run_controllers();
    config.encryption.keys.push_back({9});  // The next key then differs from that of the first rotation.
    rotate_key();
    config.encryption.keys = {config.encryption.keys.back()};
    EXPECT_THAT(try_to_export({"blank", {first_id}}).status().ToString(), HasSubstr("wrong key"));
    EXPECT_EQ(try_to_export({"blank", {first_id, "nightly"}}).status(), Status());
}

TEST_F(RestoredCredentialsTest, SourceThatHasRunAfterItsReplacementNeedsAChoice) {
    context.wait_for(10s);
    const SimulatedBucket::Objects earlier_objects = bucket.objects;
    remove_host("db");
    replace_nodes();
    const SimulatedBucket::Objects later_objects = std::exchange(bucket.objects, earlier_objects);
    ASSERT_EQ(try_to_restore().status(), Status());
    run_controllers();
    replace_nodes();
    bucket.objects.insert(later_objects.begin(), later_objects.end());
    EXPECT_THAT(try_to_restore({{first_id}}).status().ToString(), HasSubstr("--credentials-from"));
    const Result<RestoredArray> restored = try_to_restore({.source = {first_id}, .credentials_array_id = first_id});
    EXPECT_THAT(restored.value().catalog.hosts, ElementsAre(Key("web")));
}

TEST_F(RestoredCredentialsTest, AuditRecordsAfterTheRestorePointAreKept) {
    update_catalog([&](Catalog& catalog) {
        catalog.event_log.archived_batch_count += 3;
        catalog.event_log.unsealed_events.push_back({.id = 1, .time_ms = get_time_ms(), .description = "purge"});
        return Status();
    });
    const uint64_t batch_count = array.get_catalog()->event_log.archived_batch_count;
    const EventLog log = restore_hold().catalog.event_log;
    EXPECT_EQ(log.archived_batch_count, batch_count);
    EXPECT_EQ(log.source_id, first_id);
    EXPECT_THAT(log.unsealed_events, testing::Contains(testing::Field(&ArrayEvent::description, "purge")));
}

TEST_F(RestoredCredentialsTest, ArrayWithAuditRecordsThatTheSourceHasNotCopiedIsStillNeeded) {
    update_catalog([](Catalog& catalog) {
        catalog.event_log.archived_batch_count += 3;
        return Status();
    });
    restore_hold();
    bucket.faults.denials.push_back(
        {.operation = ObjectOperation::kGet, .prefix = get_array_prefix(first_id) + "events/"});
    run_controllers();
    context.wait_for(1min);
    replace_nodes();
    EXPECT_THAT(try_to_restore({{array_id}}).value().catalog.restore.needed_source_ids, testing::Contains(first_id));
}

TEST_F(RestoredCredentialsTest, SurvivingNbdClientCannotReconnectToAReplacement) {
    const auto make_session = [](const Catalog& catalog, const std::string& host_name) {
        return NbdSession{catalog.hosts.at(host_name).addresses[0], host_name, catalog.find_volume("v0")->id,
                          catalog.version};
    };
    update_catalog([&](Catalog& catalog) {
        add_session_connection(catalog, "v0", make_session(catalog, "db"), 0, Epoch{});
        return Status();
    });
    Catalog catalog = restore_hold().catalog;
    // No copy of the catalog has a session of this host.
    EXPECT_THAT(check_no_outdated_session(catalog, "v0", make_session(catalog, "web")).ToString(),
                HasSubstr("host clear-sessions web"));
    catalog.nbd_sessions.erase(kUnknownExportKey);
    EXPECT_THAT(check_no_outdated_session(catalog, "v0", make_session(catalog, "db")).ToString(),
                HasSubstr("host clear-sessions db"));
    EXPECT_EQ(check_no_outdated_session(catalog, "v0", make_session(catalog, "web")), Status());
    EXPECT_FALSE(is_session_outdated(catalog, "v0", make_session(catalog, "web")));
}

// Each of these surviving hosts should be refused. See journal/unknown-session-after-a-restore.md.
TEST_F(RestoredCredentialsTest, ExpectedFailureSurvivingLoopbackClientCannotWriteToAReplacement) {
    restore_hold();
    run_controllers();
    write_volume("v0");  // Asserts success, although the session of the fixture's earlier write never ended.
}

TEST_F(RestoredCredentialsTest, ExpectedFailureSurvivingNbdClientCannotReconnectIfTheCatalogIsFull) {
    update_catalog([](Catalog& catalog) {
        for (int index = 0; index < 200; ++index)
            RETURN_IF_ERROR(add_host(catalog, fmt::format("host{}", index), "", {fmt::format("10.2.0.{}", index + 1)}));
        std::string& padding = catalog.hosts["padding"].nqn;
        padding.resize(kMiB);  // The length prefixes then have their final size.
        padding.resize(kMiB + kMaxGrowingCatalogSize - encode_catalog(catalog).size());
        return Status();
    });
    replace_nodes();
    const Catalog catalog = try_to_restore().value().catalog;
    EXPECT_EQ(
        check_no_outdated_session(catalog, "v0", {"10.1.0.2", "web", catalog.find_volume("v0")->id, catalog.version}),
        Status());
}

TEST_F(ArrayFormatTest, ExpectedFailureSurvivingNvmeHostGetsANewNamespaceIdBeforeFinalization) {
    context.client.release = use_first_feature_version({}).release;
    create_and_run_array();
    create_volume("v0");
    update_catalog([](Catalog& catalog) {
        RETURN_IF_ERROR(add_host(catalog, "db", "nqn.2027-01.test:db", {}));
        return set_grants(catalog, "db", {"v0"}, /*is_granted=*/true);
    });
    context.wait_for(20s);
    start_blank_drives();
    context.wait_for(10s);
    context.client.release = &get_program_release();
    ASSERT_EQ(run_restore(), Status());
    run_controllers();
    const Host host = array.get_catalog()->hosts.at("db");
    EXPECT_EQ(host.granted_volumes.size(), 1);
    EXPECT_THAT(host.namespace_ids, IsEmpty());
}

TEST_F(RestoredCredentialsTest, NoGrantOfAReplacementHasANamespaceIdOfItsSource) {
    update_catalog([](Catalog& catalog) { return set_grants(catalog, "db", {"blank"}, /*is_granted=*/true); });
    const VolumeId first_unused_id = array.get_catalog()->next_volume_id;
    Catalog catalog = restore_hold().catalog;
    ASSERT_EQ(set_grants(catalog, "db", {"blank"}, /*is_granted=*/true), Status());
    const auto is_new = testing::Pair(testing::_, testing::Ge(first_unused_id));
    EXPECT_THAT(catalog.hosts.at("db").namespace_ids, ElementsAre(is_new, is_new));
}

TEST_F(RestoredCredentialsTest, GrantThatBeganAndEndedAfterTheRestorePointGetsANewNamespaceId) {
    for (const bool is_granted : {true, false})
        update_catalog([=](Catalog& catalog) { return set_grants(catalog, "db", {"blank"}, is_granted); });
    Catalog catalog = restore_hold().catalog;
    ASSERT_EQ(set_grants(catalog, "db", {"blank"}, /*is_granted=*/true), Status());
    EXPECT_TRUE(catalog.hosts.at("db").namespace_ids.contains(catalog.find_volume("blank")->id));
}

TEST_F(RestoredCredentialsTest, GrantOfAVolumeThatWasPurgedAfterTheRestorePointBeginsAnew) {
    update_catalog([](Catalog& catalog) { return set_grants(catalog, "db", {"blank"}, /*is_granted=*/true); });
    const uint64_t grant_version = array.get_catalog()->version;
    const VolumeId volume_id = array.get_catalog()->find_volume("blank")->id;
    update_catalog([=](Catalog& catalog) {
        purge_volume(catalog, volume_id);
        return Status();
    });
    Catalog catalog = restore_hold().catalog;
    ASSERT_EQ(set_grants(catalog, "db", {"blank"}, /*is_granted=*/true), Status());
    EXPECT_TRUE(catalog.hosts.at("db").namespace_ids.contains(volume_id));
    EXPECT_TRUE(is_session_outdated(catalog, "blank", {"10.1.0.1", "db", volume_id, grant_version}));
}

}  // namespace
}  // namespace vdarray

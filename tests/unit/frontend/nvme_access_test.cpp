// Commands and queues that outlast a change of their host's access.
#include "catalog/catalog_edits.h"
#include "catalog/namespace_ids.h"
#include "catalog/persistent_reservation_edits.h"
#include "catalog/snapshot_edits.h"
#include "catalog/volume_deletion.h"
#include "controller/data_path/access_cache.h"
#include "unit/frontend/nvme_fixture.h"

namespace vdarray::nvme {
namespace {

using enum CommandStatus;

constexpr uint32_t kPreemptAction = 1;
constexpr uint64_t kOwnKey = 1;
constexpr uint64_t kOtherKey = 2;

class NvmeAccessTest : public NvmeFixture {
protected:
    void renew_grant(FeatureVersion feature_version = kSecondFeatureVersion) {
        publish_catalog_edit([&](Catalog& catalog) {
            catalog.feature_version = feature_version;
            for (const bool is_granted : {false, true})
                ASSERT_TRUE(set_grants(catalog, "host", {"data"}, is_granted).ok());
        });
    }
    NamespaceId get_current_id() const { return get_namespace_id(&array.get_catalog().hosts.at("host"), volume); }
    CommandStatus write_block(NamespaceId id) {
        return queue.execute_command(make_io_command(IoOpcode::kWrite, id, 0, kBlockSize), block).status;
    }
    std::array<NamespaceId, 2> list_active_ids() {
        return load_object<std::array<NamespaceId, 2>>(admin.read_identify_page(IdentifyPage::kActiveNamespaces));
    }
    void scan_namespace(NamespaceId id, int read_count) {
        admin.read_identify_page(IdentifyPage::kNamespaceDescriptors, id);
        for (int index = 0; index < read_count; ++index) admin.read_identify_page(IdentifyPage::kNamespace, id);
    }
    void expect_namespace_notice() {
        admin.send_event_request();
        EXPECT_EQ(admin.receive_result().value, kNamespaceNotice);
    }

    void send_reservation_command(IoOpcode opcode, uint32_t fields, const ReservationKeys& keys) {
        queue.send_command(
            {.opcode = static_cast<uint8_t>(opcode), .namespace_id = get_current_id(), .dword10 = fields},
            get_object_bytes(keys));
    }
    // Requires an outstanding event request, and leaves one.
    void answer_challenge() {
        admin.receive_result();
        admin.send_event_request();
    }
    void apply_other_command(ReservationCommand command) {
        publish_catalog_edit([&](Catalog& catalog) {
            command.id = catalog.version;
            command.issuer = make_registrant("other", {});
            command.issuer.key = kOtherKey;
            ASSERT_EQ(apply_reservation_command(catalog, volume, command), ReservationOutcome::kSuccess);
        });
    }
    size_t get_registrant_count() const {
        return get_persistent_reservation(array.get_catalog(), volume).registrants.size();
    }

    Association association = create_association();
    TestQueue& admin = association.admin;
    TestQueue& queue = add_io_queue(association);
};

TEST_F(NvmeAccessTest, WriteForAnEarlierGrantIsRefusedAndTheNguidStays) {
    const Bytes descriptors = admin.read_identify_page(IdentifyPage::kNamespaceDescriptors, volume);
    for (int round = 0; round < 2; ++round) {
        const NamespaceId previous_id = get_current_id();
        renew_grant();
        EXPECT_EQ(write_block(previous_id), kInvalidNamespace);
        EXPECT_THAT(list_active_ids(), testing::ElementsAre(get_current_id(), 0));
        EXPECT_EQ(admin.read_identify_page(IdentifyPage::kNamespaceDescriptors, get_current_id()), descriptors);
    }
    EXPECT_EQ(read_volume(0, kBlockSize), Bytes(kBlockSize));
    EXPECT_EQ(write_block(get_current_id()), kSuccess);
    EXPECT_EQ(read_volume(0, kBlockSize), block);
    EXPECT_EQ(array.attachment_counts, (std::map<VolumeId, int>{{volume, 1}}));
}

TEST_F(NvmeAccessTest, WriteForAnEarlierGrantIsRefusedAfterAnUndeletionOrARemovalOfItsHost) {
    publish_catalog_edit([&](Catalog& catalog) {
        catalog.feature_version = kSecondFeatureVersion;
        delete_volume(catalog, volume, 0);
        ASSERT_TRUE(undelete_volume(catalog, "data", volume, "data").ok());
    });
    EXPECT_EQ(write_block(volume), kInvalidNamespace);
    const NamespaceId undeleted_id = get_current_id();
    publish_catalog_edit([&](Catalog& catalog) {
        ASSERT_TRUE(start_host_removal(catalog, "host").ok());
        catalog.hosts["host"] = Host{kHostNqn};
        ASSERT_TRUE(set_grants(catalog, "host", {"data"}, true).ok());
    });
    for (const NamespaceId id : {volume, undeleted_id}) EXPECT_EQ(write_block(id), kInvalidNamespace);
}

TEST_F(NvmeAccessTest, WriteForTheContentsBeforeARollbackIsRefused) {
    publish_catalog_edit([&](Catalog& catalog) {
        catalog.feature_version = kSecondFeatureVersion;
        ASSERT_TRUE(request_snapshot(catalog, "old", {volume}, 0).ok());
        edit_snapshots(catalog, [](Snapshot& snapshot) { snapshot.state = SnapshotState::kActive; });
        ASSERT_TRUE(roll_back_volumes(catalog, {"data@old"}, "undo", 0).ok());
    });
    EXPECT_EQ(write_block(volume), kInvalidNamespace);
    EXPECT_EQ(write_block(get_current_id()), kSuccess);
}

TEST_F(NvmeAccessTest, ExpectedFailureCachedWriteAppliesAfterARollbackWithoutANewNamespaceId) {
    publish_catalog_edit([&](Catalog& catalog) {
        ASSERT_TRUE(request_snapshot(catalog, "old", {volume}, 0).ok());
        edit_snapshots(catalog, [](Snapshot& snapshot) { snapshot.state = SnapshotState::kActive; });
        ASSERT_TRUE(roll_back_volumes(catalog, {"data@old"}, "undo", 0).ok());
    });
    EXPECT_EQ(write_block(volume), kSuccess);
}

TEST_F(NvmeAccessTest, ExpectedFailureUnregisteredLoopbackClientKeepsItsNamespaceId) {
    renew_grant();
    const Catalog& catalog = array.get_catalog();
    const HostAccess access = catalog.resolve_host_access({.address = "127.0.0.1", .nqn = "nqn.2027-01.test:local"});
    EXPECT_NE(find_visible_namespace(catalog, access, volume), nullptr);
}

// Linux stores the size that each scan has read when that scan ends, so the first path's scan can undo the resize.
TEST_F(NvmeAccessTest, ExpectedFailureSecondPathReportsAResizeDuringAScanOfTheFirst) {
    TestQueue& other_admin = create_association().admin;
    const auto read_size = [&](TestQueue& path) {
        return load_object<uint64_t>(path.read_identify_page(IdentifyPage::kNamespace, volume));
    };
    const uint64_t old_size = read_size(admin);
    publish_catalog_edit([&](Catalog& catalog) { catalog.volumes[volume].size_bytes *= 2; });
    EXPECT_EQ(read_size(other_admin), 2 * old_size);
}

TEST_F(NvmeAccessTest, NamespaceIdStaysUntilTheUpgradeIsFinalized) {
    renew_grant(kFirstFeatureVersion);
    EXPECT_EQ(write_block(volume), kSuccess);
}

TEST_F(NvmeAccessTest, WaitingWritesForAnEarlierGrantAreRefusedBeforeTheUpgradeIsFinalized) {
    array.is_pausing_requests = true;
    const Command write_command = make_io_command(IoOpcode::kWrite, volume, 0, kBlockSize);
    queue.send_command(write_command, block);
    queue.send_command(write_command);
    const auto transfer_request = load_object<TransferPdu>(queue.receive_pdu());
    renew_grant(kFirstFeatureVersion);

    ASSERT_EQ(array.paused_submissions.size(), 1);
    EXPECT_FALSE(AccessCache().is_request_allowed(array.get_catalog(), array.paused_submissions.front().request));
    queue.send_data(transfer_request, 0, block);
    EXPECT_EQ(queue.receive_result().status, kInvalidNamespace);
    EXPECT_EQ(array.paused_submissions.size(), 1);
}

TEST_F(NvmeAccessTest, WriteForANewGrantSucceedsOnAWorkerThatLacksIt) {
    edit_catalog([&](Catalog& catalog) {
        catalog.feature_version = kSecondFeatureVersion;
        for (const bool is_granted : {false, true}) ASSERT_TRUE(set_grants(catalog, "host", {"data"}, is_granted).ok());
    });
    EXPECT_EQ(write_block(get_current_id()), kSuccess);
}

TEST_F(NvmeAccessTest, NoticeIsRepeatedUntilTheHostAcceptsTheNewNamespace) {
    renew_grant();
    for (const int read_count : {1, 1, 2}) {
        expect_namespace_notice();
        scan_namespace(get_current_id(), read_count);
    }
    admin.send_event_request();
    EXPECT_FALSE(admin.stream.wait_for_input(60s));
}

TEST_F(NvmeAccessTest, OnlyARequestedScanReleasesTheRequestsBehindALimit) {
    publish_catalog_edit([&](Catalog& catalog) { catalog.volumes[volume].iops_limit = 10; });
    add_granted_volume("other", 0);
    expect_namespace_notice();
    scan_namespace(volume, /*read_count=*/5);
    simulation.run_for(1s);
    EXPECT_THAT(array.exempted_volumes, testing::ElementsAre(volume, volume));
}

TEST_F(NvmeAccessTest, ReservationCommandAppliesOnlyAfterAProofThatFollowsTheLastChange) {
    admin.send_event_request();
    send_reservation_command(IoOpcode::kReservationRegister, 0, {0, kOwnKey});
    EXPECT_FALSE(queue.stream.wait_for_input());
    apply_other_command({.argument_key = kOtherKey});
    answer_challenge();
    EXPECT_FALSE(queue.stream.wait_for_input());
    EXPECT_EQ(get_registrant_count(), 1);
    answer_challenge();
    EXPECT_EQ(queue.receive_result().status, kSuccess);
    EXPECT_EQ(get_registrant_count(), 2);
}

TEST_F(NvmeAccessTest, ReservationCommandFailsIfItsShardDoesNotConfirmIt) {
    array.is_pausing_requests = true;
    admin.send_event_request();
    send_reservation_command(IoOpcode::kReservationRegister, 0, {0, kOwnKey});
    answer_challenge();
    ASSERT_TRUE(simulation.run_until([&] { return array.paused_submissions.size() == 1; }));
    array.paused_submissions.front().on_complete({.status = IoStatus::kCancelled});
    EXPECT_EQ(queue.receive_result().status, kInternalPathError);
}

TEST_F(NvmeAccessTest, PreemptionNeedsATypeOnlyToTakeTheReservation) {
    admin.send_event_request();
    const auto execute_command = [&](IoOpcode opcode, uint32_t fields, const ReservationKeys& keys) {
        send_reservation_command(opcode, fields, keys);
        answer_challenge();
        return queue.receive_result().status;
    };
    ASSERT_EQ(execute_command(IoOpcode::kReservationRegister, 0, {0, kOwnKey}), kSuccess);
    apply_other_command({.argument_key = kOtherKey});
    EXPECT_EQ(execute_command(IoOpcode::kReservationAcquire, kPreemptAction, {kOwnKey, kOtherKey}), kSuccess);
    EXPECT_EQ(get_registrant_count(), 1);
    apply_other_command({.argument_key = kOtherKey});
    apply_other_command({.action = ReservationAction::kAcquire, .type = ReservationType::kWriteExclusive});
    EXPECT_EQ(execute_command(IoOpcode::kReservationAcquire, kPreemptAction, {kOwnKey, kOtherKey}), kInvalidField);
}

TEST_F(NvmeAccessTest, AssociationThatPredatesTheFirstSecretGetsNoLaterGrantAndEndsWithThatSecret) {
    publish_catalog_edit([](Catalog& catalog) { catalog.hosts["host"].secrets = {{1, {}}}; });
    const VolumeId later_volume = add_granted_volume("later", 0);
    publish_catalog_edit([](Catalog& catalog) { catalog.hosts["host"].secrets[2] = {}; });
    EXPECT_THAT(list_active_ids(), testing::ElementsAre(volume, 0));
    EXPECT_EQ(write_block(volume), kSuccess);
    EXPECT_EQ(write_block(later_volume), kInvalidNamespace);
    publish_catalog_edit([](Catalog& catalog) { catalog.hosts["host"].secrets.erase(1); });
    EXPECT_TRUE(queue.stream.wait_for_close());
    EXPECT_TRUE(admin.stream.wait_for_close());
}

}  // namespace
}  // namespace vdarray::nvme

#include "unit/frontend/nvme_fixture.h"

namespace vdarray::nvme {
namespace {

using enum CommandStatus;
using NvmeAdminTest = NvmeFixture;

template <typename T>
T load_field(ByteSpan page, size_t offset) {
    return load_object<T>(page.subspan(offset));
}

std::string_view load_text(ByteSpan page, size_t offset) {
    const std::string_view text = get_bytes_as_text(page.subspan(offset));
    return text.substr(0, text.find_first_of(std::string_view(" \0", 2)));
}

TEST_F(NvmeAdminTest, DiscoveryListsBothControllers) {
    TestQueue& queue = add_queue();
    ASSERT_EQ(queue.connect_queue(kDiscoveryNqn, kHostNqn, 0, kDynamicControllerId).status, kSuccess);
    queue.set_configuration(kConfigurationEnable);
    EXPECT_EQ(load_field<uint64_t>(queue.read_log_page(LogPage::kDiscovery, 16), 8), 2);
    const Bytes entry = queue.read_log_page(LogPage::kDiscovery, 1024, 1024);
    EXPECT_EQ(load_text(entry, 32), "4420");
    EXPECT_EQ(load_text(entry, 256), nqn);
    EXPECT_EQ(load_text(entry, 512), "controller-0");
    EXPECT_EQ(array.attachment_counts[volume], 0);
}

TEST_F(NvmeAdminTest, IdentifyShowsOnlyGrantedVolumes) {
    const VolumeId private_volume = array.add_volume("private", kVolumeSize);
    const Association association = create_association();
    TestQueue& admin = association.admin;
    EXPECT_EQ(load_field<uint16_t>(admin.read_identify_page(IdentifyPage::kController), 78), association.controller_id);
    const auto ids = load_object<std::array<VolumeId, 2>>(admin.read_identify_page(IdentifyPage::kActiveNamespaces));
    EXPECT_THAT(ids, testing::ElementsAre(volume, 0));
    const Bytes page = admin.read_identify_page(IdentifyPage::kNamespace, volume);
    EXPECT_EQ(load_field<uint64_t>(page, 0) * kLbaSize, kVolumeSize);
    EXPECT_EQ((load_field<uint16_t>(page, 36) + 1) * kLbaSize, 64 * kKiB);
    EXPECT_EQ(load_text(page, 384), "data");
    EXPECT_EQ(admin.read_identify_page(IdentifyPage::kNamespace, private_volume), Bytes(kIdentifySize));
}

TEST_F(NvmeAdminTest, OwnershipChangeSendsANoticeAndUpdatesTheAnaLog) {
    TestQueue& admin = create_association().admin;
    const auto read_drive_group_of_volume = [&] {
        return load_field<AnaGroup>(admin.read_log_page(LogPage::kAna, 4096), sizeof(AnaLogHeader) + sizeof(AnaGroup));
    };
    EXPECT_EQ(read_drive_group_of_volume().state, AnaState::kNonOptimized);
    EXPECT_EQ(read_drive_group_of_volume().namespace_count, 1);
    array.local_shard_mask = 0b1111;
    array.notify_topology_change();
    simulation.run_for(10ms);
    admin.send_event_request();
    EXPECT_EQ(admin.receive_result().value, kAnaNotice);
    EXPECT_EQ(read_drive_group_of_volume().state, AnaState::kOptimized);
}

TEST_F(NvmeAdminTest, OnlyTheNewestPathFromAnAddressIsOptimizedUntilItLosesAnIoQueue) {
    const auto read_first_state = [](TestQueue& admin) {
        return load_field<AnaGroup>(admin.read_log_page(LogPage::kAna, 4096), sizeof(AnaLogHeader)).state;
    };
    Association older = create_association();
    Association newer = create_association();
    add_io_queue(older);
    add_io_queue(newer);
    EXPECT_EQ(read_first_state(newer.admin), AnaState::kOptimized);
    older.admin.send_event_request();
    EXPECT_EQ(older.admin.receive_result().value, kAnaNotice);
    EXPECT_EQ(read_first_state(older.admin), AnaState::kNonOptimized);
    queues.pop_back();
    older.admin.send_event_request();
    EXPECT_EQ(older.admin.receive_result().value, kAnaNotice);
    EXPECT_EQ(read_first_state(older.admin), AnaState::kOptimized);
}

TEST_F(NvmeAdminTest, NewResizedAndDeletedVolumesAreReported) {
    TestQueue& admin = create_association().admin;
    const auto receive_changed_ids = [&] {
        admin.send_event_request();
        EXPECT_EQ(admin.receive_result().value, kNamespaceNotice);
        return load_object<std::array<VolumeId, 2>>(admin.read_log_page(LogPage::kChangedNamespaces, 4096));
    };
    const VolumeId added = add_granted_volume("added", 0);
    EXPECT_THAT(receive_changed_ids(), testing::ElementsAre(added, 0));
    publish_catalog_edit([&](Catalog& catalog) { catalog.volumes[volume].size_bytes *= 2; });
    EXPECT_THAT(receive_changed_ids(), testing::ElementsAre(volume, 0));
    publish_catalog_edit([&](Catalog& catalog) { catalog.volumes[added].is_deleting = true; });
    EXPECT_THAT(receive_changed_ids(), testing::ElementsAre(added, 0));
    EXPECT_EQ(array.attachment_counts, (std::map<VolumeId, int>{{volume, 1}, {added, 0}}));
}

TEST_F(NvmeAdminTest, PagesIncludeChangesThatTheCachedCatalogLacks) {
    const VolumeId second_volume = add_granted_volume("second", 0);
    const VolumeId third_volume = add_granted_volume("third", 0);
    TestQueue& admin = create_association().admin;
    const auto delete_volume = [&](VolumeId id) {
        edit_catalog([&](Catalog& catalog) { catalog.volumes[id].is_deleting = true; });
    };
    edit_catalog([&](Catalog& catalog) { catalog.volumes[volume].size_bytes *= 2; });
    EXPECT_EQ(load_object<VolumeId>(admin.read_log_page(LogPage::kChangedNamespaces, 4096)), volume);
    edit_catalog([&](Catalog& catalog) { catalog.volumes[volume].size_bytes *= 2; });
    EXPECT_EQ(load_object<uint64_t>(admin.read_identify_page(IdentifyPage::kNamespace, volume)) * kLbaSize,
              4 * kVolumeSize);
    const Bytes ana_log = admin.read_log_page(LogPage::kAna, 4096);
    delete_volume(third_volume);
    EXPECT_NE(admin.read_log_page(LogPage::kAna, 4096), ana_log);
    delete_volume(second_volume);
    EXPECT_TRUE(admin.read_identify_page(IdentifyPage::kNamespaceDescriptors, second_volume).empty());
    delete_volume(volume);
    EXPECT_EQ(admin.read_identify_page(IdentifyPage::kActiveNamespaces), Bytes(kIdentifySize));
}

TEST_F(NvmeAdminTest, ScanDuringACatalogOutageFailsAndIsRequestedAgain) {
    TestQueue& admin = create_association().admin;
    array.is_catalog_available = false;
    Command identify = make_admin_command(AdminOpcode::kIdentify, static_cast<uint8_t>(IdentifyPage::kNamespace));
    identify.namespace_id = volume;
    identify.data.length = kIdentifySize;
    admin.send_command(identify);
    ASSERT_TRUE(admin.execute_command(make_admin_command(AdminOpcode::kKeepAlive)).data.empty());
    simulation.run_for(5s);
    EXPECT_EQ(admin.receive_result().status, kInternalPathError);
    EXPECT_EQ(admin.read_log_page(LogPage::kAna, 4096).size(), 4096);
    EXPECT_EQ(load_object<VolumeId>(admin.read_identify_page(IdentifyPage::kActiveNamespaces)), volume);

    array.is_catalog_available = true;
    admin.send_event_request();
    EXPECT_EQ(admin.receive_result().value, kNamespaceNotice);
    EXPECT_EQ(admin.execute_command(identify).status, kSuccess);
}

TEST_F(NvmeAdminTest, SecondOutstandingEventRequestIsRefused) {
    TestQueue& admin = create_association().admin;
    admin.send_event_request();
    admin.send_event_request();
    EXPECT_EQ(admin.receive_result().status, kAsyncEventLimitExceeded);
}

TEST_F(NvmeAdminTest, InvalidConnectsAreRefused) {
    Association association = create_association();
    add_io_queue(association);
    const uint16_t id = association.controller_id;
    EXPECT_EQ(add_queue().connect_queue("nqn.other", kHostNqn, 0, kDynamicControllerId).status,
              kConnectInvalidParameters);
    EXPECT_EQ(add_queue().connect_queue(nqn, "nqn.other", 2, id).status, kConnectInvalidHost);
    EXPECT_EQ(add_queue().connect_queue(nqn, kHostNqn, 1, id).status, kSequenceError);
    EXPECT_EQ(add_queue().connect_queue(nqn, kHostNqn, kMaxIoQueueCount + 1, id).status, kConnectInvalidParameters);
    EXPECT_EQ(add_queue().connect_queue(nqn, kHostNqn, 2, id + 1).status, kConnectControllerBusy);
    EXPECT_EQ(add_queue().execute_command(make_write_command(), block).status, kSequenceError);
    EXPECT_TRUE(queues.back().stream.wait_for_close(20s));
}

TEST_F(NvmeAdminTest, KeepAliveTimeoutClosesEveryQueue) {
    Association association = create_association(/*keep_alive_ms=*/2000);
    add_io_queue(association);
    add_io_queue(association);
    for (int count = 0; count < 20; ++count) {
        simulation.run_for(1s);
        ASSERT_EQ(association.admin.execute_command(make_admin_command(AdminOpcode::kKeepAlive)).status, kSuccess);
    }
    for (TestQueue& queue : queues) EXPECT_TRUE(queue.stream.wait_for_close(8s));
    EXPECT_EQ(array.attachment_counts[volume], 0);
}

TEST_F(NvmeAdminTest, ALostIoQueueEndsTheAssociationUnlessTheHostResetsIt) {
    for (const bool should_reset : {false, true}) {
        Association association = create_association();
        TestQueue& other_queue = add_io_queue(association);
        add_io_queue(association);
        queues.pop_back();
        EXPECT_FALSE(association.admin.stream.wait_for_close(2s));
        if (should_reset) association.admin.set_configuration(0);
        EXPECT_EQ(association.admin.stream.wait_for_close(3s), !should_reset);
        EXPECT_TRUE(other_queue.stream.wait_for_close());
    }
}

TEST_F(NvmeAdminTest, ControllerResetDiscardsAnIdentifyThatWaitsForTheAllocatedSize) {
    array.allocated_size_delay = 100ms;
    Association association = create_association();
    Command identify = make_admin_command(AdminOpcode::kIdentify, static_cast<uint8_t>(IdentifyPage::kNamespace));
    identify.namespace_id = volume;
    identify.data.length = kIdentifySize;
    association.admin.send_command(identify);
    simulation.run_for(50ms);
    association.admin.set_configuration(0);
    association.admin.set_configuration(kConfigurationEnable);
    EXPECT_FALSE(association.admin.stream.wait_for_input());
}

TEST_F(NvmeAdminTest, ControllerResetClosesTheIoQueuesAndRequiresANewProof) {
    array.is_requiring_proofs = true;
    Association association = create_association();
    for (int round = 0; round < 2; ++round) {
        TestQueue& queue = add_io_queue(association);
        association.admin.send_event_request();
        queue.send_command(make_write_command(), block);
        EXPECT_EQ(association.admin.receive_result().value, kAnaNotice);
        association.admin.send_event_request();
        EXPECT_EQ(queue.receive_result().status, kSuccess);
        association.admin.set_configuration(0);
        EXPECT_TRUE(queue.stream.wait_for_close());
        association.admin.set_configuration(kConfigurationEnable);
        association.io_queue_count = 0;
    }
}

}  // namespace
}  // namespace vdarray::nvme

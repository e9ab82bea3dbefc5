#include "catalog/catalog_edits.h"
#include "catalog/snapshot_edits.h"
#include "catalog/volume_deletion.h"
#include "frontend/client_connection.h"
#include "frontend/nbd/export.h"
#include "unit/frontend/nbd_fixture.h"

namespace vdarray::nbd {
namespace {

using NbdNegotiationTest = NbdFixture;

TEST_F(NbdNegotiationTest, InfoReportsSizeAndLimitsWithoutOpening) {
    const auto replies = connect_client().exchange_option(Option::kInfo, encode_info_request("data"));
    ASSERT_EQ(replies.size(), 3);
    EXPECT_EQ(load_object<ExportInfo>(replies[0].data).description.size, kVolumeSize);
    EXPECT_EQ(load_object<BlockSizeInfo>(replies[1].data).minimum, 512);
    EXPECT_EQ(load_object<BlockSizeInfo>(replies[1].data).maximum, 32 * kMiB);
    EXPECT_EQ(array.attachment_counts[volume], 0);
}

TEST_F(NbdNegotiationTest, VolumeWithoutGrantIsNeitherListedNorOpened) {
    array.add_volume("private", kVolumeSize);
    TestClient& client = connect_client();
    const auto replies = client.exchange_option(Option::kList);
    ASSERT_EQ(replies.size(), 2);
    EXPECT_EQ(replies[0].data, encode_string("data"));
    EXPECT_EQ(client.open_export("private"), OptionReply::kErrorUnknownExport);
}

TEST_F(NbdNegotiationTest, NegotiationContinuesAfterInvalidOptions) {
    TestClient& client = connect_client();
    EXPECT_EQ(client.exchange_option(Option{99}, block)[0].type, OptionReply::kErrorUnsupported);
    EXPECT_EQ(client.exchange_option(Option::kGo, Bytes(100 * kKiB))[0].type, OptionReply::kErrorTooBig);
    for (const Option option : {Option::kGo, Option::kList, Option::kStructuredReply, Option::kListMetaContext}) {
        EXPECT_EQ(client.exchange_option(option, Bytes(7, 0xff))[0].type, OptionReply::kErrorInvalid);
    }
    EXPECT_EQ(client.open_export("data"), OptionReply::kAck);
}

TEST_F(NbdNegotiationTest, RequestsPipelinedAfterExportNameReachTheHomeWorker) {
    TestClient& client = connect_client(kHandshakeFixedNewstyle);
    client.send_option(Option::kExportName, get_text_bytes("data"));
    client.send_request(Command::kWrite, 0, kBlockSize, block);
    EXPECT_EQ(client.stream.receive_object<ExportDescription>().size, kVolumeSize);
    EXPECT_EQ(client.stream.receive_bytes(kExportPaddingSize), Bytes(kExportPaddingSize));
    EXPECT_EQ(client.receive_error(), Error::kNone);
    EXPECT_EQ(read_volume(0, kBlockSize), block);
    EXPECT_THAT(array.request_counts, testing::ElementsAre(0, 1));
}

TEST_F(NbdNegotiationTest, AbortIsAcknowledgedAndCloses) {
    TestClient& client = connect_client();
    EXPECT_EQ(client.exchange_option(Option::kAbort)[0].type, OptionReply::kAck);
    EXPECT_TRUE(client.stream.wait_for_close());
}

TEST_F(NbdNegotiationTest, OpeningUsesTheConfirmedCatalog) {
    edit_catalog([&](Catalog& catalog) { catalog.volumes[volume].is_deleting = true; });
    EXPECT_EQ(connect_client().open_export("data"), OptionReply::kErrorUnknownExport);
    array.notify_topology_change();
    simulation.run_for(10ms);
    edit_catalog([&](Catalog& catalog) { catalog.volumes[volume].is_deleting = false; });
    EXPECT_EQ(open_client().write_data(0, block), Error::kNone);
}

TEST_F(NbdNegotiationTest, OpeningWaitsForTheCatalogUntilTheHandshakeTimeout) {
    array.is_catalog_available = false;
    TestClient& expired = connect_client();
    expired.send_option(Option::kGo, encode_info_request("data"));
    EXPECT_FALSE(expired.stream.wait_for_input(kHandshakeTimeout - 1s));
    TestClient& waiting = connect_client();
    waiting.send_option(Option::kGo, encode_info_request("data"));
    EXPECT_TRUE(expired.stream.wait_for_close(2s));
    array.is_catalog_available = true;
    EXPECT_EQ(waiting.stream.receive_object<OptionReplyHeader>().type, OptionReply::kInfo);
    EXPECT_FALSE(waiting.stream.wait_for_close(2 * kHandshakeTimeout));
}

TEST_F(NbdNegotiationTest, MalformedExportNamesAreRejected) {
    for (const char* name : {"v?", "v?client=a", "v?client=&generation=1", "v?client=a&generation=", "v?generation=1",
                             "v?client=a b&generation=1", "v?client=a&generation=-1", "v?client=a&generation=1x",
                             "v?client=a&generation=18446744073709551616", "v?id=", "v?id=x", "v?id=1&id=1", "v?id=1&",
                             "v?id=1&client=a", "v?client=a&generation=1&other=1"}) {
        EXPECT_FALSE(parse_export_name(name).ok()) << name;
    }
}

TEST_F(NbdNegotiationTest, LowerGenerationIsRefusedAndEqualGenerationIsShared) {
    publish_catalog_edit([](Catalog& catalog) { catalog.hosts["host"].allows_multi_conn = true; });
    array.is_requiring_proofs = true;
    TestClient& first = open_client("data?client=db&generation=5");
    TestClient& second = open_client("data?client=db&generation=5");
    EXPECT_EQ(connect_client().open_export("data?client=db&generation=4"), OptionReply::kErrorPolicy);
    EXPECT_EQ(first.write_data(0, block), Error::kNone);
    EXPECT_EQ(second.write_data(0, block), Error::kNone);
}

TEST_F(NbdNegotiationTest, WriteOfAFencedGenerationIsDroppedDespiteAStaleCachedCatalog) {
    array.is_requiring_proofs = true;
    TestClient& old_client = open_client("data?client=db&generation=1");
    EXPECT_EQ(old_client.write_data(0, make_random_bytes(kBlockSize, 2)), Error::kNone);
    EXPECT_EQ(open_client("data?client=db&generation=2").write_data(0, block), Error::kNone);
    old_client.send_request(Command::kWrite, 0, kBlockSize, make_random_bytes(kBlockSize, 3));
    EXPECT_TRUE(old_client.stream.wait_for_close());
    EXPECT_EQ(read_volume(0, kBlockSize), block);
}

TEST_F(NbdNegotiationTest, ClientOpensAnotherVolumeOfTheSameNameOnlyByItsId) {
    open_client("data?client=db&generation=1");
    publish_catalog_edit([&](Catalog& catalog) { delete_volume(catalog, volume, 0); });
    const VolumeId successor = add_granted_volume("data", 0);
    EXPECT_EQ(connect_client().open_export("data?client=db&generation=2"), OptionReply::kErrorPolicy);
    EXPECT_EQ(connect_client().open_export(fmt::format("data?id={}", volume)), OptionReply::kErrorUnknownExport);
    EXPECT_EQ(connect_client().open_export("data?client=other&generation=1"), OptionReply::kErrorPolicy);
    open_client(fmt::format("data?client=db&generation=2&id={}", successor));
    publish_catalog_edit([](Catalog& catalog) { catalog.nbd_sessions.erase("data"); });
    open_client("data?client=db&generation=3");
}

// The session is only in the controller's memory, so the array's state equals that after the controller's exit.
TEST_F(NbdNegotiationTest, ExpectedFailureClientOfAReadOnlyCatalogReconnectsIntoTheNextVolume) {
    array.injected_update_status = make_read_only_catalog_error("injected");
    open_client();
    publish_catalog_edit([&](Catalog& catalog) { delete_volume(catalog, volume, 0); });
    add_granted_volume("data", 0);
    EXPECT_EQ(connect_client().open_export("data"), OptionReply::kAck);
}

TEST_F(NbdNegotiationTest, FullCatalogGetsOneUpdateForNewSessionsPerVersion) {
    array.injected_update_status = absl::ResourceExhaustedError("injected");
    EXPECT_EQ(connect_client().open_export("data"), OptionReply::kErrorPolicy);
    publish_catalog_edit([](Catalog&) {});
    clients.clear();
    for (int index = 0; index < 20; ++index) connect_client();
    for (TestClient& client : clients) client.send_option(Option::kGo, encode_info_request("data"));
    for (TestClient& client : clients)
        EXPECT_EQ(client.stream.receive_object<OptionReplyHeader>().type, OptionReply::kErrorPolicy);
    EXPECT_EQ(array.failed_update_count, 2);
    array.injected_update_status = {};
    publish_catalog_edit([](Catalog&) {});
    open_client();
}

TEST_F(NbdNegotiationTest, LoopbackClientIsExclusiveWhereItNeedsAGrant) {
    Catalog catalog = array.get_catalog();
    catalog.hosts.at("host").addresses = {"127.0.0.1"};
    catalog.access_rules.is_loopback_restricted = true;
    EXPECT_TRUE(is_host_exclusive(catalog.resolve_host_access({.address = "127.0.0.1"})));
}

TEST_F(NbdNegotiationTest, ExpectedFailureUnrestrictedLoopbackClientIsNotExclusive) {
    EXPECT_FALSE(is_host_exclusive(array.get_catalog().resolve_host_access({.address = "127.0.0.1"})));
}

TEST_F(NbdNegotiationTest, ClientOfTwoVolumesIsRefusedWhileTheirNamesAreSwapped) {
    add_granted_volume("wal", 0);
    open_client("data?client=db&generation=1");
    open_client("wal?client=db&generation=1");
    const auto swap_names = [](Catalog& catalog) {
        for (const auto& [name, new_name] : {std::pair("data", "other"), {"wal", "data"}, {"other", "wal"}}) {
            EXPECT_EQ(change_volume(catalog, name, {.name = new_name}), Status());
        }
    };
    publish_catalog_edit(swap_names);
    EXPECT_EQ(connect_client().open_export("data?client=db&generation=1"), OptionReply::kErrorPolicy);
    publish_catalog_edit(swap_names);
    open_client("data?client=db&generation=2");
}

TEST_F(NbdNegotiationTest, SnapshotNeedsAGrantOfItsOwn) {
    publish_catalog_edit([&](Catalog& catalog) {
        EXPECT_EQ(request_snapshot(catalog, "s", {volume}, 0), Status());
        edit_snapshots(catalog, [](Snapshot& snapshot) { snapshot.state = SnapshotState::kActive; });
    });
    EXPECT_EQ(connect_client().open_export("data@s"), OptionReply::kErrorUnknownExport);
    publish_catalog_edit([](Catalog& catalog) { EXPECT_EQ(set_grants(catalog, "host", {"data@s"}, true), Status()); });
    TestClient& client = open_client("data@s");
    EXPECT_EQ(client.write_data(0, block), Error::kNotPermitted);
    publish_catalog_edit([](Catalog& catalog) { EXPECT_EQ(set_grants(catalog, "host", {"data@s"}, false), Status()); });
    EXPECT_EQ(client.receive_error(), Error::kShutdown);
    client.send_request(Command::kRead, 0, kBlockSize);
    EXPECT_FALSE(client.stream.wait_for_input());
}

TEST_F(NbdNegotiationTest, ClientIdsPerVolumeAreBounded) {
    for (size_t index = 0; index < kMaxClientsPerVolume; ++index) {
        open_client(fmt::format("data?client=c{}&generation=0", index));
    }
    EXPECT_EQ(connect_client().open_export("data?client=extra&generation=1"), OptionReply::kErrorPolicy);
    EXPECT_EQ(array.failed_update_count, 0);  // Each would restart its batch.
    EXPECT_EQ(connect_client().open_export("data?client=c0&generation=1"), OptionReply::kAck);
}

TEST_F(NbdNegotiationTest, BaseOfADirtyBitmapIsAttachedWhileTheConnectionLasts) {
    VolumeId base_id = 0;
    publish_catalog_edit([&](Catalog& catalog) {
        EXPECT_EQ(request_snapshot(catalog, "base", {volume}, 0), Status());
        edit_snapshots(catalog, [](Snapshot& snapshot) { snapshot.state = SnapshotState::kActive; });
        base_id = catalog.find_snapshot("data@base")->get_attachment_id();
    });
    TestClient& client = connect_client();
    client.exchange_option(Option::kStructuredReply);
    Bytes selection = encode_string("data");
    append_bytes(selection, get_object_bytes(BigEndian<uint32_t>(1)));
    append_bytes(selection, encode_string("qemu:dirty-bitmap:base"));
    ASSERT_EQ(client.exchange_option(Option::kSetMetaContext, selection).size(), 2);
    ASSERT_EQ(client.open_export("data"), OptionReply::kAck);
    simulation.run_for(10ms);
    EXPECT_EQ(array.attachment_counts[base_id], 1);
    clients.clear();
    simulation.run_for(1s);
    EXPECT_EQ(array.attachment_counts[base_id], 0);
}

}  // namespace
}  // namespace vdarray::nbd

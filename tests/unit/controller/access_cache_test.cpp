#include "controller/data_path/access_cache.h"

#include "unit/controller/snapshot_fixture.h"

namespace vdarray {
namespace {

TEST(AccessCacheTest, ChecksARequestAgainOnlyUnderALaterCatalog) {
    for (const HostIdentity& host : {HostIdentity{"192.0.2.5"}, HostIdentity{"127.0.0.1", "nqn.db"}}) {
        Catalog catalog{.version = 2, .next_volume_id = 2, .volumes = {{1, {.id = 1}}}};
        catalog.hosts["db"] = {"nqn.db", {"192.0.2.5"}, {1}};
        IoRequest request{.volume = 1, .host = make_host_key(host), .catalog_version = 1};
        AccessCache cache;
        EXPECT_TRUE(cache.is_request_allowed(catalog, request));

        catalog.version = 3;
        catalog.hosts["db"].granted_volumes.clear();
        EXPECT_FALSE(cache.is_request_allowed(catalog, request));
        request.catalog_version = 5;
        EXPECT_TRUE(cache.is_request_allowed(catalog, request));

        catalog.version = 4;
        catalog.volumes[1].is_deleting = true;
        EXPECT_FALSE(cache.is_request_allowed(catalog, request));
    }
}

using SnapshotAccessTest = SnapshotFixture;

TEST_F(SnapshotAccessTest, GrantedSnapshotIsReadableUntilItsRevocation) {
    take_snapshot("first");
    ASSERT_EQ(set_grants(catalog, "db", {"data@first"}, /*is_granted=*/true), Status());
    const Volume snapshot = catalog.find_snapshot("data@first").value();
    const IoRequest request{.volume = snapshot.id,
                            .dataset = snapshot.get_dataset(),
                            .host = make_host_key({"192.0.2.1"}),
                            .catalog_version = ++catalog.version};
    AccessCache cache;
    EXPECT_TRUE(cache.is_request_allowed(catalog, request));
    ++catalog.version;
    EXPECT_TRUE(cache.is_request_allowed(catalog, request));

    catalog.hosts["db"].granted_volumes.clear();
    catalog.granted_snapshots.clear();
    ++catalog.version;
    EXPECT_FALSE(cache.is_request_allowed(catalog, request));
    IoRequest loopback_request = request;
    loopback_request.host = make_host_key({"127.0.0.1"});
    EXPECT_TRUE(cache.is_request_allowed(catalog, loopback_request));

    ASSERT_EQ(delete_snapshot(catalog, "data@first"), Status());
    ++catalog.version;
    EXPECT_FALSE(cache.is_request_allowed(catalog, loopback_request));
}

}  // namespace
}  // namespace vdarray

#include "controller/data_path/access_cache.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace vdarray

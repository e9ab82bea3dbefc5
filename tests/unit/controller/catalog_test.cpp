#include "controller/catalog.h"

#include <gmock/gmock.h>

namespace vdarray {
namespace {

using testing::ElementsAre;

std::vector<VolumeId> list_visible_volumes(const HostIdentity& identity) {
    const Catalog catalog{.hosts = {{"first", {"nqn.first", {"10.0.0.1", "127.0.0.2"}, {1, 3}}},
                                    {"second", {"nqn.second", {"10.0.0.2"}, {2}}}}};
    const HostAccess access = catalog.resolve_host_access(identity);
    std::vector<VolumeId> volumes{1, 2, 3};
    std::erase_if(volumes, [&](VolumeId id) { return !access.is_volume_visible(id); });
    return volumes;
}

TEST(CatalogTest, HostIsResolvedByItsNqnOrElseByItsAddress) {
    EXPECT_THAT(list_visible_volumes({"10.0.0.1", "nqn.second"}), ElementsAre(2));
    EXPECT_THAT(list_visible_volumes({"10.0.0.1", ""}), ElementsAre(1, 3));
    EXPECT_THAT(list_visible_volumes({"10.0.0.1", "nqn.unknown"}), ElementsAre());
    EXPECT_THAT(list_visible_volumes({"10.0.0.3", ""}), ElementsAre());
}

TEST(CatalogTest, LoopbackHostSeesEveryVolumeUnlessItsNqnIsRegistered) {
    EXPECT_THAT(list_visible_volumes({"127.0.0.2", ""}), ElementsAre(1, 2, 3));
    EXPECT_THAT(list_visible_volumes({"::1", "nqn.unknown"}), ElementsAre(1, 2, 3));
    EXPECT_THAT(list_visible_volumes({"127.0.0.1", "nqn.second"}), ElementsAre(2));
}

}  // namespace
}  // namespace vdarray

#include "catalog/catalog.h"

#include <gmock/gmock.h>

#include "store/block.h"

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

TEST(CatalogTest, DecodingRejectsCountsAndIndexesOutOfRange) {
    const Catalog valid{.array_id = 1,
                        .shard_count = 2,
                        .volumes = {{1, {.id = 1, .size_bytes = kMaxAddressableVolumeSize, .shard = 1}}},
                        .recent_deletions = {{2, 1}},
                        .topology = {1, std::vector<DriveNodeConfig>(kDriveGroupSize), std::vector<LogLocation>(2)}};
    ASSERT_EQ(decode_catalog(encode_catalog(valid)).status(), Status());
    const std::vector<void (*)(Catalog&)> edits{
        [](Catalog& catalog) { catalog = {.array_id = 1}; },
        [](Catalog& catalog) { catalog = {.array_id = 1, .shard_count = kMaxShardCount + 1}; },
        [](Catalog& catalog) { catalog.volumes[1].shard = 2; },
        [](Catalog& catalog) { catalog.volumes[1].id = 2; },
        [](Catalog& catalog) { catalog.volumes[1].size_bytes += kSectorSize; },
        [](Catalog& catalog) { catalog.volumes[kMaxAddressableVolumeId + 1].id = kMaxAddressableVolumeId + 1; },
        [](Catalog& catalog) { catalog.recent_deletions[0].shard = 2; },
        [](Catalog& catalog) { catalog.topology.original_drive_group_count = 0; },
        [](Catalog& catalog) { catalog.topology.original_drive_group_count = 2; },
        [](Catalog& catalog) { catalog.topology.drives.emplace_back(); },
        [](Catalog& catalog) { catalog.topology.logs.pop_back(); },
        [](Catalog& catalog) { catalog.topology.logs[1].drive_group = 1; }};
    for (size_t index = 0; index < edits.size(); ++index) {
        Catalog catalog = valid;
        edits[index](catalog);
        EXPECT_EQ(decode_catalog(encode_catalog(catalog)).status().code(), StatusCode::kDataLoss) << index;
    }
}

}  // namespace
}  // namespace vdarray

#include "catalog/catalog_edits.h"

#include <gmock/gmock.h>

#include <random>

#include "catalog/catalog_size.h"
#include "catalog/volume_deletion.h"

namespace vdarray {
namespace {

using testing::ElementsAre;

constexpr const char* kNqn = "nqn.2014-08.org.nvmexpress:uuid:1b4e28ba-2fa1-11d2-883f-0016d3cca427";

class CatalogEditsTest : public testing::Test {
protected:
    StatusCode create(const std::vector<std::string>& names, uint64_t size = kGiB,
                      const std::string& volume_group = "") {
        return create_volumes(catalog, names, size, volume_group).code();
    }
    const Volume& get(const std::string& name) const { return **get_volume(catalog, name); }
    std::vector<ShardId> list_shards() const {
        std::vector<ShardId> shards;
        shards.reserve(catalog.volumes.size());
        for (const auto& [id, volume] : catalog.volumes) shards.push_back(volume.shard);
        return shards;
    }

    Catalog catalog{.shard_count = 4};
};

TEST_F(CatalogEditsTest, AlternatesControllersAndDriveGroupsAndKeepsVolumeGroupsTogether) {
    create({"a"});
    create({"data", "wal"}, kGiB, "db");
    create({"b", "c", "d", "e"});
    create({"index"}, kGiB, "db");
    EXPECT_THAT(list_shards(), ElementsAre(0, 3, 3, 2, 1, 0, 2, 3));
}

TEST_F(CatalogEditsTest, RoundsSizesUpToSectorsOnly) {
    create({"exact"}, 300'000'000'000);
    create({"rounded"}, 1'000'000);
    EXPECT_EQ(get("exact").size_bytes, 300'000'000'000);
    EXPECT_EQ(get("rounded").size_bytes, 1'000'448);
    for (const uint64_t size : {uint64_t{0}, uint64_t{300}, kMaxVolumeSize + 1, UINT64_MAX}) {
        EXPECT_EQ(create({"invalid"}, size), StatusCode::kInvalidArgument) << size;
    }
}

TEST_F(CatalogEditsTest, RejectsInvalidAndDuplicateNames) {
    for (const std::string& name :
         std::vector<std::string>{"", "a b", "a/b", "a?b", "-a", "..", "<b>", "a\n", std::string(64, 'a')}) {
        EXPECT_EQ(create({name}), StatusCode::kInvalidArgument) << name;
    }
    EXPECT_EQ(create({"a", "a"}), StatusCode::kAlreadyExists);
    EXPECT_EQ(create(std::vector<std::string>(kMaxVolumeCount + 1)), StatusCode::kResourceExhausted);
}

TEST_F(CatalogEditsTest, GrowsButNeverShrinks) {
    create({"a"});
    EXPECT_TRUE(change_volume(catalog, "a", {.iops_limit = 100}).ok());
    EXPECT_TRUE(change_volume(catalog, "a", {.size_bytes = 2 * kGiB}).ok());
    EXPECT_FALSE(change_volume(catalog, "a", {.size_bytes = kGiB}).ok());
    EXPECT_EQ(get("a").size_bytes, 2 * kGiB);
    EXPECT_EQ(get("a").iops_limit, 100);
}

TEST_F(CatalogEditsTest, ARecreatedVolumeHasANewIdAndNoGrants) {
    create({"a"});
    const VolumeId old_id = get("a").id;
    ASSERT_TRUE(add_host(catalog, "db", kNqn, {}).ok());
    ASSERT_TRUE(set_grants(catalog, "db", {"a", "a"}, true).ok());
    EXPECT_THAT(catalog.hosts["db"].granted_volumes, ElementsAre(old_id));
    ++catalog.version;
    purge_volume(catalog, old_id);
    EXPECT_EQ(create({"a"}), StatusCode::kOk);
    EXPECT_GT(get("a").id, old_id);
    for (const VolumeId id : {old_id, get("a").id})
        EXPECT_FALSE(catalog.resolve_host_access({"192.0.2.5", kNqn}).is_volume_visible(id));
    erase_confirmed_revocations(catalog, Catalog(catalog), {catalog.volumes[old_id].shard});
    EXPECT_THAT(catalog.hosts["db"].granted_volumes, ElementsAre());
    EXPECT_THAT(catalog.hosts["db"].revoked_volumes, ElementsAre());
}

TEST_F(CatalogEditsTest, HostIdentitiesAreValidNormalizedAndUnique) {
    ASSERT_TRUE(add_host(catalog, "db", kNqn, {"10.0.0.5", "FD00:0:0::1"}).ok());
    EXPECT_THAT(catalog.hosts["db"].addresses, ElementsAre("10.0.0.5", "fd00::1"));
    EXPECT_EQ(add_host(catalog, "other", kNqn, {}).code(), StatusCode::kAlreadyExists);
    EXPECT_EQ(add_host(catalog, "other", "", {"fd00::0001"}).code(), StatusCode::kAlreadyExists);
    EXPECT_EQ(add_host(catalog, "other", "", {}).code(), StatusCode::kInvalidArgument);
    EXPECT_EQ(add_host(catalog, "other", "", {"10.0.0.0/24"}).code(), StatusCode::kInvalidArgument);
    EXPECT_EQ(add_host(catalog, "other", "nqn.2014-08.a b", {}).code(), StatusCode::kInvalidArgument);
}

TEST_F(CatalogEditsTest, FullCatalogRefusesOnlyGrowth) {
    ASSERT_EQ(create({"a"}), StatusCode::kOk);
    catalog.hosts["large"].granted_volumes.resize(kMaxProvisionedCatalogSize / sizeof(VolumeId));
    EXPECT_EQ(create({"b"}), StatusCode::kResourceExhausted);
    EXPECT_EQ(add_host(catalog, "db", kNqn, {}).code(), StatusCode::kResourceExhausted);
    EXPECT_EQ(set_grants(catalog, "large", {"a"}, true).code(), StatusCode::kResourceExhausted);
    EXPECT_EQ(set_grants(catalog, "large", {"a"}, false), Status());
}

TEST_F(CatalogEditsTest, OnlyAnInterruptedGrantInvalidatesEarlierRequests) {
    create({"data", "other"});
    ASSERT_EQ(add_host(catalog, "db", kNqn, {}), Status());
    ASSERT_EQ(add_host(catalog, "backup", "", {"192.0.2.6"}), Status());
    const auto change_grant = [&](const std::string& host, const std::string& volume, bool is_granted) {
        ASSERT_EQ(set_grants(catalog, host, {volume}, is_granted), Status());
        ++catalog.version;
    };
    const auto is_visible_since = [&](uint64_t version) {
        return catalog.resolve_host_access({"192.0.2.5", kNqn}).is_volume_visible_since(get("data").id, version);
    };
    change_grant("db", "data", true);
    change_grant("db", "data", true);
    change_grant("db", "other", true);
    change_grant("backup", "data", true);
    EXPECT_TRUE(is_visible_since(1));
    change_grant("db", "data", false);
    change_grant("db", "data", true);
    EXPECT_FALSE(is_visible_since(1));
    EXPECT_TRUE(is_visible_since(catalog.version));
    for (int index = 0; index < 5000; ++index) change_grant("backup", "data", index % 2 == 1);
    EXPECT_LT(encode_catalog(catalog).size(), 2 * kKiB);
}

TEST_F(CatalogEditsTest, ManyLaterGrantsNeitherHideAnInterruptionNorInvalidateOtherRequests) {
    std::vector<std::string> names(8000);
    for (size_t index = 0; index < names.size(); ++index) names[index] = fmt::format("volume-{}", index);
    create(names);
    const auto change_grants = [&](const std::string& host, const std::vector<std::string>& volumes, bool is_granted) {
        add_host(catalog, host, "nqn.2027-01.test:" + host, {}).IgnoreError();
        ASSERT_EQ(set_grants(catalog, host, volumes, is_granted), Status());
        ++catalog.version;
    };
    for (const char* host : {"interrupted", "extended", "idle"}) change_grants(host, {names[0]}, true);
    const auto list_allowed_hosts = [&, version = catalog.version](const Catalog& current) {
        std::vector<std::string> hosts;
        for (const auto& [name, host] : current.hosts) {
            if (current.resolve_host_access({"192.0.2.5", host.nqn}).is_volume_visible_since(get(names[0]).id, version))
                hosts.push_back(name);
        }
        return hosts;
    };
    for (const bool is_granted : {false, true}) change_grants("interrupted", {names[0]}, is_granted);
    for (const char* host : {"extended", "new-1", "new-2"}) change_grants(host, names, true);
    EXPECT_THAT(list_allowed_hosts(catalog), ElementsAre("extended", "idle"));
    EXPECT_THAT(list_allowed_hosts(*decode_catalog(encode_catalog(catalog))), ElementsAre("extended", "idle"));

    for (size_t index = 0; index < 600; ++index) change_grants(std::string(63, 'a'), {names[index]}, true);
    change_grants("new-3", names, true);
    Catalog stored = *decode_catalog(encode_catalog(catalog));
    EXPECT_EQ(encode_catalog(stored), encode_catalog(catalog));
    EXPECT_THAT(list_allowed_hosts(stored), ElementsAre("extended", "idle"));
}

TEST_F(CatalogEditsTest, RequestStaysValidAcrossOver16384Grants) {
    std::vector<std::string> names(130);
    for (size_t index = 0; index < names.size(); ++index) names[index] = fmt::format("volume-{}", index);
    create(names);
    ASSERT_EQ(add_host(catalog, "db", kNqn, {}), Status());
    ASSERT_EQ(set_grants(catalog, "db", {names[0]}, true), Status());
    const uint64_t request_version = ++catalog.version;
    for (const std::string& host_name : names) {
        ASSERT_EQ(add_host(catalog, host_name, "nqn.2027-01.test:" + host_name, {}), Status());
        for (const std::string& name : names) {
            ASSERT_EQ(set_grants(catalog, host_name, {name}, true), Status());
            ++catalog.version;
        }
    }
    const Catalog stored = *decode_catalog(encode_catalog(catalog));
    EXPECT_TRUE(stored.resolve_host_access({"192.0.2.5", kNqn}).is_volume_visible_since(1, request_version));
}

TEST_F(CatalogEditsTest, StoredGrantVersionsInvalidateExactlyTheRequestsOfEndedGrants) {
    const std::vector<std::string> names = {"a", "b", "c", "d", "e", "f"};
    create(names);
    std::mt19937 random(1);
    std::map<std::pair<VolumeId, uint64_t>, bool> expected_validities;  // By a request's volume and catalog version.
    for (int step_index = 0; step_index < 500; ++step_index) {
        add_host(catalog, "db", kNqn, {}).IgnoreError();
        std::vector<std::string> selected_names;
        std::ranges::sample(names, std::back_inserter(selected_names), 1 + random() % 3, random);
        ASSERT_EQ(set_grants(catalog, "db", selected_names, random() % 3 != 0), Status());
        ++catalog.version;
        if (random() % 4 == 0) erase_confirmed_revocations(catalog, Catalog(catalog), {0, 1, 2, 3});
        if (random() % 40 == 0) {
            ASSERT_EQ(start_host_removal(catalog, "db"), Status());
            catalog.hosts.erase("db");
        }
        catalog = *decode_catalog(encode_catalog(catalog));
        const HostAccess access = catalog.resolve_host_access({"192.0.2.5", kNqn});
        for (const VolumeId id : access.granted_volumes) expected_validities[{id, catalog.version}] = true;
        for (auto& [request, is_valid] : expected_validities) {
            is_valid &= access.is_volume_visible(request.first);
            ASSERT_EQ(access.is_volume_visible_since(request.first, request.second), is_valid) << step_index;
        }
    }
}

TEST_F(CatalogEditsTest, FullCatalogOfVersion3OpensRevokesAndDeletesWithinItsSize) {
    std::vector<std::string> names(1000);
    for (size_t index = 0; index < names.size(); ++index) names[index] = fmt::format("volume-{}", index);
    create(names);
    Host stored_host;
    for (const auto& [id, volume] : catalog.volumes) stored_host.granted_volumes.push_back(id);
    stored_host.granted_volumes.back() |= VolumeId{1} << 31;
    for (size_t index = 0; index < 505; ++index) catalog.hosts[fmt::format("host-{}", index)] = stored_host;
    Bytes stored = {0, 0, 0, 0, 0, 0, 0, 0, 3};
    Encoder(stored, 3)(catalog);
    ASSERT_GT(stored.size(), kMaxProvisionedCatalogSize);

    catalog = decode_catalog(stored).value();
    EXPECT_EQ(catalog.hosts["host-0"].granted_volumes.size(), 999);
    EXPECT_THAT(catalog.hosts["host-0"].revoked_volumes, ElementsAre(1000));
    EXPECT_TRUE(get(names.back()).has_revoked_grant);
    ASSERT_EQ(set_grants(catalog, "host-0", names, false), Status());
    for (VolumeId id = 1; id <= 40; ++id) purge_volume(catalog, id);
    EXPECT_LE(encode_catalog(catalog).size(), stored.size());
}

TEST_F(CatalogEditsTest, AConfirmationCoversOnlyItsShardsAndNoLaterRevocation) {
    create({"confirmed", "repeated", "offline"});
    ASSERT_EQ(add_host(catalog, "db", kNqn, {}), Status());
    const auto grant_and_revoke = [&](const std::vector<std::string>& volumes) {
        for (const bool is_granted : {true, false}) {
            ASSERT_EQ(set_grants(catalog, "db", volumes, is_granted), Status());
            ++catalog.version;
        }
    };
    grant_and_revoke({"confirmed", "repeated", "offline"});
    const Catalog enforced = catalog;
    grant_and_revoke({"repeated"});
    erase_confirmed_revocations(catalog, enforced, {get("confirmed").shard, get("repeated").shard});
    EXPECT_EQ(list_host_shards(catalog, catalog.hosts["db"]), (std::set{get("repeated").shard, get("offline").shard}));
    EXPECT_EQ(finish_host_removal(catalog, "db", enforced.hosts.at("db")).code(), StatusCode::kFailedPrecondition);
}

TEST_F(CatalogEditsTest, ARequestConflictsOnlyWithLaterChangesOfItsNamesOrOfForgottenNames) {
    const auto change_names = [&](const std::vector<std::string>& names, std::optional<uint64_t> base_version) {
        Catalog edited = catalog;
        const Status status = record_name_changes(edited, make_resource_scope(names), base_version);
        ++edited.version;
        if (status.ok()) catalog = edited;
        return status.code();
    };
    std::vector<std::string> names(400);
    for (size_t index = 0; index < names.size(); ++index) names[index] = fmt::format("volume-{}", index);
    for (int count = 0; count < 100; ++count) ASSERT_EQ(change_names({"busy"}, std::nullopt), StatusCode::kOk);
    EXPECT_EQ(change_names({"other", "busy"}, 99), StatusCode::kAborted);
    EXPECT_EQ(change_names(names, 0), StatusCode::kOk);
    EXPECT_EQ(change_names({"busy"}, 99), StatusCode::kAborted);
    EXPECT_EQ(change_names({"busy", "busy"}, catalog.version), StatusCode::kOk);
}

TEST_F(CatalogEditsTest, GrantsAfterUnconfirmedRevocationsDoNotGrowTheCatalog) {
    create({"kept", "repeated"});
    ASSERT_EQ(add_host(catalog, "db", kNqn, {}), Status());
    const auto change_grants = [&](const std::vector<std::string>& names, bool is_granted) {
        ASSERT_EQ(set_grants(catalog, "db", names, is_granted), Status());
        ++catalog.version;
    };
    change_grants({"kept", "repeated"}, true);
    std::set<size_t> sizes;
    for (int cycle_index = 0; cycle_index < 3; ++cycle_index) {
        change_grants({"repeated"}, false);
        change_grants({"repeated"}, true);
        sizes.insert(encode(catalog).size());
    }
    EXPECT_EQ(sizes.size(), 1);
    const HostAccess access = catalog.resolve_host_access({"192.0.2.5", kNqn});
    EXPECT_TRUE(access.is_volume_visible_since(get("kept").id, 1));
    EXPECT_FALSE(access.is_volume_visible_since(get("repeated").id, catalog.version - 1));
    EXPECT_TRUE(access.is_volume_visible_since(get("repeated").id, catalog.version));
}

}  // namespace
}  // namespace vdarray

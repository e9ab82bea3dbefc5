// A catalog with the volumes "data" and "wal", in different shards.
#pragma once

#include <gmock/gmock.h>

#include "catalog/catalog_edits.h"
#include "catalog/snapshot_edits.h"
#include "catalog/volume_deletion.h"

namespace vdarray {

class SnapshotFixture : public testing::Test {
protected:
    static constexpr uint64_t kTimeMs = 1'799'388'900'000;  // 2027-01-08T06:15:00Z.
    static constexpr VolumeId kData = 1;
    static constexpr VolumeId kWal = 2;

    SnapshotFixture() {
        EXPECT_EQ(create_volumes(catalog, {"data", "wal"}, kGiB, ""), Status());
        EXPECT_EQ(add_host(catalog, "db", "", {"192.0.2.1"}), Status());
    }

    void activate_snapshots() {
        edit_snapshots(catalog, [](Snapshot& snapshot) {
            if (snapshot.is_pending()) snapshot.state = SnapshotState::kActive;
        });
    }
    void take_snapshot(const std::string& name, std::vector<VolumeId> volumes = {kData, kWal}) {
        ASSERT_EQ(request_snapshot(catalog, name, std::move(volumes), kTimeMs), Status());
        activate_snapshots();
    }
    void apply_removals() {
        remove_volumes(catalog, list_removable_volumes(catalog));
        remove_snapshot_members(catalog, list_deleted_snapshot_members(catalog));
    }
    // Returns the names of the visible snapshot members, oldest first.
    std::vector<std::string> list_snapshots() const {
        std::vector<std::string> names;
        for (const OwnedDataset& owned : catalog.list_datasets()) {
            if (const std::optional<Volume> snapshot = catalog.find_snapshot(owned.dataset))
                names.push_back(snapshot->name);
        }
        return names;
    }
    bool is_retained(VolumeDataset dataset) const {
        return std::ranges::count(catalog.list_datasets(), dataset, &OwnedDataset::dataset) == 1;
    }

    Catalog catalog{.array_id = 1, .shard_count = 2};
};

}  // namespace vdarray

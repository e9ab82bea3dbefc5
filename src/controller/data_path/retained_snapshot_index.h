// Tells which snapshots of a catalog a shard's checkpoint omits. See docs/formats/roots.md.
//
// A root has no room for every possible list. The remaining snapshots are covered by one checksum for each range of
// generations. A descendant of the described catalog has only removed snapshots there, so only other catalogs are
// compared with the checksums. If one differs, each snapshot of its range counts as omitted.
#pragma once

#include "catalog/catalog.h"
#include "format/retained_datasets.h"

namespace vdarray {

// Returns the stored form in about `max_size` bytes at most. `whole` and `damaged` are the shard's snapshots in
// `catalog`, and nothing is recorded about the generations from `generation_limit` on.
RetainedSnapshots describe_snapshots(const Catalog& catalog, std::vector<VolumeDataset> whole,
                                     std::vector<VolumeDataset> damaged, Generation generation_limit, size_t max_size);

class RetainedSnapshotIndex {
public:
    // `datasets` are the shard's in `catalog`.
    RetainedSnapshotIndex(const RetainedSnapshots& retained, const Catalog& catalog,
                          std::span<const VolumeDataset> datasets);

    bool is_snapshot_omitted(VolumeDataset snapshot) const;
    // Ascending. It has the whole snapshots below get_listed_generation_limit().
    const std::vector<VolumeDataset>& get_listed_snapshots() const { return listed_snapshots_; }
    Generation get_listed_generation_limit() const { return listed_generation_limit_; }
    // Nothing is known about the snapshots from this generation on.
    Generation get_generation_limit() const {
        return ranges_.empty() ? listed_generation_limit_ : ranges_.back().end_generation;
    }

private:
    std::vector<VolumeDataset> listed_snapshots_;
    Generation listed_generation_limit_ = 0;
    std::vector<SnapshotRange> ranges_;
    std::vector<VolumeDataset> damaged_snapshots_;  // Ascending. In `ranges_`.
};

}  // namespace vdarray

#include "controller/data_path/retained_snapshot_index.h"

#include <algorithm>

#include "common/checksum.h"

namespace vdarray {
namespace {

// The ranges get one of these parts of the room, and so do the damaged snapshots in them.
constexpr size_t kRoomPartCount = 8;
constexpr size_t kEncodedRangeSize = 9;

using Snapshots = std::span<const VolumeDataset>;

void sort_by_generation(std::vector<VolumeDataset>& snapshots) {
    std::ranges::sort(snapshots, {},
                      [](VolumeDataset dataset) { return std::pair(dataset.generation, dataset.branch); });
}

// `snapshots` is sorted by generation, and `end` is exclusive.
Snapshots select_generations(Snapshots snapshots, Generation begin, Generation end) {
    return {std::ranges::lower_bound(snapshots, begin, {}, &VolumeDataset::generation),
            std::ranges::lower_bound(snapshots, std::max(begin, end), {}, &VolumeDataset::generation)};
}

PackedDatasets pack_generations(Snapshots snapshots, Generation begin, Generation end) {
    const Snapshots selected = select_generations(snapshots, begin, end);
    return PackedDatasets::pack_datasets({selected.begin(), selected.end()});
}

uint32_t compute_checksum(Snapshots snapshots) {
    return compute_crc32c(encode(std::vector(snapshots.begin(), snapshots.end())));
}

BranchId get_skipped_branch_end(const Catalog& catalog) {
    const std::map<BranchId, BranchId>& skipped = catalog.branches.skipped_branches;
    return skipped.empty() ? kNoBranch : skipped.rbegin()->second;
}

// Lowers `packed.generation_limit` until `packed.whole_snapshots` has at most `max_size` bytes.
void shorten_list(PackedSnapshots& packed, Snapshots whole, size_t max_size) {
    packed.whole_snapshots = pack_generations(whole, 0, packed.generation_limit);
    while (packed.whole_snapshots.compressed_bytes.size() > max_size) {
        const Snapshots listed = select_generations(whole, 0, packed.generation_limit);
        const size_t count = listed.size() * max_size / packed.whole_snapshots.compressed_bytes.size() * 15 / 16;
        packed.generation_limit = listed[count].generation;
        packed.whole_snapshots = pack_generations(whole, 0, packed.generation_limit);
    }
}

// Covers the generations from `packed.generation_limit` up to `end`, in twice `part_size` bytes.
void add_ranges(PackedSnapshots& packed, Snapshots whole, Snapshots damaged, Generation end, size_t part_size) {
    packed.damaged_snapshots = pack_generations(damaged, packed.generation_limit, end);
    const bool lists_damage = packed.damaged_snapshots.compressed_bytes.size() <= part_size;
    if (!lists_damage) packed.damaged_snapshots = {};
    const size_t range_size = divide_rounding_up(select_generations(whole, packed.generation_limit, end).size(),
                                                 std::max<size_t>(part_size / kEncodedRangeSize, 1));
    for (Generation begin = packed.generation_limit; begin < end;) {
        const Snapshots remaining = select_generations(whole, begin, end);
        const Generation range_end = remaining.size() > range_size ? remaining[range_size - 1].generation + 1 : end;
        packed.ranges.push_back({range_end, compute_checksum(select_generations(whole, begin, range_end)),
                                 !lists_damage && !select_generations(damaged, begin, range_end).empty()});
        begin = range_end;
    }
}

}  // namespace

RetainedSnapshots describe_snapshots(const Catalog& catalog, std::vector<VolumeDataset> whole,
                                     std::vector<VolumeDataset> damaged, Generation generation_limit, size_t max_size) {
    RetainedSnapshots retained = RetainedSnapshots::make(whole, generation_limit, max_size);
    if (retained.generation_limit == generation_limit || catalog.feature_version < kSecondFeatureVersion)
        return retained;
    sort_by_generation(whole);
    sort_by_generation(damaged);
    PackedSnapshots packed{.generation_limit = generation_limit,
                           .whole_snapshots = PackedDatasets::pack_datasets(whole),
                           .catalog_version = catalog.version,
                           .skipped_branch_end = get_skipped_branch_end(catalog)};
    if (packed.whole_snapshots.compressed_bytes.size() > max_size) {
        const size_t part_size = max_size / kRoomPartCount;
        shorten_list(packed, whole, max_size - 2 * part_size);
        add_ranges(packed, whole, damaged, std::min(generation_limit, catalog.branches.next_generation), part_size);
    }
    return {.packed = std::move(packed)};
}

RetainedSnapshotIndex::RetainedSnapshotIndex(const RetainedSnapshots& retained, const Catalog& catalog,
                                             std::span<const VolumeDataset> datasets) {
    if (!retained.packed) {
        listed_snapshots_ = retained.list_snapshots();
        std::ranges::sort(listed_snapshots_);
        listed_generation_limit_ = retained.generation_limit;
        return;
    }
    const PackedSnapshots& packed = *retained.packed;
    listed_snapshots_ = packed.whole_snapshots.unpack_datasets();
    listed_generation_limit_ = packed.generation_limit;
    ranges_ = packed.ranges;
    damaged_snapshots_ = packed.damaged_snapshots.unpack_datasets();
    if (catalog.version >= packed.catalog_version && get_skipped_branch_end(catalog) == packed.skipped_branch_end)
        return;
    std::vector<VolumeDataset> snapshots;
    std::ranges::copy_if(datasets, std::back_inserter(snapshots), [this](VolumeDataset dataset) {
        return !dataset.is_head() && !std::ranges::binary_search(damaged_snapshots_, dataset);
    });
    sort_by_generation(snapshots);
    for (Generation begin = listed_generation_limit_; SnapshotRange & range : ranges_) {
        range.is_damaged |=
            compute_checksum(select_generations(snapshots, begin, range.end_generation)) != range.checksum;
        begin = range.end_generation;
    }
}

bool RetainedSnapshotIndex::is_snapshot_omitted(VolumeDataset snapshot) const {
    if (snapshot.generation < listed_generation_limit_) return !std::ranges::binary_search(listed_snapshots_, snapshot);
    const auto range = std::ranges::upper_bound(ranges_, snapshot.generation, {}, &SnapshotRange::end_generation);
    return range != ranges_.end() && (range->is_damaged || std::ranges::binary_search(damaged_snapshots_, snapshot));
}

}  // namespace vdarray

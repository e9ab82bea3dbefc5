#include "format/retained_datasets.h"

#include <lz4.h>

#include <algorithm>

namespace vdarray {
namespace {

constexpr size_t kMaxVarintSize = 5;
constexpr size_t kMaxUncompressedSize = 3 * kMaxVarintSize * kMaxDatasetCount;

void append_varint(Bytes& bytes, uint32_t value) {
    for (; value >= 0x80; value >>= 7) bytes.push_back(value | 0x80);
    bytes.push_back(value);
}

// Removes the value from the front of `bytes`.
std::optional<uint32_t> take_varint(ByteSpan& bytes) {
    uint32_t value = 0;
    for (size_t index = 0; index < std::min(bytes.size(), kMaxVarintSize); ++index) {
        value |= uint32_t{bytes[index] & 0x7fU} << (7 * index);
        if (bytes[index] >= 0x80) continue;
        bytes = bytes.subspan(index + 1);
        return value;
    }
    return std::nullopt;
}

}  // namespace

PackedDatasets PackedDatasets::pack_datasets(std::vector<VolumeDataset> datasets) {
    if (datasets.empty()) return {};
    std::ranges::sort(datasets);
    Bytes bytes;
    VolumeDataset previous;
    for (auto dataset = datasets.begin(); dataset != datasets.end();) {
        const auto end = std::ranges::upper_bound(dataset, datasets.end(), dataset->branch, {}, &VolumeDataset::branch);
        append_varint(bytes, to_number(dataset->branch) - to_number(previous.branch));
        append_varint(bytes, end - dataset);
        for (previous.generation = 0; dataset != end; previous = *dataset++)
            append_varint(bytes, dataset->generation - previous.generation);
    }
    Bytes compressed(LZ4_compressBound(bytes.size()));
    compressed.resize(LZ4_compress_default(reinterpret_cast<const char*>(bytes.data()),
                                           reinterpret_cast<char*>(compressed.data()), bytes.size(),
                                           compressed.size()));
    return {static_cast<uint32_t>(bytes.size()), std::move(compressed)};
}

std::vector<VolumeDataset> PackedDatasets::unpack_datasets() const {
    if (uncompressed_size == 0 || uncompressed_size > kMaxUncompressedSize) return {};
    Bytes bytes(uncompressed_size);
    if (LZ4_decompress_safe(reinterpret_cast<const char*>(compressed_bytes.data()),
                            reinterpret_cast<char*>(bytes.data()), compressed_bytes.size(),
                            bytes.size()) != std::ssize(bytes))
        return {};
    std::vector<VolumeDataset> datasets;
    VolumeDataset dataset;
    for (ByteSpan remaining = bytes; !remaining.empty();) {
        const std::optional<uint32_t> branch_difference = take_varint(remaining);
        const std::optional<uint32_t> count = take_varint(remaining);
        if (!branch_difference || !count) return {};
        dataset = {BranchId{to_number(dataset.branch) + *branch_difference}};
        for (uint32_t index = 0; index < *count; ++index) {
            const std::optional<uint32_t> difference = take_varint(remaining);
            if (!difference) return {};
            dataset.generation += *difference;
            datasets.push_back(dataset);
        }
    }
    return datasets;
}

RetainedSnapshots RetainedSnapshots::make(std::span<const VolumeDataset> snapshots, Generation generation_limit,
                                          size_t max_size) {
    std::map<Generation, std::vector<BranchId>> branches_by_generation;
    for (const auto& [branch, generation] : snapshots) branches_by_generation[generation].push_back(branch);
    RetainedSnapshots retained{generation_limit};
    size_t size = 0;
    for (auto& [generation, branches] : branches_by_generation) {
        std::ranges::sort(branches);
        size += sizeof(Generation);
        if (!retained.generations_by_branches.contains(branches))
            size += 2 * sizeof(uint32_t) + std::span(branches).size_bytes();
        if (size > max_size) {
            retained.generation_limit = std::min(generation_limit, generation);
            break;
        }
        retained.generations_by_branches[branches].push_back(generation);
    }
    return retained;
}

std::vector<VolumeDataset> RetainedSnapshots::list_snapshots() const {
    std::vector<VolumeDataset> snapshots;
    for (const auto& [branches, generations] : generations_by_branches) {
        for (const BranchId branch : branches) {
            for (const Generation generation : generations) snapshots.push_back({branch, generation});
        }
    }
    return snapshots;
}

RetainedHeads RetainedHeads::pack_branches() const {
    std::vector<VolumeDataset> heads;
    for (const std::vector<BranchId>* branches : {&omitted_first_branches, &derived_branches}) {
        for (const BranchId branch : *branches) heads.push_back({branch});
    }
    return {.packed_branches = PackedDatasets::pack_datasets(std::move(heads)),
            .packed_branch_limit = branch_limit,
            .damaged_heads = damaged_heads};
}

RetainedHeads RetainedHeads::unpack_branches() const {
    if (!packed_branches) return *this;
    RetainedHeads heads{.branch_limit = packed_branch_limit, .damaged_heads = damaged_heads};
    for (const VolumeDataset head : packed_branches->unpack_datasets())
        (head.branch < kFirstDerivedBranchId ? heads.omitted_first_branches : heads.derived_branches)
            .push_back(head.branch);
    return heads;
}

bool RetainedHeads::is_head_omitted(BranchId branch) const {
    return branch < kFirstDerivedBranchId
               ? std::ranges::binary_search(omitted_first_branches, branch)
               : branch < branch_limit && !std::ranges::binary_search(derived_branches, branch);
}

}  // namespace vdarray

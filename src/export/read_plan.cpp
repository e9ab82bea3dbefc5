#include "export/read_plan.h"

#include <algorithm>

namespace vdarray {
namespace {

constexpr uint64_t kGapBudgetDivisor = 4;
constexpr uint32_t kMaxGapSize = 256 * kKiB;
// These bound the memory of a request.
constexpr size_t kMaxBatchChunkCount = 256;
constexpr uint64_t kMaxRequestSize = 2 * kMiB;

// Returns the number of bytes between two chunks, if one request may read both.
std::optional<uint32_t> find_gap(const ChunkAddress& previous, const ChunkAddress& next) {
    const uint32_t gap = next.offset - previous.get_end_offset();
    if (previous.segment != next.segment || previous.strip_index != next.strip_index || gap > kMaxGapSize)
        return std::nullopt;
    return gap;
}

struct GapAllowance {
    uint32_t size_limit = kMaxGapSize + 1;  // Every smaller gap is read.
    uint64_t boundary_gap_count = 0;        // So many of exactly that size are read too.
};

GapAllowance compute_gap_allowance(std::span<const ChunkIdentity> chunks) {
    std::vector<uint64_t> counts_by_size(kMaxGapSize + 1);
    uint64_t budget_bytes = 0;
    for (size_t index = 0; index < chunks.size(); ++index) {
        budget_bytes += chunks[index].address.length;
        if (const auto gap = index == 0 ? std::nullopt : find_gap(chunks[index - 1].address, chunks[index].address))
            ++counts_by_size[*gap];
    }
    budget_bytes /= kGapBudgetDivisor;
    for (uint32_t size = 1; size <= kMaxGapSize; ++size) {
        if (counts_by_size[size] * size > budget_bytes) return {size, budget_bytes / size};
        budget_bytes -= counts_by_size[size] * size;
    }
    return {};
}

}  // namespace

std::vector<ChunkBatch> plan_reads(std::span<ChunkIdentity> chunks) {
    std::ranges::sort(chunks, {}, &ChunkIdentity::address);
    GapAllowance allowance = compute_gap_allowance(chunks);
    const auto try_extend_batch = [&](ChunkBatch& batch, const ChunkAddress& next) {
        const std::optional<uint32_t> gap = find_gap(batch.back().address, next);
        if (!gap || *gap > allowance.size_limit || batch.size() == kMaxBatchChunkCount ||
            next.get_end_offset() - batch.front().address.offset > kMaxRequestSize)
            return false;
        if (*gap == allowance.size_limit) {
            if (allowance.boundary_gap_count == 0) return false;
            --allowance.boundary_gap_count;
        }
        batch = {batch.data(), batch.size() + 1};
        return true;
    };
    std::vector<ChunkBatch> batches;
    for (const ChunkIdentity& chunk : chunks) {
        if (batches.empty() || !try_extend_batch(batches.back(), chunk.address)) batches.emplace_back(&chunk, 1);
    }
    return batches;
}

}  // namespace vdarray

#include "store/merge_validation.h"

#include <map>

namespace vdarray {
namespace {

// Unless it is pruned, an entry disappears only under a newer tombstone, so each input gives a lower bound for a
// volume's blocks.
std::map<VolumeId, uint64_t> compute_min_block_counts(const RunList& inputs) {
    std::map<VolumeId, uint64_t> min_block_counts;
    std::map<VolumeId, uint64_t> discarded_counts;
    for (const RunPointer& run : inputs) {
        if (run->is_partial()) continue;
        if (run->reference.format_version == 1) break;  // It has no counts by volume.
        for (const VolumeUsage& usage : run->footer.volumes) {
            uint64_t& discarded_count = discarded_counts[usage.volume];
            uint64_t& min_count = min_block_counts[usage.volume];
            min_count = std::max(min_count, usage.block_count - std::min(usage.block_count, discarded_count));
            discarded_count += usage.tombstone_block_count;
        }
    }
    return min_block_counts;
}

Status validate_block_counts(const RunList& inputs, const MergeOutput& output) {
    const RunPointer& merged_run = output.merged_run;
    for (const auto& [volume, min_count] : compute_min_block_counts(inputs)) {
        const uint64_t count = merged_run ? find_volume_usage(merged_run->footer.volumes, volume).block_count : 0;
        const auto pruned = output.pruned_block_counts.find(FamilyId{volume});
        const uint64_t pruned_count = pruned == output.pruned_block_counts.end() ? 0 : pruned->second;
        if (count + pruned_count >= min_count) continue;
        return make_error(StatusCode::kInternal, "the output has block_count={} of volume={}, expected at least {}",
                          count, volume, min_count - pruned_count);
    }
    return {};
}

Status validate_stored_bytes(const RunList& inputs, const MergeOutput& output) {
    uint64_t input_bytes = 0;
    for (const RunPointer& run : inputs) {
        if (run->is_partial() || !output.is_partial) input_bytes += run->usage.stored_bytes;
    }
    uint64_t output_bytes = 0;
    for (const SegmentUsage& segment : output.released_segments) output_bytes += segment.stored_bytes;
    for (const RunPointer& run : {output.merged_run, output.relocation_run}) {
        if (run) output_bytes += run->usage.stored_bytes;
    }
    if (output_bytes >= input_bytes) return {};
    return make_error(StatusCode::kInternal, "the output holds or releases stored_bytes={}, expected at least {}",
                      output_bytes, input_bytes);
}

}  // namespace

Status validate_merge_output(const RunList& inputs, const MergeOutput& output) {
    if (output.is_partial != (output.merged_run && output.merged_run->is_partial())) {
        return make_error(StatusCode::kInternal, "the merged run does not match is_partial={}", output.is_partial);
    }
    RETURN_IF_ERROR(validate_stored_bytes(inputs, output));
    return output.is_partial ? Status() : validate_block_counts(inputs, output);
}

}  // namespace vdarray

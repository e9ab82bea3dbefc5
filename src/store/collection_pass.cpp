#include "store/collection_pass.h"

#include <deque>

#include "common/bytes.h"
#include "encryption/block_cipher.h"
#include "store/block_completion.h"
#include "store/family_usage_counter.h"
#include "store/segment_packer.h"
#include "store/version_pruner.h"
#include "store/victim_selection.h"

namespace vdarray {
namespace {

constexpr size_t kBlocksPerStripRead = 256;
constexpr size_t kMaxPendingBlockCount = 8192;
constexpr size_t kConcurrentReadCount = 8;
// A victim whose only copies are on silent drives must not keep the pass from releasing other segments.
constexpr Duration kVictimReadTimeout = 30s;
constexpr size_t kBlocksCopiedPerYield = 256;
constexpr size_t kEntriesAddedPerYield = 16384;
// Merging this many entries takes about as long as relocating one block.
constexpr size_t kMergedEntriesPerBlock = 64;

// PassInput::runs, by role.
struct PassRuns {
    explicit PassRuns(const RunList& runs) {
        for (const RunPointer& run : runs) {
            (run->is_partial() ? partial : inputs).push_back(run);
            if (run->is_partial()) (run->footer.progress ? partial_base : partial_relocation) = run;
        }
    }

    // `segments` are those of `inputs`.
    bool is_consistent(std::span<const SegmentUsage> segments) const {
        if (!partial_base) return partial.empty();
        const RunFooter& footer = partial_base->footer;
        return partial.size() == (partial_relocation ? 2 : 1) && footer.segments.size() >= segments.size() &&
               std::ranges::equal(std::span(footer.segments).first(segments.size()), segments, {}, &SegmentUsage::id,
                                  &SegmentUsage::id) &&
               std::ranges::all_of(footer.progress->victims, [&](uint32_t index) { return index < segments.size(); });
    }

    RunList inputs;
    RunList partial;
    RunPointer partial_base;
    RunPointer partial_relocation;
};

class CollectionStep {
public:
    CollectionStep(const JobContext& context, const PassInput& input, const PassRuns& runs, RunMerger& merger)
        : context_(context),
          input_(input),
          runs_(runs),
          merger_(merger),
          progress_(runs.partial_base ? *runs.partial_base->footer.progress : start_pass()),
          base_(context, context.metrics.map,
                {.tier = kBottomTier,
                 .is_base = input.input_run_count == 0,
                 .inherited_segments = merger_.get_uncounted_segments(),
                 .min_pipeline_bytes = input.plan.min_pipeline_bytes,
                 .partial_run = runs.partial_base,
                 .dropped_families = merger_.get_dropped_families()}),
          relocation_(context, context.metrics.collection,
                      {.tier = kBottomTier,
                       .placement = progress_.is_rebalancing ? Placement::kRebalancing : Placement::kProportional,
                       .min_pipeline_bytes = input.plan.min_pipeline_bytes,
                       .partial_run = runs.partial_relocation}),
          completion_(context, merger_, base_),
          output_{.unreadable_segments = input.unreadable_segments} {}

    Task<Result<PassOutput>> run_step() {
        base_.set_input_run_count(input_.input_run_count);
        if (runs_.partial_base) reserve_relocation_space(/*is_last_step=*/false);
        const std::vector<bool> is_candidate = select_candidates();
        CO_RETURN_IF_ERROR(co_await mark_live_blocks(is_candidate));
        output_.unreadable_segments.merge(std::set(completion_.get_unreadable_segments()));
        const bool is_last_step = progress_.next_key == kAllKeys.end;
        if (is_last_step && !runs_.partial_base) progress_.victims = select_marked_victims(is_candidate);
        reserve_relocation_space(is_last_step);
        co_await relocate_victims();
        co_await write_relocation_run();
        MergeOutput& merge = output_.merge;
        merge.is_partial = !is_last_step;
        merge.pruned_block_counts = progress_.pruned_block_counts;
        if (is_last_step) {
            merge.relocation_run = relocation_.finish_run(merge.released_segments);
            merge.merged_run = base_.finish_run(merge.released_segments);
            record_history();
        } else {
            merge.relocation_run = relocation_.suspend_run(std::nullopt);
            merge.merged_run = base_.suspend_run(progress_);
        }
        co_await relocation_.wait_until_written();
        co_await base_.wait_until_written();
        co_return std::move(output_);
    }

private:
    struct LiveBlock {
        BlockKey key = 0;
        ChunkLocation location;  // Refers to the segments of `relocation_` if `is_relocated_`, else of `base_`.
        BlockVersion version = 0;
    };
    struct PendingRead {
        std::span<const uint32_t> block_indexes;  // Of one victim.
        Future<Result<std::vector<Chunk>>> chunks;
    };

    bool is_collectable(const SegmentUsage& segment) const {
        return segment.live_block_count > 0 && !output_.unreadable_segments.contains(segment.id);
    }

    // Uses the counts of earlier merges, which are upper bounds, and assumes that the upper runs consist of overwrites.
    PassProgress start_pass() const {
        const std::vector<SegmentUsage>& segments = merger_.get_segments();
        CollectionPlan plan = input_.plan;
        plan.garbage_allowance -= std::min(plan.garbage_allowance, ShardSummary::make(runs_.inputs).upper_stored_bytes);
        return {.victims = select_victims(context_.reader.shard, plan, segments,
                                          rank_segments(segments, input_.unreadable_segments)),
                .is_rebalancing = plan.is_rebalancing()};
    }

    // The first step also marks the next best segments, in case it is the only step and can select by exact counts.
    std::vector<bool> select_candidates() const {
        const std::vector<SegmentUsage>& segments = merger_.get_segments();
        std::vector<bool> is_candidate(segments.size());
        uint64_t block_count = 0;
        for (const uint32_t index : progress_.victims) {
            is_candidate[index] = is_collectable(segments[index]);
            block_count += segments[index].live_block_count;
        }
        if (runs_.partial_base) return is_candidate;
        for (const uint32_t index : rank_segments(segments, input_.unreadable_segments)) {
            if (!is_candidate[index]) block_count += segments[index].live_block_count;
            if (block_count > input_.plan.max_step_block_count) break;
            is_candidate[index] = true;
        }
        return is_candidate;
    }

    Task<Status> mark_live_blocks(const std::vector<bool>& is_candidate) {
        uint64_t max_block_count = 0;
        for (const SegmentUsage& segment : merger_.get_segments()) max_block_count += segment.live_block_count;
        blocks_.reserve(std::min(max_block_count, input_.plan.max_step_block_count));
        merger_.set_key_range({progress_.next_key, kAllKeys.end});
        progress_.next_key = kAllKeys.end;
        VersionPruner pruner(*context_.version_tree, context_.reader.shard, base_.is_base());
        FamilyUsageCounter usage_counter(*context_.version_tree, base_.get_footer().families);
        while (!merger_.is_finished() && progress_.next_key == kAllKeys.end) {
            Result<EntryList> entries = co_await merger_.read_next_entries();
            CO_RETURN_IF_ERROR(entries.status());
            pruner.prune_entries(*entries);
            co_await completion_.read_blocks(*entries);
            usage_counter.add_entries(std::span(*entries).first(mark_entries(*entries, is_candidate)));
            co_await base_.yield_thread();
        }
        for (const auto& [family, count] : pruner.get_pruned_block_counts())
            progress_.pruned_block_counts[family] += count;
        base_.set_family_usages(usage_counter.take_usages());
        co_return Status();
    }

    // Returns the number of entries that this step takes. If it reaches its limit, sets `progress_.next_key`. The base
    // run stores the progress, so the step continues until that run has an entry.
    size_t mark_entries(const EntryList& entries, const std::vector<bool>& is_candidate) {
        const uint64_t limit = input_.plan.max_step_block_count;
        for (size_t index = 0; index < entries.size(); ++index) {
            const MapEntry& entry = entries[index];
            const bool starts_stack = index == 0 || entries[index - 1].keys.begin != entry.keys.begin;
            const bool is_marked = !entry.is_tombstone() && is_candidate[entry.location.segment_index];
            const bool is_at_limit =
                ++merged_entry_count_ > kMergedEntriesPerBlock * limit || blocks_.size() + is_marked > limit;
            if (is_at_limit && starts_stack && merged_entry_count_ > 1) {
                progress_.next_key = entry.keys.begin;
                return index;
            }
            if (entry.is_incomplete()) {
                completion_.add_entry(entry);
                continue;
            }
            base_.add_entry(entry);
            if (!is_marked) continue;
            if (!starts_stack) relocation_.mark_versions_superseded();
            blocks_.push_back({entry.keys.begin, entry.location, entry.version});
        }
        return entries.size();
    }

    // Uses the exact counts of this merge.
    std::vector<uint32_t> select_marked_victims(const std::vector<bool>& is_candidate) const {
        const auto segments = std::span(base_.get_footer().segments).first(is_candidate.size());
        std::vector<uint32_t> candidates = rank_segments(segments, input_.unreadable_segments);
        std::erase_if(candidates, [&](uint32_t index) { return !is_candidate[index]; });
        return select_victims(context_.reader.shard, input_.plan, segments, candidates);
    }

    // Removes the other candidates' blocks from `blocks_`. Returns indexes into it, by inherited segment.
    std::vector<std::vector<uint32_t>> group_victim_blocks() {
        std::vector<uint8_t> is_victim(merger_.get_segments().size());
        for (const uint32_t victim : progress_.victims) is_victim[victim] = 1;
        size_t count = 0;
        for (const LiveBlock& block : blocks_) {
            blocks_[count] = block;
            count += is_victim[block.location.segment_index];
        }
        blocks_.resize(count);
        is_relocated_.resize(count);
        std::vector<std::vector<uint32_t>> indexes(is_victim.size());
        for (uint32_t index = 0; index < count; ++index)
            indexes[blocks_[index].location.segment_index].push_back(index);
        return indexes;
    }

    uint64_t sum_victim_live_bytes(std::span<const SegmentUsage> segments) const {
        uint64_t live_bytes = 0;
        for (const uint32_t victim : progress_.victims) live_bytes += segments[victim].live_bytes;
        return live_bytes;
    }

    // Includes the later steps, because no victim is freed before the last one, and flush would take their space.
    void reserve_relocation_space(bool is_last_step) const {
        const int64_t step_bytes = sum_victim_live_bytes(base_.get_footer().segments);
        const int64_t relocated_bytes = runs_.partial_relocation ? runs_.partial_relocation->usage.stored_bytes : 0;
        const int64_t max_pass_bytes = sum_victim_live_bytes(merger_.get_segments());
        context_.size->set_expected_bytes(std::max(step_bytes, is_last_step ? 0 : max_pass_bytes - relocated_bytes));
    }

    Task<> relocate_victims() {
        const std::vector<std::vector<uint32_t>> victim_blocks = group_victim_blocks();
        uint64_t step_bytes = 0;
        for (const LiveBlock& block : blocks_) step_bytes += block.location.length + kChunkTrailerSize;
        relocation_.set_expected_size(step_bytes);
        TaskScope scope(context_.executor);
        std::deque<PendingRead> reads;
        size_t pending_block_count = 0;
        for (const uint32_t victim : progress_.victims) {
            const size_t max_read_block_count =
                kBlocksPerStripRead * merger_.get_segments()[victim].id.get_data_strip_count();
            for (std::span<const uint32_t> remaining = victim_blocks[victim]; !remaining.empty();) {
                const auto block_indexes = remaining.first(std::min(remaining.size(), max_read_block_count));
                remaining = remaining.subspan(block_indexes.size());
                reads.push_back({block_indexes, start_task(scope, read_blocks(block_indexes))});
                pending_block_count += block_indexes.size();
                while (reads.size() >= kConcurrentReadCount || pending_block_count >= kMaxPendingBlockCount) {
                    co_await copy_blocks(reads.front());
                    pending_block_count -= reads.front().block_indexes.size();
                    reads.pop_front();
                }
            }
        }
        for (PendingRead& read : reads) co_await copy_blocks(read);
    }

    Task<Result<std::vector<Chunk>>> read_blocks(std::span<const uint32_t> block_indexes) {
        const Status timeout_error = absl::UnavailableError("a read of a victim timed out");
        if (has_read_timed_out_) co_return timeout_error;
        std::vector<ChunkIdentity> identities;
        identities.reserve(block_indexes.size());
        for (const uint32_t index : block_indexes) {
            identities.push_back({base_.get_footer().get_address(blocks_[index].location), blocks_[index].key});
        }
        auto chunks =
            co_await await_with_timeout(context_.reader.read_chunks(std::move(identities)), kVictimReadTimeout);
        has_read_timed_out_ |= !chunks;
        co_return std::move(chunks).value_or(timeout_error);
    }

    // Leaves the blocks where they are if any of them is unreadable.
    Task<> copy_blocks(PendingRead& read) {
        const Result<std::vector<Chunk>> chunks = co_await read.chunks;
        // The writer would encrypt refused plaintext, and so make it readable.
        if (!chunks.ok() || (!context_.cipher.accepts_plaintext() &&
                             !std::ranges::all_of(*chunks, is_encrypted_block, &Chunk::bytes))) {
            const ChunkLocation& location = blocks_[read.block_indexes.front()].location;
            output_.unreadable_segments.insert(base_.get_footer().get_address(location).segment);
            context_.metrics.read_errors.Increment();
            co_return;
        }
        for (size_t position = 0; position < chunks->size(); ++position) {
            if (position % kBlocksCopiedPerYield == 0) co_await relocation_.yield_thread();
            if (position + 1 < chunks->size()) {
                __builtin_prefetch(&blocks_[read.block_indexes[position + 1]]);
                prefetch_bytes((*chunks)[position + 1].bytes);
            }
            const Chunk& chunk = (*chunks)[position];
            LiveBlock& block = blocks_[read.block_indexes[position]];
            base_.mark_block_shadowed(block.location);
            block.location = relocation_.write_block(block.key, chunk.bytes, chunk.checksum);
            is_relocated_[read.block_indexes[position]] = true;
        }
    }

    Task<> write_relocation_run() {
        for (size_t index = 0; index < blocks_.size(); ++index) {
            if ((index + 1) % kEntriesAddedPerYield == 0) co_await relocation_.yield_thread();
            if (!is_relocated_[index]) continue;
            const LiveBlock& block = blocks_[index];
            relocation_.add_entry({{block.key, block.key + 1}, block.location, block.version});
        }
    }

    void record_history() {
        RunList runs{output_.merge.relocation_run, output_.merge.merged_run};
        std::erase(runs, nullptr);
        const ShardSummary before = ShardSummary::make(runs_.inputs);
        const ShardSummary after = ShardSummary::make(runs);
        output_.has_progress = before.upper_stored_bytes > 0 || after.stored_bytes < before.stored_bytes;
        CollectionHistory& history = output_.history.emplace();
        for (const RunPointer& run : runs) {
            for (const SegmentUsage& segment : run->footer.segments) {
                if (is_collectable(segment)) history.count_garbage(segment);
            }
        }
    }

    const JobContext& context_;
    const PassInput& input_;
    const PassRuns& runs_;
    RunMerger& merger_;
    PassProgress progress_;
    uint64_t merged_entry_count_ = 0;
    RunWriter base_;
    RunWriter relocation_;
    BlockCompletion completion_;
    bool has_read_timed_out_ = false;
    std::vector<LiveBlock> blocks_;  // Of the candidates, in key order.
    std::vector<bool> is_relocated_;
    PassOutput output_;
};

}  // namespace

uint64_t estimate_step_memory(const CollectionPlan& plan, const ShardSummary& shard, size_t strip_size) {
    constexpr uint64_t kMaxMapBytesPerEntry = 20;
    constexpr uint64_t kBytesPerMarkedBlock = 36;  // A LiveBlock, and its index.
    const size_t data_strip_count = plan.pool.get_data_strip_count();
    const uint64_t segment_size = data_strip_count * strip_size;
    const uint64_t pipeline_size = get_segment_pipeline_depth(segment_size, plan.min_pipeline_bytes) * segment_size;
    const uint64_t entry_count = shard.bottom_entry_count + shard.upper_entry_count;
    const uint64_t written_bytes =
        std::min(pipeline_size, shard.stored_bytes) + std::min(pipeline_size, kMaxMapBytesPerEntry * entry_count);
    return written_bytes * (data_strip_count + kParityStripCount) / data_strip_count +
           kBytesPerMarkedBlock * std::min(entry_count, plan.max_step_block_count) +
           std::min<uint64_t>(kMaxPendingBlockCount * kBlockSize, shard.stored_bytes);
}

Task<Result<PassOutput>> run_collection_step(const JobContext& context, const PassInput& input,
                                             const Run** unreadable_run) {
    const PassRuns runs(input.runs);
    RunMerger merger(context.reader, runs.inputs);
    if (!runs.is_consistent(merger.get_segments()) || runs.inputs.empty() ||
        !std::ranges::is_partitioned(input.runs, &Run::is_partial)) {
        co_return make_error(StatusCode::kDataLoss, "{} partial runs do not match their {} input runs",
                             runs.partial.size(), runs.inputs.size());
    }
    CollectionStep step(context, input, runs, merger);
    Result<PassOutput> output = co_await step.run_step();
    if (unreadable_run != nullptr) *unreadable_run = merger.get_unreadable_run();
    co_return output;
}

}  // namespace vdarray

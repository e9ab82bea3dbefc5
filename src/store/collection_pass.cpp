#include "store/collection_pass.h"

#include <deque>

#include "common/bytes.h"
#include "store/run_writer.h"
#include "store/victim_selection.h"

namespace vdarray {
namespace {

constexpr size_t kBlocksPerRead = 1024;
constexpr size_t kConcurrentReadCount = 8;
constexpr size_t kBlocksCopiedPerStep = 256;
constexpr size_t kEntriesAddedPerStep = 16384;

class CollectionPass {
public:
    CollectionPass(const JobContext& context, const PassInput& input)
        : context_(context),
          input_(input),
          merger_(context.reader, input.runs),
          base_(context, context.metrics.map,
                {.tier = kBottomTier, .is_base = true, .inherited_segments = merger_.get_uncounted_segments()}),
          relocation_(context, context.metrics.collection,
                      {.tier = kBottomTier,
                       .placement = input.plan.is_rebalancing() ? Placement::kRebalancing : Placement::kProportional}),
          candidate_blocks_(merger_.get_segments().size()),
          output_{.unreadable_segments = input.unreadable_segments} {}

    Task<Result<PassOutput>> run_pass() {
        CO_RETURN_IF_ERROR(co_await mark_live_blocks(select_candidates()));
        co_await relocate_victims(select_marked_victims());
        co_await write_relocation_run();
        MergeOutput& merge = output_.merge;
        merge.relocation_run = relocation_.finish_run(merge.released_segments);
        merge.merged_run = base_.finish_run(merge.released_segments);
        output_.history = make_history();
        co_await relocation_.wait_until_written();
        co_await base_.wait_until_written();
        co_return std::move(output_);
    }

private:
    struct LiveBlock {
        BlockKey key = 0;
        ChunkLocation location;  // Refers to the segments of `relocation_` if `is_relocated_`, else of `base_`.
    };
    struct PendingRead {
        std::span<const uint32_t> block_indexes;  // Of one victim.
        Future<Result<std::vector<Chunk>>> chunks;
    };

    bool is_collectable(const SegmentUsage& segment) const {
        return segment.live_block_count > 0 && !output_.unreadable_segments.contains(segment.id);
    }

    // Uses the counts of earlier merges, which are upper bounds.
    std::vector<bool> select_candidates() const {
        const std::vector<SegmentUsage>& segments = merger_.get_segments();
        std::vector<bool> is_candidate(segments.size());
        const std::vector<uint32_t> ranking = rank_segments(segments, input_.unreadable_segments);
        uint64_t block_count = 0;
        for (const auto& indexes : {select_victims(context_.reader.shard, input_.plan, segments, ranking), ranking}) {
            for (const uint32_t index : indexes) {
                if (block_count >= input_.plan.max_candidate_block_count) break;
                if (!is_candidate[index]) block_count += segments[index].live_block_count;
                is_candidate[index] = true;
            }
        }
        return is_candidate;
    }

    Task<Status> mark_live_blocks(std::vector<bool> is_candidate) {
        while (!merger_.is_finished()) {
            const Result<EntryList> entries = co_await merger_.read_next_entries();
            CO_RETURN_IF_ERROR(entries.status());
            for (const MapEntry& entry : *entries) {
                base_.add_entry(entry);
                if (entry.is_tombstone() || !is_candidate[entry.location.segment_index]) continue;
                candidate_blocks_[entry.location.segment_index].push_back(blocks_.size());
                blocks_.push_back({entry.keys.begin, entry.location});
            }
            co_await base_.yield_thread();
        }
        is_relocated_.resize(blocks_.size());
        co_return Status();
    }

    // Uses the exact counts of this merge.
    std::vector<uint32_t> select_marked_victims() const {
        const auto segments = std::span(base_.get_footer().segments).first(candidate_blocks_.size());
        std::vector<uint32_t> candidates = rank_segments(segments, input_.unreadable_segments);
        std::erase_if(candidates, [this](uint32_t index) { return candidate_blocks_[index].empty(); });
        return select_victims(context_.reader.shard, input_.plan, segments, candidates);
    }

    Task<> relocate_victims(std::vector<uint32_t> victims) {
        uint64_t live_bytes = 0;
        for (const uint32_t victim : victims) live_bytes += base_.get_footer().segments[victim].live_bytes;
        context_.size->set_expected_bytes(live_bytes);
        TaskScope scope(context_.executor);
        std::deque<PendingRead> reads;
        for (const uint32_t victim : victims) {
            for (std::span<const uint32_t> remaining = candidate_blocks_[victim]; !remaining.empty();) {
                const auto block_indexes = remaining.first(std::min(remaining.size(), kBlocksPerRead));
                remaining = remaining.subspan(block_indexes.size());
                reads.push_back({block_indexes, start_task(scope, read_blocks(block_indexes))});
                if (reads.size() < kConcurrentReadCount) continue;
                co_await copy_blocks(reads.front());
                reads.pop_front();
            }
        }
        for (PendingRead& read : reads) co_await copy_blocks(read);
    }

    Task<Result<std::vector<Chunk>>> read_blocks(std::span<const uint32_t> block_indexes) const {
        std::vector<ChunkIdentity> identities;
        identities.reserve(block_indexes.size());
        for (const uint32_t index : block_indexes) {
            identities.push_back({base_.get_footer().get_address(blocks_[index].location), blocks_[index].key});
        }
        return context_.reader.read_chunks(std::move(identities));
    }

    // Leaves the blocks where they are if any of them is unreadable.
    Task<> copy_blocks(PendingRead& read) {
        const Result<std::vector<Chunk>> chunks = co_await read.chunks;
        if (!chunks.ok()) {
            const ChunkLocation& location = blocks_[read.block_indexes.front()].location;
            output_.unreadable_segments.insert(base_.get_footer().get_address(location).segment);
            context_.metrics.read_errors.Increment();
            co_return;
        }
        for (size_t position = 0; position < chunks->size(); ++position) {
            if (position % kBlocksCopiedPerStep == 0) co_await relocation_.yield_thread();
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
            if ((index + 1) % kEntriesAddedPerStep == 0) co_await relocation_.yield_thread();
            if (!is_relocated_[index]) continue;
            const LiveBlock& block = blocks_[index];
            relocation_.add_entry({{block.key, block.key + 1}, block.location});
        }
    }

    CollectionHistory make_history() const {
        RunList runs{output_.merge.relocation_run, output_.merge.merged_run};
        std::erase(runs, nullptr);
        const ShardSummary before = ShardSummary::make(input_.runs);
        const ShardSummary after = ShardSummary::make(runs);
        CollectionHistory history;
        // A pass that had nothing new to merge and gained nothing would only repeat itself.
        if (before.upper_stored_bytes == 0 && after.stored_bytes >= before.stored_bytes) return history;
        for (const RunPointer& run : runs) {
            for (const SegmentUsage& segment : run->footer.segments) {
                if (is_collectable(segment)) history.count_garbage(segment);
            }
        }
        return history;
    }

    const JobContext& context_;
    const PassInput& input_;
    RunMerger merger_;
    RunWriter base_;
    RunWriter relocation_;
    std::deque<LiveBlock> blocks_;  // Of the candidates, in key order.
    std::vector<bool> is_relocated_;
    std::vector<std::vector<uint32_t>> candidate_blocks_;  // Indexes into `blocks_`, by inherited segment.
    PassOutput output_;
};

}  // namespace

Task<Result<PassOutput>> run_collection_pass(const JobContext& context, const PassInput& input) {
    CollectionPass pass(context, input);
    co_return co_await pass.run_pass();
}

}  // namespace vdarray

#include "store/flush_job.h"

#include "common/bytes.h"
#include "store/block_codec.h"
#include "store/run_writer.h"
#include "store/version_pruner.h"

namespace vdarray {
namespace {

constexpr size_t kEntriesPerStep = 256;
constexpr size_t kMinCompressionSampleSize = 16 * kBlockSize;

// Returns the entries with the keys of the block map. Omits the branches that have been removed or dropped.
EntryList collect_family_entries(const Memtable& memtable, const VersionTree& tree) {
    KeyRange keys = kAllKeys;
    std::vector<EntryList> lists;
    lists.push_back(memtable.collect_entries(keys, std::numeric_limits<size_t>::max()));
    for (MapEntry& entry : lists.front()) {
        // Every dataset sees version 0.
        if (entry.is_tombstone() && memtable.get_dropped_families().contains(get_block_family(entry.keys.begin)))
            entry.version = 0;
    }
    while (!lists.front().empty() && get_version_branch_number(lists.front().back().version) != 0) {
        const BranchId branch = get_block_branch(lists.front().back().keys.begin);
        EntryList entries = clip_entries(lists.front(), {make_block_key(branch, 0), kAllKeys.end});
        lists.front().resize(lists.front().size() - entries.size());
        const std::optional<VersionFilter> filter = tree.make_filter({branch});
        if (!filter || memtable.get_dropped_families().contains(filter->get_family())) continue;
        for (MapEntry& entry : entries) entry.keys = entry.keys.replace_prefix(branch, filter->get_family());
        lists.push_back(std::move(entries));
    }
    return overlay_entries(std::move(lists));
}

BlockKey get_memtable_key(const MapEntry& entry) {
    const FamilyId family = get_block_family(entry.keys.begin);
    return entry.keys.replace_prefix(family, get_version_branch(entry.version, family)).begin;
}

using EarlierBlockIndex = absl::flat_hash_map<BlockKey, const BlockImage*>;

EarlierBlockIndex index_earlier_blocks(const EarlierBlocks& blocks) {
    EarlierBlockIndex images(blocks.keys.size());
    for (size_t index = 0; index < blocks.keys.size(); ++index) images[blocks.keys[index]] = &blocks.images[index];
    return images;
}

BlockImage assemble_block(const FlushInput& input, const EarlierBlockIndex& earlier_blocks, const MapEntry& map_entry,
                          BlockCipher& cipher) {
    const BlockKey key = get_memtable_key(map_entry);
    BlockImage image;
    FetchedRecords fetched;
    input.memtable->fill_block(key, get_block_family(map_entry.keys.begin), image, fetched, cipher);
    ASSERT_INVARIANT(fetched.missing_sequences.empty(), "a record of block key={} is not in memory", key);
    if (const auto entry = earlier_blocks.find(key); entry != earlier_blocks.end()) {
        const auto& [data, missing_sectors, lost_sectors] = *entry->second;
        image.mark_sectors_lost(lost_sectors);
        data.empty() ? image.fill_zeros(~missing_sectors) : image.fill_sectors(~missing_sectors, data);
    }
    return image;
}

bool is_all_zeros(const BlockImage& image) {
    return image.missing_sectors == 0 && std::ranges::all_of(image.data, [](uint8_t byte) { return byte == 0; });
}

struct CompressionTotals {
    uint64_t input_bytes = 0;
    uint64_t output_bytes = 0;
};

using OptionalView = std::optional<BlockView>;

// Runs before packing evicts the memtable's index from the CPU's cache. The result has one extra element.
std::vector<OptionalView> find_whole_blocks(const Memtable& memtable, std::span<const MapEntry> entries) {
    std::vector<OptionalView> views(entries.size() + 1);
    for (size_t index = 0; index < entries.size(); ++index) {
        if (!entries[index].is_tombstone()) views[index] = memtable.find_whole_block(get_memtable_key(entries[index]));
    }
    return views;
}

// Payloads have left the CPU caches by now, so each block is fetched while the one before it is packed.
void write_entries(const FlushInput& input, const EarlierBlockIndex& earlier_blocks, std::span<MapEntry> entries,
                   std::span<const OptionalView> views, BlockCipher& cipher, RunWriter& writer,
                   CompressionTotals& totals) {
    BlockEncoder encoder(cipher);
    for (size_t index = 0; index < entries.size(); ++index) {
        MapEntry& entry = entries[index];
        if (const OptionalView& next = views[index + 1]) prefetch_bytes(next->data);
        OptionalView view = views[index];
        if (view && !is_encrypted_block(view->data) && !cipher.accepts_plaintext()) view.reset();
        BlockImage image =
            view || entry.is_tombstone() ? BlockImage() : assemble_block(input, earlier_blocks, entry, cipher);
        image.missing_sectors |= image.lost_sectors;
        if (is_all_zeros(image)) entry.location = {};  // As at the ends of an unaligned discard.
        if (!entry.is_tombstone()) {
            const EncodedBlock block =
                view ? encoder.encode_block(entry.keys.begin, *view) : encoder.encode_block(image);
            entry.location = writer.write_block(entry.keys.begin, block.bytes, block.checksum);
            totals.input_bytes += kBlockSize;
            totals.output_bytes += entry.location.length;
        }
        writer.add_entry(entry);
        if (!entry.is_incomplete()) continue;
        using enum IncompleteBlock::Fallback;
        writer.add_incomplete_block({.key = entry.keys.begin,
                                     .fallback = image.lost_sectors != 0 ? kNone : kOlderEntries,
                                     .version = entry.version});
    }
}

}  // namespace

Task<FlushOutput> write_memtable(const JobContext& context, const FlushInput& input) {
    input.memtable->prefetch_records();
    EntryList entries = collect_family_entries(*input.memtable, *context.version_tree);
    VersionPruner(*context.version_tree, context.reader.shard, /*is_base=*/false).prune_entries(entries);
    const std::vector<OptionalView> views = find_whole_blocks(*input.memtable, entries);
    const uint64_t payload_bytes = input.memtable->get_payload_bytes();
    const uint64_t absorbed_bytes = payload_bytes - input.memtable->count_surviving_payload_bytes();
    RunWriter writer(context, context.metrics.flush, {.dropped_families = input.memtable->get_dropped_families()});
    const EarlierBlockIndex earlier_blocks = index_earlier_blocks(input.earlier_blocks);
    CompressionTotals totals;
    for (size_t first = 0; first < entries.size(); first += kEntriesPerStep) {
        if (first > 0) co_await writer.yield_thread();
        const uint64_t mean_size =
            first > 0 ? totals.output_bytes / first : kBlockSize / Memtable::kMaxCompressionRatio;
        writer.set_expected_size((entries.size() - first) * mean_size);
        write_entries(input, earlier_blocks,
                      std::span(entries).subspan(first, std::min(kEntriesPerStep, entries.size() - first)),
                      std::span(views).subspan(first), context.cipher, writer, totals);
    }
    std::vector<SegmentUsage> released_segments;
    FlushOutput output{.run = writer.finish_run(released_segments)};
    if (totals.input_bytes >= kMinCompressionSampleSize) {
        output.compression_ratio = static_cast<double>(totals.input_bytes) / totals.output_bytes;
    }
    co_await writer.wait_until_written();

    context.metrics.user_bytes.Increment(payload_bytes);
    context.metrics.absorbed_bytes.Increment(absorbed_bytes);
    context.metrics.compression_input_bytes.Increment(totals.input_bytes);
    context.metrics.compression_output_bytes.Increment(totals.output_bytes);
    co_return output;
}

}  // namespace vdarray

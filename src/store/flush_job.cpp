#include "store/flush_job.h"

#include "common/bytes.h"
#include "store/block_codec.h"
#include "store/run_writer.h"

namespace vdarray {
namespace {

constexpr size_t kEntriesPerStep = 256;
constexpr size_t kMinCompressionSampleSize = 16 * kBlockSize;

BlockImage assemble_block(const FlushInput& input, BlockKey key) {
    if (const auto merged = input.merged_blocks.find(key); merged != input.merged_blocks.end()) return merged->second;
    BlockImage image;
    FetchedRecords fetched;
    input.memtable->fill_block(key, image, fetched);
    ASSERT_INVARIANT(fetched.missing_sequences.empty(), "a record of block key={} is not in memory", key);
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
        if (!entries[index].is_tombstone()) views[index] = memtable.find_whole_block(entries[index].keys.begin);
    }
    return views;
}

// Payloads have left the CPU caches by now, so each block is fetched while the one before it is packed.
void write_entries(const FlushInput& input, std::span<MapEntry> entries, std::span<const OptionalView> views,
                   RunWriter& writer, CompressionTotals& totals) {
    BlockEncoder encoder;
    for (size_t index = 0; index < entries.size(); ++index) {
        MapEntry& entry = entries[index];
        if (const OptionalView& next = views[index + 1]) prefetch_bytes(next->data);
        const OptionalView& view = views[index];
        BlockImage image = view || entry.is_tombstone() ? BlockImage() : assemble_block(input, entry.keys.begin);
        image.missing_sectors |= image.lost_sectors;
        if (is_all_zeros(image)) entry.location = {};  // As at the ends of an unaligned discard.
        if (!entry.is_tombstone()) {
            const EncodedBlock block = view ? encoder.encode_block(*view) : encoder.encode_block(image);
            entry.location = writer.write_block(entry.keys.begin, block.bytes, block.checksum);
            totals.input_bytes += kBlockSize;
            totals.output_bytes += block.bytes.size();
        }
        writer.add_entry(entry);
        if (!entry.is_incomplete()) continue;
        using enum IncompleteBlock::Fallback;
        writer.add_incomplete_block(
            {.key = entry.keys.begin, .fallback = image.lost_sectors != 0 ? kNone : kOlderRuns});
    }
}

}  // namespace

Task<FlushOutput> write_memtable(const JobContext& context, const FlushInput& input) {
    input.memtable->prefetch_records();
    KeyRange keys = kAllKeys;
    EntryList entries = input.memtable->collect_entries(keys, std::numeric_limits<size_t>::max());
    const std::vector<OptionalView> views = find_whole_blocks(*input.memtable, entries);
    const uint64_t payload_bytes = input.memtable->get_payload_bytes();
    const uint64_t absorbed_bytes = payload_bytes - input.memtable->count_surviving_payload_bytes();
    RunWriter writer(context, context.metrics.flush, {});
    CompressionTotals totals;
    for (size_t first = 0; first < entries.size(); first += kEntriesPerStep) {
        if (first > 0) co_await writer.yield_thread();
        write_entries(input, std::span(entries).subspan(first, std::min(kEntriesPerStep, entries.size() - first)),
                      std::span(views).subspan(first), writer, totals);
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

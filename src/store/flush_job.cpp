#include "store/flush_job.h"

#include "store/block_codec.h"
#include "store/run_writer.h"

namespace vdarray {
namespace {

constexpr size_t kEntriesPerStep = 256;
constexpr size_t kMinCompressionSampleSize = 16 * kBlockSize;

BlockImage get_block(const FlushInput& input, BlockKey key) {
    if (const auto merged = input.merged_blocks.find(key); merged != input.merged_blocks.end()) return merged->second;
    BlockImage image;
    std::vector<Sequence> missing_payloads;
    input.memtable->fill_block(key, image, missing_payloads);
    ASSERT_INVARIANT(image.missing_sectors == 0 && missing_payloads.empty(), "block key={} is incomplete", key);
    return image;
}

}  // namespace

Task<FlushOutput> write_memtable(const JobContext& context, const FlushInput& input) {
    KeyRange keys = kAllKeys;
    EntryList entries = input.memtable->collect_entries(keys, std::numeric_limits<size_t>::max());
    RunWriter writer(context, context.metrics.flush, {});
    BlockEncoder encoder;
    uint64_t input_bytes = 0;
    uint64_t output_bytes = 0;
    for (size_t index = 0; index < entries.size(); ++index) {
        MapEntry& entry = entries[index];
        if (!entry.is_tombstone()) {
            const BlockImage image = get_block(input, entry.keys.begin);
            const EncodedBlock block = encoder.encode_block(image);
            entry.location = writer.write_block(entry.keys.begin, block.bytes, block.checksum);
            input_bytes += kBlockSize;
            output_bytes += block.bytes.size();
        }
        writer.add_entry(entry);
        if ((index + 1) % kEntriesPerStep == 0) co_await writer.yield_thread();
    }
    std::vector<SegmentUsage> released_segments;
    FlushOutput output{.run = writer.finish_run(released_segments)};
    if (input_bytes >= kMinCompressionSampleSize) {
        output.compression_ratio = static_cast<double>(input_bytes) / output_bytes;
    }
    const uint64_t payload_bytes = input.memtable->get_payload_bytes();
    const uint64_t absorbed_bytes = payload_bytes - input.memtable->count_surviving_payload_bytes();
    co_await writer.wait_until_written();

    context.metrics.user_bytes.Increment(payload_bytes);
    context.metrics.absorbed_bytes.Increment(absorbed_bytes);
    context.metrics.compression_input_bytes.Increment(input_bytes);
    context.metrics.compression_output_bytes.Increment(output_bytes);
    co_return output;
}

}  // namespace vdarray

#include "drive/record_reader.h"

#include <absl/functional/function_ref.h>

#include "common/bytes.h"
#include "common/checksum.h"

namespace vdarray {
namespace {

constexpr size_t kMaxResultSize = 32 * kMiB;
constexpr size_t kBitmapWordsPerStep = 16;
// A step issues its device reads together. A read spans a gap when that is cheaper than another operation.
constexpr size_t kMaxReadsPerStep = 16;
constexpr size_t kMaxBytesPerStep = 128 * kKiB;
constexpr size_t kMaxStepsInFlight = 4;
constexpr size_t kMaxSpannedGap = 4 * kKiB;

using FragmentList = std::span<const IndexedFragment>;

// One device read, and the fragments that lie in it.
struct Extent {
    LogPosition begin = 0;
    LogPosition end = 0;
    FragmentList fragments;
};

struct Step {
    std::vector<Extent> extents;
    Future<std::vector<Buffer>> buffers;  // One per extent.
};

// Calls `visitor` with each indexed fragment of `records`, and stops if it returns false.
Task<bool> visit_fragments(const FragmentIndex& index, const RecordSet& records,
                           absl::FunctionRef<bool(const IndexedFragment&)> visitor) {
    bool is_stopped = false;
    for (size_t word_index = 0; word_index < records.sequences.words.size() && !is_stopped; ++word_index) {
        if ((word_index + 1) % kBitmapWordsPerStep == 0) co_await sleep_for(0ns);
        records.sequences.visit_word(word_index, [&](Sequence sequence) {
            const IndexedFragment* fragment = index.find_fragment(records.epoch, sequence);
            is_stopped = is_stopped || (fragment != nullptr && !visitor(*fragment));
        });
    }
    co_return !is_stopped;
}

// Consumes the fragments of one step from the front of `fragments`.
std::vector<Extent> plan_step(FragmentList& fragments, uint64_t ring_size) {
    std::vector<Extent> extents;
    for (size_t step_size = 0; !fragments.empty() && step_size < kMaxBytesPerStep; fragments = fragments.subspan(1)) {
        const LogPosition position = fragments.front().location.get_position();
        const LogPosition begin = position / kBlockSize * kBlockSize;
        const LogPosition end = round_up(position + get_fragment_size(fragments.front().header), kBlockSize);
        const bool extends_last = !extents.empty() && begin >= extents.back().begin &&
                                  begin <= extents.back().end + kMaxSpannedGap &&
                                  end <= extents.back().begin + ring_size;
        if (!extends_last) {
            if (extents.size() == kMaxReadsPerStep) break;
            extents.push_back({begin, begin, fragments.first(0)});
        }
        Extent& extent = extents.back();
        step_size += std::max(end, extent.end) - extent.end;
        extent.end = std::max(end, extent.end);
        extent.fragments = {extent.fragments.data(), extent.fragments.size() + 1};
    }
    return extents;
}

Step start_step(TaskScope& scope, LogRing& ring, FragmentList& fragments) {
    std::vector<Extent> extents = plan_step(fragments, ring.get_size());
    std::vector<Task<Buffer>> reads;
    reads.reserve(extents.size());
    for (const Extent& extent : extents) reads.push_back(ring.read(extent.begin, extent.end - extent.begin));
    return {std::move(extents), start_task(scope, await_all(std::move(reads)))};
}

// Copies the intact fragments of `extent` from `bytes` to `output`, and returns the end of the copy.
uint8_t* copy_intact_fragments(LogDevice& device, const Extent& extent, ByteSpan bytes, uint8_t* output) {
    for (const IndexedFragment& expected : extent.fragments) {
        ByteSpan input = bytes.subspan(expected.location.get_position() - extent.begin);
        const std::optional<FragmentView> fragment = parse_fragment(input);
        if (fragment && std::memcmp(&fragment->header.record, &expected.header, sizeof(RecordHeader)) == 0) {
            output = std::ranges::copy(fragment->bytes, output).out;
        } else {
            device.report_damage(expected.location.write_position);
        }
    }
    return output;
}

Task<Buffer> read_fragments(LogDevice& device, FragmentList fragments, size_t total_size) {
    const LogPosition durable_position = device.get_writer().get_durable_position();
    const auto is_in_flight = [&](const auto& fragment) {
        return fragment.location.write_position >= durable_position;
    };
    if (std::ranges::any_of(fragments, is_in_flight)) co_await device.get_writer().wait_until_durable();
    const Buffer result = Buffer::allocate(total_size);
    uint8_t* output = result.data();
    TaskScope scope(co_await GetExecutor{});
    std::deque<Step> steps;
    while (!fragments.empty() || !steps.empty()) {
        if (!fragments.empty()) steps.push_back(start_step(scope, device.get_ring(), fragments));
        co_await sleep_for(0ns);
        if (!fragments.empty() && steps.size() < kMaxStepsInFlight && !steps.front().buffers.is_ready()) continue;
        const std::vector<Buffer> buffers = co_await steps.front().buffers;
        for (size_t index = 0; index < buffers.size(); ++index) {
            output = copy_intact_fragments(device, steps.front().extents[index], buffers[index], output);
        }
        steps.pop_front();
    }
    co_return result.get_slice(0, output - result.data());
}

Status make_size_error() {
    return make_error(StatusCode::kInvalidArgument, "the requested records exceed {} bytes", kMaxResultSize);
}

Task<Result<Buffer>> read_headers(const FragmentIndex& index, const RecordSet& records) {
    const size_t requested_count = records.sequences.count_values();
    if (requested_count * sizeof(RecordHeader) > kMaxResultSize) co_return make_size_error();
    const Buffer result = Buffer::allocate(requested_count * sizeof(RecordHeader));
    uint8_t* output = result.data();
    const auto copy_header = [&](const IndexedFragment& fragment) {
        output = std::ranges::copy(get_object_bytes(fragment.header), output).out;
        return true;
    };
    co_await visit_fragments(index, records, copy_header);
    co_return result.get_slice(0, output - result.data());
}

}  // namespace

Task<Result<Buffer>> read_records(LogDevice& device, ShardId shard, const RecordSet& records, RecordPart part) {
    if (part == RecordPart::kHeader) co_return co_await read_headers(device.get_index(shard), records);
    std::vector<IndexedFragment> fragments;
    size_t total_size = 0;
    const auto add_fragment = [&](const IndexedFragment& fragment) {
        fragments.push_back(fragment);
        total_size += get_fragment_size(fragment.header);
        return total_size <= kMaxResultSize;
    };
    if (!co_await visit_fragments(device.get_index(shard), records, add_fragment)) co_return make_size_error();
    co_return co_await read_fragments(device, fragments, total_size);
}

}  // namespace vdarray

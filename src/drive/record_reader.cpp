#include "drive/record_reader.h"

#include <absl/functional/function_ref.h>

#include "common/bytes.h"

namespace vdarray {
namespace {

constexpr size_t kMaxResultSize = 32 * kMiB;
constexpr size_t kMaxUnfinishedFragmentCount = 256 * 1024;
constexpr size_t kBitmapWordsPerStep = 16;
// An append waits for the transfer of the reads in flight, and for one step of the thread.
constexpr size_t kMaxBytesInFlight = 256 * kKiB;
constexpr size_t kMaxReadsInFlight = 22;
// A step issues more than the minimum only while the thread's iterations are too long for the paced rate.
constexpr size_t kMinBytesPerStep = 32 * kKiB;
constexpr size_t kMaxBytesPerStep = 64 * kKiB;
constexpr size_t kMaxExtentSize = 64 * kKiB;
// A read spans a gap when that is cheaper than another operation.
constexpr size_t kMaxSpannedGap = 4 * kKiB;
// A polling thread gives up a shared CPU only while it is idle.
constexpr Duration kMinSweepStepPause = 40us;
// The requests for one part of the ring come from several busy threads, so a sweep starts once they stop arriving.
constexpr Duration kGatherInterval = 8ms;
constexpr size_t kMaxGatherIntervalCount = 5;

// Calls `visitor` with each indexed fragment of `records`, and stops if it returns false.
Task<bool> visit_fragments(const ShardIndex& index, const RecordSet& records,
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

Status make_size_error() {
    return make_error(StatusCode::kInvalidArgument, "the requested records exceed {} bytes", kMaxResultSize);
}

}  // namespace

Task<Result<Buffer>> read_headers(const ShardIndex& index, const RecordSet& records) {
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

Task<Result<std::vector<IndexedFragment>>> find_fragments(const ShardIndex& index, const RecordSet& records) {
    std::vector<IndexedFragment> fragments;
    size_t total_size = 0;
    const auto add_fragment = [&](const IndexedFragment& fragment) {
        fragments.push_back(fragment);
        total_size += get_fragment_size(fragment.header);
        return total_size <= kMaxResultSize;
    };
    if (!co_await visit_fragments(index, records, add_fragment)) co_return make_size_error();
    co_return fragments;
}

FragmentReader::FragmentReader(Executor& executor, LogDevice& device, LogMetrics& metrics, LogReadPacer* pacer)
    : device_(device), metrics_(metrics), pacer_(pacer), scope_(executor) {
    scope_.spawn(run_reads());
}

Task<> FragmentReader::wait_for_queue_space() {
    while (unfinished_fragment_count_ >= kMaxUnfinishedFragmentCount) co_await request_finished_.wait();
}

Future<Buffer> FragmentReader::read_fragments(std::vector<IndexedFragment> fragments, bool is_replay) {
    if (fragments.empty()) return make_ready_future(Buffer());
    unfinished_fragment_count_ += fragments.size();
    unfinished_replay_count_ += is_replay;
    const auto request = std::make_shared<Request>(Request{std::move(fragments), is_replay});
    queue_.emplace(pacer_ != nullptr ? request->fragments.front().location.get_position() : 0, request);
    request_added_.notify_all();
    return request->promise.get_future();
}

Task<> FragmentReader::run_reads() {
    while (true) {
        if (queue_.empty() && extents_.empty()) co_await wait_for_requests();
        co_await sleep_for(issue_reads());
        for (size_t size = 0; size < kMaxBytesPerStep && !extents_.empty(); extents_.pop_front()) {
            Extent& extent = extents_.front();
            if (!extent.bytes->is_ready() && can_issue_read()) break;
            const Buffer bytes = co_await *extent.bytes;
            for (const std::shared_ptr<Request>& request : extent.requests) finish_fragment(*request, extent, bytes);
            in_flight_bytes_ -= bytes.size();
            size += bytes.size();
        }
    }
}

Task<> FragmentReader::wait_for_requests() {
    while (queue_.empty()) co_await request_added_.wait();
    if (pacer_ == nullptr) co_return;
    for (size_t count = 0, queue_size = 0; count < kMaxGatherIntervalCount && queue_size < queue_.size(); ++count) {
        queue_size = queue_.size();
        co_await sleep_for(kGatherInterval);
    }
}

bool FragmentReader::can_issue_read() const {
    return !queue_.empty() && in_flight_bytes_ < kMaxBytesInFlight && extents_.size() < kMaxReadsInFlight;
}

Duration FragmentReader::issue_reads() {
    const LogReadPacer::LogState log{device_.get_capacity_bytes(), device_.get_used_bytes(),
                                     device_.get_writer().get_head_position(), unfinished_replay_count_ > 0};
    Duration delay{};
    for (size_t size = 0; can_issue_read() && size < (delay > 0ns ? kMinBytesPerStep : kMaxBytesPerStep);) {
        const Extent& extent = issue_read();
        size += extent.end - extent.begin;
        if (pacer_ != nullptr) delay = pacer_->record_read(extent.fragment_bytes, log);
    }
    return pacer_ != nullptr ? std::max(delay, kMinSweepStepPause) : 0ns;
}

const FragmentReader::Extent& FragmentReader::issue_read() {
    Extent& extent = extents_.emplace_back();
    while (!queue_.empty()) {
        Request& request = *queue_.begin()->second;
        const IndexedFragment& fragment = request.fragments[request.issued_count];
        const LogPosition position = fragment.location.get_position();
        const LogPosition begin = position / kBlockSize * kBlockSize;
        const LogPosition end = round_up(position + get_fragment_size(fragment.header), kBlockSize);
        if (extent.requests.empty()) {
            extent.begin = begin;
        } else if (begin < extent.begin || begin > extent.end + kMaxSpannedGap || end > extent.begin + kMaxExtentSize) {
            break;
        }
        extent.end = std::max(extent.end, end);
        extent.fragment_bytes += get_fragment_size(fragment.header);
        extent.requests.push_back(queue_.begin()->second);
        if (++request.issued_count == request.fragments.size()) {
            queue_.erase(queue_.begin());
        } else if (pacer_ != nullptr) {
            auto node = queue_.extract(queue_.begin());
            node.key() = request.fragments[request.issued_count].location.get_position();
            queue_.insert(std::move(node));
        }
    }
    const size_t size = extent.end - extent.begin;
    in_flight_bytes_ += size;
    metrics_.record_read(size);
    extent.bytes.emplace(start_task(scope_, read_durable_bytes(extent.begin, extent.end)));
    return extent;
}

Task<Buffer> FragmentReader::read_durable_bytes(LogPosition begin, LogPosition end) {
    if (end > device_.get_writer().get_durable_position()) co_await device_.get_writer().wait_until_durable();
    co_return co_await device_.get_ring().read(begin, end - begin);
}

void FragmentReader::finish_fragment(Request& request, const Extent& extent, ByteSpan bytes) {
    if (request.finished_count == 0) {
        size_t total_size = 0;
        for (const IndexedFragment& fragment : request.fragments) total_size += get_fragment_size(fragment.header);
        request.result = Buffer::allocate(total_size);
    }
    const IndexedFragment& expected = request.fragments[request.finished_count++];
    ByteSpan input = bytes.subspan(expected.location.get_position() - extent.begin);
    const std::optional<FragmentView> fragment = parse_fragment(input);
    if (fragment && std::memcmp(&fragment->header.record, &expected.header, sizeof(RecordHeader)) == 0) {
        std::ranges::copy(fragment->bytes, request.result.data() + request.result_size);
        request.result_size += fragment->bytes.size();
    } else {
        device_.report_damage(expected.location.write_position);
    }
    if (request.finished_count == request.fragments.size()) {
        request.promise.set_value(request.result.get_slice(0, request.result_size));
        unfinished_fragment_count_ -= request.fragments.size();
        unfinished_replay_count_ -= request.is_replay;
        request_finished_.notify_all();
    }
}

}  // namespace vdarray

#include "io/output_queue.h"

#include <algorithm>
#include <climits>

namespace vdarray {
namespace {

constexpr size_t kMinCopyAreaSize = 2 * kKiB;
constexpr size_t kMaxCopyAreaSize = 128 * kKiB;
constexpr size_t kMinUncopiedSize = 512;  // A smaller buffer costs less to copy than to send as a separate iovec.

}  // namespace

void OutputQueue::append_copy(ByteSpan bytes) {
    size_ += bytes.size();
    while (!bytes.empty()) {
        if (copy_offset_ == copy_area_.size()) {
            copy_area_ = Buffer::allocate(std::clamp(2 * copy_area_.size(), kMinCopyAreaSize, kMaxCopyAreaSize));
            copy_offset_ = 0;
        }
        uint8_t* destination = copy_area_.data() + copy_offset_;
        const size_t size = std::min(bytes.size(), copy_area_.size() - copy_offset_);
        std::copy_n(bytes.data(), size, destination);

        const bool is_contiguous = copy_offset_ > 0 && std::to_address(segments_.back().bytes.end()) == destination;
        if (!is_contiguous) segments_.push_back({copy_area_, {destination, 0}});
        MutableByteSpan& last_bytes = segments_.back().bytes;
        last_bytes = {last_bytes.data(), last_bytes.size() + size};
        copy_offset_ += size;
        bytes = bytes.subspan(size);
    }
}

void OutputQueue::append_buffer(Buffer buffer) {
    const MutableByteSpan bytes = buffer.get_span();
    if (bytes.size() < kMinUncopiedSize) return append_copy(bytes);
    size_ += bytes.size();
    segments_.push_back({std::move(buffer), bytes});
}

void OutputQueue::append_pages(Buffer buffer) {
    const MutableByteSpan bytes = buffer.get_span();
    size_ += bytes.size();
    if (!bytes.empty()) segments_.push_back({std::move(buffer), bytes, true});
}

bool OutputQueue::gather(std::vector<iovec>& vectors, size_t size_limit) const {
    vectors.clear();
    for (const Segment& segment : segments_) {
        if (segment.is_pages != starts_with_pages()) return true;
        const size_t size = std::min(segment.bytes.size(), size_limit);
        vectors.push_back({segment.bytes.data(), size});
        size_limit -= size;
        if (size_limit == 0 || vectors.size() == IOV_MAX) break;
    }
    return false;
}

void OutputQueue::consume(size_t size) {
    size_ -= size;
    while (size > 0 && size >= segments_.front().bytes.size()) {
        size -= segments_.front().bytes.size();
        segments_.pop_front();
    }
    if (size > 0) segments_.front().bytes = segments_.front().bytes.subspan(size);
    if (size_ == 0) copy_offset_ = 0;
}

void OutputQueue::truncate_to_size(size_t size) {
    while (size_ > size) {
        MutableByteSpan& last_bytes = segments_.back().bytes;
        const size_t removed_size = std::min(size_ - size, last_bytes.size());
        size_ -= removed_size;
        last_bytes = last_bytes.first(last_bytes.size() - removed_size);
        if (last_bytes.empty()) segments_.pop_back();
    }
    if (size_ == 0) copy_offset_ = 0;
}

}  // namespace vdarray

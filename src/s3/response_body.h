#pragma once

#include "io/network.h"
#include "s3/http_client.h"

namespace vdarray {

// Collects the body of an HTTP response, whose length may be unknown. Methods return false beyond
// HttpClient::kMaxResponseSize.
class ResponseBody {
public:
    bool reserve(uint64_t capacity) {
        if (capacity <= buffer_.size()) return true;
        if (capacity > HttpClient::kMaxResponseSize) return false;
        const Buffer previous = std::exchange(buffer_, Buffer::allocate(capacity));
        std::copy_n(previous.data(), size_, buffer_.data());
        return true;
    }
    // Makes no copy if `bytes` is at the start of get_unfilled_part().
    bool append(ByteSpan bytes) {
        if (size_ + bytes.size() > buffer_.size() && !reserve(2 * (size_ + bytes.size()))) return false;
        fill_from_stream(bytes, buffer_.get_span(), size_);
        return true;
    }

    Buffer get_filled_part() const { return buffer_.get_slice(0, size_); }
    Buffer get_unfilled_part() const { return buffer_.get_slice(size_, buffer_.size() - size_); }

private:
    Buffer buffer_;
    size_t size_ = 0;
};

}  // namespace vdarray

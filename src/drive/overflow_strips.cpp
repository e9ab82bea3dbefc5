#include "drive/overflow_strips.h"

#include <algorithm>

namespace vdarray {

void OverflowStrips::add_strip(const StripKey& key, ByteSpan strip) {
    Buffer copy = Buffer::copy_from(strip);
    const std::scoped_lock lock(mutex_);
    if (total_bytes_ + strip.size() > capacity_) return;
    if (strips_.try_emplace(key, std::move(copy)).second) total_bytes_ += strip.size();
}

void OverflowStrips::remove_strip(const StripKey& key) {
    const std::scoped_lock lock(mutex_);
    if (const auto node = strips_.extract(key)) total_bytes_ -= node.mapped().size();
}

void OverflowStrips::remove_strips_if(absl::FunctionRef<bool(const StripKey&)> predicate) {
    const std::scoped_lock lock(mutex_);
    absl::erase_if(strips_, [&](const auto& entry) {
        if (!predicate(entry.first)) return false;
        total_bytes_ -= entry.second.size();
        return true;
    });
}

std::optional<Buffer> OverflowStrips::find_strip(const StripKey& key) const {
    if (total_bytes_ == 0) return std::nullopt;
    const std::scoped_lock lock(mutex_);
    const auto position = strips_.find(key);
    return position == strips_.end() ? std::nullopt : std::optional(position->second);
}

std::optional<Buffer> OverflowStrips::read_strip(const StripKey& key, const std::vector<ByteRange>& ranges) const {
    const std::optional<Buffer> strip = find_strip(key);
    if (!strip) return std::nullopt;
    Buffer bytes = Buffer::allocate(get_total_length(ranges));
    uint8_t* output = bytes.data();
    for (const ByteRange& range : ranges) {
        if (range.offset > strip->size() || range.length > strip->size() - range.offset) return std::nullopt;
        output = std::copy_n(strip->data() + range.offset, range.length, output);
    }
    return bytes;
}

}  // namespace vdarray

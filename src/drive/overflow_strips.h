#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>

#include "format/strip_messages.h"

namespace vdarray {

// The strips that exceed drive.data_capacity, in memory until the local disk has space. All drives of a drive group
// reach their capacity together, so parity cannot replace these strips. Thread-safe.
class OverflowStrips {
public:
    // One flush and one relocation of each of 32 shards, with strips of 8 MiB.
    static constexpr uint64_t kDefaultCapacity = 512 * kMiB;

    explicit OverflowStrips(uint64_t capacity = kDefaultCapacity) : capacity_(capacity) {}

    // Copies `strip`, unless that would exceed `capacity`.
    void add_strip(const StripKey& key, ByteSpan strip);
    void remove_strip(const StripKey& key);
    void remove_strips_if(absl::FunctionRef<bool(const StripKey&)> predicate);
    std::optional<Buffer> find_strip(const StripKey& key) const;
    // Returns the concatenation of `ranges`, or nullopt if the strip is absent or a range exceeds its size.
    std::optional<Buffer> read_strip(const StripKey& key, const std::vector<ByteRange>& ranges) const;

private:
    const uint64_t capacity_;
    mutable std::mutex mutex_;
    absl::btree_map<StripKey, Buffer> strips_;
    std::atomic<uint64_t> total_bytes_ = 0;  // Lets a read skip `mutex_` while `strips_` is empty.
};

}  // namespace vdarray

// Pending discards postpone a purge, because they may free the space. This ends that for the discards that arrive while
// writes already wait for the purge, since a stream of them would postpone it for ever.
#pragma once

#include <optional>

#include "store/manifest.h"
#include "store/write_buffer.h"

namespace vdarray {

class DiscardCutoff {
public:
    // Call periodically. `is_purge_awaited` is true while the pool is full and writes wait for a purge.
    void update_progress(bool is_purge_awaited, Sequence applied_sequence, const WriteBuffer& buffer,
                         const Manifest& manifest) {
        if (!is_purge_awaited) {
            *this = {};
            return;
        }
        if (!sequence_) sequence_ = applied_sequence;
        if (!manifest.is_loaded() || manifest.get_runs()->empty() || !buffer.is_flushed(*sequence_)) return;
        const ChunkAddress address = manifest.get_runs()->back()->reference.address;
        if (base_run_address_ && base_run_address_ != address) ++pass_count_;
        base_run_address_ = address;
    }

    // True once the live bytes reflect every discard from before the wait. The first pass can have begun too early.
    bool is_reached() const { return pass_count_ >= 2; }

private:
    std::optional<Sequence> sequence_;  // Of the last record before the wait.
    std::optional<ChunkAddress> base_run_address_;
    size_t pass_count_ = 0;  // That have ended since `sequence_` was flushed.
};

}  // namespace vdarray

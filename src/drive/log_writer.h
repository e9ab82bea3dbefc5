#pragma once

#include <deque>

#include "drive/log_metrics.h"
#include "drive/log_ring.h"

namespace vdarray {

// Gathers fragments into ring writes, and keeps several of them in flight. The caller checks for free space.
class LogWriter {
public:
    LogWriter(Executor& executor, LogRing& ring, LogMetrics& metrics, LogPosition head_position);

    // Copies `fragment` into a write that is issued at the end of this executor iteration, or later if the device is
    // busy.
    FragmentLocation append_fragment(const FragmentView& fragment);
    // Overwrites the next `size` bytes of the ring with zeros, unless fragments are appended before the write is
    // issued. `size` is a multiple of kBlockSize, up to kMaxLogWriteSize.
    void append_filler(uint32_t size);
    // Calls `callback` once the write at `write_position` and all that now follow it are durable, which may be at once.
    // If that is a single write, it does not wait for earlier ones.
    void notify_when_durable(LogPosition write_position, Callback<> callback);
    // Waits for every fragment that was appended before this call.
    Future<> wait_until_durable();

    LogPosition get_head_position() const { return writes_.empty() ? durable_position_ : writes_.back().get_end(); }
    // Every write below this position is durable.
    LogPosition get_durable_position() const { return durable_position_; }
    // An upper bound on the ring space that `fragments_size` bytes of fragments take.
    static uint64_t get_required_space(uint64_t fragments_size);

private:
    struct Write {
        LogWriteHeader header;
        Buffer bytes;  // Empty once the write is issued.
        bool is_complete = false;
        std::vector<Callback<>> on_complete;
        std::vector<Callback<>> on_prefix_complete;  // These also wait for every earlier write.

        LogPosition get_end() const { return header.position + header.size; }
    };

    Write& get_open_write(size_t fragment_size);
    void schedule_issue();
    void issue_writes();
    bool can_issue(const Write& write) const;
    Task<> run_write(Write& write);

    LogRing& ring_;
    LogMetrics& metrics_;
    LogPosition durable_position_;
    std::deque<Write> writes_;  // From `durable_position_` onward. The last `unissued_count_` are not yet issued.
    size_t unissued_count_ = 0;
    size_t in_flight_count_ = 0;
    bool is_issue_scheduled_ = false;
    TaskScope scope_;
};

}  // namespace vdarray

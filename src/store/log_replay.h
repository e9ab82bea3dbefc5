#pragma once

#include "store/lost_sector_set.h"
#include "store/write_buffer.h"

namespace vdarray {

// Indexes the records of earlier owners from their headers. The write buffer then loads them like any evicted records.
// It depends on nothing but the log.
class LogReplay {
public:
    LogReplay(const StoreOptions& options, WriteBuffer& buffer);

    bool has_all_headers() const { return has_all_headers_; }
    Task<> wait_for_headers();
    uint64_t get_remaining_bytes() const { return buffer_.get_unloaded_recovered_bytes() + estimate_unindexed_bytes(); }
    // Returns an estimate for the records whose headers have not been read yet.
    uint64_t estimate_unindexed_bytes() const { return has_all_headers_ ? 0 : record_count_ * kBlockSize; }
    // Must be called for each record of this owner.
    void record_overwrite(const RecordHeader& header);
    // The branches with a recovered lost write that has not been overwritten, whether or not it is flushed.
    std::vector<BranchId> list_branches_with_lost_writes() const { return lost_sectors_.list_branches(); }

private:
    Task<> load_headers(ShardId shard, Duration backlog_age);

    StoreLog& log_;
    WriteBuffer& buffer_;
    const uint64_t record_count_;
    bool has_all_headers_ = false;
    LostSectorSet lost_sectors_;
    std::vector<VolumeRange> early_overwrites_;  // Those before `has_all_headers_`.
    Condition progressed_;
    TaskScope scope_;
};

}  // namespace vdarray

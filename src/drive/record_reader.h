// Reads records from a log device in steps that are short enough not to delay appends.
#pragma once

#include "drive/log_device.h"
#include "drive/log_read_pacer.h"

namespace vdarray {

// These two omit the records that `index` lacks, and fail if the reply would exceed 32 MiB. The order is ascending.
Task<Result<Buffer>> read_headers(const ShardIndex& index, const RecordSet& records);
Task<Result<std::vector<IndexedFragment>>> find_fragments(const ShardIndex& index, const RecordSet& records);

// Serves many requests with a bounded number of bytes in flight on the device.
class FragmentReader {
public:
    // Without `pacer`, requests are served in the order of their arrival. With it, one ascending sweep serves them all:
    // the shards of a controller share ring writes, so they also share reads.
    FragmentReader(Executor& executor, LogDevice& device, LogMetrics& metrics, LogReadPacer* pacer = nullptr);

    // Bounds the memory of the unfinished requests.
    Task<> wait_for_queue_space();
    // Returns the concatenation of `fragments`, without those that are damaged or have been overwritten.
    // `is_replay` is true if they are of an earlier epoch than their reader.
    Future<Buffer> read_fragments(std::vector<IndexedFragment> fragments, bool is_replay);

private:
    struct Request {
        std::vector<IndexedFragment> fragments;
        bool is_replay = false;
        size_t issued_count = 0;
        size_t finished_count = 0;
        Buffer result;  // Allocated for the first fragment.
        size_t result_size = 0;
        Promise<Buffer> promise;
    };
    // One device read.
    struct Extent {
        LogPosition begin = 0;
        LogPosition end = 0;
        size_t fragment_bytes = 0;
        std::vector<std::shared_ptr<Request>> requests;  // One per fragment in the extent.
        std::optional<Future<Buffer>> bytes;
    };

    Task<> run_reads();
    Task<> wait_for_requests();
    bool can_issue_read() const;
    // Returns the delay until the next step.
    Duration issue_reads();
    const Extent& issue_read();
    Task<Buffer> read_durable_bytes(LogPosition begin, LogPosition end);
    void finish_fragment(Request& request, const Extent& extent, ByteSpan bytes);

    LogDevice& device_;
    LogMetrics& metrics_;
    LogReadPacer* const pacer_;
    // The requests with unissued fragments. The key is the position of the next one, or 0 without `pacer_`.
    std::multimap<LogPosition, std::shared_ptr<Request>> queue_;
    std::deque<Extent> extents_;
    size_t in_flight_bytes_ = 0;
    size_t unfinished_fragment_count_ = 0;
    size_t unfinished_replay_count_ = 0;  // Of requests.
    Condition request_added_;
    Condition request_finished_;
    TaskScope scope_;
};

}  // namespace vdarray

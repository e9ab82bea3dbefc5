// Reads records from a log device in steps that are short enough not to delay appends.
#pragma once

#include "drive/log_device.h"

namespace vdarray {

// These two omit the records that `index` lacks, and fail if the reply would exceed 32 MiB. The order is ascending.
Task<Result<Buffer>> read_headers(const FragmentIndex& index, const RecordSet& records);
Task<Result<std::vector<IndexedFragment>>> find_fragments(const FragmentIndex& index, const RecordSet& records);

// Serves many requests with a bounded number of bytes in flight on the device.
class FragmentReader {
public:
    enum class Order {
        kArrival,
        // One ascending sweep serves all requests. The shards of a worker share ring writes, so they also share reads.
        kPosition,
    };

    FragmentReader(Executor& executor, LogDevice& device, LogMetrics& metrics, Order order);

    // Bounds the memory of the unfinished requests.
    Task<> wait_for_queue_space();
    // Returns the concatenation of `fragments`, without those that are damaged or have been overwritten.
    Future<Buffer> read_fragments(std::vector<IndexedFragment> fragments);

private:
    struct Request {
        std::vector<IndexedFragment> fragments;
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
        std::vector<std::shared_ptr<Request>> requests;  // One per fragment in the extent.
        std::optional<Future<Buffer>> bytes;
    };

    Task<> run_reads();
    Task<> wait_for_requests();
    bool can_issue_read() const;
    // Returns the size of the read.
    size_t issue_read();
    Task<Buffer> read_durable_bytes(LogPosition begin, LogPosition end);
    void finish_fragment(Request& request, const Extent& extent, ByteSpan bytes);

    LogDevice& device_;
    LogMetrics& metrics_;
    const Order order_;
    // The requests with unissued fragments. The key is the position of the next one, or 0 for Order::kArrival.
    std::multimap<LogPosition, std::shared_ptr<Request>> queue_;
    std::deque<Extent> extents_;
    size_t in_flight_bytes_ = 0;
    size_t unfinished_fragment_count_ = 0;
    Condition request_added_;
    Condition request_finished_;
    TaskScope scope_;
};

}  // namespace vdarray

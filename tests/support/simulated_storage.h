// Storage that outlives processes, and its faults. Each open() returns the interface for one thread.
#pragma once

#include <map>
#include <set>

#include "drive/local_disk.h"
#include "io/object_store.h"
#include "support/simulated_executor.h"

namespace vdarray {

// Transfers that share a bandwidth, in the order of their arrival.
class SimulatedTransferQueue {
public:
    explicit SimulatedTransferQueue(const Scheduler& scheduler) : scheduler_(scheduler) {}

    // Returns the time until `size` more bytes have been transferred at `bandwidth` bytes per second. 0: unlimited.
    Duration reserve_bandwidth(size_t size, uint64_t bandwidth);

private:
    const Scheduler& scheduler_;
    Duration end_time_{};
};

// A log device in sparse memory. Unwritten blocks read as zeros.
class SimulatedDevice {
public:
    using Contents = std::map<uint64_t, Buffer>;  // By block index. The buffers are immutable, so a copy is a snapshot.

    SimulatedDevice(Scheduler& scheduler, uint64_t size) : scheduler_(scheduler), size_(size) {}

    std::unique_ptr<Disk> open(SimulatedExecutor& executor);
    // Each incomplete write of a crashed thread is lost, kept, or torn by sector. SimulatedProcess::crash calls this.
    void tear_abandoned_writes();
    void flip_bit(uint64_t byte_offset);
    // Flips a bit in a block that has been written, if there is one.
    void flip_random_bit();
    uint64_t get_write_count() const { return write_count_; }
    bool has_pending_writes() const { return !pending_writes_.empty(); }

    Contents contents;  // Clear it for a blank device, or assign an earlier copy for an old one.
    LatencyModel latency{.minimum = 20us, .maximum = 200us};
    uint64_t write_bandwidth = 0;  // Bytes per second, shared by concurrent writes. 0: unlimited.
    Status write_error;            // If not OK, writes are torn and return it.
    Status read_error;
    uint64_t lock_id = 0;  // See DiskProperties.
    uint64_t disk_id = 1;  // Likewise. Change it to make `contents` a copy.

private:
    class Handle;
    struct PendingWrite {
        SimulatedExecutor* executor;
        uint64_t offset;
        Buffer data;
    };

    Status complete_write(uint64_t write_id);
    void store_write(const PendingWrite& write);
    void tear_write(const PendingWrite& write);
    Buffer read_bytes(uint64_t offset, size_t length) const;

    Scheduler& scheduler_;
    uint64_t size_;
    std::map<uint64_t, PendingWrite> pending_writes_;
    uint64_t write_count_ = 0;
    SimulatedTransferQueue transfers_{scheduler_};
};

// A local disk, with each strip under its file name.
class SimulatedDirectory {
public:
    explicit SimulatedDirectory(Scheduler& scheduler) : scheduler_(scheduler) {}

    std::unique_ptr<LocalDisk> open(SimulatedExecutor& executor);
    // Removes, truncates or flips a bit in each file with `probability`.
    void damage_files(double probability);

    std::map<std::string, Buffer> files;  // Clear it to wipe the disk.
    LatencyModel latency{.minimum = 20us, .maximum = 200us};
    uint64_t write_bandwidth = 0;  // As for SimulatedDevice.
    uint64_t capacity = UINT64_MAX;
    Status error;                                                              // If not OK, every operation returns it.
    Callback<const std::string& /*name*/, const Buffer& /*data*/> on_removal;  // Of a file, through a LocalDisk.

private:
    class Handle;

    Scheduler& scheduler_;
    std::deque<StripKey> recent_strips_;
    SimulatedTransferQueue transfers_{scheduler_};
};

class SimulatedBucket {
public:
    // Matching requests fail with kPermissionDenied, or after `timeout` if `is_silent`.
    struct Denial {
        std::string host;                          // Empty: every host.
        std::optional<ObjectOperation> operation;  // Absent: every operation.
        std::string prefix;
        bool is_silent = false;

        bool operator==(const Denial&) const = default;
    };
    // Affects only the first request that matches.
    struct RequestFault {
        enum class Kind { kHang, kHangAfterEffect, kNotFound, kShortObject, kWrongBytes };  // The last 3 need a GET.

        Kind kind = Kind::kHang;
        ObjectOperation operation = ObjectOperation::kGet;
        std::string key_substring;
    };
    struct Faults {
        double error_probability = 0;        // The call fails without effect.
        double lost_reply_probability = 0;   // The call takes effect, then fails after `timeout`.
        double late_effect_probability = 0;  // The call fails, and takes effect up to `max_effect_delay` later.
        bool is_unreachable = false;         // Every call fails after `timeout`.
        bool is_full = false;                // Every PUT fails.
        Status error;                        // If not OK, every call returns it.
        std::string unreadable_key;          // Every GET of this key fails.
        std::vector<Denial> denials;
    };

    explicit SimulatedBucket(Scheduler& scheduler) : scheduler_(scheduler) {}

    std::unique_ptr<ObjectStore> open(SimulatedExecutor& executor, std::string host = "");

    using Objects = std::map<std::string, Buffer>;

    Objects objects;
    std::set<std::string> archived_keys;  // Listed as archived until their next PUT.
    std::map<std::string, std::shared_ptr<Objects>>
        other_buckets;  // By the host that reaches it in place of `objects`.
    LatencyModel latency{.minimum = 1ms, .maximum = 10ms, .spike_maximum = 1s};
    uint64_t strip_upload_bandwidth = 0;  // Bytes per second, shared by all hosts. 0: unlimited.
    Duration beacon_upload_delay{};       // Added to the latency of each PUT of a bucket beacon.
    Duration timeout = 2s;
    Duration max_effect_delay = 5s;
    size_t page_size = 3;
    Faults faults;
    std::vector<RequestFault> request_faults;
    Duration hang_duration = 15s;
    Duration last_hang_end_time{};
    // Called before a change takes effect. `data` is null for a deletion.
    Callback<const std::string& /*key*/, const Buffer* /*data*/> on_change;
    // Called when a request is sent. `method` is PUT, GET, DELETE or LIST, whose `key` is the prefix.
    Callback<std::string_view /*method*/, const std::string& /*key*/> on_request;

private:
    class Handle;

    Scheduler& scheduler_;
    SimulatedTransferQueue transfers_{scheduler_};
};

}  // namespace vdarray

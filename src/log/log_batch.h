// The records and epoch checks that one worker has planned for one send to each drive of a drive group.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <thread>

#include "common/bytes.h"
#include "format/record.h"
#include "log/drive_group.h"

namespace vdarray {

// A backlog goes out in batches of about this many bytes per drive. They stay in the CPU's cache, and the drives write
// one while the next is encoded. See journal/overload.md.
constexpr size_t kMaxLogBatchSize = 128 * kKiB;

// Lets one thread extend shared data until any thread seals it. Sealed data is constant.
class alignas(kCacheLineSize) SealableLock {
public:
    // Returns false if the data is sealed.
    bool try_lock() {
        State expected = State::kOpen;
        return state_.compare_exchange_strong(expected, State::kLocked);
    }
    void unlock() { state_.store(State::kOpen, std::memory_order_release); }
    // Waits while the lock is held.
    void seal() {
        for (State state = state_.load(); state != State::kSealed; state = state_.load()) {
            if (state == State::kOpen && state_.compare_exchange_strong(state, State::kSealed)) return;
            if (state == State::kLocked) std::this_thread::yield();
        }
    }
    bool is_sealed() const { return state_.load() == State::kSealed; }

private:
    enum class State : uint8_t { kOpen, kLocked, kSealed };

    std::atomic<State> state_ = State::kOpen;
};

// A drive's answer to the requests of one batch that shared a message.
struct BatchResult {
    uint8_t slot = 0;
    std::array<uint64_t, 2> request_ids{};  // 0 is no request.
    std::optional<Append::Reply> reply;     // Absent if the message was not sent, or its connection has closed.
};

// Nothing of a batch is sent before it is sealed.
struct LogBatch {
    class Listener {
    public:
        virtual ~Listener() = default;
        virtual void on_batch_result(const BatchResult& result) = 0;
    };

    struct PlannedRecord {
        Record record;
        SlotMask slots = 0;
    };
    struct PlannedCheck {
        ShardEpoch owner;
        SlotMask slots = 0;
    };
    using CheckList = absl::InlinedVector<PlannedCheck, 2>;
    // A request id is 0 if the drive gets no such request.
    struct SlotRequests {
        Member member;  // No other drive process is sent these requests.
        size_t fragment_size = 0;
        uint64_t append_id = 0;
        uint64_t check_id = 0;
        uint64_t probe_id = 0;
    };

    LogBatch(Executor& executor, Listener& listener) : executor(executor), listener(listener) {}

    size_t get_max_fragment_size() const {
        return std::ranges::max_element(requests, {}, &SlotRequests::fragment_size)->fragment_size;
    }

    Executor& executor;  // Of `listener`.
    Listener& listener;
    SlotMask reserve_slots = 0;       // See Append::may_use_reserve.
    SlotMask shared_reply_slots = 0;  // On these drives, the epoch checks may wait for the reply to an append.
    std::vector<PlannedRecord> records;
    CheckList checks;
    CheckList probes;
    std::array<SlotRequests, kDriveGroupSize> requests;
    SealableLock lock;
};

}  // namespace vdarray

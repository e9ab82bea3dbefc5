#include "bench/data_verifier.h"

#include <mutex>

#include "bench/history_checker.h"

namespace vdarray {
namespace {

// Writes and zeroings get ascending tags.
class VersionVerifier final : public DataVerifier {
public:
    VersionVerifier(const Workload& workload, uint64_t slot_count, uint64_t seed)
        : pattern_(seed, workload.is_compressible), slot_size_(workload.get_slot_size()), slots_(slot_count) {}

    void prefetch_slot(uint64_t slot) const override { __builtin_prefetch(&slots_[slot]); }

    void begin_attempt(Attempt& attempt) override {
        BlockRequest& request = attempt.request;
        if (request.operation == BlockOperation::kRead) return begin_read(attempt);
        const WriteTag tag = begin_write(attempt);
        if (request.operation == BlockOperation::kWrite)
            request.data = pattern_.generate_data(request.offset, request.length, tag);
    }

    Status complete_attempt(const Attempt& attempt, ByteSpan read_data) override {
        if (attempt.request.operation == BlockOperation::kRead) return check_read(attempt, read_data);
        const std::scoped_lock lock(mutex_);
        for (Slot& slot : get_slots(attempt)) {
            slot.oldest_valid_tag = slot.first_concurrent_tag;
            --slot.pending_count;
        }
        return {};
    }

    void expire_attempt(const Attempt& attempt) override {
        if (attempt.request.operation == BlockOperation::kRead) return;
        const std::scoped_lock lock(mutex_);
        for (Slot& slot : get_slots(attempt)) --slot.pending_count;
    }

    Status finish_checks() const override { return {}; }

private:
    struct Slot {
        WriteTag oldest_valid_tag = kZeroTag;
        WriteTag first_concurrent_tag = kZeroTag;  // The write that last raised pending_count from 0.
        WriteTag last_zero_tag = kZeroTag;
        uint32_t pending_count = 0;
    };
    static_assert(sizeof(Slot) == kVerifierBytesPerSlot);

    std::span<Slot> get_slots(const Attempt& attempt) {
        return std::span(slots_).subspan(attempt.slot, attempt.request.length / slot_size_);
    }

    void begin_read(Attempt& attempt) {
        const std::span<Slot> slots = get_slots(attempt);
        attempt.oldest_valid_tags.resize(slots.size());
        const std::scoped_lock lock(mutex_);
        std::ranges::transform(slots, attempt.oldest_valid_tags.begin(), &Slot::oldest_valid_tag);
    }

    WriteTag begin_write(const Attempt& attempt) {
        const std::scoped_lock lock(mutex_);
        const WriteTag tag = ++last_tag_;
        for (Slot& slot : get_slots(attempt)) {
            if (slot.pending_count++ == 0) slot.first_concurrent_tag = tag;
            if (attempt.request.operation == BlockOperation::kZero) slot.last_zero_tag = tag;
        }
        return tag;
    }

    WriteTag get_last_zero_tag(uint64_t slot) const {
        const std::scoped_lock lock(mutex_);
        return slots_[slot].last_zero_tag;
    }

    Status check_read(const Attempt& attempt, ByteSpan data) const {
        for (uint32_t position = 0; position < attempt.request.length; position += kSectorSize) {
            const uint64_t offset = attempt.request.offset + position;
            const WriteTag tag = pattern_.decode_tag(offset, data.subspan(position));
            if (tag == kInvalidTag) return make_error(StatusCode::kDataLoss, "offset {}: read corrupt data", offset);
            const uint32_t index = position / slot_size_;
            const WriteTag oldest_valid_tag = attempt.oldest_valid_tags[index];
            if ((tag == kZeroTag ? get_last_zero_tag(attempt.slot + index) : tag) >= oldest_valid_tag) continue;
            return make_error(StatusCode::kDataLoss, "offset {}: read {}, expected write #{} or a later one", offset,
                              tag == kZeroTag ? "zeros" : fmt::format("write #{}", tag), oldest_valid_tag);
        }
        return {};
    }

    const SectorPattern pattern_;
    const uint32_t slot_size_;
    mutable std::mutex mutex_;  // Guards the members below. Data is generated and checked without it.
    std::vector<Slot> slots_;
    WriteTag last_tag_ = kZeroTag;
};

class HistoryVerifier final : public DataVerifier {
public:
    HistoryVerifier(const Workload& workload, const Clock& clock, uint64_t seed)
        : history_(clock, seed, workload.is_compressible) {}

    void begin_attempt(Attempt& attempt) override { attempt.id = history_.begin_operation(attempt.request); }
    Status complete_attempt(const Attempt& attempt, ByteSpan read_data) override {
        history_.complete_operation(attempt.id, read_data);
        return {};
    }
    void expire_attempt(const Attempt& attempt) override { history_.expire_operation(attempt.id); }
    Status finish_checks() const override { return check_history(history_); }

private:
    History history_;
};

}  // namespace

std::unique_ptr<DataVerifier> make_version_verifier(const Workload& workload, uint64_t slot_count, uint64_t seed) {
    return std::make_unique<VersionVerifier>(workload, slot_count, seed);
}

std::unique_ptr<DataVerifier> make_history_verifier(const Workload& workload, const Clock& clock, uint64_t seed) {
    return std::make_unique<HistoryVerifier>(workload, clock, seed);
}

}  // namespace vdarray

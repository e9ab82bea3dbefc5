#include "bench/data_verifier.h"

#include "bench/history_checker.h"

namespace vdarray {
namespace {

// Writes and zeroings get ascending tags.
class VersionVerifier final : public DataVerifier {
public:
    VersionVerifier(uint64_t slot_count, uint64_t seed) : pattern_(seed), slots_(slot_count) {}

    void prefetch_slot(uint64_t slot) const override { __builtin_prefetch(&slots_[slot]); }

    void begin_attempt(Attempt& attempt) override {
        Slot& slot = slots_[attempt.slot];
        BlockRequest& request = attempt.request;
        if (request.operation == BlockOperation::kRead) {
            attempt.oldest_valid_tag = slot.oldest_valid_tag;
            return;
        }
        const WriteTag tag = ++last_tag_;
        if (slot.pending_count++ == 0) slot.first_concurrent_tag = tag;
        attempt.oldest_valid_tag = slot.first_concurrent_tag;
        if (request.operation == BlockOperation::kZero) {
            slot.last_zero_tag = tag;
        } else {
            request.data = pattern_.generate_data(request.offset, request.length, tag);
        }
    }

    Status complete_attempt(const Attempt& attempt, ByteSpan read_data) override {
        if (attempt.request.operation == BlockOperation::kRead) return check_read(attempt, read_data);
        Slot& slot = slots_[attempt.slot];
        slot.oldest_valid_tag = attempt.oldest_valid_tag;
        --slot.pending_count;
        return {};
    }

    void expire_attempt(const Attempt& attempt) override {
        if (attempt.request.operation != BlockOperation::kRead) --slots_[attempt.slot].pending_count;
    }

    Status finish_checks() const override { return {}; }

private:
    struct Slot {
        WriteTag oldest_valid_tag = kZeroTag;
        WriteTag first_concurrent_tag = kZeroTag;  // The write that last raised pending_count from 0.
        WriteTag last_zero_tag = kZeroTag;
        uint32_t pending_count = 0;
    };

    Status check_read(const Attempt& attempt, ByteSpan data) const {
        for (uint32_t position = 0; position < attempt.request.length; position += kSectorSize) {
            const uint64_t offset = attempt.request.offset + position;
            const WriteTag tag = pattern_.decode_tag(offset, data.subspan(position));
            if (tag == kInvalidTag) return make_error(StatusCode::kDataLoss, "offset {}: read corrupt data", offset);
            if ((tag == kZeroTag ? slots_[attempt.slot].last_zero_tag : tag) >= attempt.oldest_valid_tag) continue;
            return make_error(StatusCode::kDataLoss, "offset {}: read {}, expected write #{} or a later one", offset,
                              tag == kZeroTag ? "zeros" : fmt::format("write #{}", tag), attempt.oldest_valid_tag);
        }
        return {};
    }

    SectorPattern pattern_;
    std::vector<Slot> slots_;
    WriteTag last_tag_ = kZeroTag;
};

class HistoryVerifier final : public DataVerifier {
public:
    HistoryVerifier(const Clock& clock, uint64_t seed) : history_(clock, seed) {}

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

std::unique_ptr<DataVerifier> make_version_verifier(uint64_t slot_count, uint64_t seed) {
    return std::make_unique<VersionVerifier>(slot_count, seed);
}

std::unique_ptr<DataVerifier> make_history_verifier(const Clock& clock, uint64_t seed) {
    return std::make_unique<HistoryVerifier>(clock, seed);
}

}  // namespace vdarray

#include "bench/history_checker.h"

#include <algorithm>

#include "bench/register_checker.h"

namespace vdarray {
namespace {

using Operation = History::Operation;
using OperationId = History::OperationId;
using Observation = History::Observation;

constexpr std::string_view kCorruptData = "corrupt data: a read returned bytes that no write sent to this offset";
constexpr std::string_view kTornWrite = "torn write: a read returned one part of a write, and older data in another";

// The range of a write or zeroing, or of one observation.
struct Extent {
    uint64_t offset = 0;
    uint64_t length = 0;
    uint32_t index = 0;  // Into the observations or the operations.
    bool is_observation = false;
};

bool is_overlapping(const auto& first, const auto& second) {
    return first.offset < second.offset + second.length && second.offset < first.offset + first.length;
}

bool is_atomic(const Operation& operation) { return operation.length <= kMaxRecordPayload; }

class HistoryChecker {
public:
    explicit HistoryChecker(const History& history)
        : operations_(history.get_operations()),
          observations_(history.get_observations()),
          first_observed_(operations_.size(), Instant::max()) {}

    Status check() {
        RETURN_IF_ERROR(find_first_observations());
        const std::vector<Extent> extents = collect_extents();
        // All sectors between two consecutive extent boundaries have the same accesses, so one stands for all.
        std::vector<Extent> active;
        auto next = extents.begin();
        uint64_t offset = 0;
        while (next != extents.end() || !active.empty()) {
            while (next != extents.end() && next->offset == offset) active.push_back(*next++);
            if (const auto violation = check_sector(offset, active)) return describe_violation(offset, *violation);
            offset = next == extents.end() ? UINT64_MAX : next->offset;
            for (const Extent& extent : active) offset = std::min(offset, extent.offset + extent.length);
            std::erase_if(active, [&](const Extent& extent) { return extent.offset + extent.length == offset; });
        }
        return {};
    }

private:
    Status find_first_observations() {
        for (const Observation& observation : observations_) {
            if (observation.tag == kZeroTag) continue;
            const OperationId write = History::get_writer(observation.tag);
            if (write >= operations_.size()) {
                return describe_violation(observation.offset, {kCorruptData, {observation.read}});
            }
            first_observed_[write] = std::min(first_observed_[write], operations_[observation.read].end);
        }
        return {};
    }

    std::vector<Extent> collect_extents() const {
        std::vector<Extent> extents;
        for (uint32_t index = 0; index < operations_.size(); ++index) {
            const Operation& operation = operations_[index];
            if (operation.type != BlockOperation::kRead) extents.push_back({operation.offset, operation.length, index});
        }
        for (uint32_t index = 0; index < observations_.size(); ++index) {
            extents.push_back({observations_[index].offset, observations_[index].length, index, true});
        }
        std::ranges::sort(extents, {}, &Extent::offset);
        return extents;
    }

    RegisterAccess make_write_access(OperationId id) const {
        const Operation& write = operations_[id];
        const Instant observed = is_atomic(write) ? first_observed_[id] : Instant::max();
        return {.id = id,
                .tag = write.type == BlockOperation::kZero ? kZeroTag : History::get_tag(id),
                .is_write = true,
                .is_optional = !write.is_completed && observed == Instant::max(),
                .start = write.start,
                .end = std::min(write.end, observed)};
    }

    RegisterAccess make_read_access(const Observation& observation) const {
        const Operation& read = operations_[observation.read];
        return {.id = observation.read, .tag = observation.tag, .start = read.start, .end = read.end};
    }

    std::optional<RegisterViolation> check_sector(uint64_t offset, const std::vector<Extent>& extents) const {
        if (std::ranges::none_of(extents, &Extent::is_observation)) return std::nullopt;
        std::vector<RegisterAccess> accesses;
        accesses.reserve(extents.size());
        for (const Extent& extent : extents) {
            accesses.push_back(extent.is_observation ? make_read_access(observations_[extent.index])
                                                     : make_write_access(extent.index));
        }
        for (const Extent& extent : extents) {
            if (!extent.is_observation) continue;
            if (auto violation = find_torn_write(offset, extent.index, accesses)) return violation;
        }
        return check_register(std::move(accesses));
    }

    // If the same read saw, in another sector, an atomic write that also covers `offset`, the data that it found at
    // `offset` must be newer than that write.
    std::optional<RegisterViolation> find_torn_write(uint64_t offset, size_t observation_index,
                                                     const std::vector<RegisterAccess>& accesses) const {
        const Observation& found = observations_[observation_index];
        size_t index = observation_index;
        while (index > 0 && observations_[index - 1].read == found.read) --index;
        for (; index < observations_.size() && observations_[index].read == found.read; ++index) {
            const Observation& other = observations_[index];
            if (other.tag == kZeroTag || other.tag == found.tag) continue;
            const OperationId write = History::get_writer(other.tag);
            if (!is_atomic(operations_[write]) || !is_overlapping(operations_[write], Extent{offset, 1})) continue;
            if (can_be_newer(found, other, accesses)) continue;
            RegisterViolation violation{kTornWrite, {write, found.read}};
            if (found.tag != kZeroTag) violation.operations.push_back(History::get_writer(found.tag));
            return violation;
        }
        return std::nullopt;
    }

    bool can_be_newer(const Observation& found, const Observation& other,
                      const std::vector<RegisterAccess>& accesses) const {
        const Instant other_start = operations_[History::get_writer(other.tag)].start;
        if (found.tag == kZeroTag) {
            return std::ranges::any_of(accesses, [&](const RegisterAccess& access) {
                return access.is_write && access.tag == kZeroTag && access.end > other_start &&
                       access.start < operations_[found.read].end;
            });
        }
        const OperationId write = History::get_writer(found.tag);
        const bool is_overwritten_by_other = is_atomic(operations_[write]) && is_overlapping(operations_[write], other);
        return !is_overwritten_by_other && make_write_access(write).end > other_start;
    }

    std::string describe_read_result(OperationId id) const {
        std::string text;
        for (const Observation& observation : observations_) {
            if (observation.read != id) continue;
            std::string source = fmt::format("#{}", History::get_writer(observation.tag));
            if (observation.tag == kZeroTag) source = "zeros";
            if (observation.tag == kInvalidTag) source = "corrupt data";
            text += fmt::format("{} {} at {}+{}", text.empty() ? "returned" : ",", source, observation.offset,
                                observation.length);
        }
        return text;
    }

    std::string describe_operation(OperationId id) const {
        constexpr std::array kTypeNames = {"read", "write", "zero"};
        const Operation& operation = operations_[id];
        const auto format_time = [](Instant time) { return fmt::format("{:.9f} s", time.time_since_epoch() / 1.0s); };
        std::string text = fmt::format("#{} {} {}+{}: sent at {}", id, kTypeNames[static_cast<size_t>(operation.type)],
                                       operation.offset, operation.length, format_time(operation.start));
        if (operation.is_completed) {
            text += ", answered at " + format_time(operation.end);
        } else {
            text += operation.end == Instant::max() ? ", unanswered" : ", expired at " + format_time(operation.end);
        }
        if (first_observed_[id] < operation.end) text += ", first read at " + format_time(first_observed_[id]);
        if (operation.type == BlockOperation::kRead) text += ", " + describe_read_result(id);
        return text;
    }

    Status describe_violation(uint64_t offset, RegisterViolation violation) const {
        std::vector<OperationId>& ids = violation.operations;
        std::ranges::sort(ids);
        ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
        std::string text;
        for (const OperationId id : ids) text += "\n  " + describe_operation(id);
        return make_error(StatusCode::kDataLoss, "offset {}: {}{}", offset, violation.reason, text);
    }

    const std::deque<Operation>& operations_;
    const std::deque<Observation>& observations_;
    std::vector<Instant> first_observed_;  // By write: the earliest end of a read that returned any of its data.
};

}  // namespace

Status check_history(const History& history) { return HistoryChecker(history).check(); }

}  // namespace vdarray

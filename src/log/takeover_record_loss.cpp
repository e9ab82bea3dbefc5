// Detects records that the log devices have lost, and replaces or drops them in a forced takeover.
#include <spdlog/spdlog.h>

#include <numeric>
#include <set>

#include "log/takeover_attempt.h"

namespace vdarray {
namespace {

constexpr size_t kRecordsPerScanStep = 128;
// The ranges of the replaced records must fit in the root.
constexpr size_t kMaxRangeCountWithReplacements = 500;

// Assigns `sequence` alone to `epoch`. Calls for one epoch must have ascending sequences.
void reassign_sequence(Root& root, Sequence sequence, Epoch epoch) {
    const EpochRange next_range{root.get_assigned_epoch(sequence + 1), sequence + 1};
    std::erase_if(root.ranges, [&](const EpochRange& range) {
        return range.first_sequence == sequence || range.first_sequence == sequence + 1;
    });
    const auto position = root.ranges.insert(
        std::ranges::upper_bound(root.ranges, sequence, {}, &EpochRange::first_sequence), next_range);
    if (root.get_assigned_epoch(sequence) != epoch) root.ranges.insert(position, {epoch, sequence});
}

// Returns `sequences`, and the shortest gaps between them that must be added to leave at most `max_run_count` runs.
std::vector<Sequence> merge_sequence_runs(const std::vector<Sequence>& sequences, size_t max_run_count) {
    std::vector<std::pair<Sequence, Sequence>> gaps;  // The length and the first sequence of each.
    for (size_t index = 1; index < sequences.size(); ++index) {
        const Sequence first_sequence = sequences[index - 1] + 1;
        if (first_sequence < sequences[index]) gaps.emplace_back(sequences[index] - first_sequence, first_sequence);
    }
    std::ranges::sort(gaps);
    gaps.resize(gaps.size() - std::min(gaps.size(), max_run_count - 1));
    std::vector<Sequence> merged_sequences = sequences;
    for (const auto& [length, first_sequence] : gaps) {
        for (Sequence offset = 0; offset < length; ++offset) merged_sequences.push_back(first_sequence + offset);
    }
    std::ranges::sort(merged_sequences);
    return merged_sequences;
}

}  // namespace

// The other controller can have accepted old log devices while this process was paused or cut off.
Task<> Takeover::Attempt::verify_last_commit(const RecoveryPlan& plan) {
    const auto [sequence, epoch, accepted_loss_time_ms] = takeover_.last_commit_;
    if (plan.root.accepted_loss_time_ms > accepted_loss_time_ms) co_return;
    const Epoch assigned_epoch = plan.root.get_assigned_epoch(sequence);
    const bool is_replaced = epoch != Epoch{} && assigned_epoch != Epoch{} && assigned_epoch != epoch;
    if (sequence <= plan.holders.get_last_sequence() && !is_replaced) co_return;
    co_await report_record_loss(
        OutageCause::kOutdatedLogs,
        fmt::format("the log devices of drive group {} are old copies, which lack committed record {} of shard {}",
                    drives_.get_index(), sequence, promise_.shard));
}

// Each attempt reads the record again, because its fragments can return.
Task<> Takeover::Attempt::verify_unreadable_record(RecoveryPlan& plan) {
    const Sequence sequence = takeover_.unreadable_sequence_;
    if (sequence < plan.holders.first_sequence || sequence > plan.holders.get_last_sequence()) co_return;
    is_reading_lost_record_ = true;
    if ((co_await find_lost_records(plan, sequence, sequence)).empty()) {
        takeover_.unreadable_sequence_ = 0;
    } else if (is_forced() && accepts_record_loss()) {
        co_await accept_record_loss(plan, sequence);
    } else {
        co_await report_record_loss(
            takeover_.has_no_room_for_replacements_ ? OutageCause::kLaterWrites : OutageCause::kDamagedLogs,
            fmt::format("record {} has fewer than {} intact fragments", sequence, kDataFragmentCount));
    }
}

Task<> Takeover::Attempt::verify_later_writes(const RecoveryPlan& plan) {
    if (!drops_later_writes(plan) || takeover_.force_.may_drop_later_writes) co_return;
    co_await report_record_loss(OutageCause::kLaterWrites,
                                fmt::format("record {} is lost, and the intact records after it cannot be kept",
                                            plan.holders.get_last_sequence() + 1));
}

bool Takeover::Attempt::drops_later_writes(const RecoveryPlan& plan) const {
    return plan.accepts_damage && has_later_restorable_record(reports_, plan.root, plan.holders.get_last_sequence());
}

Task<> Takeover::Attempt::accept_record_loss(RecoveryPlan& plan, Sequence lost_sequence) {
    is_reading_lost_record_ = true;
    if (!takeover_.has_no_room_for_replacements_) co_return co_await replace_lost_records(plan);
    truncate_log(plan, lost_sequence - 1);
    plan.accepts_damage = true;
}

// Returns the records for which all 7 drives have too few fragments.
Task<std::vector<Sequence>> Takeover::Attempt::find_lost_records(const RecoveryPlan& plan, Sequence first_sequence,
                                                                 Sequence last_sequence) {
    RecordReader reader(drives_, make_record_source(plan), make_rejection_handler());
    std::set<Sequence> lost_sequences;
    for (Sequence next = first_sequence; next <= last_sequence; next += kRecordsPerScanStep) {
        std::vector<Sequence> sequences(std::min<size_t>(last_sequence + 1 - next, kRecordsPerScanStep));
        std::iota(sequences.begin(), sequences.end(), next);
        timeout_cause_ = make_error(StatusCode::kUnavailable, "record {} could not be read", next);
        do {
            start_step();
            const Promise<> loss;
            reader.set_loss_handler([&lost_sequences, loss](Sequence sequence) {
                lost_sequences.insert(sequence);
                loss.set_value();
            });
            co_await await_either(reader.read_records(sequences), loss.get_future());
        } while (std::erase_if(sequences, [&](Sequence sequence) { return lost_sequences.contains(sequence); }) > 0);
    }
    co_return std::vector(lost_sequences.begin(), lost_sequences.end());
}

// Stores a record of this epoch in place of each lost one, so that the later records can be kept. If the root has
// too few ranges for that, also copies intact records between them to this epoch.
Task<> Takeover::Attempt::replace_lost_records(RecoveryPlan& plan) {
    const std::vector<Sequence> lost_sequences =
        co_await find_lost_records(plan, plan.holders.first_sequence, plan.holders.get_last_sequence());
    const size_t free_range_count =
        kMaxRangeCountWithReplacements - std::min(kMaxRangeCountWithReplacements, plan.root.ranges.size());
    const std::vector<Sequence> sequences =
        merge_sequence_runs(lost_sequences, std::max<size_t>(free_range_count / 2, 1));
    RecordReader reader(drives_, make_record_source(plan), make_rejection_handler());
    std::vector<RecordHeader> lost_writes;
    for (std::span remaining = sequences; !remaining.empty();) {
        const std::span batch = remaining.first(std::min(remaining.size(), kRecordsPerScanStep));
        remaining = remaining.subspan(batch.size());
        start_step();
        const std::vector<Record> records = co_await make_replacements(plan, reader, batch, lost_sequences);
        const SlotMask holders = co_await store_records(plan, records);
        if (holders == 0) {
            // Some drives can hold replacements, so this epoch must not use their sequences for other records.
            takeover_.has_no_room_for_replacements_ = true;
            outcome_.set_value(absl::AbortedError("the logs have no room for the replacements of lost records"));
            co_await std::suspend_always{};
        }
        for (const Sequence sequence : batch) {
            reassign_sequence(plan.root, sequence, promise_.epoch);
            plan.holders.slots[sequence - plan.holders.first_sequence] = holders;
        }
        for (const auto& [header, payload] : records) {
            if (header.operation == Operation::kLostWrite) lost_writes.push_back(header);
        }
        has_accepted_loss_ = true;
    }
    for (const RecordHeader& header : lost_writes) {
        spdlog::error("shard {}: the forced takeover marks record {} as lost: volume={} offset={} length={}",
                      promise_.shard, header.sequence, to_number(header.branch), header.offset,
                      uint64_t{header.length});
    }
}

// Returns a record of this epoch for each of `sequences`, in ascending order.
Task<std::vector<Record>> Takeover::Attempt::make_replacements(const RecoveryPlan& plan, RecordReader& reader,
                                                               std::span<const Sequence> sequences,
                                                               const std::vector<Sequence>& lost_sequences) const {
    std::vector<Record> lost_records;
    std::vector<Sequence> listed_sequences;
    std::vector<Sequence> intact_sequences;
    for (const Sequence sequence : sequences) {
        if (!std::ranges::binary_search(lost_sequences, sequence)) {
            intact_sequences.push_back(sequence);
        } else if (plan.holders.get_slots(sequence) != 0) {
            listed_sequences.push_back(sequence);
        } else {
            lost_records.push_back({plan.salvaged_headers.at(sequence)});
        }
    }
    std::ranges::move(co_await reader.read_headers(listed_sequences), std::back_inserter(lost_records));
    std::vector<Record> records = co_await reader.read_records(intact_sequences);
    for (Record& record : records) record.header.epoch = promise_.epoch;
    for (const Record& record : lost_records) records.push_back(make_replacement_record(record.header, promise_.epoch));
    std::ranges::sort(records, {}, [](const Record& record) { return record.header.sequence; });
    co_return records;
}

// Ends the attempt.
Task<> Takeover::Attempt::report_record_loss(OutageCause cause, std::string message) {
    takeover_.has_reported_record_loss_ = true;
    takeover_.outage_ = {.cause = cause, .can_force_takeover = true};
    outcome_.set_value(absl::DataLossError(message));
    co_await std::suspend_always{};
}

}  // namespace vdarray

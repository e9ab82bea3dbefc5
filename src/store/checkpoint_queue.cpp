#include "store/checkpoint_queue.h"

#include "common/mutation.h"

namespace vdarray {
namespace {

// The log is trimmed in about this many steps after an outage.
constexpr size_t kMaxEntryCount = 16;

}  // namespace

bool CheckpointQueue::is_entry_optional(size_t index, CapturePredicate is_captured) const {
    const Sequence sequence = entries_[index].checkpoint.flushed_sequence;
    const bool is_repetition = index > 0 && entries_[index - 1].checkpoint.flushed_sequence == sequence;
    return index + 1 < entries_.size() && (is_repetition || !is_captured(sequence));
}

RunList CheckpointQueue::list_runs() const {
    RunList runs;
    for (const Entry& entry : entries_) {
        if (entry.runs) runs.insert(runs.end(), entry.runs->begin(), entry.runs->end());
    }
    return runs;
}

void CheckpointQueue::remove_optional_entries(CapturePredicate is_captured) {
    for (size_t index = entries_.size(); index-- > 0;) {
        if (is_entry_optional(index, is_captured)) entries_.erase(entries_.begin() + index);
    }
}

void CheckpointQueue::add_entry(Entry entry, CapturePredicate is_captured) {
    entries_.push_back(std::move(entry));
    if (entries_.size() <= kMaxEntryCount) return;
    const auto get_sequence = [this](size_t index) { return entries_[index].checkpoint.flushed_sequence; };
    // The first entry stays, so that the durable checkpoint advances however often this is called.
    std::optional<std::pair<Sequence, size_t>> smallest_gap;
    for (size_t index = 1; index + 1 < entries_.size(); ++index) {
        if (!is_entry_optional(index, is_captured)) continue;
        const std::pair gap(get_sequence(index + 1) - get_sequence(index - 1), index);
        smallest_gap = std::min(smallest_gap.value_or(gap), gap);
    }
    if (smallest_gap) entries_.erase(entries_.begin() + smallest_gap->second);
}

std::optional<CheckpointQueue::Entry> CheckpointQueue::take_uploaded_entry(const UploadBacklog& backlog,
                                                                           CapturePredicate is_captured) {
    const std::vector<SegmentId> lowest_ids = backlog.list_segments(1);
    const auto is_uploaded = [&](const Entry& entry) {
        return lowest_ids.empty() || entry.highest_awaited_segment < lowest_ids.front() ||
               !is_rule_enabled(Rule::kUploadBeforeDurableCheckpoint);
    };
    std::optional<Entry> entry;
    while (!entries_.empty() && is_uploaded(entries_.front()) &&
           !(entry && is_captured(entry->checkpoint.flushed_sequence))) {
        entry = std::move(entries_.front());
        entries_.pop_front();
    }
    return entry;
}

}  // namespace vdarray

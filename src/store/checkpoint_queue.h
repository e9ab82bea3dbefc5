#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "format/root.h"
#include "store/run.h"
#include "store/upload_backlog.h"

namespace vdarray {

// The checkpoints that await the upload of their segments, oldest first. The last one is the local checkpoint.
class CheckpointQueue {
public:
    struct Entry {
        uint64_t commit_number = 0;
        Checkpoint checkpoint;
        std::shared_ptr<const RunList> runs;
        std::optional<SegmentId> highest_awaited_segment;  // The highest of the UploadBacklog at the time.
    };
    // True if a checkpoint that ends at the sequence must become durable itself.
    using CapturePredicate = absl::FunctionRef<bool(Sequence)>;

    bool is_empty() const { return entries_.empty(); }
    const Entry& get_last_entry() const { return entries_.back(); }
    // Returns the runs of all entries, with repetitions.
    RunList list_runs() const;
    // Bounds the length of the queue, as each entry keeps its runs in memory.
    void add_entry(Entry entry, CapturePredicate is_captured);
    // Returns the last entry whose segments are uploaded, and removes those up to it. Passes no captured entry.
    std::optional<Entry> take_uploaded_entry(const UploadBacklog& backlog, CapturePredicate is_captured);
    // Keeps only the last entry and the captured ones.
    void remove_optional_entries(CapturePredicate is_captured);

private:
    bool is_entry_optional(size_t index, CapturePredicate is_captured) const;

    std::deque<Entry> entries_;
};

}  // namespace vdarray

#pragma once

#include "log/root_writer.h"

namespace vdarray {

// Knows the age of the oldest acknowledged change of a shard that a restore from the bucket would lack. It keeps the
// time of that change in the root, so that the age survives takeovers and restarts.
class RestorePointTracker {
public:
    RestorePointTracker(Executor& executor, RootWriter& roots);

    void record_commit(Sequence sequence);
    // Call these while `root` is edited for RootWriter::update. The first is for a change that has no log record.
    void record_root_change(const Root& root);
    void set_change_time(Root& root) const { root.oldest_uncopied_change_ms = get_oldest_change_ms(); }
    // A restore point with `root` is now in the bucket.
    void record_restore_point(const Root& root);

    // Zero if a restore would lack nothing.
    Duration get_age() const { return changes_.empty() ? 0ns : executor_.get_time() - changes_.front().time; }

private:
    // Consecutive changes, of which the first was made at `time`. A root has them once it reaches both positions.
    struct Changes {
        Instant time;
        uint64_t unix_time_ms = 0;
        Sequence last_sequence = 0;
        uint64_t last_revision = 0;
    };

    Changes& get_current_changes();
    uint64_t get_oldest_change_ms() const { return changes_.empty() ? 0 : changes_.front().unix_time_ms; }
    bool is_root_current() const;
    Task<> run_root_updates();

    Executor& executor_;
    RootWriter& roots_;
    std::deque<Changes> changes_;
    Instant next_entry_time_ = Instant::min();
    Condition oldest_changed_;
    TaskScope tasks_;
};

}  // namespace vdarray

#include "log/restore_point_tracker.h"

#include "common/mutation.h"

namespace vdarray {
namespace {

// The resolution falls as entries accumulate, so that a year without a restore point takes 400,000 of them.
constexpr Duration kResolution = 100ms;
constexpr size_t kEntriesPerResolutionStep = 256;
// By how much a successor may overstate the age. A busy shard's checkpoints keep it below this without extra roots.
constexpr uint64_t kMaxRootErrorMs = 5000;

}  // namespace

RestorePointTracker::RestorePointTracker(Executor& executor, RootWriter& roots)
    : executor_(executor), roots_(roots), tasks_(executor) {
    const Root& root = roots.get_root();
    const uint64_t inherited_ms = is_rule_enabled(Rule::kInheritRestorePointAge) ? root.oldest_uncopied_change_ms : 0;
    if (inherited_ms != 0 || root.commit_sequence > root.checkpoint.flushed_sequence) {
        const uint64_t now_ms = executor.get_unix_time_ms();
        const uint64_t change_ms = inherited_ms == 0 ? now_ms : std::min(inherited_ms, now_ms);
        changes_.push_back({executor.get_time() - std::chrono::milliseconds(now_ms - change_ms), change_ms,
                            root.commit_sequence, root.revision});
    }
    tasks_.spawn(run_root_updates());
    tasks_.spawn(relay_notifications(roots.get_committed(), oldest_changed_));
}

RestorePointTracker::Changes& RestorePointTracker::get_current_changes() {
    const Instant now = executor_.get_time();
    if (!changes_.empty() && now < next_entry_time_) return changes_.back();
    if (changes_.empty()) oldest_changed_.notify_all();
    next_entry_time_ = now + kResolution * (1 + changes_.size() / kEntriesPerResolutionStep);
    return changes_.emplace_back(now, executor_.get_unix_time_ms());
}

void RestorePointTracker::record_commit(Sequence sequence) { get_current_changes().last_sequence = sequence; }

void RestorePointTracker::record_root_change(const Root& root) {
    get_current_changes().last_revision = root.revision + 1;
}

void RestorePointTracker::record_restore_point(const Root& root) {
    while (!changes_.empty() && changes_.front().last_sequence <= root.checkpoint.flushed_sequence &&
           changes_.front().last_revision <= root.revision) {
        changes_.pop_front();
    }
    oldest_changed_.notify_all();
}

bool RestorePointTracker::is_root_current() const {
    const uint64_t stored_ms = roots_.get_root().oldest_uncopied_change_ms;
    return changes_.empty() ? stored_ms == 0 : stored_ms != 0 && get_oldest_change_ms() <= stored_ms + kMaxRootErrorMs;
}

Task<> RestorePointTracker::run_root_updates() {
    while (true) {
        while (is_root_current()) co_await oldest_changed_.wait();
        co_await roots_.update([this](Root& root) { set_change_time(root); });
    }
}

}  // namespace vdarray

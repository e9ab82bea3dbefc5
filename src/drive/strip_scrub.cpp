#include "drive/strip_scrub.h"

namespace vdarray {
namespace {

constexpr Duration kScrubStepInterval = 1s;
// Scrub pauses behind a backlog of verifications. It does not pause for refill, which it precedes.
constexpr size_t kMaxSuspectBacklog = 16;

// Visits the strips that a shard has when the cursor enters it. New ones can arrive faster than the cursor advances.
class ScrubCursor {
public:
    ScrubCursor(const StripIndex& index, const StripKey& start)
        : index_(index), position_(start), shard_end_(index.find_last_stored_in_shard(start)) {}

    std::optional<StripKey> advance_position() {
        std::optional<StripKey> key = index_.find_next_stored(position_);
        if (key && (*key > shard_end_ || *key <= position_)) {
            position_.segment = {Epoch{UINT64_MAX}, UINT64_MAX};
            key = index_.find_next_stored(position_);
            shard_end_ = index_.find_last_stored_in_shard(*key);
        }
        position_ = key.value_or(position_);
        return key;
    }

private:
    const StripIndex& index_;
    StripKey position_;
    StripKey shard_end_;
};

}  // namespace

Task<> run_strip_scrub(const DriveOptions& options, StripIndex& index) {
    // A random start lets scrub cover every strip even if the drive restarts more often than drive.scrub_interval.
    StripKey start;
    if (const size_t count = index.get_stored_count(); count > 0) {
        start = index.get_stored_key(options.background.random.generate_below(count));
    }
    ScrubCursor cursor(index, start);
    double credit = 0;  // In strips.
    while (true) {
        co_await sleep_for(kScrubStepInterval);
        if (index.get_suspect_count() >= kMaxSuspectBacklog) continue;
        const Duration pass_duration = std::max(options.config.drive.scrub_interval, kScrubStepInterval);
        credit += static_cast<double>(index.get_stored_count()) * kScrubStepInterval / pass_duration;
        for (; credit >= 1; --credit) {
            const std::optional<StripKey> key = cursor.advance_position();
            if (key && index.is_live(*key)) index.add_suspect(*key, StripIndex::Verification::kBothCopies);
        }
    }
}

}  // namespace vdarray

#include "drive/strip_scrub.h"

namespace vdarray {
namespace {

constexpr Duration kScrubStepInterval = 1s;
// Scrub pauses behind a backlog of verifications. It does not pause for refill, which it precedes.
constexpr size_t kMaxSuspectBacklog = 16;

}  // namespace

Task<> run_strip_scrub(const DriveOptions& options, StripIndex& index) {
    // A random start lets scrub cover every strip even if the drive restarts more often than drive.scrub_interval.
    StripKey cursor;
    if (const size_t count = index.get_stored_count(); count > 0) {
        cursor = index.get_stored_key(options.background.random.generate_below(count));
    }
    double credit = 0;  // In strips.
    while (true) {
        co_await sleep_for(kScrubStepInterval);
        if (index.get_suspect_count() >= kMaxSuspectBacklog) continue;
        const Duration pass_duration = std::max(options.config.drive.scrub_interval, kScrubStepInterval);
        credit += static_cast<double>(index.get_stored_count()) * kScrubStepInterval / pass_duration;
        for (; credit >= 1; --credit) {
            const std::optional<StripKey> key = index.find_next_stored(cursor);
            if (!key) continue;
            cursor = *key;
            if (index.is_live(cursor)) index.add_suspect(cursor, StripIndex::Verification::kBothCopies);
        }
    }
}

}  // namespace vdarray

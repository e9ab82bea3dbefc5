#include "cli/progress_bar.h"

#include <algorithm>

namespace vdarray {

void ProgressBar::show_progress(double fraction, const std::string& text) {
    constexpr size_t kBarWidth = 30;
    constexpr Duration kPrintInterval = 5s;
    const Instant now = std::chrono::steady_clock::now();
    if (!line_.is_terminal() && now < next_print_time_) return;
    next_print_time_ = now + kPrintInterval;
    const std::string bar(static_cast<size_t>(std::clamp(fraction, 0.0, 1.0) * kBarWidth), '#');
    line_.show_text(fmt::format("[{:.<{}}] {:3.0f}% {}", bar, kBarWidth, 100 * fraction, text));
}

}  // namespace vdarray

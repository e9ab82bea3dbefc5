#pragma once

#include <string>

#include "bench/progress_line.h"
#include "common/types.h"

namespace vdarray {

// Redraws one line on a terminal. Otherwise prints a line every few seconds.
class ProgressBar {
public:
    void show_progress(double fraction, const std::string& text);

private:
    ProgressLine line_;
    Instant next_print_time_;
};

}  // namespace vdarray

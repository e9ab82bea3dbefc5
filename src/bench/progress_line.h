#pragma once

#include <fmt/format.h>
#include <unistd.h>

namespace vdarray {

// Prints lines to stderr. On a terminal, each replaces the previous one.
class ProgressLine {
public:
    ~ProgressLine() {
        if (is_terminal_) fmt::print(stderr, "\r\033[K");
    }
    bool is_terminal() const { return is_terminal_; }
    void show_text(std::string_view text) const {
        fmt::print(stderr, fmt::runtime(is_terminal_ ? "\r\033[K{}" : "{}\n"), text);
    }

private:
    const bool is_terminal_ = isatty(STDERR_FILENO) != 0;
};

}  // namespace vdarray

#pragma once

#include <unistd.h>

#include <cerrno>
#include <utility>

#include "common/status.h"

namespace vdarray {

// Owns a file descriptor. A negative value means none.
class FileDescriptor {
public:
    FileDescriptor() = default;
    explicit FileDescriptor(int value) : value_(value) {}
    FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
    FileDescriptor& operator=(FileDescriptor other) noexcept {
        std::swap(value_, other.value_);
        return *this;
    }
    ~FileDescriptor() {
        if (is_valid()) ::close(value_);
    }

    int get() const { return value_; }
    bool is_valid() const { return value_ >= 0; }

private:
    int value_ = -1;
};

// Returns "`format`: description of `error_number`", with the status code that corresponds to `error_number`.
template <typename... Arguments>
Status make_system_error(int error_number, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    return absl::ErrnoToStatus(error_number, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace vdarray

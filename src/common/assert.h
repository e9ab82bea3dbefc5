// Assertions for programmer errors. They stay enabled in release builds.
#pragma once

#include <fmt/core.h>

#include <string>

namespace vdarray {

[[noreturn]] void abort_on_violation(const char* condition, const char* file, int line, const std::string& message);

}  // namespace vdarray

#define ASSERT_INVARIANT(condition, ...) \
    (__builtin_expect(!!(condition), 1)  \
         ? void()                        \
         : ::vdarray::abort_on_violation(#condition, __FILE__, __LINE__, ::fmt::format(__VA_ARGS__)))

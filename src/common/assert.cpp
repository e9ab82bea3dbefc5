#include "common/assert.h"

#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace vdarray {

void abort_on_violation(const char* condition, const char* file, int line, const std::string& message) {
    ::alarm(1);  // Ends the process even if standard error is blocked.
    fmt::print(stderr, "{}:{}: invariant '{}' violated: {}\n", file, line, condition, message);
    std::abort();
}

}  // namespace vdarray

#include "common/assert.h"

#include <cstdio>
#include <cstdlib>

namespace vdarray {

void abort_on_violation(const char* condition, const char* file, int line, const std::string& message) {
    fmt::print(stderr, "{}:{}: invariant '{}' violated: {}\n", file, line, condition, message);
    std::abort();
}

}  // namespace vdarray

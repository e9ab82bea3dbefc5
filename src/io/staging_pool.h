// Buffers through which a reactor passes output to a network thread. A write to memory that another CPU has read must
// first take each cache line back. A string copy does that several times faster than the code that produces the output,
// whose own buffers then stay in one CPU's cache. See journal/foreground-tail.md.
#pragma once

#include <sys/uio.h>

#include <memory>
#include <vector>

#include "common/buffer.h"

namespace vdarray {

class StagingPool {
public:
    // Replaces `vectors` with one copy, which is valid while the result exists. Returns null and changes nothing if
    // there is only one vector, if the output is large, or if all buffers are in use.
    std::shared_ptr<const Buffer> stage_output(std::vector<iovec>& vectors);

private:
    std::shared_ptr<const Buffer> take_buffer();

    std::vector<std::shared_ptr<const Buffer>> buffers_;
};

}  // namespace vdarray

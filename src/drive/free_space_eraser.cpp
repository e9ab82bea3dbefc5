#include "drive/free_space_eraser.h"

#include <spdlog/spdlog.h>

namespace vdarray {
namespace {

// At most 64 MB/s.
constexpr uint64_t kMaxFillerSize = 64 * kKiB;
constexpr Duration kFillerInterval = 1ms;
// Fillers take up to this part of the log: more than it takes to request a flush, and less than slows writes down.
constexpr uint64_t kMaxFillDivisor = 3;

}  // namespace

// Fillers are ordinary writes, so they cannot race with appends.
Task<> fill_log_ring(LogDevice& device, LogPosition end_position, uint64_t& remaining_bytes) {
    LogWriter& writer = device.get_writer();
    while (writer.get_durable_position() < end_position) {
        remaining_bytes = end_position - writer.get_durable_position();
        const uint64_t fill_limit = device.get_capacity_bytes() / kMaxFillDivisor;
        if (writer.get_head_position() < std::min(end_position, writer.get_durable_position() + kMaxFillerSize) &&
            device.get_used_bytes() < fill_limit) {
            writer.append_filler(std::min(kMaxFillerSize, round_up(fill_limit / 4, kBlockSize)));
        }
        co_await sleep_for(kFillerInterval);
    }
    remaining_bytes = 0;
}

void FreeSpaceEraser::start_erasure() {
    if (!std::exchange(has_started_, true)) tasks_.spawn(run_erasure());
}

Task<> FreeSpaceEraser::run_erasure() {
    const LogPosition end_position = device_.get_writer().get_head_position() + device_.get_ring().get_size();
    co_await strips_.erase_free_space();
    co_await fill_log_ring(device_, end_position, remaining_bytes_);
    spdlog::info("erased the free space of the local disk and the log device");
}

}  // namespace vdarray

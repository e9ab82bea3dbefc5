#include "drive/log_scrub.h"

namespace vdarray {
namespace {

constexpr Duration kPassInterval = 10s;
// About 3 MB/s.
constexpr Duration kStepInterval = 20ms;
constexpr uint64_t kStepSize = 64 * kKiB;

// Returns the size of the write at `position`, or nullopt if it is damaged.
Task<std::optional<uint32_t>> verify_write(LogRing& ring, LogPosition position) {
    Buffer bytes = co_await ring.read(position, kBlockSize);
    const std::optional<LogWriteHeader> header = ring.parse_header(position, bytes);
    if (!header) co_return std::nullopt;
    if (header->get_stored_size() > kBlockSize) bytes = co_await ring.read(position, header->get_stored_size());
    std::vector<FragmentView> fragments;
    if (!parse_write_fragments(*header, bytes, fragments)) co_return std::nullopt;
    co_return header->size;
}

// Ends at the first damage, because the flush which that requests frees the rest.
Task<> scrub_ring(LogDevice& device) {
    const LogPosition end = device.get_writer().get_durable_position();
    uint64_t step_size = 0;
    for (LogPosition position = std::max(device.get_tail_position(), device.get_damage_end_position());
         position < end;) {
        const std::optional<uint32_t> size = co_await verify_write(device.get_ring(), position);
        if (!size) co_return device.report_damage(position);
        for (step_size += *size; step_size >= kStepSize; step_size -= kStepSize) co_await sleep_for(kStepInterval);
        position = std::max(position + *size, device.get_tail_position());
    }
}

}  // namespace

Task<> scrub_log_device(LogDevice& device) {
    for (;;) {
        co_await sleep_for(kPassInterval);
        co_await device.repair_metadata(kStepInterval);
        co_await scrub_ring(device);
    }
}

}  // namespace vdarray

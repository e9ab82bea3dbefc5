#include "drive/fail_stop_disk.h"

namespace vdarray {

Task<> FailStopDisk::write_and_sync(uint64_t offset, Buffer data) {
    if (!has_failed()) check_result(co_await disk_.write_and_sync(offset, std::move(data)), "write", offset);
    if (has_failed()) co_await std::suspend_always{};
}

Task<Buffer> FailStopDisk::read(uint64_t offset, size_t length) {
    Result<Buffer> data = co_await disk_.read(offset, length);
    check_result(data.status(), "read", offset);
    if (has_failed()) co_await std::suspend_always{};
    co_return *std::move(data);
}

void FailStopDisk::check_result(const Status& status, const char* operation, uint64_t offset) {
    if (status.ok() || has_failed()) return;
    std::exchange(on_failure_,
                  nullptr)(make_error(status.code(), "log device {} at offset {} failed: {}; replace the device",
                                      operation, offset, get_message(status)));
}

}  // namespace vdarray

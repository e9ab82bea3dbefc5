#include "io/receive_timestamps.h"

#include <sys/socket.h>

#include <array>
#include <cstring>

namespace vdarray {
namespace {

struct ReceiveHeader {
    io_uring_recvmsg_out result;
    std::array<uint8_t, sizeof(cmsghdr)> control_header;  // The timestamp is the only control message.
    timespec timestamp;
    std::array<uint8_t, 16> padding;  // Aligns the payload to a cache line.
};

constexpr msghdr kMessageHeader{.msg_controllen = sizeof(ReceiveHeader) - sizeof(io_uring_recvmsg_out)};
constexpr Duration kMaxSampleDuration = 20us;
constexpr int kMaxSampleAttemptCount = 3;
constexpr Duration kMinClockStep = 50ms;

}  // namespace

void enable_receive_timestamps(int socket) {
    const int is_enabled = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_TIMESTAMPNS, &is_enabled, sizeof(is_enabled));
}

// The kernel only reads the message header of a multishot receive.
void prepare_timestamped_receive(io_uring_sqe* entry, int socket) {
    io_uring_prep_recvmsg_multishot(entry, socket, const_cast<msghdr*>(&kMessageHeader), 0);
}

TimestampedInput parse_timestamped_input(ByteSpan buffer) {
    ReceiveHeader header{};
    std::memcpy(&header, buffer.data(), sizeof(header));
    TimestampedInput input{buffer.subspan(sizeof(header))};
    if (header.result.controllen >= CMSG_LEN(sizeof(timespec))) {
        input.unix_time = std::chrono::seconds(header.timestamp.tv_sec) + Duration(header.timestamp.tv_nsec);
    }
    return input;
}

// A sample during which the thread was preempted is repeated.
void TimestampConverter::sample_clocks() {
    const bool is_first_sample = sample_unix_time_ == 0ns;
    Instant time;
    for (int attempt = 0; attempt < kMaxSampleAttemptCount; ++attempt) {
        const Instant start_time = std::chrono::steady_clock::now();
        sample_unix_time_ = std::chrono::system_clock::now().time_since_epoch();
        time = std::chrono::steady_clock::now();
        if (time - start_time < kMaxSampleDuration) break;
    }
    const Duration offset = time.time_since_epoch() - sample_unix_time_;
    if (!is_first_sample && std::chrono::abs(offset - offset_) > kMinClockStep) last_step_time_ = time;
    offset_ = offset;
}

}  // namespace vdarray

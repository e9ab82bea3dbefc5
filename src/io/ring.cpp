#include "io/ring.h"

#include "common/assert.h"
#include "io/file_descriptor.h"

namespace vdarray {
namespace {

constexpr unsigned kSubmissionEntryCount = 256;  // Small, as recent kernels count rings toward RLIMIT_MEMLOCK.
constexpr unsigned kCompletionEntryCount = 1024;
constexpr uint16_t kBufferGroup = 0;
// The kernel uses the buffers in rotation, so a small pool stays in the cache. A size that is not a power of two
// spreads their first pages over the cache sets.
constexpr uint16_t kReceiveBufferCount = 128;
constexpr size_t kReceiveBufferSize = 20 * kKiB;

void check_enter_result(int result) {
    const bool is_transient = result == -EINTR || result == -ETIME || result == -EAGAIN || result == -EBUSY;
    ASSERT_INVARIANT(result >= 0 || is_transient, "io_uring_enter failed with errno={}", -result);
}

// A ring's kernel threads ignore its thread's affinity, so those of a background thread would run on the polling CPUs.
// Those of a thread with one CPU must not compete with it. The setting needs an earlier submission.
void confine_kernel_threads(io_uring& ring) {
    cpu_set_t cpus{};
    if (::sched_getaffinity(0, sizeof(cpus), &cpus) != 0 || CPU_COUNT(&cpus) == 1) return;
    check_enter_result(io_uring_submit(&ring));
    io_uring_register_iowq_aff(&ring, sizeof(cpus), &cpus);
}

}  // namespace

Result<std::unique_ptr<Ring>> Ring::create() {
    std::unique_ptr<Ring> ring(new Ring);
    io_uring_params parameters{};
    parameters.cq_entries = kCompletionEntryCount;
    parameters.flags = IORING_SETUP_R_DISABLED | IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                       IORING_SETUP_TASKRUN_FLAG | IORING_SETUP_SUBMIT_ALL | IORING_SETUP_CQSIZE;
    if (const int result = io_uring_queue_init_params(kSubmissionEntryCount, &ring->ring_, &parameters); result < 0) {
        ring->ring_.ring_fd = -1;
        return make_system_error(-result,
                                 "cannot create an io_uring, which needs Linux 6.1 or later, a sufficient `ulimit -l`, "
                                 "kernel.io_uring_disabled=0 and a seccomp profile that allows it");
    }
    RETURN_IF_ERROR(ring->register_receive_buffers());
    return ring;
}

Ring::~Ring() {
    if (ring_.ring_fd < 0) return;
    cancel_all();
    io_uring_queue_exit(&ring_);
}

Status Ring::register_receive_buffers() {
    buffer_ring_ = Buffer::allocate_zeroed(round_up(kReceiveBufferCount * sizeof(io_uring_buf), kBlockSize));
    receive_buffers_ = Buffer::allocate(kReceiveBufferCount * kReceiveBufferSize);
    io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uint64_t>(buffer_ring_.data()),
                                  .ring_entries = kReceiveBufferCount,
                                  .bgid = kBufferGroup};
    if (const int result = io_uring_register_buf_ring(&ring_, &registration, 0); result < 0) {
        return make_system_error(-result, "cannot register the receive buffers of an io_uring");
    }
    for (uint16_t index = 0; index < kReceiveBufferCount; ++index) provide_receive_buffer(index);
    return {};
}

uint8_t* Ring::get_receive_buffer(uint16_t index) const { return receive_buffers_.data() + index * kReceiveBufferSize; }

void Ring::provide_receive_buffer(uint16_t index) {
    auto* buffer_ring = reinterpret_cast<io_uring_buf_ring*>(buffer_ring_.data());
    io_uring_buf_ring_add(buffer_ring, get_receive_buffer(index), kReceiveBufferSize, index,
                          io_uring_buf_ring_mask(kReceiveBufferCount), 0);
    io_uring_buf_ring_advance(buffer_ring, 1);
}

void Ring::select_receive_buffer(io_uring_sqe* entry) {
    entry->flags |= IOSQE_BUFFER_SELECT;
    entry->buf_group = kBufferGroup;
}

io_uring_sqe* Ring::prepare(Callback<const Completion&> on_complete) {
    while (io_uring_sq_space_left(&ring_) == 0) {
        ASSERT_INVARIANT(is_bound_, "over {} operations were started before the reactor ran", kSubmissionEntryCount);
        check_enter_result(io_uring_submit(&ring_));
    }
    if (free_ids_.empty()) {
        free_ids_.push_back(callbacks_.size());
        callbacks_.emplace_back();
    }
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    entry->user_data = free_ids_.back();
    free_ids_.pop_back();
    callbacks_[entry->user_data] = std::move(on_complete);
    return entry;
}

// Entries are submitted in order, so this cannot affect a later operation that reuses `operation_id`.
void Ring::cancel(uint64_t operation_id) {
    io_uring_prep_cancel64(prepare([](const Completion&) {}), operation_id, 0);
}

void Ring::bind_to_thread() {
    if (std::exchange(is_bound_, true)) return;
    // liburing 2.3 declares io_uring_enable_rings but does not export it.
    const int result = io_uring_register(ring_.ring_fd, IORING_REGISTER_ENABLE_RINGS, nullptr, 0);
    ASSERT_INVARIANT(result == 0, "cannot enable an io_uring: errno={}", -result);
    confine_kernel_threads(ring_);
}

void Ring::submit() {
    const bool has_kernel_work =
        (IO_URING_READ_ONCE(*ring_.sq.kflags) & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0;
    if (has_kernel_work || io_uring_sq_ready(&ring_) > 0) check_enter_result(io_uring_submit_and_get_events(&ring_));
}

void Ring::submit_and_wait(std::optional<Duration> timeout) {
    if (!timeout) return check_enter_result(io_uring_submit_and_wait(&ring_, 1));
    __kernel_timespec time{.tv_sec = *timeout / 1s, .tv_nsec = (*timeout % 1s).count()};
    io_uring_cqe* first_entry = nullptr;
    check_enter_result(io_uring_submit_and_wait_timeout(&ring_, &first_entry, 1, &time, nullptr));
}

bool Ring::dispatch_completions() {
    const unsigned count = io_uring_cq_ready(&ring_);
    for (unsigned index = 0; index < count; ++index) {
        const io_uring_cqe* entry = &ring_.cq.cqes[*ring_.cq.khead & ring_.cq.ring_mask];
        dispatch_completion(*entry);
        io_uring_cq_advance(&ring_, 1);
    }
    return count > 0;
}

void Ring::dispatch_completion(const io_uring_cqe& entry) {
    const bool has_buffer = (entry.flags & IORING_CQE_F_BUFFER) != 0;
    const uint16_t buffer_index = entry.flags >> IORING_CQE_BUFFER_SHIFT;
    Completion completion{.result = entry.res, .is_last = (entry.flags & IORING_CQE_F_MORE) == 0};
    if (has_buffer && entry.res > 0) completion.received = ByteSpan(get_receive_buffer(buffer_index), entry.res);

    if (!is_cancelling_) callbacks_[entry.user_data](completion);

    if (has_buffer) provide_receive_buffer(buffer_index);
    if (completion.is_last) {
        callbacks_[entry.user_data] = nullptr;
        free_ids_.push_back(entry.user_data);
    }
}

void Ring::cancel_all() {
    if (!is_bound_ || std::exchange(is_cancelling_, true)) return;
    io_uring_prep_cancel64(prepare([](const Completion&) {}), 0, IORING_ASYNC_CANCEL_ANY);
    while (free_ids_.size() < callbacks_.size()) {
        submit_and_wait(std::nullopt);
        dispatch_completions();
    }
}

}  // namespace vdarray

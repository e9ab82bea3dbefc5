#include "io/ring.h"

#include <poll.h>

#include <array>
#include <bit>
#include <numeric>
#include <thread>

#include "common/assert.h"
#include "common/bytes.h"
#include "io/file_descriptor.h"

namespace vdarray {
namespace {

constexpr unsigned kSubmissionEntryCount = 256;  // Small, as recent kernels count rings toward RLIMIT_MEMLOCK.
constexpr unsigned kCompletionEntryCount = 1024;
constexpr uint16_t kBufferGroup = 0;
// An append that spans two buffers is copied once more. A size that is not a power of two spreads the buffers' first
// pages, which are used most, over the cache sets.
constexpr uint16_t kReceiveBufferCount = 128;
constexpr size_t kReceiveBufferSize = 52 * kKiB;
constexpr size_t kMinCirculatingBufferCount = 4;
constexpr size_t kBuffersAddedPerShortage = 8;
constexpr uint64_t kReceivesPerBufferRemoval = 256;

constexpr size_t kMaxLowPrioritySize = 32 * kKiB;  // Per dispatch_completions call.

// An operation's id is the index of its callback, two flags, and above that its deadline in milliseconds, or 0.
constexpr int kDeadlineShift = 24;
constexpr uint64_t kSendFlag = uint64_t{1} << (kDeadlineShift - 1);
constexpr uint64_t kLowPriorityFlag = kSendFlag >> 1;
constexpr uint64_t kIndexMask = kLowPriorityFlag - 1;

uint64_t get_milliseconds(Instant time) { return time.time_since_epoch() / 1ms; }

void check_enter_result(int result) {
    const bool is_transient = result == -EINTR || result == -ETIME || result == -EAGAIN || result == -EBUSY;
    ASSERT_INVARIANT(result >= 0 || is_transient, "io_uring_enter failed with errno={}", -result);
}

// A ring's kernel threads ignore its thread's affinity, so those of a background thread would run on the polling CPUs.
// Those of a thread with one CPU must not compete with it.
void confine_kernel_threads(io_uring& ring) {
    cpu_set_t cpus{};
    if (::sched_getaffinity(0, sizeof(cpus), &cpus) != 0 || CPU_COUNT(&cpus) == 1) return;

    io_uring_register_iowq_aff(&ring, sizeof(cpus), &cpus);
}

}  // namespace

Result<std::unique_ptr<Ring>> Ring::create(WakeSignal& wake_signal, Submitter submitter) {
    if (!wake_signal.get_descriptor().is_valid()) return make_system_error(errno, "cannot create an eventfd");
    std::unique_ptr<Ring> ring(new Ring(wake_signal, submitter));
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
    ring->watch_wake_signal();
    ring->publish_entries();
    return ring;
}

Ring::~Ring() {
    if (ring_.ring_fd < 0) return;
    if (submitter_ == Submitter::kOwner) cancel_all();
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
    spare_buffer_indexes_.resize(kReceiveBufferCount);
    std::iota(spare_buffer_indexes_.begin(), spare_buffer_indexes_.end(), 0);
    circulating_buffer_count_ = kReceiveBufferCount;
    provide_receive_buffers();
    return {};
}

uint8_t* Ring::get_receive_buffer(uint16_t index) const { return receive_buffers_.data() + index * kReceiveBufferSize; }

void Ring::provide_receive_buffers() {
    auto* buffer_ring = reinterpret_cast<io_uring_buf_ring*>(buffer_ring_.data());
    for (; spare_buffer_indexes_.size() > kReceiveBufferCount - circulating_buffer_count_;
         spare_buffer_indexes_.pop_back()) {
        const uint16_t index = spare_buffer_indexes_.back();
        io_uring_buf_ring_add(buffer_ring, get_receive_buffer(index), kReceiveBufferSize, index,
                              io_uring_buf_ring_mask(kReceiveBufferCount), 0);
        io_uring_buf_ring_advance(buffer_ring, 1);
    }
}

void Ring::recycle_receive_buffer(uint16_t index) {
    if (++recycled_buffer_count_ % kReceivesPerBufferRemoval == 0)
        circulating_buffer_count_ = std::max(circulating_buffer_count_ - 1, kMinCirculatingBufferCount);
    spare_buffer_indexes_.push_back(index);
    provide_receive_buffers();
}

void Ring::select_receive_buffer(io_uring_sqe* entry) {
    entry->flags |= IOSQE_BUFFER_SELECT;
    entry->buf_group = kBufferGroup;
}

void Ring::set_low_priority(io_uring_sqe* entry) { entry->user_data |= kLowPriorityFlag; }

// Each write to an eventfd is an edge, so its counter is never read.
void Ring::watch_wake_signal() {
    io_uring_sqe* entry = prepare([this](const Completion& completion) {
        if (completion.is_last) watch_wake_signal();
    });
    io_uring_prep_poll_multishot(entry, wake_signal_.get_descriptor().get(), POLLIN);
}

io_uring_sqe* Ring::prepare(Callback<const Completion&> on_complete) {
    const auto is_full = [this] { return ring_.sq.sqe_tail - known_head_ == kSubmissionEntryCount; };
    while (is_full()) {
        known_head_ = io_uring_smp_load_acquire(ring_.sq.khead);
        if (is_full()) advance_operations(false);
    }
    if (free_indexes_.empty()) {
        free_indexes_.push_back(callbacks_.size());
        callbacks_.emplace_back();
    }
    const uint32_t index = free_indexes_.back();
    free_indexes_.pop_back();
    callbacks_[index] = std::move(on_complete);
    io_uring_sqe* entry = &ring_.sq.sqes[ring_.sq.sqe_tail++ % kSubmissionEntryCount];
    *entry = {};
    entry->user_data = index;
    return entry;
}

io_uring_sqe* Ring::prepare_send(Callback<const Completion&> on_complete, std::optional<Instant> deadline) {
    io_uring_sqe* entry = prepare(std::move(on_complete));
    entry->user_data |= (deadline ? get_milliseconds(*deadline) << kDeadlineShift : 0) | kSendFlag;
    ++pending_send_count_;
    return entry;
}

void Ring::publish_entries() {
    if (std::exchange(published_tail_, ring_.sq.sqe_tail) == ring_.sq.sqe_tail) return;
    io_uring_smp_store_release(ring_.sq.ktail, published_tail_);
    if (submitter_ == Submitter::kOtherThread) wake_signal_.wake_if_sleeping();
}

// For an owner that cannot continue until the kernel has taken entries or completed operations.
void Ring::advance_operations(bool should_wait) {
    ASSERT_INVARIANT(has_submitter(), "over {} operations were started before the reactor ran", kSubmissionEntryCount);
    publish_entries();
    submitter_ == Submitter::kOwner ? enter_kernel(should_wait ? 1 : 0, std::nullopt) : std::this_thread::yield();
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
    submit();  // The affinity of kernel threads can be set only after a submission.
    confine_kernel_threads(ring_);
    std::array thread_limits{kMaxKernelThreadCount, 0U};  // The default is 4 per CPU. 0 keeps the limit for sockets.
    io_uring_register_iowq_max_workers(&ring_, thread_limits.data());
}

bool Ring::submit() {
    const bool has_entries = IO_URING_READ_ONCE(*ring_.sq.ktail) != *ring_.sq.khead;
    const unsigned flags = IO_URING_READ_ONCE(*ring_.sq.kflags);
    if (!has_entries && (flags & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) == 0) return false;
    // The kernel can leave IORING_SQ_TASKRUN set with no work, so only a new completion shows progress.
    const unsigned completion_tail = IO_URING_READ_ONCE(*ring_.cq.ktail);
    enter_kernel(0, std::nullopt);
    return has_entries || IO_URING_READ_ONCE(*ring_.cq.ktail) != completion_tail;
}

// liburing's wrappers assume that one thread both prepares and submits.
void Ring::enter_kernel(unsigned min_completion_count, std::optional<Duration> timeout) {
    __kernel_timespec time{};
    io_uring_getevents_arg argument{};
    if (timeout) {
        time = {.tv_sec = *timeout / 1s, .tv_nsec = (*timeout % 1s).count()};
        argument.ts = reinterpret_cast<uint64_t>(&time);
    }
    const unsigned head = *ring_.sq.khead;
    const unsigned tail = io_uring_smp_load_acquire(ring_.sq.ktail);
    disable_overdue_entries(head, tail);
    check_enter_result(io_uring_enter2(ring_.ring_fd, tail - head, min_completion_count,
                                       IORING_ENTER_GETEVENTS | IORING_ENTER_EXT_ARG,
                                       reinterpret_cast<sigset_t*>(&argument), sizeof(argument)));
}

void Ring::disable_overdue_entries(unsigned head, unsigned tail) const {
    if (head == tail) return;
    const uint64_t now = get_milliseconds(std::chrono::steady_clock::now());
    for (; head != tail; ++head) {
        io_uring_sqe* entry = &ring_.sq.sqes[head % kSubmissionEntryCount];
        const uint64_t deadline = entry->user_data >> kDeadlineShift;
        if (deadline != 0 && deadline < now) io_uring_prep_nop(entry);
    }
}

bool Ring::has_completions() const {
    return IO_URING_READ_ONCE(*ring_.cq.ktail) != IO_URING_READ_ONCE(*ring_.cq.khead);
}

// The head is stored once, because the submitter polls its cache line.
bool Ring::dispatch_completions() {
    const unsigned head = *ring_.cq.khead;
    unsigned count = io_uring_cq_ready(&ring_);
    // The kernel ends the submitter's wait only if it finds a completion, so none is consumed before then.
    if (count > 0 && submitter_ == Submitter::kOtherThread && wake_signal_.is_sleeping()) count = 0;
    for (unsigned index = 0; index < count; ++index) {
        const io_uring_cqe& source = ring_.cq.cqes[(head + index) % kCompletionEntryCount];
        const CompletionEntry entry{source.user_data, source.res, source.flags};
        (entry.user_data & kLowPriorityFlag) != 0 ? postponed_completions_.push_back(entry)
                                                  : dispatch_completion(entry);
    }
    io_uring_cq_advance(&ring_, count);
    if (postponed_completions_.empty()) return count > 0;
    dispatch_postponed_completions();
    return true;
}

void Ring::dispatch_postponed_completions() {
    size_t count = 0;
    for (size_t size = 0; count < postponed_completions_.size() && (size < kMaxLowPrioritySize || is_cancelling_);
         ++count) {
        const CompletionEntry& entry = postponed_completions_[count];
        if ((entry.flags & IORING_CQE_F_BUFFER) == 0 || entry.result <= 0) continue;
        size += entry.result;
    }
    for (; count > 0; --count) {
        dispatch_completion(postponed_completions_.front());
        postponed_completions_.pop_front();
    }
}

void Ring::dispatch_completion(const CompletionEntry& entry) {
    const bool has_buffer = (entry.flags & IORING_CQE_F_BUFFER) != 0;
    const uint16_t buffer_index = entry.flags >> IORING_CQE_BUFFER_SHIFT;
    Completion completion{.result = entry.result, .is_last = (entry.flags & IORING_CQE_F_MORE) == 0};
    if (has_buffer && entry.result > 0) completion.received = ByteSpan(get_receive_buffer(buffer_index), entry.result);

    const uint32_t index = entry.user_data & kIndexMask;
    if ((entry.user_data & kSendFlag) != 0) --pending_send_count_;
    if (!is_cancelling_) callbacks_[index](completion);

    if (has_buffer) recycle_receive_buffer(buffer_index);
    if (entry.result == -ENOBUFS) {
        circulating_buffer_count_ =
            std::min<size_t>(circulating_buffer_count_ + kBuffersAddedPerShortage, kReceiveBufferCount);
        provide_receive_buffers();
    }
    if (completion.is_last) {
        callbacks_[index] = nullptr;
        free_indexes_.push_back(index);
    }
}

void Ring::cancel_all() {
    if (!has_submitter() || std::exchange(is_cancelling_, true)) return;
    io_uring_prep_cancel64(prepare([](const Completion&) {}), 0, IORING_ASYNC_CANCEL_ANY);
    while (free_indexes_.size() < callbacks_.size()) {
        advance_operations(true);
        dispatch_completions();
    }
}

}  // namespace vdarray

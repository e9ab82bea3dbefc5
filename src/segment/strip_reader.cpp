#include "segment/strip_reader.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <bitset>

#include "common/mutation.h"
#include "io/retry.h"
#include "segment/parity_decoder.h"
#include "segment/restore_source.h"

namespace vdarray {
namespace {

constexpr int kHedgeDelayFactor = 5;  // Above the tail of a busy worker, to which each rebuild adds 5 or 12 reads.
constexpr Duration kTransferTimePerByte = 10ns;
constexpr int kMedianStepDivisor = 16;
// Under general load, 1 read in this many makes a drive overdue. See journal/rebuilds-overloaded-busy-workers.md.
constexpr int kReadsPerOverdueDrive = 1000;
constexpr int kTailStepDivisor = 4;
constexpr Duration kMaxTailLatency = 20ms;
// Under load a client's read waits longer than this for its epoch check, so requests to a drive can share a packet.
constexpr Duration kRequestBatchDelay = 250us;
// At longer intervals few reads would find a second request to their drive.
constexpr Duration kMaxBatchedReadInterval = 125us;
constexpr uint64_t kMaxBatchedReadSize = 9 * kKiB;  // The reads of one large request must not delay each other.
constexpr int kReadIntervalSampleCount = 32;
constexpr Duration kMaxReadIntervalSample = kReadIntervalSampleCount * kMaxBatchedReadInterval;
// Damage in transit and drives that are briefly unavailable must not be reported as data loss.
constexpr int kDataLossAttemptCount = 4;
constexpr int kLimitedAttemptCount = 8;
constexpr Duration kDriveRetryInterval = 200ms;  // While a read waits for the object store.
constexpr Duration kObjectHedgeDelay = 1s;
// If the object store is slow or down, every read is late or fails, and each would add 6 or 13 requests.
constexpr size_t kMaxObjectHedgeCount = 16;
constexpr int kFailureCountForWarning = 3;  // Single failures are normal for an object store.
// More would delay the replies to appends behind it.
constexpr uint64_t kMaxSharedLinkPendingBytes = 256 * kKiB;

bool is_segment_released(const StripRead& read) { return read.is_segment_released && read.is_segment_released(); }

}  // namespace

// Asks the sources in order of cost: the strip's drive, the other drives, the strip's object, the other objects.
// A source that is late stays in use while the next one is asked, and the first valid result wins.
class StripReader::Attempt {
public:
    Attempt(StripReader& reader, const SegmentKeys& keys, const Lineage& lineage, const StripRead& read,
            ReadStrip& request)
        : reader_(reader),
          executor_(reader.runtime_.executor),
          keys_(keys),
          lineage_(lineage),
          read_(read),
          request_(request),
          size_(request.get_size()),
          decoder_(keys.size(), read.strip_index),
          timer_(executor_),
          object_reads_(executor_) {}

    // Gives kUnavailable if the object store failed.
    Task<Result<Buffer>> run() {
        const Duration hedge_delay = reader_.get_hedge_delay(size_);
        const Duration drive_timeout = hedge_delay + get_link(read_.strip_index).get_silence_timeout();
        if (is_responsive(read_.strip_index) || !is_rebuild_faster()) {
            start_drive_read(read_.strip_index);
            if (pending_count_ > 0) co_await wait_for_sources(hedge_delay);
            if (result_) co_return *std::move(result_);
            if (pending_count_ > 0) co_await handle_overdue_drive(drive_timeout);
        }
        const bool prefers_drives = pending_count_ > 0 || has_enough_available_drives();
        if (!result_ && prefers_drives) co_await read_other_drives(drive_timeout);
        if (!result_) co_await read_own_object();
        if (!result_ && !prefers_drives) co_await read_other_drives(drive_timeout);
        if (!result_) co_await read_other_objects();
        // With the objects, a drive that is slower than the bucket can have the last missing strip.
        if (!result_ && can_drives_succeed()) co_await wait_for_sources(drive_timeout);
        if (!result_ && !absl::IsUnavailable(get_error())) co_await check_object_store();
        if (result_) co_return *std::move(result_);
        co_return get_error();
    }

private:
    DriveLink& get_link(size_t strip_index) const {
        const size_t drive = keys_[strip_index].drive;
        return *(reader_.can_use_shared_link(drive) ? *reader_.shared_links_ : reader_.links_)[drive];
    }
    size_t get_data_strip_count() const { return keys_.size() - kParityStripCount; }
    bool is_responsive(size_t strip_index) const {
        return get_link(strip_index).get_state() == DriveLink::State::kResponsive;
    }

    // False under general overload, when a rebuild would only multiply the load.
    bool is_rebuild_faster() const {
        size_t responsive_count = 0;
        for (size_t index = 0; index < keys_.size(); ++index) {
            responsive_count += index != read_.strip_index && is_responsive(index);
        }
        return responsive_count >= get_data_strip_count();
    }

    bool has_enough_available_drives() const {
        size_t available_count = 0;
        for (size_t index = 0; index < keys_.size(); ++index) {
            if (get_link(index).get_state() == DriveLink::State::kUnavailable) continue;
            if (index == read_.strip_index && !calls_[index]) return true;
            available_count += index != read_.strip_index;
        }
        return available_count >= get_data_strip_count();
    }

    // Resumes when there is a result, when every source has answered, or after `timeout`.
    Future<> wait_for_sources(Duration timeout) {
        wakeup_.emplace();
        timer_.start(timeout, [this] { wakeup_->set_value(); });
        return wakeup_->get_future();
    }

    Task<> handle_overdue_drive(Duration timeout) {
        reader_.record_overdue_drive(keys_[read_.strip_index].drive);
        calls_[read_.strip_index]->mark_overdue();
        if (!is_rebuild_faster()) co_await wait_for_sources(timeout);
        if (!result_ && pending_count_ > 0) reader_.hedge_count_.Increment();
    }

    // Asks only as many as a rebuild needs at first, if that many are responsive. A read that is late already asks all.
    Task<> read_other_drives(Duration timeout) {
        const bool has_choice = pending_count_ == 0 && is_rebuild_faster();
        for (size_t index = 0, count = 0; index < keys_.size() && (!has_choice || count < get_data_strip_count());
             ++index) {
            if (index == read_.strip_index || (has_choice && !is_responsive(index))) continue;
            if (!calls_[index]) start_drive_read(index);
            ++count;
        }
        if (can_drives_succeed()) co_await wait_for_pieces();
        if (result_) co_return;
        for (size_t index = 0; index < keys_.size(); ++index) {
            if (!calls_[index]) start_drive_read(index);
        }
        if (can_drives_succeed()) co_await wait_for_pieces();
        if (!result_ && can_drives_succeed()) co_await wait_for_sources(timeout);
    }

    Task<> wait_for_pieces() {
        co_await wait_for_sources(reader_.get_hedge_delay(get_data_strip_count() * size_));
        for (std::optional<DriveCall>& call : calls_) {
            if (call && !result_) call->mark_overdue();
        }
    }

    bool can_drives_succeed() const {
        const std::optional<DriveCall>& own_call = calls_[read_.strip_index];
        if (own_call && own_call->is_pending()) return true;
        return pending_count_ > 0 && pending_count_ + piece_count_ >= get_data_strip_count();
    }

    bool can_hedge() const { return reader_.object_hedge_count_ < kMaxObjectHedgeCount; }

    Task<> read_own_object() {
        reader_.object_read_count_.Increment();
        start_object_read(read_.strip_index);
        do {
            co_await await_with_timeout(wait_for_objects(), kObjectHedgeDelay);
        } while (!result_ && object_reads_.get_task_count() > 0 && !can_hedge());
    }

    Task<> read_other_objects() {
        const bool is_hedge = object_reads_.get_task_count() > 0 || absl::IsUnavailable(object_error_);
        if (result_ || (is_hedge && !can_hedge())) co_return;
        reader_.object_hedge_count_ += is_hedge;
        const absl::Cleanup finish_hedge = [&reader = reader_, is_hedge] { reader.object_hedge_count_ -= is_hedge; };
        for (size_t index = 0; index < keys_.size(); ++index) {
            if (index != read_.strip_index) start_object_read(index);
        }
        co_await wait_for_objects();
    }

    // A proxy's page in reply to a range request looks like a damaged or short object, but never like a listing.
    Task<> check_object_store() {
        auto request = reader_.runtime_.object_store.list_objects(format_object_key(keys_[read_.strip_index]), "");
        object_reads_.spawn(forward_result(std::move(request), [this](const Result<ObjectListing>& listing) {
            if (!absl::IsPermissionDenied(listing.status())) object_error_ = listing.status();
            if (wakeup_) wakeup_->set_value();
        }));
        co_await wait_for_objects();
    }

    Task<> wait_for_objects() {
        timer_.start(kDriveRetryInterval, [this] { retry_drives(); });
        while (!result_ && object_reads_.get_task_count() > 0) co_await wakeup_.emplace().get_future();
    }

    void retry_drives() {
        if (!result_ && is_segment_released(read_)) {
            result_ = make_error(StatusCode::kUnavailable, "a merge has released the segment");
            return wakeup_->set_value();
        }
        for (size_t index = 0; index < keys_.size(); ++index) {
            if (calls_[index] && calls_[index]->is_pending()) {
                calls_[index]->mark_overdue();
            } else if (!received_strips_[index]) {
                start_drive_read(index);
            }
        }
        timer_.start(kDriveRetryInterval, [this] { retry_drives(); });
    }

    void start_drive_read(size_t strip_index) {
        DriveLink& link = get_link(strip_index);
        if (link.get_state() == DriveLink::State::kUnavailable) return;
        request_.key = keys_[strip_index];
        ++pending_count_;
        // In a healthy array the delay costs more than it gains, as a read can need the block map first.
        const bool is_planned_rebuild = strip_index != read_.strip_index && !calls_[read_.strip_index];
        if (is_planned_rebuild && size_ <= kMaxBatchedReadSize && reader_.is_batching_requests())
            link.start_request_batch(kRequestBatchDelay);
        if (strip_index == read_.strip_index) own_start_time_ = executor_.get_time();
        calls_[strip_index].emplace(link, request_, Buffer(), size_, [this, strip_index](std::optional<Buffer> bytes) {
            --pending_count_;
            answered_drives_[strip_index] = bytes.has_value();
            if (strip_index == read_.strip_index) reader_.record_latency(executor_.get_time() - own_start_time_, size_);
            if (bytes && bytes->size() == size_) add_bytes(strip_index, *std::move(bytes));
            if ((result_ || pending_count_ == 0) && wakeup_) wakeup_->set_value();
        });
    }

    void start_object_read(size_t strip_index) {
        Task<Result<Buffer>> task = read_strip_object(reader_.runtime_, lineage_, keys_[strip_index], request_.ranges);
        object_reads_.spawn(forward_result(std::move(task), [this, strip_index](Result<Buffer> bytes) {
            if (bytes.ok()) {
                add_bytes(strip_index, *std::move(bytes));
            } else if (absl::IsNotFound(bytes.status())) {
                is_object_absent_ |= strip_index == read_.strip_index;
            } else if (!absl::IsOutOfRange(bytes.status())) {
                object_error_ = bytes.status();
            }
            if (wakeup_) wakeup_->set_value();
        }));
    }

    void add_bytes(size_t strip_index, Buffer bytes) {
        if (result_) return;
        if (strip_index != read_.strip_index) {
            ++piece_count_;
            received_strips_.set(strip_index);
            if (std::optional<Buffer> decoded = decoder_.add_piece(strip_index, std::move(bytes), read_.is_valid)) {
                result_ = *std::move(decoded);
                reader_.parity_read_count_.Increment();
            }
            for (const size_t index : decoder_.get_damaged_strips()) report_damage(index);
        } else if (read_.is_valid(bytes)) {
            result_ = std::move(bytes);
        } else {
            report_damage(strip_index);
        }
    }

    void report_damage(size_t strip_index) {
        reader_.invalid_read_count_.Increment();
        get_link(strip_index).report_strip(keys_[strip_index]);
    }

    // An absent object does not show a deletion, as the bucket can have lost it.
    bool can_silent_drives_help() const {
        if (answered_drives_.count() == keys_.size()) return false;  // `received_strips_` includes damaged copies.
        const bool is_own_drive_silent = !answered_drives_[read_.strip_index];
        return (answered_drives_ & ~received_strips_).count() <= kParityStripCount ||
               (is_own_drive_silent && received_strips_.any());
    }

    Status get_error() const {
        const std::string name = format_object_key(keys_[read_.strip_index]);
        if (!object_error_.ok()) return make_error(StatusCode::kUnavailable, "{}", get_message(object_error_));
        if (can_silent_drives_help() && is_rule_enabled(Rule::kWaitForSilentDrives)) {
            return make_error(StatusCode::kUnavailable,
                              "the object is absent or damaged, and drives of the segment do not answer");
        }
        if (is_object_absent_) return make_error(StatusCode::kNotFound, "strip {} has been deleted", name);
        return make_error(StatusCode::kDataLoss, "no copy or parity of strip {} has valid bytes at offset {}", name,
                          request_.ranges.front().offset);
    }

    StripReader& reader_;
    Executor& executor_;
    const SegmentKeys& keys_;
    const Lineage& lineage_;
    const StripRead& read_;
    ReadStrip& request_;
    const uint64_t size_;
    ParityDecoder decoder_;
    std::optional<Result<Buffer>> result_;
    size_t pending_count_ = 0;  // Of `calls_`.
    size_t piece_count_ = 0;
    std::bitset<kWideSegmentWidth> answered_drives_;  // By strip index.
    std::bitset<kWideSegmentWidth> received_strips_;
    Instant own_start_time_;
    bool is_object_absent_ = false;
    Status object_error_;
    std::optional<Promise<>> wakeup_;
    Timer timer_;
    std::array<std::optional<DriveCall>, kWideSegmentWidth> calls_;
    TaskScope object_reads_;
};

StripReader::StripReader(const Runtime& runtime, const DriveLinks& links, TrafficClass traffic_class,
                         const DriveLinks* shared_links)
    : runtime_(runtime),
      links_(links),
      shared_links_(shared_links),
      traffic_class_(traffic_class),
      min_hedge_delay_(traffic_class == TrafficClass::kBulk ? 100ms : Duration(900us)),
      median_latency_(min_hedge_delay_),
      mean_read_interval_(kMaxReadIntervalSample),
      last_read_time_(runtime.executor.get_time()),
      hedge_count_(runtime.metrics.get_counter("segment_hedged_reads_total", "Reads whose drive was overdue")),
      parity_read_count_(runtime.metrics.get_counter("segment_parity_reads_total", "Reads rebuilt from other strips")),
      object_read_count_(runtime.metrics.get_counter("segment_object_reads_total", "Reads that used the object store")),
      invalid_read_count_(runtime.metrics.get_counter("segment_invalid_reads_total",
                                                      "Damaged ranges that reads detected and reported")) {}

bool StripReader::can_use_shared_link(size_t drive) const {
    return shared_links_ != nullptr && drive < shared_links_->size() && (*shared_links_)[drive]->is_connected() &&
           (*shared_links_)[drive]->get_pending_bytes() < kMaxSharedLinkPendingBytes;
}

Task<Result<Buffer>> StripReader::read_strip(SegmentKeys keys, Lineage lineage, StripRead read) {
    ReadStrip request{.ranges = std::move(read.ranges)};
    if (request.get_size() == 0) co_return Buffer();
    if (request.get_size() <= kMaxBatchedReadSize) record_read_start();
    ++open_read_count_;
    const absl::Cleanup finish_read = [this] { --open_read_count_; };
    int data_loss_count = 0;
    int failure_count = 0;
    for (Backoff backoff(runtime_.random, 20ms, 500ms);; co_await backoff.wait()) {
        Attempt attempt(*this, keys, lineage, read, request);
        Result<Buffer> result = co_await attempt.run();
        if (result.ok() || absl::IsNotFound(result.status())) co_return result;
        if (absl::IsUnavailable(result.status()) && is_segment_released(read)) co_return result;
        if (absl::IsDataLoss(result.status()) && ++data_loss_count == kDataLossAttemptCount) co_return result;
        if (++failure_count >= kLimitedAttemptCount && read.has_retry_limit && absl::IsUnavailable(result.status())) {
            co_return result;
        }
        if (failure_count >= kFailureCountForWarning && warning_throttle_.try_acquire(runtime_.executor.get_time())) {
            spdlog::warn("retrying read of strip {}: {}", format_object_key(keys[read.strip_index]),
                         get_message(result.status()));
        }
    }
}

void StripReader::record_read_start() {
    const Instant now = runtime_.executor.get_time();
    const Duration interval = std::min(now - std::exchange(last_read_time_, now), kMaxReadIntervalSample);
    mean_read_interval_ += (interval - mean_read_interval_) / kReadIntervalSampleCount;
}

bool StripReader::is_batching_requests() const {
    return traffic_class_ != TrafficClass::kBulk && open_read_count_ > 1 &&
           mean_read_interval_ < kMaxBatchedReadInterval;
}

Duration StripReader::get_hedge_delay(uint64_t size) const {
    return std::max({min_hedge_delay_, kHedgeDelayFactor * median_latency_, tail_latency_}) +
           kTransferTimePerByte * size;
}

void StripReader::record_latency(Duration latency, uint64_t size) {
    const Duration step = median_latency_ / kMedianStepDivisor;
    const bool is_above = latency > median_latency_ + kTransferTimePerByte * size;
    median_latency_ = std::max(median_latency_ + (is_above ? step : -step), min_hedge_delay_ / kHedgeDelayFactor);
    tail_latency_ -= tail_latency_ / (kTailStepDivisor * kReadsPerOverdueDrive);
}

// A rebuild can avoid kParityStripCount drives. If others are overdue too, the cause is load, to which it would add.
void StripReader::record_overdue_drive(size_t drive) {
    if (std::ranges::count(overdue_drives_, drive) > 0) return;
    overdue_drives_.push_back(drive);
    if (overdue_drives_.size() <= kParityStripCount) return;
    overdue_drives_.erase(overdue_drives_.begin());
    const Duration delay = get_hedge_delay(0);
    tail_latency_ = std::min(delay + delay / kTailStepDivisor, kMaxTailLatency);
}

}  // namespace vdarray

#include "local/latency_disk.h"

#include <deque>

#include "io/async.h"
#include "local/latency_model.h"

namespace vdarray {
namespace {

constexpr size_t kMaxOperationSize = 256 * kKiB;  // As EBS counts operations on SSD volumes.
constexpr Duration kMaxOperationBurst = 1ms;      // Unused operations of log_iops accumulate for this long.

// A read or write waits for one of log_queue_depth slots. It then goes to the real disk, and completes once that has
// finished and the later of its sampled latency and its transfer at log_bandwidth has elapsed. The latency starts
// when log_iops admits the request.
class LatencyDisk final : public Disk {
public:
    LatencyDisk(std::unique_ptr<Disk> disk, Executor& executor, uint64_t seed, Config::Injection model)
        : disk_(std::move(disk)), executor_(executor), random_(seed), model_(std::move(model)), requests_(executor) {}

    uint64_t get_size() const override { return disk_->get_size(); }
    DiskProperties get_properties() const override { return disk_->get_properties(); }
    LogHead* get_external_head() override { return disk_->get_external_head(); }
    Future<Result<Buffer>> read(uint64_t offset, size_t length) override {
        return submit_request<Result<Buffer>>(length, [=, this] { return disk_->read(offset, length); });
    }

    Future<Status> write_and_sync(uint64_t offset, Buffer data) override {
        const size_t size = data.size();
        return submit_request<Status>(size, [this, offset, data = std::move(data)]() mutable {
            return disk_->write_and_sync(offset, std::move(data));
        });
    }

private:
    template <typename Value>
    Future<Value> submit_request(size_t size, auto start_operation) {
        const Promise<Value> promise;
        waiting_.push_back(run_request(size, std::move(start_operation), promise));
        start_waiting_request();
        return promise.get_future();
    }

    void start_waiting_request() {
        if (waiting_.empty() || (model_.log_queue_depth > 0 && in_flight_count_ == model_.log_queue_depth)) return;
        Task<> request = std::move(waiting_.front());
        waiting_.pop_front();
        ++in_flight_count_;
        requests_.spawn(std::move(request));
    }

    template <typename Value>
    Task<> run_request(size_t size, auto start_operation, Promise<Value> promise) {
        const Promise<> elapsed;
        Timer timer(executor_);
        timer.start(sample_completion_time(size), [elapsed] { elapsed.set_value(); });
        Value result = co_await start_operation();
        co_await elapsed.get_future();
        promise.set_value(std::move(result));
        --in_flight_count_;
        start_waiting_request();
    }

    Instant sample_completion_time(size_t size) {
        const Instant now = executor_.get_time();
        Duration latency = model_.log_latency + sample_jitter(random_, model_.log_jitter);
        if (random_.generate_fraction() < model_.log_stall_probability) latency += model_.log_stall_duration;
        transfer_end_time_ = std::max(transfer_end_time_, now) + get_transfer_duration(size, model_.log_bandwidth);
        const Instant start_time = std::max(now, next_operation_time_);
        next_operation_time_ = std::max(next_operation_time_, now - kMaxOperationBurst) +
                               get_transfer_duration(divide_rounding_up(size, kMaxOperationSize), model_.log_iops);
        return std::max(start_time + latency, transfer_end_time_);
    }

    const std::unique_ptr<Disk> disk_;
    Executor& executor_;
    SeededRandom random_;
    const Config::Injection model_;
    std::deque<Task<>> waiting_;
    uint32_t in_flight_count_ = 0;
    Instant transfer_end_time_;
    Instant next_operation_time_;
    TaskScope requests_;
};

}  // namespace

std::unique_ptr<Disk> inject_disk_latency(std::unique_ptr<Disk> disk, Executor& executor, Random& random,
                                          const Config::Injection& injection, const std::string& drive_name) {
    Config::Injection model = injection;
    if (model.slow_drive == drive_name) model.log_latency += model.slow_drive_latency;
    const bool has_effect = model.log_latency > 0ns || model.log_jitter > 0ns || model.log_stall_probability > 0 ||
                            model.log_queue_depth > 0 || model.log_bandwidth > 0 || model.log_iops > 0;
    if (!has_effect) return disk;
    return std::make_unique<LatencyDisk>(std::move(disk), executor, random.generate_uint64(), std::move(model));
}

}  // namespace vdarray

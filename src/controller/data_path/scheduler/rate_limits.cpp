#include "controller/data_path/scheduler/rate_limits.h"

#include <cmath>

#include "controller/data_path/shard_router.h"

namespace vdarray {
namespace {

// A volume may be this far ahead of a limit, so that random arrivals below it do not wait.
constexpr Duration kBurstDuration = 20ms;
// The rate halves at equal steps of backpressure, so the control loop has the same gain at every rate.
constexpr double kMaxBytesPerSecond = 1e9;
constexpr double kRateHalvingCount = 13;
// Above the backpressure that a shard gets when its share of the write buffer shrinks.
constexpr double kMinSparseBackpressure = 2.0 / 3;
constexpr Duration kMaxBackpressureDelay = 50ms;  // Per piece, whose result reports the current backpressure.
constexpr Duration kMaxDebt = 24h;                // Prevents an overflow.

double compute_seconds(double amount, uint64_t limit_per_second) {
    return limit_per_second == 0 ? 0 : amount / static_cast<double>(limit_per_second);
}

Duration convert_seconds(double seconds) { return Duration(std::llround(seconds * std::nano::den)); }

Duration compute_backpressure_delay(double size, double backpressure) {
    const double rate = kMaxBytesPerSecond * std::exp2(-kRateHalvingCount * backpressure);
    return convert_seconds(std::max<double>(size, kSectorSize) / rate);
}

double get_piece_data_size(const RoutedRequest& request, uint32_t piece_index) {
    return get_data_size(request.io) == 0 ? 0 : request.get_piece_range(piece_index).length;
}

// A busy volume of 4 KiB writes is backlogged after a stall too, and a copy with one large request open is sparse.
bool has_bulk_backpressure(const Flow& flow) {
    if (!flow.key.is_mutation || flow.router->get_bulk_backpressure() == 0 || flow.is_log) return false;
    return flow.get_next_request().piece_count > 1 ||
           (flow.flow_class == FlowClass::kBacklogged && flow.get_next_cost() > kBlockSize);
}

}  // namespace

double compute_limiting_backpressure(double bytes_per_second) {
    return std::clamp(std::log2(kMaxBytesPerSecond / std::max(bytes_per_second, 1.0)) / kRateHalvingCount, 0.0, 1.0);
}

void RateLimits::set_volume_limits(const Catalog& catalog) {
    auto previous_limits = std::exchange(volume_limits_, {});
    for (const auto& [id, volume] : catalog.volumes) {
        const VolumeLimit limit{volume.iops_limit, volume.bandwidth_limit};
        if (limit != VolumeLimit{} && !volume.is_deleting) volume_limits_[id] = limit;
    }
    std::erase_if(buckets_, [&](const auto& entry) {
        return entry.second.flows.empty() && !catalog.volumes.contains(entry.first.first);
    });
    for (auto& [key, bucket] : buckets_) {
        const auto [volume, kind] = key;
        if (kind != Kind::kAdministrator) continue;
        if (volume_limits_.contains(volume) && volume_limits_[volume] == previous_limits[volume]) continue;
        bucket.next_admission_time = {};
        bucket.debt = 0ns;
        bucket.timer.cancel();
        release_flows(kind, bucket);
    }
}

bool RateLimits::try_to_admit(Flow& flow) {
    if (flow.passed_limit_count == 0 && has_bulk_backpressure(flow)) {
        if (!try_to_pass(Kind::kBulkBackpressure, flow)) return false;
    } else if (flow.passed_limit_count == 0 && flow.key.is_mutation && flow.router->get_backpressure() > 0) {
        const bool is_sparse = flow.flow_class == FlowClass::kSparse || flow.is_log;
        if (!try_to_pass(is_sparse ? Kind::kSparseBackpressure : Kind::kBacklogBackpressure, flow)) return false;
    }
    return flow.passed_limit_count == 2 || !volume_limits_.contains(flow.key.volume) ||
           try_to_pass(Kind::kAdministrator, flow);
}

bool RateLimits::is_limited(const Flow& flow) const {
    return (flow.key.is_mutation &&
            (flow.router->get_backpressure() > 0 || flow.router->get_bulk_backpressure() > 0)) ||
           has_volume_limit(flow.key.volume);
}

bool RateLimits::TokenBucket::is_exempt(const Flow& flow) const {
    const uint64_t number = flow.entries.front().arrival_number;
    if (flow.get_next_request().io.limit_deadline) return number < first_limited_arrival_number;
    return flow.key.is_mutation && number < first_limited_mutation_number;
}

void RateLimits::exempt_requests(VolumeId volume, uint64_t last_arrival_number, bool includes_all_mutations) {
    TokenBucket& bucket = buckets_.try_emplace({volume, Kind::kAdministrator}, executor_).first->second;
    bucket.first_limited_arrival_number = std::max(bucket.first_limited_arrival_number, last_arrival_number + 1);
    if (includes_all_mutations)
        bucket.first_limited_mutation_number = std::max(bucket.first_limited_mutation_number, last_arrival_number);
    std::vector<Flow*> exempt_flows;
    bucket.flows.remove_if([&](Flow* flow) {
        if (!bucket.is_exempt(*flow)) return false;
        exempt_flows.push_back(flow);
        return true;
    });
    for (Flow* flow : exempt_flows) on_release_(*flow);
}

std::vector<std::pair<VolumeId, uint64_t>> RateLimits::count_throttled_requests() const {
    std::vector<std::pair<VolumeId, uint64_t>> counts;
    for (const auto& [key, bucket] : buckets_) {
        for (const Flow* flow : bucket.flows) counts.emplace_back(key.first, flow->entries.size());
    }
    return counts;
}

bool RateLimits::try_to_pass(Kind kind, Flow& flow) {
    TokenBucket& bucket = buckets_.try_emplace({flow.key.volume, kind}, executor_).first->second;
    if (bucket.flows.empty() && bucket.next_admission_time <= executor_.get_time()) {
        charge_piece(kind, bucket, flow);
        return true;
    }
    if (bucket.is_exempt(flow)) {
        bucket.debt = std::min(bucket.debt + compute_piece_duration(kind, flow), kMaxDebt);
        return true;
    }
    bucket.flows.push_back(&flow);
    if (!bucket.timer.is_pending()) start_timer(kind, bucket);
    return false;
}

void RateLimits::charge_piece(Kind kind, TokenBucket& bucket, Flow& flow) {
    const Instant start_time = std::max(bucket.next_admission_time, executor_.get_time() - kBurstDuration);
    const Duration duration = compute_piece_duration(kind, flow);
    bucket.debt -= std::min(bucket.debt, start_time - bucket.next_admission_time);
    const Duration repayment = std::min(bucket.debt, duration);
    bucket.debt -= repayment;
    bucket.next_admission_time = start_time + duration + repayment;
    flow.passed_limit_count = kind == Kind::kAdministrator ? 2 : 1;
}

Duration RateLimits::compute_piece_duration(Kind kind, const Flow& flow) const {
    const RoutedRequest& request = flow.get_next_request();
    if (kind != Kind::kAdministrator) {
        const double size = get_piece_data_size(request, request.next_piece_index);
        double backpressure = flow.router->get_backpressure();
        if (kind == Kind::kSparseBackpressure ||
            (kind == Kind::kBulkBackpressure && flow.flow_class == FlowClass::kSparse))
            backpressure = (backpressure - kMinSparseBackpressure) / (1 - kMinSparseBackpressure);
        const Duration delay = std::min(compute_backpressure_delay(size, backpressure), kMaxBackpressureDelay);
        if (kind != Kind::kBulkBackpressure) return delay;
        return std::max(delay, compute_backpressure_delay(size, flow.router->get_bulk_backpressure()));
    }
    return compute_volume_limit_duration(request, request.next_piece_index);
}

Duration RateLimits::compute_volume_limit_duration(const RoutedRequest& request, uint32_t piece_index) const {
    const auto limit = volume_limits_.find(request.io.volume);
    if (limit == volume_limits_.end()) return 0ns;
    const uint64_t request_size = get_data_size(request.io);
    const double size = get_piece_data_size(request, piece_index);
    return convert_seconds(std::max(compute_seconds(request_size == 0 ? 1 : size / request_size, limit->second.iops),
                                    compute_seconds(size, limit->second.bandwidth)));
}

void RateLimits::release_flows(Kind kind, TokenBucket& bucket) {
    while (!bucket.flows.empty() && bucket.next_admission_time <= executor_.get_time()) {
        Flow& flow = *bucket.flows.front();
        bucket.flows.pop_front();
        charge_piece(kind, bucket, flow);
        on_release_(flow);
    }
    if (!bucket.flows.empty()) start_timer(kind, bucket);
}

void RateLimits::start_timer(Kind kind, TokenBucket& bucket) {
    bucket.timer.start(std::max(bucket.next_admission_time, executor_.get_time()),
                       [this, kind, &bucket] { release_flows(kind, bucket); });
}

void RateLimits::remove_flows(absl::FunctionRef<bool(const Flow*)> should_remove) {
    for (auto& [key, bucket] : buckets_) bucket.flows.remove_if(should_remove);
}

}  // namespace vdarray

#include "io/connection_balancer.h"

#include <algorithm>

namespace vdarray {
namespace {

constexpr Duration kInterval = 30ms;

constexpr Duration kSendCost = 6us;
constexpr Duration kReceiveCost = 3us;
constexpr Duration kCopyCostPerKiB = 200ns;

// Shares of a CPU.
constexpr double kMaxRareUseLoad = 0.01;
constexpr double kMinSourceThreadLoad = 0.3;
constexpr double kMinLoadDifference = 0.08;

// A move reduces the difference between two threads by twice the connection's load, which is only an estimate.
constexpr double kMinDifferenceToLoadRatio = 1.5;

}  // namespace

ConnectionBalancer::Assignment ConnectionBalancer::assign_connection() {
    if (threads_.size() == 1) return {};
    return {.thread_index = 1 + assigned_count_++ % (threads_.size() - 1)};
}

void ConnectionBalancer::record_send(Assignment& assignment, size_t size) const {
    add_cost(assignment, kSendCost + kCopyCostPerKiB * (size / kKiB));
}

void ConnectionBalancer::record_receive(Assignment& assignment, size_t size) const {
    add_cost(assignment, kReceiveCost + kCopyCostPerKiB * (size / kKiB));
}

void ConnectionBalancer::add_cost(Assignment& assignment, Duration cost) const {
    if (assignment.interval_number != interval_number_) {
        assignment.load = 1.0 * assignment.cost / kInterval / (interval_number_ - assignment.interval_number);
        assignment.interval_number = interval_number_;
        assignment.cost = 0ns;
    }
    assignment.cost += cost;
}

bool ConnectionBalancer::is_rarely_used(const Assignment& assignment) { return assignment.load < kMaxRareUseLoad; }

bool ConnectionBalancer::rebalance_connection(Assignment& assignment, bool is_client_connection) {
    ThreadLoad& source = threads_[assignment.thread_index];
    if (source.load < kMinSourceThreadLoad || is_rarely_used(assignment)) return false;
    const auto target = std::ranges::min_element(threads_.begin() + (is_client_connection ? 1 : 0), threads_.end(), {},
                                                 &ThreadLoad::load);
    if (source.load - target->load < std::max(kMinLoadDifference, kMinDifferenceToLoadRatio * assignment.load))
        return false;
    source.load -= assignment.load;
    target->load += assignment.load;
    assignment.thread_index = target - threads_.begin();
    return true;
}

bool ConnectionBalancer::is_update_due(Instant now) const {
    return threads_.size() > 1 && now - interval_start_time_ >= kInterval;
}

void ConnectionBalancer::update_loads(Instant now, std::span<const Duration> busy_times) {
    for (size_t index = 0; index < threads_.size(); ++index) {
        const Duration busy_time = busy_times[index] - threads_[index].busy_time;
        threads_[index] = {busy_times[index], 1.0 * busy_time / (now - interval_start_time_)};
    }
    interval_start_time_ = now;
    ++interval_number_;
}

}  // namespace vdarray

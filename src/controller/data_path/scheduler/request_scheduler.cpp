#include "controller/data_path/scheduler/request_scheduler.h"

#include "controller/data_path/shard_router.h"

namespace vdarray {
namespace {

// The most that a sparse flow has waiting and open.
constexpr uint64_t kMaxAlwaysSparseCost = 16 * kKiB;
constexpr uint64_t kMaxSparseFlowCost = 160 * kKiB;
constexpr uint64_t kMaxSparseRequestCost = 256 * kKiB + kBlockSize;  // If that is one request.
// A flow earns credit while it is sparse, and spends it to stay sparse through a burst or after a stall. Otherwise a
// busy database that fell behind once would get only a checkpoint's share, and might never catch up.
constexpr uint32_t kCostPerBurstCredit = 4;
constexpr uint32_t kMaxBurstCredit = 16 * kMiB;
constexpr uint64_t kMaxBurstOpenCost = 320 * kKiB;
constexpr unsigned kBurstCreditIndexBitCount = 14;
constexpr size_t kMaxIdleFlowCount = 1024;   // Beyond one per active flow.
constexpr uint16_t kLargeRequestStream = 2;  // Detected streams have odd ids.
constexpr uint16_t kZeroRangeStream = 4;     // So that writes do not wait behind the many ranges of a discard.
// If a whole backlog of reads were started, their state would leave the CPU's cache, and the worker would be slowest
// when it is behind. See journal/read-path.md.
constexpr size_t kMaxReadsPerStep = 16;
// Likewise, and less than AppendBatcher sends per step. A queue there would outlast the time for which pieces count in
// the congestion window, which would then admit more. See journal/survivor-fell-behind.md.
constexpr size_t kMaxBackloggedMutationsPerStep = 16;
constexpr Duration kDeadlineCheckInterval = 250ms;
constexpr Duration kCloseCheckInterval = 5ms;
// Commits wait for the end of each step, so a step starts this many reads, and one more for each kWaitingTimePerRead
// that they have waited.
constexpr size_t kMinReadsPerStep = 2;
constexpr Duration kWaitingTimePerRead = 100us;
constexpr Duration kMinStepGap = 20us;    // Reads that arrive this far apart are no burst.
constexpr Duration kMaxSurgePause = 2ms;  // Between two pieces of bulk transfers.

size_t get_burst_credit_index(const FlowKey& key, bool is_log) {
    constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    const uint64_t stream = is_log ? 1 : key.stream;  // A log becomes a new stream when it wraps.
    const uint64_t value = key.client * kMultiplier + (uint64_t{key.volume} << 17 | stream << 1 | key.is_mutation);
    return value * kMultiplier >> (64 - kBurstCreditIndexBitCount);
}

// Other backlogged flows are usually busy volumes that have fallen behind.
bool is_bulk_transfer(const Flow* flow) {
    return flow->key.is_mutation ? flow->get_next_cost() > kBlockSize : flow->key.stream != 0;
}

bool is_step_full(const Flow& next_flow, size_t step_piece_count, size_t max_step_piece_count, Instant now) {
    if (next_flow.key.is_mutation) return step_piece_count >= max_step_piece_count;
    const size_t limit = kMinReadsPerStep + (now - next_flow.get_next_request().arrival_time) / kWaitingTimePerRead;
    return step_piece_count >= std::min(limit, max_step_piece_count);
}

}  // namespace

RequestScheduler::RequestScheduler(Executor& executor, DelayController delays)
    : executor_(executor),
      burst_credits_(1U << kBurstCreditIndexBitCount),
      mutations_{CongestionWindow(kMinBacklogLimits[1]), kMaxRecordPayload, {}, {kMaxBackloggedMutationsPerStep}},
      reads_{CongestionWindow(kMinBacklogLimits[0]), kReadPieceSize, {kMaxReadsPerStep}, {kMaxReadsPerStep}},
      limits_(executor,
              [this](Flow& flow) {
                  activate_flow(flow);
                  dispatch_flows(get_direction(flow));
              }),
      delays_(std::move(delays)),
      timer_(executor) {}

void RequestScheduler::set_volume_limits(const Catalog& catalog) {
    limits_.set_volume_limits(catalog);
    if (std::ranges::any_of(flows_, [this](const auto& entry) { return limits_.has_volume_limit(entry.first.volume); }))
        start_deadline_timer();
}

Flow& RequestScheduler::assign_flow(ShardRouter& router, RoutedRequest& request) {
    const IoRequest& io = request.io;
    // A write that is added again overlaps itself, so the detector would classify it as a new log.
    if (!request.stream) request.stream = streams_.classify_request(io);
    StreamDetector::Stream stream = *request.stream;
    if (stream.id == 0 && request.piece_count > 1) stream.id = kLargeRequestStream;
    if (io.operation == IoOperation::kZeroRange) stream.id = kZeroRangeStream;
    // An NVMe host chooses a queue by CPU, so one checkpoint can use all queues of its association.
    const FlowKey key{io.writer.is_multipath ? io.writer.association : io.connection, io.volume, stream.id,
                      is_mutation(io.operation), io.shard};
    if (flows_.size() > 2 * active_flow_count_ + kMaxIdleFlowCount) erase_idle_flows();
    Flow& flow = flows_[key];
    if (flow.is_idle()) {
        ++active_flow_count_;
        flow.key = key;
        flow.deficit = 0;
        flow.flow_class = FlowClass::kSparse;
        flow.passed_limit_count = 0;
    }
    flow.router = &router;
    flow.is_log = stream.is_log;
    flow.burst_credit = &burst_credits_[get_burst_credit_index(key, stream.is_log)];
    flow.last_request_cost = request.compute_waiting_cost();
    flow.waiting_cost += flow.last_request_cost;
    return flow;
}

bool RequestScheduler::try_to_start_directly(Flow& flow, std::shared_ptr<RoutedRequest>& request, Instant now) {
    RunQueue& queue = get_direction(flow).sparse;
    if (request->piece_count != 1 || !flow.entries.empty() || !queue.flows.empty() || limits_.is_limited(flow))
        return false;
    if (!flow.key.is_mutation && now - std::exchange(read_arrival_time_, now) >= kMinStepGap)
        queue.step_piece_count = 0;
    if (flow.key.is_mutation ? waiting_mutations_.has_mutations(flow.key.volume)
                             : queue.step_piece_count >= kMinReadsPerStep) {
        return false;
    }
    set_window_time(now);
    if (!is_sparse_without_credit(flow) || flow.open_cost >= kMaxBurstOpenCost) return false;
    flow.flow_class = FlowClass::kSparse;
    ShardRouter& router = *flow.router;
    if (!router.can_start_piece(flow, *request) ||
        (request->io.close_monitor && router.get_connection_state(*request, now) != CloseMonitor::State::kOpen)) {
        return false;
    }
    const PieceCharge charge = charge_piece(flow, flow.last_request_cost);
    record_sparse_piece(flow, charge.cost, /*is_burst=*/false);
    router.start_piece(std::move(request), charge);
    return true;
}

void RequestScheduler::add_request(ShardRouter& router, std::shared_ptr<RoutedRequest> request, Instant now) {
    Flow& flow = assign_flow(router, *request);
    if (try_to_start_directly(flow, request, now)) return;
    const IoRequest& io = request->io;
    const Flow::Entry entry{std::move(request), next_arrival_number_++};
    flow.entries.push_back(entry);
    if (flow.entries.size() == 1) {
        activate_flow(flow);
        dispatch_flows(get_direction(flow));
    }
    if (flow.key.is_mutation && entry.request->has_waiting_pieces())
        waiting_mutations_.add_mutation(entry.request->io, entry.arrival_number);
    if (!io.limit_deadline || !limits_.has_volume_limit(io.volume)) return;
    start_deadline_timer();
    if (*io.limit_deadline <= executor_.get_time()) limits_.exempt_requests(io.volume, entry.arrival_number);
}

void RequestScheduler::start_deadline_timer() {
    if (!deadline_timer_.is_pending())
        deadline_timer_.start(kDeadlineCheckInterval, [this] { exempt_overdue_requests(); });
}

// The earlier requests of the volume pass too, because they can precede an overdue one in its flow, or overlap it.
void RequestScheduler::exempt_overdue_requests() {
    const Instant now = executor_.get_time();
    // By volume, and by whether the request overlaps an earlier one.
    std::map<std::pair<VolumeId, bool>, uint64_t> last_overdue_numbers;
    for (const auto& [key, flow] : flows_) {
        if (!limits_.has_volume_limit(key.volume)) continue;
        for (const auto& [request, arrival_number] : flow.entries) {
            if (!request->io.limit_deadline) break;  // A flow has one protocol.
            if (*request->io.limit_deadline > now) {
                start_deadline_timer();
            } else {
                const bool has_overlap =
                    key.is_mutation && waiting_mutations_.find_earlier_overlap(request->io, arrival_number);
                uint64_t& last_number = last_overdue_numbers[{key.volume, has_overlap}];
                last_number = std::max(last_number, arrival_number);
            }
        }
    }
    for (const auto& [key, number] : last_overdue_numbers) limits_.exempt_requests(key.first, number, key.second);
}

RequestScheduler::RequestList RequestScheduler::remove_requests(
    const ShardRouter& router, absl::FunctionRef<bool(const RoutedRequest&)> should_remove) {
    std::vector<Flow::Entry> entries;
    erase_idle_flows();
    for (auto& [key, flow] : flows_) {
        if (flow.router != &router) continue;
        const size_t removed_count = flow.entries.remove_if([&, &flow = flow](const Flow::Entry& entry) {
            if (!should_remove(*entry.request)) return false;
            flow.waiting_cost -= entry.request->compute_waiting_cost();
            if (flow.key.is_mutation) waiting_mutations_.remove_mutation(entry.request->io, entry.arrival_number);
            entries.push_back(entry);
            return true;
        });
        active_flow_count_ -= removed_count > 0 && flow.is_idle();
    }
    if (entries.empty()) return {};

    const auto is_empty = [](const Flow* flow) { return flow->entries.empty(); };
    limits_.remove_flows(is_empty);
    for (const auto& [arrival_number, flow] : std::exchange(overlapping_flows_, {})) activate_flow(*flow);
    for (Direction* direction : {&mutations_, &reads_}) {
        resume_flows(router, direction == &mutations_);
        std::erase_if(direction->sparse.flows, is_empty);
        std::erase_if(direction->backlogged.flows, is_empty);
    }

    std::ranges::sort(entries, {}, &Flow::Entry::arrival_number);
    RequestList requests(entries.size());
    std::ranges::transform(entries, requests.begin(), &Flow::Entry::request);
    return requests;
}

void RequestScheduler::release_charge(const PieceCharge& charge, bool should_record_latency, Instant now) {
    CongestionWindow& window = get_direction(*charge.flow).window;
    const bool is_sparse = charge.flow_class == FlowClass::kSparse;
    if (should_record_latency && is_sparse) delays_.record_latency(charge.start_time, now);
    set_window_time(now);
    if (should_record_latency && !is_sparse) window.record_backlog_latency(charge);
    window.remove_piece(charge);
    charge.flow->open_cost -= charge.cost;
    active_flow_count_ -= charge.flow->is_idle();
}

void RequestScheduler::resume_flows(const ShardRouter& router, bool is_mutation) {
    if (!blocked_flows_.empty()) {
        if (const auto entry = blocked_flows_.extract(std::pair(&router, is_mutation))) {
            for (Flow* flow : entry.mapped()) activate_flow(*flow);
        }
    }
    const Direction& direction = is_mutation ? mutations_ : reads_;
    if (!direction.sparse.flows.empty() || !direction.backlogged.flows.empty()) defer_dispatch();
}

// Many flows that each have little outstanding are a backlog together. A log that has fallen behind stays sparse,
// because it would never catch up with the share of a checkpoint.
bool RequestScheduler::is_sparse_without_credit(const Flow& flow) {
    const uint64_t cost = flow.waiting_cost + flow.open_cost;
    if (flow.is_log || cost <= (cost == flow.last_request_cost ? kMaxSparseRequestCost : kMaxAlwaysSparseCost))
        return true;
    return cost <= kMaxSparseFlowCost && get_direction(flow).window.has_room_for_sparse_flows();
}

uint64_t RequestScheduler::count_open_sparse_pieces() const {
    return mutations_.window.count_recent_sparse_pieces() + reads_.window.count_recent_sparse_pieces();
}

bool RequestScheduler::select_backlogged_flow(Direction& direction, Instant now) const {
    if (now >= direction.bulk_start_time + kMaxSurgePause) return true;
    // A paused checkpoint itself causes an overload of the window, which must not end the pause on a saturated worker.
    const bool should_pause = direction.window.is_overloaded() ? surges_.is_saturated(now)
                                                               : surges_.has_surge(count_open_sparse_pieces(), now);
    if (!should_pause) return true;
    std::deque<Flow*>& flows = direction.backlogged.flows;
    const auto flow = std::ranges::find_if_not(flows, is_bulk_transfer);
    if (flow == flows.end()) return false;
    std::rotate(flows.begin(), flow, flow + 1);
    return true;
}

// dispatch_sparse_flows passes it on if it is backlogged.
void RequestScheduler::activate_flow(Flow& flow) { get_direction(flow).sparse.flows.push_back(&flow); }

void RequestScheduler::block_flow(Flow& flow) { blocked_flows_[{flow.router, flow.key.is_mutation}].push_back(&flow); }

void RequestScheduler::erase_idle_flows() {
    absl::erase_if(flows_, [](const auto& entry) { return entry.second.is_idle(); });
}

void RequestScheduler::set_window_time(Instant now) {
    mutations_.window.set_time(now);
    reads_.window.set_time(now);
    if (!delays_.is_update_due(now)) return;
    const auto [read_limit, mutation_limit] = delays_.update_limits(
        {reads_.window.take_peak_backlog_size(), mutations_.window.take_peak_backlog_size()}, now);
    reads_.window.set_max_size(read_limit);
    mutations_.window.set_max_size(mutation_limit);
}

void RequestScheduler::defer_dispatch() {
    if (std::exchange(is_dispatch_deferred_, true)) return;
    executor_.defer([this] {
        is_dispatch_deferred_ = false;
        dispatch_all_flows();
    });
}

void RequestScheduler::dispatch_all_flows() {
    for (Direction* direction : {&mutations_, &reads_}) dispatch_flows(*direction);
}

void RequestScheduler::dispatch_flows(Direction& direction) {
    const Instant now = executor_.get_time();
    set_window_time(now);
    dispatch_sparse_flows(direction, now);
    dispatch_backlogged_flows(direction, now);
}

void RequestScheduler::dispatch_sparse_flows(Direction& direction, Instant now) {
    auto& [max_step_piece_count, flows, step_piece_count] = direction.sparse;
    while (!flows.empty()) {
        if (is_step_full(*flows.front(), step_piece_count, max_step_piece_count, now)) return set_wake_time(now);
        Flow& flow = *flows.front();
        flows.pop_front();
        const uint32_t cost = flow.get_next_cost();
        const Duration delay = now - flow.get_next_request().arrival_time;
        const bool is_burst = !is_sparse_without_credit(flow);
        flow.flow_class = is_burst && *flow.burst_credit < cost ? FlowClass::kBacklogged : FlowClass::kSparse;
        if (flow.flow_class == FlowClass::kBacklogged) {
            direction.backlogged.flows.push_back(&flow);
        } else if (flow.open_cost >= kMaxBurstOpenCost) {
            block_flow(flow);
        } else if (try_to_start_piece(flow, now)) {
            record_sparse_piece(flow, cost, is_burst);
            if (!flow.key.is_mutation && !limits_.is_limited(flow)) surges_.record_read_delay(delay, now);
            if (!flow.entries.empty()) flows.push_back(&flow);
        }
    }
}

void RequestScheduler::record_sparse_piece(Flow& flow, uint32_t cost, bool is_burst) {
    surges_.record_sparse_piece(count_open_sparse_pieces());
    uint32_t& credit = *flow.burst_credit;
    credit = is_burst ? credit - cost : std::min(credit + cost / kCostPerBurstCredit, kMaxBurstCredit);
    ++get_direction(flow).sparse.step_piece_count;
}

void RequestScheduler::dispatch_backlogged_flows(Direction& direction, Instant now) {
    auto& [max_step_piece_count, flows, step_piece_count] = direction.backlogged;
    while (!flows.empty()) {
        if (is_step_full(*flows.front(), step_piece_count, max_step_piece_count, now)) return set_wake_time(now);
        if (const Instant time = direction.window.get_backlog_start_time(); time > now) return set_wake_time(time);
        if (!select_backlogged_flow(direction, now)) return set_wake_time(direction.bulk_start_time + kMaxSurgePause);
        Flow& flow = *flows.front();
        flows.pop_front();
        if (const RoutedRequest& request = flow.get_next_request();
            request.piece_count == 1 && !limits_.is_limited(flow)) {
            direction.window.record_waiting_time(now - request.arrival_time);
        }
        if (flow.deficit <= 0) {
            flow.deficit += direction.quantum;
            flows.push_back(&flow);
            continue;
        }
        const uint32_t cost = flow.get_next_cost();
        const bool is_bulk = is_bulk_transfer(&flow);
        if (try_to_start_piece(flow, now)) {
            ++step_piece_count;
            if (is_bulk) direction.bulk_start_time = now;
            flow.deficit -= cost;
            if (flow.entries.empty()) continue;
            if (flow.is_log) {
                activate_flow(flow);
                defer_dispatch();
            } else {
                flows.push_front(&flow);
            }
        }
    }
}

bool RequestScheduler::try_hold_for_close(const Flow& flow, Instant now) {
    const IoRequest& request = flow.get_next_request().io;
    if (!request.close_monitor) return false;
    const CloseMonitor::State state = flow.router->get_connection_state(flow.get_next_request(), now);
    if (state == CloseMonitor::State::kOpen) return false;
    // A request that crosses between workers can arrive after the cancellation of its connection.
    if (state == CloseMonitor::State::kClosed) flow.router->block_connection(request.connection);
    if (close_check_timer_.is_pending()) return true;
    close_check_timer_.start(kCloseCheckInterval, [this] {
        for (const auto& [key, flows] : std::exchange(blocked_flows_, {})) {
            for (Flow* blocked_flow : flows) activate_flow(*blocked_flow);
        }
        defer_dispatch();
    });
    return true;
}

bool RequestScheduler::try_to_start_piece(Flow& flow, Instant now) {
    const Flow::Entry& entry = flow.entries.front();
    const bool is_mutation = flow.key.is_mutation;
    if (!flow.router->can_start_piece(flow, *entry.request) || try_hold_for_close(flow, now)) {
        block_flow(flow);
        return false;
    }
    if (const auto arrival_number =
            is_mutation ? waiting_mutations_.find_earlier_overlap(entry.request->io, entry.arrival_number)
                        : std::nullopt) {
        overlapping_flows_.emplace(*arrival_number, &flow);
        return false;
    }
    if (!limits_.try_to_admit(flow)) return false;

    flow.router->start_piece(entry.request, charge_piece(flow, flow.get_next_cost()));
    if (entry.request->has_waiting_pieces()) return true;
    if (is_mutation) {
        waiting_mutations_.remove_mutation(entry.request->io, entry.arrival_number);
        resume_overlapping_flows(entry.arrival_number);
    }
    flow.entries.pop_front();
    return true;
}

PieceCharge RequestScheduler::charge_piece(Flow& flow, uint32_t cost) {
    PieceCharge charge = get_direction(flow).window.add_piece(flow.flow_class, cost);
    charge.flow = &flow;
    flow.passed_limit_count = 0;
    flow.waiting_cost -= cost;
    flow.open_cost += cost;
    return charge;
}

void RequestScheduler::resume_overlapping_flows(uint64_t arrival_number) {
    const auto [first, last] = overlapping_flows_.equal_range(arrival_number);
    if (first == last) return;
    for (auto entry = first; entry != last; ++entry) activate_flow(*entry->second);
    overlapping_flows_.erase(first, last);
    defer_dispatch();
}

void RequestScheduler::set_wake_time(Instant time) {
    if (timer_.is_pending() && wake_time_ <= time) return;
    wake_time_ = time;
    timer_.start(time, [this] {
        const Instant now = executor_.get_time();
        surges_.record_timer_delay(now - wake_time_, count_open_sparse_pieces(), now);
        reads_.sparse.step_piece_count = reads_.backlogged.step_piece_count = 0;
        mutations_.backlogged.step_piece_count = 0;
        dispatch_all_flows();
    });
}

}  // namespace vdarray

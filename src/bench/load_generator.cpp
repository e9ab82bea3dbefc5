#include "bench/load_generator.h"

#include "bench/database_load.h"

namespace vdarray {
namespace {

constexpr uint64_t kSweepQueueDepth = 256;
constexpr uint64_t kSweepPendingBytes = 8 * kMiB;
// A prime above kMaxSlotCount, so that its multiples visit every slot once, with the volumes interleaved.
constexpr uint64_t kSweepStep = 2654435761;

uint64_t get_pending_limit(uint32_t request_size, uint64_t max_count, uint64_t max_bytes) {
    return std::clamp<uint64_t>(max_bytes / request_size, 1, max_count);
}

BlockOperation draw_operation(Random& random, const RequestMix& mix) {
    const double value = random.generate_fraction();
    if (value < mix.read_share) return BlockOperation::kRead;
    return 1 - value <= mix.zero_share ? BlockOperation::kZero : BlockOperation::kWrite;
}

}  // namespace

LoadGenerator::LoadGenerator(Executor& executor, const LoadGeneratorOptions& options, std::vector<LoadVolume> volumes,
                             uint64_t seed)
    : workload_(options.workload),
      random_(seed),
      dispatcher_(executor, random_, std::move(volumes), options.timeout),
      next_slots_(dispatcher_.get_volume_count()) {}

SlotSampler LoadGenerator::make_sampler(const std::set<size_t>& idle_volumes) const {
    SlotSampler sampler;
    for (size_t index = 0; index < dispatcher_.get_volume_count(); ++index) {
        const LoadVolume& volume = dispatcher_.get_volume(index);
        sampler.add_volume(idle_volumes.contains(volume.index) ? 0 : volume.layout.get_slot_count());
    }
    return sampler;
}

Task<Status> LoadGenerator::prefill_slots() { return sweep_slots(BlockOperation::kWrite); }

Task<Status> LoadGenerator::verify_slots() {
    CO_RETURN_IF_ERROR(co_await sweep_slots(BlockOperation::kRead));
    co_return dispatcher_.finish_checks();
}

Task<Status> LoadGenerator::sweep_slots(BlockOperation operation) {
    const SlotSampler sampler = make_sampler({});
    const uint64_t slot_count = sampler.get_slot_count();
    const uint32_t length = workload_.is_database ? kDatabaseSweepSize : workload_.request_size;
    const uint64_t limit = get_pending_limit(length, kSweepQueueDepth, kSweepPendingBytes);
    for (swept_slot_count_ = 0; swept_slot_count_ < slot_count && dispatcher_.get_error().ok();
         swept_slot_count_ += length / workload_.get_slot_size()) {
        if (dispatcher_.get_pending_count() >= limit) co_await dispatcher_.wait_until_pending_below(limit);
        const VolumeSlot target = sampler.locate_slot(swept_slot_count_ * kSweepStep % slot_count);
        dispatcher_.start_request({target.volume_index, target.slot, length, operation});
    }
    co_await dispatcher_.wait_until_pending_below(1);
    co_return dispatcher_.get_error();
}

Task<Result<PhaseStatistics>> LoadGenerator::run_phase(LoadPhase phase, Instant start) {
    active_slots_ = make_sampler(phase.idle_volumes);
    co_await dispatcher_.start_phase(start, phase.duration);
    if (active_slots_.get_slot_count() > 0) {
        co_await (workload_.is_database ? run_database_load(dispatcher_, random_, active_slots_, phase, start)
                                        : run_uniform_load(phase, start));
    }
    co_return co_await dispatcher_.finish_phase();
}

Task<> LoadGenerator::run_uniform_load(const LoadPhase& phase, Instant start) {
    next_target_ = draw_target();
    if (phase.rate > 0)
        co_return co_await dispatcher_.run_open_loop(phase.rate, start, [&] { return plan_request(phase.mix); });
    const uint64_t limit =
        get_pending_limit(workload_.request_size, phase.queue_depth, RequestDispatcher::kMaxPendingBytes);
    while (dispatcher_.is_phase_running()) {
        while (dispatcher_.get_pending_count() < limit) dispatcher_.start_request(plan_request(phase.mix));
        co_await dispatcher_.wait_for_change();
    }
}

VolumeSlot LoadGenerator::draw_target() {
    VolumeSlot target = active_slots_.draw_slot(random_);
    if (workload_.is_sequential) {
        target.slot =
            next_slots_[target.volume_index]++ % dispatcher_.get_volume(target.volume_index).layout.get_slot_count();
    }
    return target;
}

// Targets are drawn one request ahead, because the verifier's state of a random slot is never in the CPU's cache.
PlannedRequest LoadGenerator::plan_request(const RequestMix& mix) {
    const VolumeSlot target = next_target_;
    if (random_.generate_fraction() >= mix.repeat_share) next_target_ = draw_target();
    dispatcher_.get_volume(next_target_.volume_index).verifier->prefetch_slot(next_target_.slot);
    return {target.volume_index, target.slot, workload_.request_size, draw_operation(random_, mix)};
}

}  // namespace vdarray

#include "bench/database_load.h"

namespace vdarray {
namespace {

constexpr uint32_t kPageAlignment = 8 * kKiB;
constexpr Duration kBusyVolumeRetryDelay = 50us;

struct DatabaseLoad {
    // The log is [0, log_size), and the pages are [log_size, total_size).
    struct Regions {
        uint64_t log_size = 0;
        uint64_t total_size = 0;
    };

    Regions get_regions(size_t volume_index) const {
        const uint64_t size = dispatcher.get_volume(volume_index).layout.get_slot_count() * kSectorSize;
        return {round_up(std::llround(size * mix.log_share), kPageAlignment), size};
    }

    PlannedRequest plan_commit(size_t volume_index) const {
        std::atomic<uint64_t>& log_end = dispatcher.get_volume(volume_index).database->log_end;
        const uint64_t log_size = get_regions(volume_index).log_size;
        const uint32_t length = std::min<uint64_t>(mix.commit_sizes.draw_size(random, mix.log_block_size), log_size);
        uint64_t offset = round_up(log_end.load(), mix.log_block_size);
        if (offset > 0 && random.generate_fraction() < mix.rewrite_share) offset -= mix.log_block_size;
        if (offset + length > log_size) offset = 0;
        log_end = offset + length;
        return {volume_index, offset / kSectorSize, length, BlockOperation::kWrite,
                length <= kMaxSmallCommitSize ? DatabaseStream::kSmallCommit : DatabaseStream::kLargeCommit};
    }

    PlannedRequest plan_page_read(size_t volume_index) const {
        const auto [log_size, total_size] = get_regions(volume_index);
        const uint32_t length = std::min<uint64_t>(mix.page_sizes.draw_size(random, kBlockSize), total_size - log_size);
        const uint64_t offset = log_size + random.generate_below((total_size - log_size) / length) * length;
        return {volume_index, offset / kSectorSize, length, BlockOperation::kRead, DatabaseStream::kPageRead};
    }

    PlannedRequest plan_foreground_request(size_t volume_index) const {
        return random.generate_fraction() < phase.mix.read_share ? plan_page_read(volume_index)
                                                                 : plan_commit(volume_index);
    }

    // Poisson arrivals have no memory, so skipping a volume's arrivals here while its bulk job draws them at the same
    // rate leaves their distribution unchanged.
    std::optional<PlannedRequest> plan_arrival() const {
        const size_t volume_index = sampler.draw_slot(random).volume_index;
        if (phase.shared_rate > 0 && dispatcher.get_volume(volume_index).database->bulk_job != BulkJob::kNone) {
            return std::nullopt;
        }
        return plan_foreground_request(volume_index);
    }

    Task<> run_bulk_job(size_t volume_index, BulkJob job, const BulkJobMix& job_mix) const {
        Executor& executor = co_await GetExecutor{};
        const auto [log_size, total_size] = get_regions(volume_index);
        TaskScope foreground(executor);
        if (phase.shared_rate > 0) {
            const double rate = phase.shared_rate * total_size / kSectorSize / sampler.get_slot_count();
            foreground.spawn(dispatcher.run_open_loop(rate, executor.get_time(),
                                                      [=, this] { return plan_foreground_request(volume_index); }));
        }
        const bool is_backup = job == BulkJob::kBackup;
        uint32_t pending_count = 0;
        PlannedRequest plan{.volume_index = volume_index,
                            .operation = is_backup ? BlockOperation::kRead : BlockOperation::kWrite,
                            .stream = is_backup ? DatabaseStream::kBackup : DatabaseStream::kCheckpoint,
                            .pending_count = &pending_count};
        for (uint64_t offset = log_size; offset < total_size && dispatcher.is_phase_running(); offset += plan.length) {
            plan.slot = offset / kSectorSize;
            plan.length = std::min<uint64_t>(job_mix.sizes.draw_size(random, kBlockSize), total_size - offset);
            if (random.generate_fraction() >= job_mix.coverage) continue;
            dispatcher.start_request(plan);
            while (dispatcher.get_error().ok() && pending_count >= job_mix.queue_depth)
                co_await dispatcher.wait_for_change();
        }
        while (dispatcher.get_error().ok() && pending_count > 0) co_await dispatcher.wait_for_change();
    }

    // A volume is chosen in proportion to its traffic, and has one job at a time.
    Task<> run_bulk_jobs(BulkJob job, const BulkJobMix& job_mix) const {
        while (dispatcher.is_phase_running()) {
            const size_t volume_index = sampler.draw_slot(random).volume_index;
            std::atomic<BulkJob>& current_job = dispatcher.get_volume(volume_index).database->bulk_job;
            if (BulkJob expected = BulkJob::kNone; !current_job.compare_exchange_strong(expected, job)) {
                co_await sleep_for(kBusyVolumeRetryDelay);
                continue;
            }
            co_await run_bulk_job(volume_index, job, job_mix);
            current_job = BulkJob::kNone;
            co_await await_with_timeout(dispatcher.wait_for_phase_end(), job_mix.pause);
        }
    }

    RequestDispatcher& dispatcher;
    Random& random;
    const SlotSampler& sampler;
    const LoadPhase& phase;
    const DatabaseMix& mix = phase.database;
};

}  // namespace

Task<> run_database_load(RequestDispatcher& dispatcher, Random& random, const SlotSampler& sampler,
                         const LoadPhase& phase, Instant start) {
    const DatabaseLoad load{dispatcher, random, sampler, phase};
    std::vector<Task<>> tasks;
    if (phase.rate > 0)
        tasks.push_back(dispatcher.run_open_loop(phase.rate, start, [&] { return load.plan_arrival(); }));
    const auto add_jobs = [&](BulkJob job, const BulkJobMix& job_mix) {
        for (uint32_t index = 0; index < job_mix.concurrent_count; ++index)
            tasks.push_back(load.run_bulk_jobs(job, job_mix));
    };
    add_jobs(BulkJob::kCheckpoint, phase.database.checkpoints);
    add_jobs(BulkJob::kBackup, phase.database.backups);
    co_await await_all(std::move(tasks));
}

}  // namespace vdarray

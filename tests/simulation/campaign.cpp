#include "simulation/campaign.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace vdarray {
namespace {

constexpr size_t kMaxJobCount = 1024;
constexpr unsigned kSeedTimeoutSeconds = 300;

// Shared by the processes of a campaign.
struct Progress {
    std::atomic<uint64_t> next_index;
    std::atomic<uint64_t> passed_count;
    std::atomic<uint64_t> failed_count;
    std::atomic<uint64_t> request_count;
    std::atomic<uint64_t> event_count;
    std::atomic<uint64_t> simulated_milliseconds;
    std::array<std::atomic<uint64_t>, kMaxJobCount> current_seeds;
};

void report_failure(Progress& progress, uint64_t seed, std::string_view reason) {
    fmt::print("seed {} failed: {}\n", seed, reason);
    std::fflush(stdout);
    ++progress.failed_count;
}

void run_job(const CampaignOptions& campaign, const RunOptions& options, Progress& progress, size_t job) {
    while (progress.failed_count < campaign.max_failure_count) {
        const uint64_t index = progress.next_index++;
        if (index >= campaign.seed_count) return;
        const uint64_t seed = progress.current_seeds[job] = campaign.first_seed + index;
        alarm(kSeedTimeoutSeconds);
        const RunResult result = run_seed(seed, options);
        progress.request_count += result.request_count;
        progress.event_count += result.event_count;
        progress.simulated_milliseconds += result.simulated_time / 1ms;
        if (result.violation) {
            report_failure(progress, seed, *result.violation);
        } else {
            ++progress.passed_count;
        }
    }
}

}  // namespace

bool run_campaign(const CampaignOptions& campaign, const RunOptions& options) {
    void* memory = mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    ASSERT_INVARIANT(memory != MAP_FAILED, "mmap failed with errno={}", errno);
    Progress& progress = *new (memory) Progress();
    const auto start_time = std::chrono::steady_clock::now();

    std::map<pid_t, size_t> jobs;
    const auto start_job = [&](size_t job) {
        const pid_t pid = fork();
        ASSERT_INVARIANT(pid >= 0, "fork failed with errno={}", errno);
        if (pid == 0) {
            prctl(PR_SET_PDEATHSIG, SIGKILL);
            run_job(campaign, options, progress, job);
            std::exit(EXIT_SUCCESS);
        }
        jobs[pid] = job;
    };
    for (size_t job = 0; job < std::min(campaign.job_count, kMaxJobCount); ++job) start_job(job);
    while (!jobs.empty()) {
        int status = 0;
        const auto entry = jobs.extract(wait(&status));
        if (entry.empty() || status == 0) continue;
        report_failure(progress, progress.current_seeds[entry.mapped()],
                       fmt::format("crash: wait status {:#x}", status));
        start_job(entry.mapped());
    }

    fmt::print("{} seeds passed and {} failed in {:.1f} s: {} requests, {} events, {} simulated seconds\n",
               progress.passed_count.load(), progress.failed_count.load(),
               std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count(),
               progress.request_count.load(), progress.event_count.load(), progress.simulated_milliseconds / 1000);
    const bool has_passed = progress.failed_count == 0;
    munmap(memory, sizeof(Progress));
    return has_passed;
}

}  // namespace vdarray

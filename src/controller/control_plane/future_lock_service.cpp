#include "controller/control_plane/future_lock_service.h"

#include <spdlog/spdlog.h>

#include "catalog/snapshot_locks.h"
#include "common/unix_time.h"

namespace vdarray {

Task<> run_future_lock_expiry(CatalogService& catalog) {
    constexpr uint64_t kMinIntervalMs = 1s / 1ms;
    constexpr uint64_t kMaxIntervalMs = 1min / 1ms;
    const Executor& executor = co_await GetExecutor{};
    std::map<uint64_t, uint64_t> ages_ms = catalog.get_snapshot()->future_lock_ages_ms;
    while (true) {
        const std::map<uint64_t, uint64_t> durations_ms =
            list_future_locks(*catalog.get_snapshot(), executor.get_unix_time_ms());
        std::erase_if(ages_ms, [&](const auto& entry) { return !durations_ms.contains(entry.first); });
        if (durations_ms.empty() && catalog.get_snapshot()->future_lock_ages_ms.empty()) {
            co_await catalog.get_changed().wait();
            continue;
        }
        uint64_t interval_ms = kMaxIntervalMs;
        for (const auto& [end_time_ms, duration_ms] : durations_ms) {
            const auto [age, is_new] = ages_ms.try_emplace(end_time_ms);
            if (is_new) {
                spdlog::warn(
                    "a snapshot lock until {} began in the future, so a clock is or was wrong; it ends after {} s of "
                    "running time",
                    format_unix_time(end_time_ms), duration_ms / 1000);
            }
            interval_ms = std::min(interval_ms, duration_ms - std::min(duration_ms, age->second));
        }
        interval_ms = std::max(interval_ms, kMinIntervalMs);
        co_await sleep_for(std::chrono::milliseconds(interval_ms));
        for (auto& [end_time_ms, age_ms] : ages_ms) age_ms += interval_ms;
        const CatalogUpdate update = [ages_ms, &executor](Catalog& updated) {
            end_future_locks(updated, ages_ms, executor.get_unix_time_ms());
            if (updated.feature_version >= kSecondFeatureVersion) updated.future_lock_ages_ms = ages_ms;
            return Status();
        };
        (co_await catalog.update(update)).IgnoreError();
    }
}

}  // namespace vdarray

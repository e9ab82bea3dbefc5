#include "admin/history_backup.h"

#include <absl/strings/numbers.h>

#include "common/checksum.h"
#include "format/mirrored_object.h"
#include "format/object_keys.h"
#include "io/retry.h"

namespace vdarray {
namespace {

constexpr Duration kUploadInterval = 15s;
// Earlier hours change only when the peer's history is merged, or after the bucket was unavailable.
constexpr uint64_t kRecentHourCount = 2;
constexpr uint64_t kUploadsPerFullComparison = 20;

std::string get_history_prefix(ArrayId array_id) { return get_array_prefix(array_id) + "history/"; }

// Each hour has its own key, because a versioned bucket can limit the versions of one.
std::string get_hour_key(ArrayId array_id, uint64_t hour) {
    return fmt::format("{}{:02}", get_history_prefix(array_id), hour);
}

// The next call repeats what fails.
Task<> delete_hours_before(Runtime runtime, ArrayId array_id, uint64_t first_hour) {
    const std::string prefix = get_history_prefix(array_id);
    const Result<ObjectListing> listing = co_await runtime.object_store.list_objects(prefix, "");
    if (!listing.ok()) co_return;
    for (const FileEntry& object : listing->objects) {
        uint64_t hour = 0;
        if (absl::SimpleAtoi(object.name.substr(prefix.size()), &hour) && hour < first_hour)
            (co_await runtime.object_store.delete_object(object.name)).IgnoreError();
    }
}

// Returns the checksum of the object, or 0 if there is none. A damaged object leaves a gap.
Task<uint32_t> download_hour(Runtime runtime, std::string key, TrafficHistory& history) {
    for (Backoff backoff(runtime.random, 200ms, kUploadInterval);; co_await backoff.wait()) {
        const Result<Buffer> object = co_await runtime.object_store.get_object(key, std::nullopt);
        if (absl::IsNotFound(object.status())) co_return 0;
        if (!object.ok()) continue;
        const auto points = decode_mirrored_object<std::vector<HistoryPoint>>(key, *object);
        if (points.ok()) history.merge_points(*points);
        co_return compute_crc32c(*object);
    }
}

}  // namespace

Task<> run_history_backup(Runtime runtime, ArrayId array_id, TrafficHistory& history) {
    constexpr uint64_t kHourMs = TrafficHistory::kHourMs;
    std::map<std::string, uint32_t> checksums;  // By key.
    const uint64_t start_hour = runtime.executor.get_unix_time_ms() / kHourMs;
    for (uint64_t age = 0; age <= TrafficHistory::kHourCount; ++age) {
        const std::string key = get_hour_key(array_id, start_hour - age);
        checksums[key] = co_await download_hour(runtime, key, history);
        // Before release 0.6, the hours reused kHourCount keys.
        const std::string legacy_key = get_hour_key(array_id, (start_hour - age) % TrafficHistory::kHourCount);
        if (checksums[key] == 0) co_await download_hour(runtime, legacy_key, history);
    }
    uint64_t cleaned_hour = 0;
    for (uint64_t upload_index = 0;; ++upload_index) {
        co_await sleep_for(kUploadInterval);
        const uint64_t time_ms = runtime.executor.get_unix_time_ms();
        // A controller that is cut off from its peer and records nothing has the poorer copy.
        if (history.list_points(time_ms - 2 * TrafficHistory::kIntervalMs).empty()) continue;
        const uint64_t hour_count = upload_index % kUploadsPerFullComparison == 0 || time_ms / kHourMs != cleaned_hour
                                        ? TrafficHistory::kHourCount
                                        : kRecentHourCount;
        uint64_t age = 0;
        for (; age < hour_count; ++age) {
            const uint64_t hour = time_ms / kHourMs - age;
            const std::vector<HistoryPoint> points = history.list_points(hour * kHourMs, (hour + 1) * kHourMs);
            const std::string key = get_hour_key(array_id, hour);
            const Buffer object = encode_mirrored_object(encode(points));
            const uint32_t checksum = compute_crc32c(object);
            if (points.empty() || checksum == checksums[key]) continue;
            if (!(co_await runtime.object_store.put_object(key, object)).ok()) break;
            checksums[key] = checksum;
        }
        if (age != TrafficHistory::kHourCount) continue;
        cleaned_hour = time_ms / kHourMs;
        co_await delete_hours_before(runtime, array_id, cleaned_hour - age + 1);
    }
}

}  // namespace vdarray

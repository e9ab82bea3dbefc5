#include "admin/history_backup.h"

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

// An hour replaces the one that has left the history.
std::string get_hour_key(ArrayId array_id, uint64_t hour) {
    return fmt::format("{}history/{:02}", get_array_prefix(array_id), hour % TrafficHistory::kHourCount);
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
    for (uint64_t age = 0; age < TrafficHistory::kHourCount; ++age) {
        const std::string key = get_hour_key(array_id, start_hour - age);
        checksums[key] = co_await download_hour(runtime, key, history);
    }
    for (uint64_t upload_index = 0;; ++upload_index) {
        co_await sleep_for(kUploadInterval);
        const uint64_t time_ms = runtime.executor.get_unix_time_ms();
        // A controller that is cut off from its peer and records nothing has the poorer copy.
        if (history.list_points(time_ms - 2 * TrafficHistory::kIntervalMs).empty()) continue;
        const uint64_t hour_count =
            upload_index % kUploadsPerFullComparison == 0 ? TrafficHistory::kHourCount : kRecentHourCount;
        for (uint64_t age = 0; age < hour_count; ++age) {
            const uint64_t hour = time_ms / kHourMs - age;
            const std::vector<HistoryPoint> points = history.list_points(hour * kHourMs, (hour + 1) * kHourMs);
            const std::string key = get_hour_key(array_id, hour);
            const Buffer object = encode_mirrored_object(encode(points));
            const uint32_t checksum = compute_crc32c(object);
            if (points.empty() || checksum == checksums[key]) continue;
            if (!(co_await runtime.object_store.put_object(key, object)).ok()) break;
            checksums[key] = checksum;
        }
    }
}

}  // namespace vdarray

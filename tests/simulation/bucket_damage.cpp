#include "simulation/bucket_damage.h"

#include <spdlog/spdlog.h>

#include "format/strip.h"

namespace vdarray {
namespace {

constexpr Duration kRepairTimeout = 30s;
constexpr Duration kRootCopyDelay = 3s;  // Until then, the newest root copy can refer to a dropped segment.

std::vector<std::string> list_data_keys(const BucketDamage::Objects& objects) {
    std::vector<std::string> keys;
    for (const auto& [key, data] : objects) {
        if (parse_object_key(key) || key.find("/roots/") != std::string::npos) keys.push_back(key);
    }
    return keys;
}

}  // namespace

void BucketDamage::replace_objects(Objects objects) {
    spdlog::warn("replacing the bucket's {} objects with {}", bucket_.objects.size(), objects.size());
    for (const auto& [key, data] : bucket_.objects) {
        if (!objects.contains(key)) lost_objects_[key] = data;
    }
    bucket_.objects = std::move(objects);
}

void BucketDamage::remove_objects(double probability) {
    Objects objects = bucket_.objects;
    std::erase_if(objects, [&](const auto& /*object*/) { return scenario_.context.random.generate_bool(probability); });
    replace_objects(std::move(objects));
}

void BucketDamage::keep_segments_readable(bool excludes_failed_drives) {
    const std::vector<size_t> excluded_drives =
        excludes_failed_drives ? scenario_.budget.list_failed_drives() : std::vector<size_t>();
    const auto is_available = [&](const StripKey& key) {
        if (bucket_.objects.contains(format_object_key(key))) return true;
        return std::ranges::count(excluded_drives, key.drive) == 0 &&
               !scenario_.live_data_monitor.has_local_checkpoint(key.shard) &&
               scenario_.array.drives[key.drive].has_valid_strip(key);
    };
    for (const auto& [name, data] : lost_objects_) {
        const std::optional<StripKey> key = parse_object_key(name);
        if (!key || !scenario_.live_data_monitor.may_be_live(*key)) continue;
        if (std::cmp_less(std::ranges::count_if(get_segment_keys(*key), is_available),
                          key->segment.get_data_strip_count())) {
            bucket_.objects[name] = data;
        }
    }
}

FaultInjector::FaultId BucketDamage::redirect_host(const std::string& host, Objects objects, Callback<> after_healing) {
    const auto other_bucket = std::make_shared<Objects>(std::move(objects));
    bucket_.other_buckets[host] = other_bucket;
    return scenario_.injector.add_tolerated_fault(
        fmt::format("{}: another bucket, with {} objects", host, other_bucket->size()),
        [&context = scenario_.context, host, other_bucket, original_keys = list_data_keys(*other_bucket),
         after_healing = std::move(after_healing)]() mutable {
            context.simulation.get_bucket().other_buckets.erase(host);
            if (after_healing) after_healing();
            if (list_data_keys(*other_bucket) == original_keys) return;
            context.report_violation("wrong bucket", fmt::format("{} has changed another bucket", host));
        });
}

void BucketDamage::expect_repair() {
    if (lost_objects_.empty()) return;
    scenario_.expect_within("repair", kRepairTimeout, [&]() -> std::string {
        const std::string catalog_path = fmt::format("/roots/{:04x}/", kCatalogShard);
        const auto is_catalog = [&](const auto& object) {
            return object.first.find(catalog_path) != std::string::npos;
        };
        if (std::ranges::none_of(bucket_.objects, is_catalog)) return "the catalog has no root copy";
        const std::string prefix = get_restore_points_prefix(scenario_.array_id);
        if (bucket_.objects.lower_bound(prefix) == bucket_.objects.lower_bound(get_key_after_prefix(prefix)))
            return "the bucket has no restore point";
        // Only the next restore point repairs the loss of a strip that is no longer live.
        for (const auto& [name, data] : lost_objects_) {
            const std::optional<StripKey> key = parse_object_key(name);
            if (key && !bucket_.objects.contains(name) && scenario_.live_data_monitor.is_in_newest_restore_point(*key))
                return "the newest restore point lacks " + name;
        }
        const auto names = scenario_.context.try_run_task(scenario_.live_data_monitor.list_missing_copies(), 1s);
        for (const std::string& name : names.value()) {
            if (lost_objects_.contains(name) || name.ends_with('/')) return name + " is absent";
        }
        return "";
    });
}

void BucketDamage::wait_for_uncommitted_segments() {
    const auto are_repaired_or_dropped = [this] {
        return std::ranges::none_of(lost_objects_, [this](const auto& object) {
            const std::optional<StripKey> key = parse_object_key(object.first);
            return key && scenario_.live_data_monitor.may_be_live(*key) && !bucket_.objects.contains(object.first);
        });
    };
    if (are_repaired_or_dropped()) return;
    // The timeout is no violation, because a segment of an abandoned flush needs no repair.
    RunContext& context = scenario_.context;
    const Duration deadline = context.get_time() + kRepairTimeout;
    while (!are_repaired_or_dropped() && context.get_time() < deadline) context.wait_for(100ms);
    expect_repair();
    context.wait_for(kRootCopyDelay);
}

}  // namespace vdarray

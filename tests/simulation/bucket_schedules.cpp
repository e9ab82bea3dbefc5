#include "simulation/bucket_schedules.h"

#include "simulation/bucket_damage.h"
#include "simulation/restore_checks.h"

namespace vdarray {
namespace {

void write_and_flush(Script& script, size_t range_index = 0) {
    script.write(script.connect(0), range_index);
    script.wait_for(1s);
}

void restart_drive_at_bucket(Script& script, BucketDamage::Objects objects) {
    BucketDamage(script.scenario).redirect_host(script.scenario.array.drives[0].get_host(), std::move(objects));
    script.restart_drives({0});
    RecordedConnection* connection = script.connect(0);
    for (int count = 0; count < 30; ++count) {
        script.write(connection);
        script.wait_for(100ms);
    }
}

void expect_whole_bucket_once_healthy(Script& script) {
    script.scenario.expect_recovery();
    const auto names = script.context.try_run_task(script.scenario.live_data_monitor.list_missing_copies(), 1s);
    if (!names.value().empty())
        script.context.abort_run("truthful status", "the array is healthy without " + *names->begin());
    script.scenario.expect_within("restore point", 5s, [&] {
        return script.scenario.get_status(0).value().shards.at(0).restore_point_age == 0s ? "" : "it is not current";
    });
    expect_restore(script.scenario, /*is_flushed=*/true);
}

}  // namespace

void roll_back_the_bucket(Script& script) {
    BucketDamage damage(script.scenario);
    write_and_flush(script);
    damage.save_copy();
    write_and_flush(script, 1);
    damage.replace_objects(damage.get_saved_copy());
    script.injector.heal(script.crash_controller(0));
    damage.expect_repair();
}

void remove_one_object(Script& script) {
    const Script::FaultId crash = script.injector.crash_drive(0, CrashMode::kKill);
    script.scenario.array.drives[0].own_config.emplace(script.context.config).drive.scrub_interval = 1000h;
    script.injector.heal(crash);
    write_and_flush(script);
    script.wait_for(10s);
    BucketDamage damage(script.scenario);
    BucketDamage::Objects objects = script.context.simulation.get_bucket().objects;
    objects.erase(
        std::ranges::find_if(objects, [](auto& object) { return parse_object_key(object.first).has_value(); }));
    damage.replace_objects(std::move(objects));
    damage.expect_repair();
}

void restart_a_drive_between_two_increments(Script& script) {
    write_and_flush(script);
    script.restart_drives({0});
    script.wait_for(3s);
}

void give_a_drive_the_files_of_another(Script& script) {
    write_and_flush(script);
    auto& drives = script.scenario.array.drives;
    StripKey key = parse_file_name(drives[1].directory.files.begin()->first).value();
    key.segment = {};
    drives[0].directory.files[format_file_name(key)] = drives[1].directory.files.begin()->second;
    script.restart_drives({0});
    script.wait_for(12s);
}

void restart_a_drive_at_an_empty_bucket(Script& script) { restart_drive_at_bucket(script, {}); }

void restart_a_drive_at_a_recent_copy(Script& script) {
    write_and_flush(script);
    script.scenario.array.drives[0].crash(CrashMode::kKill);
    script.wait_for(script.context.random.generate_duration(1s, 3s));
    restart_drive_at_bucket(script, script.context.simulation.get_bucket().objects);
}

void restart_every_node_at_another_endpoint(Script& script) {
    write_and_flush(script);
    const std::vector<Script::FaultId> crashes = script.cut_power();
    SimulatedArray& array = script.scenario.array;
    auto& other_buckets = script.context.simulation.get_bucket().other_buckets;
    BucketDamage(script.scenario).redirect_host(array.drives[0].get_host(), {});
    const auto other_bucket = other_buckets.begin()->second;
    for (const SimulatedDrive& drive : array.drives) other_buckets[drive.get_host()] = other_bucket;
    for (SimulatedController& controller : array.controllers) {
        other_buckets[controller.get_host()] = other_bucket;
        controller.own_config.emplace(script.context.config).object_store.endpoint = "another endpoint";
    }
    for (const Script::FaultId crash : crashes) script.injector.heal(crash);
    script.wait_for(10s);
    other_buckets.clear();
}

void restart_every_drive_on_old_disks(Script& script, OldDiskOptions options) {
    write_and_flush(script);
    for (size_t drive = 0; drive < kDriveGroupSize; ++drive) script.injector.save_log_device(drive);
    write_and_flush(script, 1);
    script.wait_for(3s);
    script.scenario.live_data_monitor.stop_checks();
    for (size_t drive = 0; drive < kDriveGroupSize; ++drive)
        script.injector.crash_drive(drive, CrashMode::kKill, LogDamage::kOld);
    for (size_t index = 0; index < options.restarted_controller_count; ++index) script.crash_controller(index);
    script.wait_for(1s);
    const BucketDamage::Objects& objects = script.context.simulation.get_bucket().objects;
    const std::vector<BucketDamage::Objects::value_type> original_objects(objects.begin(), objects.end());
    script.context.simulation.get_bucket().latency = {.minimum = 100ms, .maximum = 200ms};
    script.set_bucket_reachable(!options.has_bucket_outage);
    script.injector.heal_all();
    if (options.reads_at_once) script.read(script.connect(0), 1);
    script.wait_for(10s);
    if (options.has_bucket_outage) {
        script.injector.heal(script.crash_controller(0));
        script.wait_for(5s);
        script.set_bucket_reachable(true);
        script.wait_for(30s);
    }
    for (const auto& [key, data] : original_objects) {
        if (objects.contains(key) || key.find("/probes/") != std::string::npos) continue;
        script.context.abort_run("live copies", key + " was deleted by stale drives");
    }
    if (script.connect(0) != nullptr) script.context.abort_run("refusal", "a controller serves the stale drives");
    script.scenario.check_histories();
    expect_restore(script.scenario, /*is_flushed=*/true);
}

void lose_the_array_once_an_emptied_bucket_is_healthy(Script& script, bool pauses_controllers) {
    write_and_flush(script);
    script.wait_for(script.context.random.generate_duration(3s, 8s));
    for (ControllerIndex index = 0; pauses_controllers && index < kControllerCount; ++index) {
        script.injector.pause_controller(index, ClockMode::kRunning);
    }
    BucketDamage(script.scenario).replace_objects({});
    if (pauses_controllers) script.wait_for(3s);
    script.injector.heal_all();
    // The array knows of the loss once it has replaced the marker, and a heartbeat has reported the drives' audits.
    const BucketDamage::Objects& objects = script.context.simulation.get_bucket().objects;
    script.context.wait_until([&] { return objects.contains(get_marker_key(script.scenario.array_id)); }, 10s);
    script.wait_for(2 * script.context.config.array.heartbeat_interval);
    expect_whole_bucket_once_healthy(script);
}

void reroute_running_nodes(Script& script, const std::vector<std::string>& hosts, bool is_copy, Duration duration) {
    write_and_flush(script);
    script.wait_for(script.context.random.generate_duration(3s, 8s));
    SimulatedBucket& bucket = script.context.simulation.get_bucket();
    const auto other_bucket =
        std::make_shared<BucketDamage::Objects>(is_copy ? bucket.objects : BucketDamage::Objects());
    for (const std::string& host : hosts) bucket.other_buckets[host] = other_bucket;
    script.write(script.connect(0), 1);
    script.wait_for(duration);
    bucket.other_buckets.clear();
    // Only the periodic listing finds the uploads of a change that no beacon showed.
    const bool is_every_node = hosts.size() == kDriveGroupSize + kControllerCount;
    if (duration < 5s || is_every_node) script.wait_for(6s);
    expect_whole_bucket_once_healthy(script);
}

void read_from_an_emptied_bucket_with_three_drives_down(Script& script) {
    write_and_flush(script);
    script.wait_for(10s);
    RecordedConnection* connection = script.connect(0);
    for (const size_t drive : {0, 1, 2}) script.injector.crash_drive(drive, CrashMode::kKill);
    BucketDamage(script.scenario).replace_objects({});
    script.read(connection);
}

}  // namespace vdarray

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
    std::deque<SimulatedDrive>& drives = script.scenario.array.drives;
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

void restart_every_drive_on_old_disks(Script& script) {
    write_and_flush(script);
    std::map<size_t, LogDamage> damage;
    for (size_t drive = 0; drive < kGroupSize; ++drive) {
        script.injector.save_log_device(drive);
        damage[drive] = LogDamage::kOld;
    }
    write_and_flush(script, 1);
    script.wait_for(3s);
    const std::vector<Script::FaultId> crashes = script.cut_power(damage);
    script.wait_for(1s);
    script.scenario.live_data_monitor.stop_checks();
    const BucketDamage::Objects& objects = script.context.simulation.get_bucket().objects;
    const std::vector<BucketDamage::Objects::value_type> original_objects(objects.begin(), objects.end());
    for (const Script::FaultId crash : crashes) script.injector.heal(crash);
    script.wait_for(10s);
    for (const auto& [key, data] : original_objects) {
        if (!objects.contains(key)) script.context.abort_run("live copies", key + " was deleted by stale drives");
    }
    expect_restore(script.scenario, /*is_flushed=*/true);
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

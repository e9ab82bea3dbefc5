#pragma once

#include "simulation/scenario.h"

namespace vdarray {

// Faults of the bucket's contents, and nodes that reach another bucket.
class BucketDamage {
public:
    using Objects = SimulatedBucket::Objects;

    explicit BucketDamage(Scenario& scenario)
        : scenario_(scenario), bucket_(scenario.context.simulation.get_bucket()) {}

    void save_copy() { saved_copy_ = bucket_.objects; }
    const Objects& get_saved_copy() const { return saved_copy_; }

    void replace_objects(Objects objects);
    void remove_objects(double probability);
    // Puts lost objects back until each segment lacks at most kParityStripCount strips, counting the valid files of all
    // drives or, if `excludes_failed_drives`, of those that the failure budget does not count as failed.
    void keep_segments_readable(bool excludes_failed_drives);

    // Sends the requests of `host` to a bucket with `objects`. Healing reports a violation if any strip or root copy
    // has changed there.
    FaultInjector::FaultId redirect_host(const std::string& host, Objects objects, Callback<> after_healing = nullptr);

    // If objects were lost, requires that every live strip and root copy returns.
    void expect_repair();
    // A running flush can still commit a segment whose objects were lost. Waits until each such segment is repaired or
    // dropped, and then repeats expect_repair. Does nothing if there is no such segment.
    void wait_for_uncommitted_segments();

private:
    Scenario& scenario_;
    SimulatedBucket& bucket_;
    Objects saved_copy_;
    Objects lost_objects_;
};

}  // namespace vdarray

// Directed schedules with a damaged or wrong bucket, and with drives that lack a live set.
#pragma once

#include "simulation/script.h"

namespace vdarray {

struct OldDiskOptions {
    size_t restarted_controller_count = kControllerCount;
    bool reads_at_once = false;      // A host reads the lost write as soon as it can connect.
    bool has_bucket_outage = false;  // From the restart until after a failover.
};

// Each needs a short flush age.
void roll_back_the_bucket(Script& script);
void remove_one_object(Script& script);
void restart_a_drive_between_two_increments(Script& script);
void give_a_drive_the_files_of_another(Script& script);
void restart_a_drive_at_an_empty_bucket(Script& script);
void restart_a_drive_at_a_recent_copy(Script& script);
void restart_every_node_at_another_endpoint(Script& script);
void restart_every_drive_on_old_disks(Script& script, OldDiskOptions options);
void lose_the_array_once_an_emptied_bucket_is_healthy(Script& script, bool pauses_controllers);
// For `duration`, which includes a flush, `hosts` reach an empty bucket or a copy.
void reroute_running_nodes(Script& script, const std::vector<std::string>& hosts, bool is_copy, Duration duration);
void read_from_an_emptied_bucket_with_three_drives_down(Script& script);

}  // namespace vdarray

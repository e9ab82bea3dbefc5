// Schedules that turn encryption on, or rotate the key.
#pragma once

#include "simulation/script.h"

namespace vdarray {

constexpr EncryptionKey kNewKey{2};

// Replaces the key file of a controller. One that started without a key must restart.
void set_key_file(Scenario& scenario, ControllerIndex controller, KeyList keys);
// Repeats `array rotate-key` on either controller until kNewKey is in effect.
Task<> rotate_to_new_key(Scenario& scenario);
// The array is created with the usual key, and both key files then end with kNewKey. A restore has both keys.
RunOptions make_rotation_options(DirectedSchedule schedule);
// The bucket gets a shard's root copy from after a rotation, and refuses the catalog's. A manifest has the keys of its
// shards, so only `uses_newest_shards` can combine a shard with an earlier catalog.
RunOptions make_uncopied_key_options(bool uses_newest_shards);

// Writes plaintext for a while, gives controller 1 its key, and calls `options.schedule`.
RunOptions start_in_plaintext(RunOptions options);
void expect_no_reported_plaintext(Scenario& scenario);
// Returns the devices, files and objects in which the hosts' data is recognizable.
std::vector<std::string> find_plaintext(Scenario& scenario);

}  // namespace vdarray

#pragma once

#include "simulation/script.h"

namespace vdarray {

// Returns true if the last request to that volume has succeeded.
bool is_last_request_complete(const Script& script, size_t volume_index);

// Controller 1 keeps only drive group 1, and gets requests as soon as controller 0 has started a view without it.
DirectedSchedule make_two_rack_schedule();

// Three log devices hang while their drives answer heartbeats. Writes follow at once, and after every timeout.
void write_with_three_hung_log_devices(Script& script);

// Three log devices complete their writes of one record after the next record has arrived, and no later write.
void hang_three_log_devices_with_replies_in_flight(Script& script);

}  // namespace vdarray

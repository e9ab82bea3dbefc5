// Schedules with refused nodes, changed addresses and expansion.
#pragma once

#include "simulation/script.h"

namespace vdarray {

void replace_a_drive_with_another_bucket(Script& script);
void replace_a_drive_with_one_of_another_array(Script& script);
void run_duplicates(Script& script);
void resume_a_controller_that_was_replaced(Script& script);

DirectedSchedule make_appended_drives_schedule();
DirectedSchedule make_slow_flush_expansion_schedule();
DirectedSchedule make_stalled_target_expansion_schedule();
DirectedSchedule make_forgotten_promises_schedule();

}  // namespace vdarray

// Schedules in which spares replace drives.
#pragma once

#include "simulation/script.h"

namespace vdarray {

constexpr Duration kSimulatedSpareTimeout = 2s;

// Adds `spare_count` spares, and makes the monitors and the fault injector follow the catalog's slots.
RunOptions make_spare_options(const DirectedSchedule& schedule, size_t spare_count);
// Alternates the rounds of the random schedule with drive failures that outlast drive.spare_timeout, or nearly do.
RunOptions make_random_spare_options(bool has_upgrade = false);

// Requires that the catalog has `expected_generation` for slot `index` soon.
void expect_slot_generation(Scenario& scenario, size_t index, uint32_t expected_generation);

void return_a_replaced_drive_while_its_successor_is_down(Script& script);
void delay_the_reply_of_an_evicted_drive(Script& script);
void lose_two_logs_while_an_evicted_drive_holds_a_record(Script& script);

}  // namespace vdarray

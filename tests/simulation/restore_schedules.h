// Directed schedules for the rules of holds and restore.
#pragma once

#include "simulation/script.h"

namespace vdarray {

// A platform can give the copy of a disk the serial number of its original.
enum class DiskIds : uint8_t { kNew, kSame };

void copy_log_devices(const SimulatedArray& original, SimulatedArray& fork, DiskIds disk_ids = DiskIds::kSame);
// Starts its nodes, whose controllers cannot reach the original's nodes.
void start_fork(Script& script, SimulatedArray& fork);

void restore_a_hold_after_collection(Script& script);
void restore_a_hold_after_a_takeover_and_collection(Script& script);
void create_a_hold_while_flush_fails(Script& script);
void remove_an_object_that_only_a_hold_keeps(Script& script);
void overwrite_the_source_of_a_drill_without_a_hold(Script& script);
void run_and_discard_a_fork_of_the_drives(Script& script);
// Copies the log devices, runs `steps`, and starts a fork on the copies. It must change no root copy.
void start_a_fork_after(Script& script, const std::function<void()>& steps, bool renames_endpoint = false,
                        DiskIds disk_ids = DiskIds::kSame);
// The fork is accepted, and stays idle. Neither array must delete a strip of the other.
void resume_a_paused_array_beside_its_fork(Script& script, bool has_fork_takeover);
void start_a_fork_of_an_idle_array(Script& script);
void run_a_drill_beside_the_source(Script& script);
void restore_without_the_newest_segment(Script& script);
void accept_the_loss_of_the_newest_segment(Script& script);
void delete_the_source_once_it_is_not_needed(Script& script);

}  // namespace vdarray

"""Fault scenarios. Each starts on a healthy FaultyArray, and the caller recovers the nodes that it leaves failed."""

import time

from records import CONTROLLERS, DRIVE_GROUPS, OBJECT_STORE
from rotations import repeat_command

DRIVE_LOSS_KINDS = ["wipe", "wipe", "old_log", "corrupt"]
DRIVE_FAULT_KINDS = [*DRIVE_LOSS_KINDS, "kill", "pause", "wipe_local_disk"]


def choose_drive_faults(random, kinds, count_per_group=2):
    return {name: random.choice(kinds) for group in DRIVE_GROUPS for name in random.sample(group, count_per_group)}


def kill_controller(array, random):
    array.inject_faults({random.choice(CONTROLLERS): "kill"})
    time.sleep(random.choice([0, 0.5, 3, 12]))


def depose_paused_controller(array, random):
    array.inject_faults({random.choice(CONTROLLERS): "pause"})
    time.sleep(random.choice([4, 4, 5, 12]))


def pause_controllers_briefly(array, random):
    """The pauses end at about the time of the peer's takeover."""
    for _ in range(4):
        array.inject_faults({random.choice(CONTROLLERS): "pause"})
        time.sleep(random.uniform(0.7, 1.3))
        array.recover_nodes()
        time.sleep(random.uniform(0, 1))


def fail_two_drives_per_drive_group(array, random):
    array.inject_faults(choose_drive_faults(random, DRIVE_FAULT_KINDS))
    time.sleep(random.uniform(0, 4))


def lose_controller_and_drives(array, random):
    array.inject_faults({random.choice(CONTROLLERS): "kill", **choose_drive_faults(random, DRIVE_LOSS_KINDS)})
    time.sleep(random.choice([0, 2, 4, 12]))


def fail_drives_during_takeover(array, random):
    kind = random.choice(["kill", "pause"])
    array.inject_faults({random.choice(CONTROLLERS): kind})
    time.sleep(random.uniform(0.9, 1.1) if kind == "pause" else random.uniform(0, 0.005))
    array.inject_faults(choose_drive_faults(random, DRIVE_FAULT_KINDS))
    time.sleep(random.uniform(1, 5))


def kill_successor_during_takeover(array, random):
    first, second = random.sample(CONTROLLERS, 2)
    array.inject_faults({first: "kill"})
    time.sleep(random.uniform(0, 0.02))
    array.inject_faults({second: "kill", **choose_drive_faults(random, DRIVE_LOSS_KINDS, random.randint(0, 2))})
    array.recover_nodes([random.choice(CONTROLLERS)])
    time.sleep(random.uniform(1, 3))


def fail_controller_during_failback(array, random):
    array.inject_faults({random.choice(CONTROLLERS): "kill"})
    time.sleep(1)
    array.recover_nodes()
    time.sleep(random.uniform(0, 1))
    array.inject_faults({random.choice(CONTROLLERS): random.choice(["kill", "pause"])})
    time.sleep(random.uniform(0, 2.5))


def fail_nodes_during_refill(array, random):
    first, second = random.sample(random.choice(DRIVE_GROUPS), 2)
    array.inject_faults({first: "wipe"})
    array.recover_nodes()
    time.sleep(random.uniform(0, 0.3))
    array.inject_faults({second: random.choice(DRIVE_LOSS_KINDS), random.choice([first, *CONTROLLERS]): "kill"})
    time.sleep(random.uniform(0, 3))


def exceed_drive_budget(array, random):
    """At most 2 of the failed drives lose their log devices, so every write must survive."""
    drives = random.sample(random.choice(DRIVE_GROUPS), random.choice([3, 3, 4, 5, 7]))
    kinds = {name: random.choice(["kill", "pause"]) for name in drives}
    kinds.update({name: random.choice(DRIVE_LOSS_KINDS) for name in drives[:random.randint(0, 2)]})
    array.inject_faults(kinds)
    time.sleep(random.uniform(3, 5))
    if random.random() < 0.5:
        array.inject_faults({random.choice(CONTROLLERS): "kill"})
        time.sleep(1)


def kill_all_nodes(array, random):
    kinds = dict.fromkeys([*CONTROLLERS, *DRIVE_GROUPS[0], *DRIVE_GROUPS[1], OBJECT_STORE], "kill")
    array.inject_faults(kinds | choose_drive_faults(random, DRIVE_LOSS_KINDS, random.randint(0, 2)))


def fail_object_store_and_nodes(array, random):
    array.inject_faults({OBJECT_STORE: random.choice(["kill", "pause"])})
    time.sleep(random.uniform(1, 4))
    array.inject_faults({random.choice(CONTROLLERS): "kill", **choose_drive_faults(random, DRIVE_FAULT_KINDS)})
    time.sleep(random.uniform(1, 3))


def restart_drained_controller(array, random):
    controller = random.choice(CONTROLLERS)
    array.run_cli("controller", "drain", controller, "--force")  # These clients open their second path on demand.
    array.inject_faults({controller: "kill"})


def hang_single_bucket_requests(array, random):
    """The requests of a short interval are never answered. That excuses no stall."""
    array.set_bucket_denials([{"operations": [random.choice(["GET", "PUT", "PUT", "LIST"])], "effect": "hang"}])
    array.inject_faults({random.choice(CONTROLLERS): "kill", **choose_drive_faults(random, DRIVE_FAULT_KINDS, 1)})
    time.sleep(random.uniform(0.1, 0.5))
    array.set_bucket_denials([])
    time.sleep(random.choice([1, 12]))


def revert_drive_group(array, random):
    array.inject_faults(dict.fromkeys(DRIVE_GROUPS[0], "kill"))
    array.run_on_old_logs(DRIVE_GROUPS[0], random.uniform(3, 6))
    array.inject_faults(dict.fromkeys(CONTROLLERS, "kill"))


def force_takeover_without_two_drives(array, random):
    """The other 5 drives restart with current log devices, so every write must survive."""
    drives = random.sample(random.choice(DRIVE_GROUPS), 7)
    array.inject_faults(dict.fromkeys([*drives, *CONTROLLERS], "kill"))
    array.recover_nodes([*drives[2:], *CONTROLLERS])
    repeat_command(array, "controller", "force-takeover", "--accept-data-loss")
    time.sleep(random.uniform(2, 5))


# A run starts with these in order, so that a short one covers P1, P3 and P4.
SCENARIOS = [
    lose_controller_and_drives,
    depose_paused_controller,
    exceed_drive_budget,
    kill_all_nodes,
    fail_drives_during_takeover,
    fail_nodes_during_refill,
    kill_successor_during_takeover,
    fail_controller_during_failback,
    pause_controllers_briefly,
    fail_object_store_and_nodes,
    fail_two_drives_per_drive_group,
    kill_controller,
    restart_drained_controller,
    hang_single_bucket_requests,
    revert_drive_group,
    force_takeover_without_two_drives,
]

"""After a `force-takeover` that lost nothing, old log devices are served although a controller knows a later write.

Trigger: a power cut that one drive outlasts, and the advised `force-takeover`. The array becomes healthy. Later, all
log devices are copied, a volume of the follower gets an overwrite, and all drives restart on the copies while the
follower is paused.
Expected: the shard is refused, or the read returns the overwrite. --control waits for the drive instead of
forcing. --restart restarts both controllers after the forced takeover. --flush flushes every shard after it.
"""
import json
import shutil
import sys
import time

from takeover_support import CONTROLLERS, DRIVES, NbdClient, run_main, wait_until

OLD_DATA, NEW_DATA = b"o" * 4096, b"n" * 4096


def detect_bug(array, is_control):
    array.start("store.flush_age=60s", "log.device_size=32MiB")
    array.create_volumes(8)
    array.kill_nodes(*CONTROLLERS, *DRIVES)
    array.start_nodes(*CONTROLLERS, *DRIVES[1:])
    wait_until(lambda: any("force-takeover" in array.describe_status(name) for name in CONTROLLERS), 20, "no advice")
    if not is_control:
        array.run_cli("controller", "force-takeover", "--accept-data-loss")
    time.sleep(11)  # Longer than the effect of the command.
    array.start_nodes(DRIVES[0])
    array.wait_until_healthy()
    if "--restart" in sys.argv:
        array.kill_nodes(*CONTROLLERS)
        array.start_nodes(*CONTROLLERS)
        array.wait_until_healthy()
    time.sleep(2)
    status = array.get_status(CONTROLLERS[0])
    follower = next(entry["name"] for entry in status["controllers"] if not entry["is_leader"])
    volumes = json.loads(array.run_cli("volume", "list", "--json").stdout)
    name = next(volume["name"] for volume in volumes
                if status["shards"][volume["shard"]]["log_drive_group"] == 0 and volume["owner"] == follower)
    client = NbdClient(name, CONTROLLERS.index(follower))
    client.write_data(0, OLD_DATA)
    if "--flush" in sys.argv:
        array.run_cli("array", "hold", "flush")
    time.sleep(6)  # The first write causes one more root, which the copies must include.
    for drive in DRIVES:
        shutil.copy(array.directory / drive / "log", array.work_directory / drive)
    client.write_data(0, NEW_DATA)
    array.pause_nodes(follower)
    array.kill_nodes(*DRIVES)
    for drive in DRIVES:
        shutil.move(array.work_directory / drive, array.directory / drive / "log")
    array.start_nodes(*DRIVES)
    time.sleep(5)
    array.resume_nodes(follower)
    time.sleep(15)
    print(array.describe_status(CONTROLLERS[0])[:500])
    try:
        actual = NbdClient(name, 0, timeout=3).read_data(0, 4096)
    except (OSError, RuntimeError) as error:
        print(f"the read ended with {error!r}")
        return False
    print(f"the read returned {actual[:4]}, and the last acknowledged write was {NEW_DATA[:4]}")
    return actual != NEW_DATA


run_main(detect_bug)

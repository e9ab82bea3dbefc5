"""After a stall, a drive group's shards stay on a controller with a broken link, and its drain never ends.

Trigger: each controller loses two other drives of drive group 0, until the shards of that group have moved to one of
them. Then every link is repaired, except one of that controller. The operator drains it, to repair it.

Expected: the drain ends within 20 s, as the peer reaches all 14 drives. --control has only the one broken link.
Needs root, for a network namespace.
"""
import os
import subprocess
import threading
import time

from takeover_support import CONTROLLERS, DRIVES, KIB, NbdClient, run_main


def run_writer(volume_name):
    for attempt in range(10**6):
        try:
            client = NbdClient(volume_name, attempt % 2)
            while True:
                client.write_data(0, os.urandom(64 * KIB))
                time.sleep(0.01)
        except OSError:
            time.sleep(0.1)


def detect_bug(array, is_control):
    array.start(use_namespace=True)
    for volume in array.create_volumes(8):
        if volume["log_drive_group"] == 0:
            threading.Thread(target=run_writer, args=(volume["name"],), daemon=True).start()
    time.sleep(1)
    lost_drives = dict(zip(CONTROLLERS, (DRIVES[:2], DRIVES[2:4])))
    if not is_control:
        for controller, drives in lost_drives.items():
            array.drop_packets([controller], drives)
    time.sleep(15)
    owner = array.get_status(CONTROLLERS[0])["shards"][0]["owner"]
    array.heal_links()
    array.drop_packets([owner], lost_drives[owner][:1])
    time.sleep(6)
    print(array.describe_status(owner))
    try:
        array.run_cli("controller", "drain", owner, timeout=20)
    except subprocess.TimeoutExpired:
        print("the drain has not ended after 20 s:", array.describe_status(owner))
        return True
    return False


run_main(detect_bug)

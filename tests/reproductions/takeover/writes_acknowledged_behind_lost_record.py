"""A shard whose replay cannot read a record keeps acknowledging writes, which the advised `force-takeover` then drops.

Trigger: one bit is flipped in each fragment of one unflushed record while the drives run. The controllers restart
while one drive, which never held that record, is paused. A client writes for 10 s. The drive then resumes.
Expected (P4): those writes stall, or survive. --control damages only 3 of the 5 fragments.
"""
import os
import time

from takeover_support import CONTROLLERS, DRIVES, KIB, NbdClient, run_main, wait_until

DAMAGE_OFFSET = 20496 * KIB + 1000


def make_block(index):
    return f"{index} ".encode().ljust(4096, b".")


def detect_bug(array, is_control):
    array.start("store.flush_age=10m", "log.device_size=32MiB")
    name = next(volume["name"] for volume in array.create_volumes(8) if volume["log_drive_group"] == 1)
    client = NbdClient(name, 0)
    array.pause_nodes(*DRIVES[12:])
    wait_until(lambda: array.describe_status(CONTROLLERS[0]).count(" is down") == 2, 10, "2 drives are not down")
    for index in range(3):
        client.write_data(4096 * index, os.urandom(4096))
    array.resume_nodes(DRIVES[12])
    array.kill_nodes(*CONTROLLERS)
    for drive in DRIVES[7:10 if is_control else 12]:
        with open(array.directory / drive / "log", "r+b") as log_file:
            value = os.pread(log_file.fileno(), 1, DAMAGE_OFFSET)[0]
            os.pwrite(log_file.fileno(), bytes([value ^ 1]), DAMAGE_OFFSET)
    array.start_nodes(*CONTROLLERS)
    time.sleep(6)
    client, write_count, deadline = NbdClient(name, 0), 0, time.monotonic() + 10
    try:
        while time.monotonic() < deadline:
            client.write_data(4096 * (100 + write_count), make_block(write_count))
            write_count += 1
            time.sleep(0.02)
    except TimeoutError:
        pass
    print(f"acknowledged {write_count} writes;", array.describe_status(CONTROLLERS[0]))
    array.resume_nodes(DRIVES[13])
    time.sleep(5)
    print(array.describe_status(CONTROLLERS[0]))
    array.run_cli("controller", "force-takeover", "--accept-data-loss", check=False)
    client = NbdClient(name, 0)
    lost_count = sum(client.read_data(4096 * (100 + index), 4096) != make_block(index) for index in range(write_count))
    print(f"lost {lost_count} of {write_count}")
    return lost_count > 0


run_main(detect_bug)

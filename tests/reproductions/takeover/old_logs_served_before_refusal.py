"""A shard on old log devices is served until another shard's comparison with the bucket stops the controller.

Trigger: the drives of drive group 1 restart on old copies of their log devices, together with both controllers. The
bucket answers in 30 ms. Since the copies, one volume has had a flushed write, and another an unflushed one.

Expected: the bucket proves that the devices are old, so neither volume returns old data or accepts a write.
--control also flushes the second volume's write.
"""
import shutil
import threading
import time

from takeover_support import CONTROLLERS, DRIVES, NbdClient, run_main

GROUP = DRIVES[7:]
NEW_DATA = b"n" * 4096
FLUSH_SECONDS = 7  # Longer than store.flush_age plus the delay of the root copy.


def poll_volume(volume_name, controller_index, counts, stop_event):
    while not stop_event.wait(0.005):
        try:
            client = NbdClient(volume_name, controller_index)
            while not stop_event.is_set():
                counts["stale_reads"] += client.read_data(0, 4096) != NEW_DATA
                client.write_data(4096, b"w" * 4096)
                counts["acknowledged_writes"] += 1
        except (OSError, RuntimeError):
            pass


def detect_bug(array, is_control):
    array.start("store.flush_age=2s", "injection.object_latency=30ms")
    flushed_name, polled_name = [volume["name"] for volume in array.create_volumes(4) if volume["log_drive_group"] == 1]
    array.pause_nodes(*GROUP)
    for name in GROUP:
        shutil.copy(array.directory / name / "log", array.work_directory / name)
    array.resume_nodes(*GROUP)
    array.wait_until_healthy()
    NbdClient(flushed_name, 0).write_data(0, NEW_DATA)
    time.sleep(FLUSH_SECONDS)
    NbdClient(polled_name, 0).write_data(0, NEW_DATA)
    time.sleep(FLUSH_SECONDS if is_control else 0)

    array.kill_nodes(*GROUP, *CONTROLLERS)
    for name in GROUP:
        shutil.move(array.work_directory / name, array.directory / name / "log")
    counts, stop_event = {"stale_reads": 0, "acknowledged_writes": 0}, threading.Event()
    for controller_index in range(2):
        threading.Thread(
            target=poll_volume, args=(polled_name, controller_index, counts, stop_event), daemon=True
        ).start()
    array.start_nodes(*GROUP, *CONTROLLERS)
    time.sleep(10)
    stop_event.set()
    print(counts, "refusals:", [array.read_log(name).count("serving nothing until") for name in CONTROLLERS])
    return any(counts.values())


run_main(detect_bug)

"""A controller that starts over 3 s after its peer serves old log devices, although the bucket answers in 30 ms.

Trigger: all nodes stop, and the drives start on old copies of their log devices. controller-0 compares them with the
bucket, and refuses to serve. controller-1 starts 5 s later (with --restart, controller-0 is restarted instead), while a
client tries to reconnect.

Expected: the client gets no old data, and no write is acknowledged.
--control starts both controllers together.
"""
import shutil
import sys
import threading
import time

from takeover_support import CONTROLLERS, DRIVES, NbdClient, run_main, wait_until

OLD_DATA, NEW_DATA = b"o" * 4096, b"n" * 4096
REFUSAL_MESSAGE = "serving nothing until this controller is restarted"


def poll_volume(volume_name, controller_index, counts, stop_event):
    while not stop_event.wait(0.005):
        try:
            client = NbdClient(volume_name, controller_index, timeout=2)
            while not stop_event.is_set():
                counts["stale_reads"] += client.read_data(0, 4096) != NEW_DATA
                client.write_data(4096, b"w" * 4096)
                counts["acknowledged_writes"] += 1
        except (OSError, RuntimeError):
            pass


def detect_bug(array, is_control):
    array.start("store.flush_age=1s", "injection.object_latency=30ms")
    volume_name = array.create_volumes(1)[0]["name"]
    NbdClient(volume_name, 0).write_data(0, OLD_DATA)
    array.kill_nodes(*CONTROLLERS, *DRIVES)
    for name in DRIVES:
        shutil.copy(array.directory / name / "log", array.work_directory / name)
    array.start_nodes(*DRIVES, *CONTROLLERS)
    array.wait_until_healthy()
    NbdClient(volume_name, 0).write_data(0, NEW_DATA)
    time.sleep(7)  # Longer than store.flush_age plus the delay of the root copy.

    array.kill_nodes(*CONTROLLERS, *DRIVES)
    for name in DRIVES:
        shutil.move(array.work_directory / name, array.directory / name / "log")
    counts, stop_event = {"stale_reads": 0, "acknowledged_writes": 0}, threading.Event()
    for controller_index in range(2):
        threading.Thread(
            target=poll_volume, args=(volume_name, controller_index, counts, stop_event), daemon=True
        ).start()
    array.start_nodes(*DRIVES, *(CONTROLLERS if is_control else CONTROLLERS[:1]))
    wait_until(lambda: any(REFUSAL_MESSAGE in array.read_log(name) for name in CONTROLLERS), 30, "the refusal")
    time.sleep(5)
    print("after the refusal:", counts)
    if "--restart" in sys.argv and not is_control:
        array.kill_nodes(CONTROLLERS[0])
        array.start_nodes(CONTROLLERS[0])
    elif not is_control:
        array.start_nodes(CONTROLLERS[1])
    time.sleep(8)
    stop_event.set()
    print("at the end:", counts)
    print("refusals:", [array.read_log(name).count(REFUSAL_MESSAGE) for name in CONTROLLERS])
    return any(counts.values())


run_main(detect_bug)

"""A drive group that restarts on old log devices under running controllers is accepted, and loses writes silently.

Trigger: the log devices of drive group 1 are copied. A volume gets a write that is flushed, so that the bucket has a
later root than the copies, and then an acknowledged overwrite. The 7 drives restart together on the copies. The
controllers keep running, and the bucket answers in 100 ms.

Expected: the drive group is refused, or the read returns the overwrite.
--control restarts the controllers together with the drives.
"""
import shutil
import time

from takeover_support import CONTROLLERS, DRIVES, NbdClient, run_main

GROUP = DRIVES[7:]
FLUSHED_DATA, LAST_DATA = b"f" * 4096, b"l" * 4096


def detect_bug(array, is_control):
    array.start("store.flush_age=3s", "injection.object_latency=100ms")
    volume_name = next(volume["name"] for volume in array.create_volumes(4) if volume["log_drive_group"] == 1)
    array.pause_nodes(*GROUP)
    for name in GROUP:
        shutil.copy(array.directory / name / "log", array.work_directory / name)
    array.resume_nodes(*GROUP)
    array.wait_until_healthy()
    NbdClient(volume_name, 0).write_data(0, FLUSHED_DATA)
    time.sleep(10)  # Longer than store.flush_age plus the delay of the root copy.
    NbdClient(volume_name, 0).write_data(0, LAST_DATA)

    restarted_nodes = GROUP + (CONTROLLERS if is_control else [])
    array.kill_nodes(*restarted_nodes)
    for name in GROUP:
        shutil.move(array.work_directory / name, array.directory / name / "log")
    array.start_nodes(*restarted_nodes)
    time.sleep(10)
    print("refusals:", [array.read_log(name).count("serving nothing until") for name in CONTROLLERS])
    print(array.describe_status(CONTROLLERS[0]))
    try:
        actual = NbdClient(volume_name, 0).read_data(0, 4096)
    except (OSError, RuntimeError) as error:
        print(f"the read ended with {error!r}")
        return False
    print(f"the read returned {actual[:4]}, and the last acknowledged write was {LAST_DATA[:4]}")
    return actual != LAST_DATA


run_main(detect_bug)

"""A drive whose log file was removed keeps acknowledging appends into the unlinked file, under `healthy`.

Trigger: the log files of two running drives are removed. 25 s later, after two passes of the log scrub, `status` is
asked how many drive failures are tolerable. If it allows one, a third drive is lost, in a power cut of all nodes.
Expected: `status` counts the two drives as failed, or they recreate their logs. Every acknowledged write
survives the failures that `status` allows.
--control removes no log file.
"""
import shutil
import signal
import sys
import time

import store_support
import field


def detect_fault():
    field.start_array("store.flush_age=30s")
    field.run_cli("volume", "create", *field.VOLUMES, "--size", "1GiB")
    store_support.wait_until_healthy()
    if "--control" not in sys.argv:
        for name in field.DRIVES[:2]:
            (field.ARRAY_DIRECTORY / name / "log").unlink()
    time.sleep(25)
    contents = field.fill_volumes(length=65536)
    tolerable_failures = field.get_status()["tolerable_failures"]
    print("25 s after the removal:", field.describe_status(), f"tolerable_failures={tolerable_failures}")
    if tolerable_failures["drives"] == 0:
        return False

    store_support.send_signal(store_support.CONTROLLERS + field.DRIVES, signal.SIGKILL)
    time.sleep(1)
    shutil.rmtree(field.ARRAY_DIRECTORY / "drive-02")
    for name in field.DRIVES + store_support.CONTROLLERS:
        field.run_cli("cluster", "start-node", name, check=False)
    if not store_support.wait_until(lambda: field.get_status()["health"] != "stalled", 15):
        print("after the power cut:", field.describe_status()[:700])
        return True
    failures = field.find_read_failures(contents)
    print("read failures:", failures)
    return bool(failures)


field.run_main(detect_fault)

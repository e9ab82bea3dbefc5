"""`drive replace` never ends if a deposed controller is the first to reach the replacement.

Trigger: the controllers have never seen the old drive. Controller 0 is paused and deposed before the command starts.
Controller 1 exits, the replacement starts, and controller 0 resumes and sends it the old view.
Expected: the command exits with 0 once the array is healthy. --control resumes controller 0 before its peer exits.
"""
import subprocess
import time

from clients_support import IS_CONTROL, harness, run_cluster, run_main

DRIVE_INDEX, DRIVE_NAME = 1, "drive-01"


def detect_fault():
    first, second = harness.CONTROLLERS
    with run_cluster() as cluster:
        cluster.kill_nodes(DRIVE_NAME, first, second)
        for name in (first, second):
            cluster.start_node(name)
        time.sleep(5)
        cluster.pause_nodes(first)
        time.sleep(4)
        target = ["--endpoint", cluster.get_admin_url(second), "--token-file", cluster.directory / "admin.token"]
        process = subprocess.Popen([harness.BINARY, "drive", "replace", DRIVE_NAME, *target], stderr=subprocess.PIPE)
        try:
            assert b"can be replaced" in process.stderr.readline()
            if IS_CONTROL:
                cluster.resume_nodes(first)
                time.sleep(3)
            cluster.kill_nodes(second)
            cluster.start_node(DRIVE_NAME, wipe=True)
            cluster.resume_nodes(first)
            time.sleep(3)
            cluster.start_node(second)
            cluster.wait_until_healthy()
            try:
                return process.wait(20) != 0
            except subprocess.TimeoutExpired:
                return True
        finally:
            process.kill()


run_main(detect_fault)

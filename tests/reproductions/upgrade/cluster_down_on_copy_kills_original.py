"""`cluster down` on a copy of a local array's directory kills the nodes of the original.

Trigger: the directory of a running local array is copied, and `cluster up` and `cluster down` are run on the copy.

Expected: the commands act only on nodes that were started from the given directory, so the original keeps serving.
--control makes the copy while the original is stopped.
"""
import subprocess

from upgrade_support import BASE_PORT, IS_CONTROL, MIB, Array, find_read_failures, log_message, run_main


def detect_bug():
    original, copy = Array(), Array(base_port=BASE_PORT + 100)
    original.start_cluster("log.device_size=32MiB", drive_count=7)
    volumes = original.create_volumes(1, MIB)
    volumes[0].fill_range()
    if IS_CONTROL:
        original.stop_cluster()
    subprocess.run(["cp", "--archive", original.directory, copy.directory], check=False)
    original.start_cluster()
    result = copy.run_cli("cluster", "up", check=False)
    log_message(
        f"`cluster up` on the copy exited with {result.returncode}:", (result.stdout + result.stderr).split("\n")[0]
    )
    copy.run_cli("cluster", "down", check=False)
    killed_names = [node["name"] for node in original.list_nodes() if not original.get_pid(node["name"])]
    log_message("killed nodes of the original:", killed_names)
    return bool(killed_names or find_read_failures(volumes, timeout=5))


run_main(detect_bug)

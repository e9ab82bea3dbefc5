"""A network fault of the leader that is shorter than array.failure_timeout disconnects the follower's clients.

Trigger: all packets of controller-0, the leader, are dropped for about 0.65 s, up to 15 times.
Expected (docs/hosts.md): the requests and connections of controller-1, which has no fault, survive.
--control drops them for 3 s, so that controller-1 takes over. Needs root, for a network namespace.
"""
import time

import nbd

from history_support import BASE_PORT, Array, Client, run_main

FAULT_DURATIONS = [0.62, 0.65, 0.68] * 5


def make_leader(array):
    """Restarts controller-1 unless controller-0 leads."""
    assert array.wait_until_redundant(30), "the array is not redundant after 30 s"
    if not array.get_status()["controllers"][0]["is_leader"]:
        array.kill_nodes("controller-1")
        time.sleep(1)
        array.start_nodes("controller-1")
        assert array.wait_until_redundant(30), "the array is not redundant 30 s after the restart"


def detect_bug(is_control):
    with Array() as array:
        volumes = [f"volume-{index}" for index in range(8)]
        array.run_cli("volume", "create", *volumes, "--size", "8MiB")
        for index, volume in enumerate(volumes):
            Client(volume, controller_index=index // 4)
        for duration in [3, 3] if is_control else FAULT_DURATIONS:
            make_leader(array)
            handle = nbd.NBD()
            handle.connect_uri(f"nbd://127.0.0.1:{BASE_PORT + 1}/volume-1")
            array.isolate_nodes("controller-0")
            time.sleep(duration)
            array.restore_links()
            time.sleep(2)
            try:
                handle.pwrite(bytes(4096), 0)
                print(f"after a fault of {duration} s, the connection to controller-1 works")
            except nbd.Error as error:
                print(f"after a fault of {duration} s, a write through controller-1 fails: {error}")
                for name in ["controller-0", "controller-1"]:
                    lines = (array.directory / "logs" / f"{name}.log").read_text().splitlines()
                    print(*[line for line in lines if " shard " not in line][-3:], sep="\n")
                return True
        return False


run_main(detect_bug)

"""A controller that cannot open new connections to the drives accepts shards, never acquires them, and never yields.

Trigger: controller-1's new connections to the drives are dropped while its established ones work, as with a full
connection tracking table or a changed stateful firewall. `status` is `healthy`, and controller-0 is drained.
Expected: the drain is refused or the shards return to controller-0, which has no fault. No volume waits for 10 s.
--control drops nothing. Needs root, for a network namespace.
"""
import time

from history_support import Array, Client, describe_status, run_main


def detect_bug(is_control):
    with Array("controller.reserve_failover_workers=true") as array:  # The default of an installed array.
        volumes = [f"volume-{index}" for index in range(8)]
        array.run_cli("volume", "create", *volumes, "--size", "8MiB")
        writers = [Client(volume, length=65536) for volume in volumes]
        if not is_control:
            array.cut_links("controller-1", array.get_drives(), "tcp flags & (syn|ack) == syn drop")
        time.sleep(3)
        print("before the drain:", describe_status(array.get_status()))
        result = array.run_cli("controller", "drain", "controller-0", check=False)
        print(f"drain exited with {result.returncode}: {(result.stdout + result.stderr).strip()}")
        time.sleep(20)
        stalls = [writer.get_longest_stall() for writer in writers]
        print("longest write stall per volume in s:", stalls)
        print(describe_status(array.get_status()))
        return max(stalls) > 10


run_main(detect_bug)

"""A pause of controller 0 for about array.failure_timeout resets the clients of the healthy controller 1.

Trigger: controller-0 is paused, and resumes as soon as controller-1 has closed a connection to it, after about 1 s. An
NBD client is connected to controller-1, which has no fault.

Expected: "The other controller fails: requests wait for the takeover and then succeed". With --control the pause is
0.3 s longer. Each trial uses a new array, because a repeated pause makes a controller count as slow.
"""
import os
import re
import signal
import time
import tomllib

import nbd

from clients_support import IS_CONTROL, harness, run_cluster, run_main

TRIAL_COUNT = 16
PEER_CONNECTION_COUNT = 3  # The control thread and two workers.


def list_peer_descriptor_paths(cluster):
    port = tomllib.loads(cluster.config_path.read_text())["controllers"][0]["peer_port"]
    pid = cluster.get_node(1)["pid"]
    port_filter = f"dport >= :{port} and dport < :{port + PEER_CONNECTION_COUNT}"
    sockets = harness.run_command("ss", "-Htnp", "state", "established", port_filter).stdout
    descriptors = re.findall(rf"pid={pid},fd=(\d+)", sockets)
    assert len(descriptors) == PEER_CONNECTION_COUNT, f"unexpected peer connections: {sockets}"
    return [f"/proc/{pid}/fd/{descriptor}" for descriptor in descriptors]


def is_client_reset():
    with run_cluster() as cluster:
        cluster.create_volumes("data")
        with cluster.open_volume("data", controller=1) as handle:
            handle.pwrite(bytes(4096), 0)
            descriptor_paths, pid = list_peer_descriptor_paths(cluster), cluster.get_node(0)["pid"]
            os.kill(pid, signal.SIGSTOP)
            start_time = time.monotonic()
            harness.wait_until(
                lambda: not all(map(os.path.lexists, descriptor_paths)),
                "controller-1 closes a peer connection",
                timeout=5,
                interval=0,
            )
            if IS_CONTROL:
                time.sleep(0.3)
            os.kill(pid, signal.SIGCONT)
            print(f"pause={time.monotonic() - start_time:.2f} s:", end=" ")
            time.sleep(0.5)
            try:
                handle.pwrite(bytes(4096), 0)
            except nbd.Error as error:
                print(error, re.findall("leaving view.*", cluster.read_log("controller-1")))
                return True
    print("the write succeeded")
    return False


run_main(lambda: any(is_client_reset() for _ in range(TRIAL_COUNT)))

"""A controller that is deposed while its uploads are stalled still counts them as stalled when its shards return, so
its first flushes only store their strips. The connections for that carry no heartbeat, and a request on them times out
only after 30 s unless half of the drives have answered. If a firewall has lost the state of the established
connections meanwhile, flush stops for those 30 s, although new connections and the bucket work. The logs fill, and
writes stall."""

import contextlib
import os
import time
import tomllib

import nbd
import pytest

from harness import KIB, MIB, OBJECT_STORE, run_command, wait_until

SETTINGS = {
    "store.flush_age": "1s",
    "store.strip_size": "256KiB",
    "log.device_size": "40MiB",
    "controller.background_thread_count": 1,
}
WRITE_SIZE = 64 * KIB


def run_request(cluster, volume, controller, start_request, timeout):
    """Calls start_request(handle) on a new connection. Returns False if the request takes more than timeout seconds."""
    deadline = time.monotonic() + timeout
    handle = nbd.NBD()
    handle.connect_uri(cluster.get_nbd_uri(volume, controller))
    cookie = start_request(handle)
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            return False
        handle.poll(50)
    with contextlib.suppress(nbd.Error):
        handle.shutdown()
    return True


def write_with_timeout(cluster, volume, data, offset=0, controller=0, timeout=15):
    """Returns False if the write is not acknowledged within timeout seconds."""
    buffer = nbd.Buffer.from_bytearray(bytearray(data))
    return run_request(cluster, volume, controller, lambda handle: handle.aio_pwrite(buffer, offset), timeout)


def write_for_duration(cluster, duration, interval):
    """Returns False if a write takes over 10 s."""
    deadline = time.monotonic() + duration
    index = 0
    while time.monotonic() < deadline:
        index += 1
        offset = index * WRITE_SIZE % (32 * MIB)
        if not write_with_timeout(cluster, "ledger", os.urandom(WRITE_SIZE), offset, timeout=10):
            return False
        time.sleep(interval)
    return True


def drop_bulk_connections(cluster, controller):
    """Discards the packets of the controller's established connections to bulk ports. New connections work."""
    bulk_ports = {drive["bulk_port"] for drive in tomllib.loads(cluster.config_path.read_text())["drives"]}
    pid = cluster.get_node(controller)["pid"]
    elements = []
    for line in run_command("ss", "-Htnp", "state", "established").stdout.splitlines():
        local_port, peer_port = (int(address.rpartition(":")[2]) for address in line.split()[2:4])
        if peer_port in bulk_ports and f"pid={pid}," in line:
            elements += [f"{local_port} . {peer_port}", f"{peer_port} . {local_port}"]
    run_command("nft", "add table inet test; add chain inet test input { type filter hook input priority 0; }")
    run_command("nft", f"add rule inet test input tcp sport . tcp dport {{ {', '.join(elements)} }} drop")


@pytest.mark.xfail(strict=False, reason="see the known issues in README.md")
def test_writes_continue_after_a_failback_with_dropped_connections(isolated_network, make_cluster):
    cluster = make_cluster().start(SETTINGS)
    cluster.create_volumes("ledger", size="64MiB")
    assert cluster.list_volumes()["ledger"]["owner"] == "controller-0"
    cluster.pause_nodes(OBJECT_STORE)
    assert write_for_duration(cluster, 4, interval=0.1)
    cluster.pause_nodes("controller-0")
    drop_bulk_connections(cluster, "controller-0")
    cluster.resume_nodes(OBJECT_STORE)
    wait_until(lambda: cluster.read_log("controller-1").count("shard 0: acquired") > 0, "controller-1 takes over")
    time.sleep(3)  # controller-1 uploads the backlog.
    cluster.resume_nodes("controller-0")
    cluster.wait_for_status(
        lambda status: status["shards"][0]["owner"] == "controller-0" and status["shards"][0]["epoch"] > 1,
        "the shard returns to controller-0",
    )
    is_served = write_for_duration(cluster, 25, interval=0.002)
    assert is_served, "a write took over 10 s, with all nodes up and the bucket available"

"""After idle connections to the bucket die silently, each retry takes the next dead one and times out.

Trigger: a firewall loses its state once, so it drops the packets of the existing connections to the bucket. New
connections work throughout. Two volumes each get ten 4 KiB writes per second.

Expected: a request is retried successfully after one object_store.request_timeout, which is noticed within 19 s. So the
restore point is never older than 25 s, and no write waits that long. With --control the firewall resets those
connections. Needs root, for a network namespace.
"""
import os
import re
import threading
import time

from clients_support import IS_CONTROL, harness, run_cluster, run_main
from linux_guest import enter_network_namespace

VOLUMES = [f"volume-{index}" for index in range(8)]
WRITE_SIZE = 4 * harness.KIB
MAX_DELAY_SECONDS = 25


def block_existing_connections(port):
    sockets = harness.run_command("ss", "-Htn", "state", "established", f"dport = :{port}").stdout
    source_ports = re.findall(rf":(\d+) +127.0.0.1:{port}", sockets)
    action = "reject with tcp reset" if IS_CONTROL else "drop"
    rule = f"tcp dport {port} tcp sport {{ {', '.join(source_ports)} }} {action}"
    table = f"table inet firewall {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}\n"
    harness.run_command("nft", "-f", "-", input=table)
    print(f"blocked connection_count={len(source_ports)}")


def write_until_stopped(cluster, volume, stop_event, latencies):
    with cluster.open_volume(volume) as handle:
        while not stop_event.wait(0.1):
            start_time = time.monotonic()
            handle.pwrite(os.urandom(WRITE_SIZE), len(latencies) % 512 * WRITE_SIZE)
            latencies.append(time.monotonic() - start_time)


def detect_fault():
    settings = {"store.flush_age": "1s", "store.strip_size": "128KiB", "injection.object_latency": "200ms"}
    with enter_network_namespace(), run_cluster(settings) as cluster:
        cluster.create_volumes(*VOLUMES)
        for volume in VOLUMES:
            cluster.write_volume(volume, os.urandom(32 * harness.MIB))
        cluster.wait_until_flushed()
        block_existing_connections(cluster.get_node(harness.OBJECT_STORE)["s3_port"])
        stop_event, latencies, max_restore_point_age = threading.Event(), [], 0
        writers = [
            threading.Thread(target=write_until_stopped, args=[cluster, volume, stop_event, latencies])
            for volume in VOLUMES[:2]
        ]
        for writer in writers:
            writer.start()
        threading.Timer(40, stop_event.set).start()
        while any(writer.is_alive() for writer in writers):
            time.sleep(1)
            max_restore_point_age = max(max_restore_point_age, cluster.get_status()["object_store"]["lag_seconds"])
        print(f"max_restore_point_age={max_restore_point_age:.1f} s max_write_latency={max(latencies):.1f} s")
        return max(max_restore_point_age, *latencies) > MAX_DELAY_SECONDS


run_main(detect_fault)

"""During a bucket outage that a reverse proxy answers with a plain 404, no node can start.

Trigger: the bucket's ingress has no backend, and answers "404 page not found", without an S3 error code. controller-1
is restarted meanwhile, and then controller-0 fails.
Expected: as in any other outage, controller-1 starts with a warning, takes over, and serves reads and writes.
--control answers with 503.
"""
import signal
import sys
import threading

import admin_support
import field

outage_enabled = threading.Event()


def intercept_request(handler):
    if outage_enabled.is_set():
        return 503 if "--control" in sys.argv else 404, {"Content-Type": "text/plain"}, b"404 page not found\n"
    return None


def detect_fault():
    field.start_array(admin_support.start_bucket_proxy(intercept_request))
    field.run_cli("volume", "create", *field.VOLUMES, "--size", "1G")
    contents = field.fill_volumes()
    field.wait_until_flushed()
    outage_enabled.set()
    field.run_cli("cluster", "stop-node", "controller-1")
    result = field.run_cli("cluster", "start-node", "controller-1", check=False)
    print(f"  start-node exits {result.returncode}: {result.stderr[-330:]}")
    admin_support.wait_until(lambda: field.get_status()["controllers"][1]["state"] == "up", 5)
    admin_support.signal_node("controller-0", signal.SIGKILL)
    if not admin_support.is_node_running("controller-1"):
        return True
    assert admin_support.wait_until(lambda: admin_support.is_listening(field.BASE_PORT + 1), 10)
    return field.read_data(field.open_volume("volume-0", 1), 2 * field.MIB) != contents["volume-0"]


field.run_main(detect_fault)

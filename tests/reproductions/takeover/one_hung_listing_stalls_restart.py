"""After a power cut, one unanswered listing keeps all volumes offline for 15 to 19 s, although the bucket works.

Trigger: all nodes restart. The first listing of the root copies is never answered. Every other request is answered at
once.

Expected: a write is acknowledged within 10 s of the start of the last node.
--control answers that listing with 503.
"""
import sys
import threading
import time

import nbd
from field import (CONFIG_PATH, DRIVES, VOLUMES, get_node, open_volume, run_cli, run_main, spawn_node,
                   start_array, start_proxy, write_data)

intercepted_targets = []


def intercept_request(method, target):
    if intercepted_targets or "list-type" not in target or "roots" not in target:
        return None
    intercepted_targets.append(target)
    if "--control" not in sys.argv:
        threading.Event().wait(60)
    return 503, b""


def detect_fault():
    start_array()
    run_cli("volume", "create", VOLUMES[0], "--size", "1G")
    endpoint = f"http://127.0.0.1:{get_node('object-store')['s3_port']}"
    run_cli("cluster", "down")
    run_cli("cluster", "start-node", "object-store")
    assert endpoint in CONFIG_PATH.read_text(), f"{endpoint} is not in the configuration"
    config_path = CONFIG_PATH.with_name("proxy.toml")
    config_path.write_text(CONFIG_PATH.read_text().replace(endpoint, start_proxy(intercept_request)))
    for name in [*DRIVES, "controller-0", "controller-1"]:
        spawn_node(name.split("-")[0], name, config_path)
    start_time, has_printed_status = time.monotonic(), False
    while (elapsed := time.monotonic() - start_time) < 30:
        try:
            write_data(open_volume(VOLUMES[0], timeout=1), b"x" * 4096, timeout=1)
            break
        except (nbd.Error, TimeoutError):
            time.sleep(0.1)
        if elapsed > 8 and not has_printed_status:
            has_printed_status = True
            print([line for line in run_cli("status", check=False).stdout.splitlines() if "stalled" in line])
    assert intercepted_targets, "no listing of root copies was sent"
    print(f"intercepted {intercepted_targets}; the first write took {elapsed:.1f} s")
    return elapsed > 10


run_main(detect_fault)

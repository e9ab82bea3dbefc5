"""Strips queue ahead of the live sets of a drive with a slow link, which then reports deleted strips as unrecoverable.

Trigger: the controllers reach the bulk port of one drive at 8 Mbit/s during 25 MB/s of overwrites.
Expected (docs/storage.md): the drive waits for a newer live set, so it reports no strip as
unrecoverable. --control omits the limit. Needs root, for a network namespace.
Exits with 77 if the kernel lacks the htb queue or the u32 filter.
"""
import http.client
import re
import subprocess
import sys
import time

from takeover_support import BINARY, DRIVES, run_main

LOAD_SECONDS = 40


def get_metric(array, name, pattern):
    connection = http.client.HTTPConnection("127.0.0.1", array.nodes[name]["admin_port"], timeout=5)
    connection.request("GET", "/metrics")
    text = connection.getresponse().read().decode()
    return int(sum(map(float, re.findall(rf"^vdarray_\S*{pattern}\S* (\S+)$", text, re.MULTILINE))))


def limit_bandwidth(port):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "9000"], check=True)
    commands = ["qdisc add dev lo root handle 1: htb", "class add dev lo parent 1: classid 1:1 htb rate 8mbit",
                f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1"]
    if subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True).returncode != 0:
        sys.exit(77)


def detect_bug(array, is_control):
    array.start("store.flush_age=200ms", use_namespace=True)
    command = [BINARY, "bench", "--directory", array.directory, "--rate=400", "--size=64KiB", "--duration=1h"]
    array.processes["load"] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(5)
    if not is_control:
        limit_bandwidth(array.config["drives"][0]["bulk_port"])
    deadline = time.monotonic() + LOAD_SECONDS
    while time.monotonic() < deadline:
        time.sleep(1)
        assert array.processes["load"].poll() is None, "the load has exited"
        if get_metric(array, DRIVES[0], "strip_unrecoverable_total") > 0:
            print(*re.findall(r".*error.*", array.read_log(DRIVES[0]))[-6:], sep="\n")
            return True
    return False


run_main(detect_bug)

"""`array verify` must exit with 1 unless every live strip has both copies.

Trigger: a replacement drive starts behind a firewall that blocks its bulk_port, so it gets no live set. The bucket
lacks that drive's objects, so one strip of each segment of its drive group has no copy.
Expected: `array verify` fails, or rebuilds the strips.
--control: the port is open. Needs root and nft, for a network namespace of its own.
"""
import ctypes
import subprocess
import time
import tomllib

from restore_support import Array, IS_CONTROL, VOLUMES, print_result, run_main

CLONE_NEWNET = 0x40000000


def detect_fault():
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "unshare(CLONE_NEWNET) failed"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    array = Array("array").start_array()
    array.create_volumes(*VOLUMES)
    array.fill_volumes()
    array.wait_until_restorable()
    time.sleep(4)
    prefix = f"{array.wait_until_healthy()['array_id']}/strips/0003/"
    array.kill_nodes("drive-03")
    keys = array.list_keys(prefix)
    assert keys, f"the bucket has no key under {prefix}"
    array.delete_keys(keys)
    if not IS_CONTROL:
        rule = f"tcp dport {tomllib.loads(array.config_path.read_text())['drives'][3]['bulk_port']} drop"
        ruleset = f"table inet firewall {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)
    array.run_cli("cluster", "start-node", "drive-03", "--wipe")
    array.wait_for_status(lambda status: status["drives"][3]["is_member"], "drive-03 is a member")
    time.sleep(3)
    result = array.run_cli("array", "verify", check=False)
    print_result("array verify", result)
    object_count, used_bytes = len(array.list_keys(prefix)), array.get_status()["drives"][3]["disk_used_bytes"]
    print(f"drive-03 has {object_count} of {len(keys)} objects, and disk_used_bytes={used_bytes}")
    print(array.describe_status())
    return result.returncode == 0 and (object_count == 0 or used_bytes == 0)


run_main(detect_fault)

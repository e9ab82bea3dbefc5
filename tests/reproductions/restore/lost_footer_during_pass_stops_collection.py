"""After a restore that lacks a run's footer, volumes created later must not be affected (docs/recovery.md).

Trigger: the source is lost between two steps of a collection pass, and lacks the segment with the footer of that pass's
input. It is restored with --accept-data-loss. The damaged volume is deleted, as `status` advises, and a new one is
written and deleted.
Expected: the used capacity falls below half of the new volume's data within 75 s.
--control: the source is lost after the pass, and lacks the segment with that pass's footer.
"""
import collections
import http.client
import os
import re
import time

from restore_support import Array, CONTROLLERS, IS_CONTROL, KIB, MIB, print_result, run_main, wait_until, write_data

VOLUME_SIZE = 16 * MIB
PASS_METRIC = "store_collection_passes_total"
RELOCATION_METRIC = 'store_segment_bytes_total{cause="collection"}'


def sum_metric(array, name):
    total = 0
    for controller in CONTROLLERS:
        connection = http.client.HTTPConnection("127.0.0.1", array.get_node(controller)["admin_port"], timeout=5)
        connection.request("GET", "/metrics")
        text = connection.getresponse().read().decode()
        total += sum(map(float, re.findall(rf"(?m)^vdarray_{re.escape(name)} (\S+)$", text)))
    return total


def list_segments(array, array_id):
    segments = collections.defaultdict(list)
    for key in array.list_keys(f"{array_id}/strips/"):
        segments[key.split("/", 3)[3]].append(key)
    return segments


def detect_fault():
    array = Array("array").start_array(
        "array.shard_count=1",
        "store.strip_size=256KiB",
        "store.collection_step_size=1MiB",
        "injection.object_latency=100ms",
        "injection.upload_wait_controller_mask=3",  # With local checkpoints, hung uploads do not stop the pass.
    )
    array_id = array.get_status()["array_id"]
    array.create_volumes("ledger")
    array.fill_volumes(VOLUME_SIZE, ["ledger"])
    wait_until(lambda: sum_metric(array, PASS_METRIC) == 1, "the first pass has ended")
    handle = array.open_volume("ledger")
    for offset in range(0, VOLUME_SIZE, 128 * KIB):
        write_data(handle, os.urandom(80 * KIB), offset)
    listings = []  # Each precedes a reading of RELOCATION_METRIC.
    wait_until(  # A short pass, which relocates less than one step, can precede the intended one.
        lambda: listings.append(list_segments(array, array_id)) or sum_metric(array, RELOCATION_METRIC) > MIB,
        "a pass relocates blocks",
        interval=0.02,
    )
    segments = listings[-2]
    pass_count = sum_metric(array, PASS_METRIC)
    wait_until(lambda: sum_metric(array, RELOCATION_METRIC) > 2 * MIB, "the pass has made a step", interval=0.02)
    if IS_CONTROL:
        wait_until(lambda: sum_metric(array, PASS_METRIC) > pass_count, "the pass has ended")
        time.sleep(4)
        segments = list_segments(array, array_id)
    else:
        # Stands in for a long step, during which the previous step's root is copied.
        array.set_denials([{"operations": ["PUT"], "prefix": f"{array_id}/strips/", "effect": "hang"}])
        time.sleep(3)
        assert sum_metric(array, PASS_METRIC) == pass_count, "the pass has already ended"
    array.kill_all_nodes()
    array.set_denials([])
    array.delete_keys(segments[max(segments)])

    array.start_blank_drives()
    print_result("array restore --accept-data-loss", array.restore_array("--accept-data-loss"))
    array.start_controllers()
    time.sleep(3)
    print(array.describe_status())
    array.run_cli("volume", "delete", "ledger", "--force", "--purge")
    array.create_volumes("new-ledger")
    contents = array.fill_volumes(VOLUME_SIZE, ["new-ledger"])
    array.wait_until_restorable()
    assert not array.find_read_failures(contents)
    array.run_cli("volume", "delete", "new-ledger", "--force", "--purge")
    try:
        array.wait_for_status(
            lambda status: status["capacity"]["used_bytes"] < VOLUME_SIZE / 2, "space is reclaimed", 75
        )
        return False
    except TimeoutError:
        return True
    finally:
        print(f"used_bytes={array.get_status()['capacity']['used_bytes'] / MIB:.0f} MiB", array.describe_status())
        for name in CONTROLLERS:
            print(*re.findall(".*cannot merge.*", (array.directory / "logs" / f"{name}.log").read_text()), sep="\n")


run_main(detect_fault)

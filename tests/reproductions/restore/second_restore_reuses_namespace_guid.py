"""Two different volumes get the same NVMe serial number, namespace id and NGUID, so a host takes one for the other.

Trigger: an array is restored from a hold, and volume `orders` is created. The array is restored again from that hold,
as `status` advises when a source has lost objects, and volume `payroll` is created.

Expected: `payroll` has other identifiers, so that a reconnecting host's write to `orders` cannot reach it.
--control restores the first restored array in place of the hold.
"""
import json
import sys
from pathlib import Path

from restore_support import IS_CONTROL, MIB, Array, run_main

sys.path.append(str(Path(__file__).resolve().parents[2] / "cluster"))
from nvme_host import IDENTIFY, create_association  # noqa: E402


def restore_in_place(array, *options):
    array.wait_until_restorable()
    array.kill_all_nodes()
    array.start_blank_drives()
    array_id = json.loads(array.restore_array("--json", *options).stdout)["array_id"]
    array.start_controllers()
    return array_id


def get_namespace_guid(association, namespace_id):
    _, _, data = association.execute_admin_command(IDENTIFY, (0, 0, 0), namespace_id, transfer_size=4096)
    return data[104:120].hex()


def detect_fault():
    array = Array("production").start_array(drive_count=7)
    array.create_volumes("ledger")
    array.run_cli("array", "hold", "nightly")
    hold_options = ["--array-id", array.get_status()["array_id"], "--hold", "nightly"]
    restored_id = restore_in_place(array, *hold_options)
    array.create_volumes("orders")
    volumes = json.loads(array.run_cli("volume", "list", "--json").stdout)
    namespace_id = next(volume["id"] for volume in volumes if volume["name"] == "orders")
    with create_association(array, "controller-0") as association:
        orders_guid = get_namespace_guid(association, namespace_id)

    restore_in_place(array, *(["--array-id", restored_id] if IS_CONTROL else hold_options))
    array.create_volumes("payroll")
    contents = array.fill_volumes(MIB, ["payroll"])
    with create_association(array, "controller-0") as association:
        guid = get_namespace_guid(association, namespace_id)
        print(f"namespace_id={namespace_id}: NGUID of orders {orders_guid}, after the second restore {guid}")
        if guid == orders_guid:
            association.write_data(namespace_id, b"orders".ljust(4096, b"."))
    failures = array.find_read_failures(contents)
    print(f"after the host's write to orders: {failures}")
    return bool(failures)


run_main(detect_fault)

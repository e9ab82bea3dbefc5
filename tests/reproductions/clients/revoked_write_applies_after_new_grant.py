"""A write that was waiting at `host revoke` is applied once its host is granted again, over another host's data.

Trigger: a volume has `--bandwidth 100KB`, and host "first" has a backlog of 31 NVMe writes. The operator moves the
volume to host "second", which writes one block, and then moves it back. No node fails, and "first" sends no further
write. With --proof there is no limit: one write waits for the host's next Asynchronous Event Request, which arrives
after the new grant. With --data one write waits for its data until then.

Expected: no write that was waiting when the revocation succeeded is applied. With --control "first" is not granted
again.
"""
# variants: --proof --data
import struct
import sys

from clients_support import IS_CONTROL, run_cluster, run_main
from nvme_host import Association, encode_write, get_namespace_id, get_subsystem_nqn, receive_exactly, receive_result

BLOCKS = {name: name.encode().ljust(16384, b".") for name in ("first", "second")}
WAITS_FOR_PROOF = "--proof" in sys.argv
WAITS_FOR_DATA = "--data" in sys.argv
WRITE_COUNT = 1 if WAITS_FOR_PROOF or WAITS_FOR_DATA else 31


def connect_host(cluster, name, controller):
    host_nqn = f"nqn.2027-01.test:{name}"
    cluster.run_cli("host", "add", name, "--nqn", host_nqn)
    return Association(cluster.get_node(controller)["nvme_port"], get_subsystem_nqn(cluster), host_nqn)


def receive_status(association):
    while association.wait_for_input() is association.admin_queue:
        receive_result(association.admin_queue)
        association.send_event_request()
    return struct.unpack("<22xH", receive_exactly(association.io_queue, 24))[0]


def detect_fault():
    with run_cluster() as cluster:
        cluster.create_volumes("data")
        volume_id = cluster.list_volumes()["data"]["id"]
        first, second = connect_host(cluster, "first", 0), connect_host(cluster, "second", 1)
        cluster.run_cli("host", "grant", "first", "data")
        if not WAITS_FOR_PROOF:
            first.write_data(volume_id, BLOCKS["first"])
        if WRITE_COUNT > 1:
            cluster.run_cli("volume", "limit", "data", "--bandwidth", "100KB")
        if WAITS_FOR_DATA:
            first.start_data_transfer(volume_id, len(BLOCKS["first"]))
        else:
            first.io_queue.sendall(encode_write(volume_id, BLOCKS["first"]) * WRITE_COUNT)
        if WAITS_FOR_PROOF:
            receive_result(first.admin_queue)

        cluster.run_cli("host", "revoke", "first", "data")
        cluster.run_cli("host", "grant", "second", "data")
        second.write_data(get_namespace_id(cluster, "second", "data"), BLOCKS["second"])
        cluster.run_cli("host", "revoke", "second", "data")
        if not IS_CONTROL:
            cluster.run_cli("host", "grant", "first", "data")
        if WAITS_FOR_PROOF:
            first.send_event_request()
        if WAITS_FOR_DATA:
            first.io_queue.sendall(BLOCKS["first"])

        statuses = [receive_status(first) for _ in range(WRITE_COUNT)]
        block = cluster.read_volume("data", len(BLOCKS["second"]))
        print(f"writes of host first, 1 = acknowledged: {[int(status == 0) for status in statuses]}")
        print(f"the block holds {block.rstrip(b'.')}, expected b'second'")
        return block != BLOCKS["second"]


run_main(detect_fault)

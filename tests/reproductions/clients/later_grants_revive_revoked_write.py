"""A write that was waiting at `host revoke` still overwrites another host's data if many grants follow the new grant.

Trigger: one NVMe write of host "first" waits for its proof. The operator moves the volume to host "second", which
writes one block, and moves it back. Then 3 other hosts each get 4,000 other volumes, and "first" completes the proof.

Expected: no write that was waiting when the revocation succeeded is applied. With --control only 2 hosts get grants.
"""
import struct

from clients_support import IS_CONTROL, run_cluster, run_main
from nvme_host import Association, encode_write, get_namespace_id, get_subsystem_nqn, receive_exactly, receive_result

BLOCKS = {name: name.encode().ljust(4096, b".") for name in ("first", "second")}
OTHER_VOLUMES = [f"volume-{index}" for index in range(4000)]


def connect_host(cluster, name, controller):
    host_nqn = f"nqn.2027-01.test:{name}"
    cluster.run_cli("host", "add", name, "--nqn", host_nqn)
    return Association(cluster.get_node(controller)["nvme_port"], get_subsystem_nqn(cluster), host_nqn)


def detect_fault():
    with run_cluster() as cluster:
        volume_id = cluster.create_volumes("data")[0]["id"]
        cluster.create_volumes(*OTHER_VOLUMES)
        first, second = connect_host(cluster, "first", 0), connect_host(cluster, "second", 0)
        cluster.run_cli("host", "grant", "first", "data")
        first.io_queue.sendall(encode_write(volume_id, BLOCKS["first"]))
        receive_result(first.admin_queue)

        cluster.run_cli("host", "revoke", "first", "data")
        cluster.run_cli("host", "grant", "second", "data")
        second.write_data(get_namespace_id(cluster, "second", "data"), BLOCKS["second"])
        cluster.run_cli("host", "revoke", "second", "data")
        cluster.run_cli("host", "grant", "first", "data")
        for index in range(2 if IS_CONTROL else 3):
            cluster.run_cli("host", "add", f"other-{index}", "--address", f"192.0.2.{index + 1}")
            cluster.run_cli("host", "grant", f"other-{index}", *OTHER_VOLUMES)

        first.send_event_request()
        while first.wait_for_input() is first.admin_queue:
            receive_result(first.admin_queue)
            first.send_event_request()
        status, = struct.unpack("<22xH", receive_exactly(first.io_queue, 24))
        block = cluster.read_volume("data", len(BLOCKS["second"]))
        print(f"the write completed with status {status:#x}; the block holds {block.rstrip(b'.')}, expected b'second'")
        return block != BLOCKS["second"]


run_main(detect_fault)

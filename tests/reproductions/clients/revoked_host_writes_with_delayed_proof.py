"""A revoked NVMe host's write that waited for a proof is applied and acknowledged at any later time.

Trigger: the old host's first write is held until it answers the notice. Its answer is delayed, as by a paused VM. The
operator runs `host revoke` and `host grant`, and the new host writes the same block. The answer arrives 2 s later. The
volume has no limit, and no node fails.

Expected: the block keeps the new host's data. With --control the old host answers before the revocation.
"""
import time

from clients_support import IS_CONTROL, run_cluster, run_main
from nvme_host import Association, encode_write, get_namespace_id, get_subsystem_nqn, receive_exactly, receive_result


def connect_host(cluster, name, controller):
    nqn = f"nqn.2027-01.test:{name}"
    cluster.run_cli("host", "add", name, "--nqn", nqn)
    cluster.run_cli("host", "grant", name, "data")
    return Association(cluster.get_node(controller)["nvme_port"], get_subsystem_nqn(cluster), nqn)


def answer_notice(host):
    try:
        host.send_event_request()
        print(f"the old host's write has status={receive_exactly(host.io_queue, 24)[22:].hex()}")
    except ConnectionError as error:
        print(f"the old host's association has ended: {error}")


def detect_fault():
    with run_cluster() as cluster:
        volume_id = cluster.create_volumes("data")[0]["id"]
        old_host = connect_host(cluster, "old", controller=0)
        old_host.io_queue.sendall(encode_write(volume_id, b"o" * 4096))
        receive_result(old_host.admin_queue)
        if IS_CONTROL:
            answer_notice(old_host)
        cluster.run_cli("host", "revoke", "old", "data")
        new_host = connect_host(cluster, "new", controller=1)
        namespace_id = get_namespace_id(cluster, "new", "data")
        new_host.write_data(namespace_id, b"n" * 4096)
        time.sleep(2)
        if not IS_CONTROL:
            answer_notice(old_host)
        block = new_host.read_data(namespace_id, 4096, 0)
        print(f"the new host wrote b'nnnn', and reads {block[:4]}")
        return block != b"n" * 4096


run_main(detect_fault)

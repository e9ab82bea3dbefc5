"""A write that a host sends after `host revoke` has returned is acknowledged and applied.

Trigger: controller-1, the follower, is paused for 0.7 s, which is less than array.failure_timeout. Meanwhile the grant
is revoked, and the host then sends a write to that controller.

Expected: the write fails, or the connection ends. With --control the controller is not paused.
"""
import contextlib

from clients_support import IS_CONTROL, create_volume_on_each_controller, run_cluster, run_main
from nvme_host import HOST_NQN, create_association, encode_write, receive_exactly

GRANTED_DATA, REVOKED_DATA = b"before the revocation".ljust(4096), b"after the revocation".ljust(4096)


def is_revoked_write_applied():
    with run_cluster() as cluster:
        volume = create_volume_on_each_controller(cluster)[1]
        cluster.run_cli("host", "add", "db1", "--nqn", HOST_NQN)
        cluster.run_cli("host", "grant", "db1", volume["name"])
        with create_association(cluster, 1) as host:
            host.write_data(volume["id"], GRANTED_DATA)
            if not IS_CONTROL:
                cluster.pause_nodes("controller-1")
            cluster.run_cli("host", "revoke", "db1", volume["name"])
            host.io_queue.sendall(encode_write(volume["id"], REVOKED_DATA))
            cluster.resume_nodes("controller-1")
            with contextlib.suppress(OSError):
                print("status field:", receive_exactly(host.io_queue, 24)[22:].hex())
        contents = cluster.read_volume(volume["name"], 4096)
        print("the volume holds", contents.strip())
        return contents != GRANTED_DATA


# On a busy machine the pause can exceed array.failure_timeout, which resets the connection.
run_main(lambda: any([is_revoked_write_applied() for _ in range(3)]))

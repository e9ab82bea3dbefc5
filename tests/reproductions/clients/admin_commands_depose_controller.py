"""One host's stream of NVMe admin commands makes its controller yield, which resets every other connection.

Trigger: a host with 8,000 namespaces keeps 128 admin queues full of reads of the ANA log. No node or link is faulty.
With --delayed-catalog the drives pause once for 0.3 s, so that one confirmation of the catalog resumes many commands.

Expected: another client's connection to that controller keeps working for 15 s, and so do the host's queues. With
--control the host reads the health log.
"""
# variants: --delayed-catalog
import contextlib
import select
import sys
import threading
import time

import nbd

from clients_support import IS_CONTROL, harness, run_cluster, run_main
import nvme_host

QUEUE_COUNT = 128
GET_LOG_PAGE, HEALTH_LOG, ANA_LOG = 0x02, 0x02, 0x0C
COMMAND = nvme_host.encode_command(GET_LOG_PAGE, 0, (HEALTH_LOG if IS_CONTROL else ANA_LOG, 0, 0), b"", 4)
QUEUE_DEPTH = 126  # One entry of a queue stays free, and one has the event request.
RESPONSE_SIZE = 24 + 4 + 24


def send_commands(queues):
    """Returns when a queue is closed."""
    partial_sizes = dict.fromkeys(queues, 0)
    with contextlib.suppress(OSError):
        for queue in queues:
            queue.sendall(QUEUE_DEPTH * COMMAND)
        while True:
            for queue in select.select(queues, [], [])[0]:
                if not (data := queue.recv(harness.MIB)):
                    return
                response_count, partial_sizes[queue] = divmod(partial_sizes[queue] + len(data), RESPONSE_SIZE)
                queue.sendall(response_count * COMMAND)


def detect_fault():
    with run_cluster() as cluster:
        cluster.create_volumes(*(f"volume-{index}" for index in range(8000)))
        other_client = nbd.NBD()
        other_client.connect_uri(cluster.get_nbd_uri("volume-0"))
        arguments = cluster.get_node(0)["nvme_port"], nvme_host.get_subsystem_nqn(cluster), nvme_host.HOST_NQN
        associations = [nvme_host.Association(*arguments, queue_size=128) for _ in range(QUEUE_COUNT)]
        queues = [association.admin_queue for association in associations]
        sender = threading.Thread(target=send_commands, args=[queues], daemon=True)
        sender.start()
        if "--delayed-catalog" in sys.argv:
            cluster.pause_nodes(*harness.DRIVES)
            time.sleep(0.3)
            cluster.resume_nodes(*harness.DRIVES)
        start_time = time.monotonic()
        try:
            while time.monotonic() - start_time < 15:
                other_client.pwrite(bytes(4096), 0)
                time.sleep(0.01)
        except nbd.Error as error:
            print(f"after {time.monotonic() - start_time:.1f} s the other client failed: {error}")
            print(*(line for line in cluster.read_log("controller-0").splitlines() if "warning" in line), sep="\n")
            return True
        print(f"the host's queues are open: {sender.is_alive()}")
        return not sender.is_alive()


run_main(detect_fault)

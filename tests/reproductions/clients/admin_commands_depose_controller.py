"""One host's stream of NVMe admin commands makes its controller yield, which resets every other connection.

Trigger: a host with 8,000 namespaces pipelines reads of the ANA log on 128 admin queues. No node or link is faulty.

Expected: another client's connection to that controller keeps working for 15 s. With --control the host reads the
health log.
"""
import contextlib
import select
import threading
import time

import nbd

from clients_support import IS_CONTROL, harness, run_cluster, run_main
import nvme_host

QUEUE_COUNT = 128
GET_LOG_PAGE, HEALTH_LOG, ANA_LOG = 0x02, 0x02, 0x0C
COMMANDS = 1000 * nvme_host.encode_command(GET_LOG_PAGE, 0, (HEALTH_LOG if IS_CONTROL else ANA_LOG, 0, 0), b"", 4)


def send_commands(queues):
    offsets = dict.fromkeys(queues, 0)
    with contextlib.suppress(OSError):
        while True:
            readable, writable, _ = select.select(queues, queues, [])
            for queue in readable:
                queue.recv(harness.MIB)
            for queue in writable:
                offsets[queue] = (offsets[queue] + queue.send(COMMANDS[offsets[queue]:])) % len(COMMANDS)


def detect_fault():
    with run_cluster() as cluster:
        cluster.create_volumes(*(f"volume-{index}" for index in range(8000)))
        other_client = nbd.NBD()
        other_client.connect_uri(cluster.get_nbd_uri("volume-0"))
        arguments = cluster.get_node(0)["nvme_port"], nvme_host.get_subsystem_nqn(cluster), nvme_host.HOST_NQN
        queues = [nvme_host.Association(*arguments).admin_queue for _ in range(QUEUE_COUNT)]
        threading.Thread(target=send_commands, args=[queues], daemon=True).start()
        start_time = time.monotonic()
        try:
            while time.monotonic() - start_time < 15:
                other_client.pwrite(bytes(4096), 0)
                time.sleep(0.01)
        except nbd.Error as error:
            print(f"after {time.monotonic() - start_time:.1f} s the other client failed: {error}")
            print(*(line for line in cluster.read_log("controller-0").splitlines() if "warning" in line), sep="\n")
            return True
        return False


run_main(detect_fault)

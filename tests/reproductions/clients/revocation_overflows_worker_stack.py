"""A revocation fails the overlapping discard ranges of an NVMe queue recursively, with one stack frame set per range.

Trigger: a granted host sends Dataset Management commands of 256 equal ranges. It is revoked before it has answered the
notice that proves its association. The nodes run with the RLIMIT_STACK in STACK_LIMIT_KIB; the default is "unlimited",
for which glibc gives each thread 2 MiB. With 8192, the script prints the stack that the worker has used.

Expected (SEC5, LOG2): the commands fail, and the controller keeps running. With --control the ranges are disjoint.
"""
import os
import re
import resource
import struct
import time
from pathlib import Path

from clients_support import IS_CONTROL, run_cluster, run_main
import nvme_host

DATASET_MANAGEMENT, DEALLOCATE = 0x09, 0x04
STACK_LIMIT = os.environ.get("STACK_LIMIT_KIB", "unlimited")
HOST_NQN = "nqn.2027-01.test:old"
# The most ranges that the 32 MiB budget of a connection admits.
RANGE_COUNTS = [256] * 31 + [223, 256]
QUEUE_SIZE = 128


def encode_discard(volume_id, command_id, range_count):
    first_lbas = [(command_id * 256 + index) * 8 if IS_CONTROL else 0 for index in range(range_count)]
    ranges = b"".join(struct.pack("<4xIQ", 8, first_lba) for first_lba in first_lbas)
    pdu = nvme_host.encode_command(DATASET_MANAGEMENT, volume_id, (range_count - 1, DEALLOCATE, 0), ranges)
    return pdu[:10] + struct.pack("<H", command_id) + pdu[12:]


def encode_with_large_queue(opcode, namespace_id=0, dwords=(0, 0, 0), *arguments, **options):
    if (opcode, namespace_id) == (nvme_host.FABRICS, nvme_host.CONNECT) and dwords[0] != 0:
        dwords = (dwords[0], QUEUE_SIZE - 1, dwords[2])
    return encode_command(opcode, namespace_id, dwords, *arguments, **options)


encode_command, nvme_host.encode_command = nvme_host.encode_command, encode_with_large_queue


def read_memory_map(pid):
    """Returns an empty string if the process has exited."""
    try:
        return Path(f"/proc/{pid}/smaps").read_text()
    except OSError:
        return ""


def detect_fault():
    limit = resource.RLIM_INFINITY if STACK_LIMIT == "unlimited" else int(STACK_LIMIT) * 1024
    resource.setrlimit(resource.RLIMIT_STACK, (limit, resource.getrlimit(resource.RLIMIT_STACK)[1]))
    with run_cluster() as cluster:
        volume_id = cluster.create_volumes("data")[0]["id"]
        node = cluster.get_node(0)
        cluster.run_cli("host", "add", "old", "--nqn", HOST_NQN)
        cluster.run_cli("host", "grant", "old", "data")
        association = nvme_host.Association(node["nvme_port"], nvme_host.get_subsystem_nqn(cluster), HOST_NQN)
        association.io_queue.sendall(b"".join(encode_discard(volume_id, *entry) for entry in enumerate(RANGE_COUNTS)))
        time.sleep(0.3)
        cluster.run_cli("host", "revoke", "old", "data")
        completed_count = 0
        try:
            while completed_count < len(RANGE_COUNTS):
                queue = association.wait_for_input()
                nvme_host.receive_exactly(queue, 24)
                if queue is association.admin_queue:
                    association.send_event_request()
                else:
                    completed_count += 1
        except OSError as error:
            print("connection error:", error)
        time.sleep(2)
        memory_map = read_memory_map(node["pid"])
        sizes = re.findall(r"^Size: +8192 kB\n.*\n.*\nRss: +(\d+)", memory_map, re.MULTILINE)
        print(f"completed_count={completed_count} is_running={bool(memory_map)}")
        print(f"largest use of an 8192 KiB stack: {max(map(int, sizes), default=0)} KiB")
        if not memory_map:
            print(next(cluster.config_path.parent.glob("logs/controller-0.log")).read_text()[-1200:])
        return not memory_map


run_main(detect_fault)

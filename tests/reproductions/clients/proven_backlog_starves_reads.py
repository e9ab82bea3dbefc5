"""After a takeover, a limited volume's page reads and commits wait behind its whole backlog of random writes.

Trigger: a volume is limited to 80 IOPS. An NBD client with a generation, or with --nvme an NVMe host, has about 2,000
random 8 KiB writes outstanding. Two other clients send one request at a time. The volume's owner, which has no client,
is killed. The new owner demands a proof, so each waiting write is submitted again. The stream detector takes that for a
rewrite of a log's last block, so each write becomes a flow of its own, and the limit's flows take turns.

Expected (RD6, P5): no read or commit waits for 10 s. With --control the writer has no generation, and needs no proof.
"""
# variants: --nvme
import concurrent.futures
import random
import select
import struct
import sys
import time

import nbd

from clients_support import IS_CONTROL, create_volume_on_each_controller, run_cluster, run_main
import nvme_host

IOPS_LIMIT = 80
PAGE = random.randbytes(8192)
QUEUE_COUNT, QUEUE_DEPTH = 16, 127
OFFSETS = [index * 2**20 for index in random.sample(range(1024, 102400), QUEUE_COUNT * QUEUE_DEPTH)]


def encode_with_large_queue(opcode, namespace_id=0, dwords=(0, 0, 0), *arguments, **options):
    if (opcode, namespace_id) == (nvme_host.FABRICS, nvme_host.CONNECT) and dwords[0] != 0:
        dwords = (dwords[0], QUEUE_DEPTH, dwords[2])
    return encode_command(opcode, namespace_id, dwords, *arguments, **options)


encode_command, nvme_host.encode_command = nvme_host.encode_command, encode_with_large_queue


def submit_nbd_backlog(cluster, volume):
    """Returns a function that processes replies for up to 50 ms."""
    handle = nbd.NBD()
    handle.connect_uri(cluster.get_nbd_uri(volume["name"] + ("" if IS_CONTROL else "%3Fclient=db1&generation=1")))
    handle.pwrite(PAGE, 0)
    for offset in OFFSETS:
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(PAGE)), offset)
    return lambda: handle.poll(50)


def submit_nvme_backlog(cluster, volume):
    """Returns a function that answers a notice, or waits for 50 ms."""
    association = nvme_host.create_association(cluster, 0, requested_queue_count=QUEUE_COUNT)
    association.write_data(volume["id"], PAGE)
    for index, offset in enumerate(OFFSETS):
        dwords = (offset // nvme_host.LBA_SIZE, 0, len(PAGE) // nvme_host.LBA_SIZE - 1)
        pdu = nvme_host.encode_command(nvme_host.WRITE, volume["id"], dwords, PAGE)
        association.io_queues[index % QUEUE_COUNT].sendall(pdu[:10] + struct.pack("<H", index) + pdu[12:])

    def answer_notice():
        if select.select([association.admin_queue], [], [], 0.05)[0]:
            nvme_host.receive_result(association.admin_queue)
            association.send_event_request()

    return answer_notice


def measure_max_latency(cluster, volume, is_write, duration):
    deadline, max_latency, offset = time.monotonic() + duration, 0, 0
    with cluster.open_volume(volume["name"]) as handle:
        while (start_time := time.monotonic()) < deadline:
            handle.pwrite(PAGE, offset) if is_write else handle.pread(len(PAGE), random.choice(OFFSETS) + 2**19)
            offset += len(PAGE) // 2
            max_latency = max(max_latency, time.monotonic() - start_time)
    return max_latency


def measure_clients(cluster, volume, poll_backlog, label, duration):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        futures = [executor.submit(measure_max_latency, cluster, volume, flag, duration) for flag in (False, True)]
        while not all(future.done() for future in futures):
            poll_backlog()
    read_latency, commit_latency = (future.result() for future in futures)
    print(f"{label}: longest read {read_latency:.2f} s, longest commit {commit_latency:.2f} s")
    return max(read_latency, commit_latency)


def detect_fault():
    with run_cluster() as cluster:
        volume = create_volume_on_each_controller(cluster, size="100GiB")[1]
        cluster.run_cli("volume", "limit", volume["name"], "--iops", IOPS_LIMIT)
        submit_backlog = submit_nvme_backlog if "--nvme" in sys.argv and not IS_CONTROL else submit_nbd_backlog
        poll_backlog = submit_backlog(cluster, volume)
        measure_clients(cluster, volume, poll_backlog, "before the takeover", 1)
        cluster.kill_nodes("controller-1")
        return measure_clients(cluster, volume, poll_backlog, "after the takeover", 8) > 10


run_main(detect_fault)

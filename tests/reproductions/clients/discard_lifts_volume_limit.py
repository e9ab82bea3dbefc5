"""One NVMe discard of many ranges lifts `volume limit` for a host that has only 1.2 s of requests outstanding.

Trigger: a volume has `--iops 100`. Its host keeps 120 random 4 KiB writes outstanding, and sends one Dataset Management
command that deallocates 256 ranges. No node or link is faulty.

Expected: at most twice the limit is served in 25 s, because only a host that keeps over 15 s of work outstanding may
exceed it. With --control the command has one range.
"""
import collections
import random
import select
import struct
import time

from clients_support import IS_CONTROL, run_cluster, run_main
import nvme_host

DATASET_MANAGEMENT, DEALLOCATE = 0x09, 0x04
IOPS_LIMIT, DURATION_SECONDS = 100, 25
QUEUE_COUNT, WRITES_PER_QUEUE = 4, 30
DISCARD_COMMAND_ID = WRITES_PER_QUEUE


def send_command(queue, command_id, pdu):
    queue.sendall(pdu[:10] + struct.pack("<H", command_id) + pdu[12:])


def encode_random_write(volume_id):
    return nvme_host.encode_command(nvme_host.WRITE, volume_id, (random.randrange(100000) * 8, 0, 7), bytes(4096))


def encode_discard(volume_id):
    range_count = 1 if IS_CONTROL else 256
    ranges = b"".join(struct.pack("<4xIQ", 8, 2**20 + index * 64) for index in range(range_count))
    return nvme_host.encode_command(DATASET_MANAGEMENT, volume_id, (range_count - 1, DEALLOCATE, 0), ranges)


def detect_fault():
    with run_cluster() as cluster:
        volume_id = cluster.create_volumes("data")[0]["id"]
        association = nvme_host.create_association(cluster, 0, requested_queue_count=QUEUE_COUNT)
        association.write_data(volume_id, bytes(4096))
        cluster.run_cli("volume", "limit", "data", "--iops", IOPS_LIMIT)
        for queue in association.io_queues:
            for command_id in range(WRITES_PER_QUEUE):
                send_command(queue, command_id, encode_random_write(volume_id))
        send_command(association.io_queue, DISCARD_COMMAND_ID, encode_discard(volume_id))
        start_time, write_counts = time.monotonic(), collections.Counter()
        while (elapsed := time.monotonic() - start_time) < DURATION_SECONDS:
            for queue in select.select(association.io_queues, [], [], 0.1)[0]:
                command_id, status = struct.unpack("<20xHH", nvme_host.receive_exactly(queue, 24))
                assert status == 0, f"command {command_id} completed with status {status:#x}"
                if command_id != DISCARD_COMMAND_ID:
                    write_counts[int(elapsed)] += 1
                    send_command(queue, command_id, encode_random_write(volume_id))
        print(f"writes in each second: {[write_counts[second] for second in range(DURATION_SECONDS)]}")
        print(f"{write_counts.total()} writes in total, expected about {IOPS_LIMIT * DURATION_SECONDS}")
        return write_counts.total() > 2 * IOPS_LIMIT * DURATION_SECONDS


run_main(detect_fault)

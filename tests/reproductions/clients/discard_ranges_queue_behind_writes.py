"""An NVMe discard of many ranges exceeds the host's 30 s timeout while its volume has a queue of writes.

Trigger: a host keeps 480 random writes of 64 KiB outstanding on a volume without a limit, and sends one Dataset
Management command that deallocates 256 ranges of 4 KiB. Each range goes to the end of the write queue in turn. No node
or link is faulty.

Expected: the command succeeds within 30 s, after which Linux resets the path of all its volumes. With --control the
command has one range of the same total size.
"""
import os
import random
import select
import struct
import time

from clients_support import IS_CONTROL, harness, run_cluster, run_main
import nvme_host

HOST_TIMEOUT_SECONDS = 30
DATASET_MANAGEMENT, DEALLOCATE = 0x09, 0x04
QUEUE_COUNT, WRITES_PER_QUEUE = 16, 30
DISCARD_COMMAND_ID = WRITES_PER_QUEUE
PAYLOAD = os.urandom(64 * harness.KIB)


def set_command_id(pdu, command_id):
    return pdu[:10] + struct.pack("<H", command_id) + pdu[12:]


def encode_write_data(transfer_request):
    header = struct.pack("<BBBBI", nvme_host.WRITE_DATA, nvme_host.LAST_PDU_FLAG, 24, 24, 24 + len(PAYLOAD))
    return header + transfer_request[8:] + PAYLOAD


def encode_discard(volume_id):
    range_count, lba_count = (1, 2048) if IS_CONTROL else (256, 8)
    ranges = b"".join(struct.pack("<4xIQ", lba_count, 2**20 + index * 64) for index in range(range_count))
    pdu = nvme_host.encode_command(DATASET_MANAGEMENT, volume_id, (range_count - 1, DEALLOCATE, 0), ranges)
    return set_command_id(pdu, DISCARD_COMMAND_ID)


def detect_fault():
    with run_cluster({"drive.data_capacity": "256MiB"}) as cluster:
        volume_id = cluster.create_volumes("data")[0]["id"]
        association = nvme_host.create_association(cluster, 0, requested_queue_count=QUEUE_COUNT)
        association.write_data(volume_id, bytes(4096))
        send_times, latencies = {}, []

        def send_write(queue, command_id):
            dwords = (random.randrange(2**12) * 128, 0, 127)
            pdu = nvme_host.encode_command(nvme_host.WRITE, volume_id, dwords, transfer_size=len(PAYLOAD))
            send_times[queue, command_id] = time.monotonic()
            queue.sendall(set_command_id(pdu, command_id))

        for queue in association.io_queues:
            for command_id in range(WRITES_PER_QUEUE):
                send_write(queue, command_id)
        association.io_queue.sendall(encode_discard(volume_id))
        start_time, is_discard_complete = time.monotonic(), False
        while not is_discard_complete and time.monotonic() - start_time < HOST_TIMEOUT_SECONDS + 1:
            for queue in select.select(association.io_queues, [], [], 0.1)[0]:
                header = nvme_host.receive_exactly(queue, 24)
                if header[0] == nvme_host.READY_TO_TRANSFER:
                    queue.sendall(encode_write_data(header))
                    continue
                command_id, status = struct.unpack("<20xHH", header)
                assert status == 0, f"command {command_id} completed with status {status:#x}"
                if command_id == DISCARD_COMMAND_ID:
                    is_discard_complete = True
                    continue
                latencies.append(time.monotonic() - send_times[queue, command_id])
                send_write(queue, command_id)
        print(f"after {time.monotonic() - start_time:.1f} s, is_discard_complete={is_discard_complete}")
        latencies = sorted(latencies) or [0]
        print(f"{len(latencies)} writes: median {latencies[len(latencies) // 2]:.3f} s, maximum {latencies[-1]:.3f} s")
        print(f"health={cluster.get_status()['health']}")
        return not is_discard_complete


run_main(detect_fault)

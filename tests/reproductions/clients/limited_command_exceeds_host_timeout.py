"""`volume limit` holds an NVMe command for over 30 s, after which Linux resets the path of all its volumes.

Trigger: a volume has `--iops 200`. Its host keeps 30 random 4 KiB writes open, which take 0.15 s each, and sends one
Dataset Management command that deallocates 256 ranges. With --streams the volume has `--bandwidth 1MiB`, and 40
sequential readers each have one read of 1 MiB open. No node or link is faulty.

Expected: every command succeeds within 30 s. With --control
the command has 32 ranges, or the reads are random.
"""
# variants: --streams
import random
import select
import struct
import sys
import time

from clients_support import IS_CONTROL, harness, run_cluster, run_main
import nvme_host

HAS_STREAMS = "--streams" in sys.argv
HOST_TIMEOUT_SECONDS = 30
DATASET_MANAGEMENT, DEALLOCATE = 0x09, 0x04
STREAM_COUNT, WRITE_COUNT = 40, 30
MIB = harness.MIB


class Host:
    def __init__(self, association):
        self.association, self.start_times = association, {}

    def send_command(self, command_id, pdu):
        self.start_times[command_id] = time.monotonic()
        self.association.io_queues[command_id % 2].sendall(pdu[:10] + struct.pack("<H", command_id) + pdu[12:])

    def receive_completions(self):
        """Returns the command id and status of each completion that arrives within 0.1 s."""
        completions = []
        for queue in select.select(self.association.io_queues, [], [], 0.1)[0]:
            pdu_type, size, command_id, status = struct.unpack("<B3xI12xHH", nvme_host.receive_exactly(queue, 24))
            nvme_host.receive_exactly(queue, size - 24)
            if pdu_type == nvme_host.RESPONSE:
                del self.start_times[command_id]
                completions.append((command_id, status >> 1))
        return completions

    def list_overdue_commands(self):
        deadline = time.monotonic() - HOST_TIMEOUT_SECONDS - 1
        return [command_id for command_id, start_time in self.start_times.items() if start_time < deadline]


def encode_random_write(volume_id):
    return nvme_host.encode_command(nvme_host.WRITE, volume_id, (random.randrange(100000) * 8, 0, 7), bytes(4096))


def start_discard(cluster, host, volume_id):
    cluster.run_cli("volume", "limit", "data", "--iops", 200)
    for command_id in range(WRITE_COUNT):
        host.send_command(command_id, encode_random_write(volume_id))
    count = 32 if IS_CONTROL else 256
    ranges = b"".join(struct.pack("<4xIQ", 8, 1024 * 1024 + index * 64) for index in range(count))
    command = nvme_host.encode_command(DATASET_MANAGEMENT, volume_id, (count - 1, DEALLOCATE, 0), ranges)
    host.send_command(WRITE_COUNT, command)
    return {WRITE_COUNT}


def start_reads(cluster, host, volume_id):
    for index in range(7):
        while host.start_times:
            assert not any(status for _, status in host.receive_completions()) and not host.list_overdue_commands()
        if index == 6:
            cluster.run_cli("volume", "limit", "data", "--bandwidth", "1MiB")
        for stream in range(STREAM_COUNT):
            offset = (stream * 20 + index * (2 if IS_CONTROL else 1)) * MIB
            host.send_command(stream, nvme_host.encode_read(volume_id, MIB, offset))
    return set(range(STREAM_COUNT))


def detect_fault():
    with run_cluster() as cluster:
        volume_id = cluster.create_volumes("data")[0]["id"]
        host = Host(nvme_host.create_association(cluster, 0, requested_queue_count=2))
        host.association.write_data(volume_id, bytes(4096))
        awaited_ids = (start_reads if HAS_STREAMS else start_discard)(cluster, host, volume_id)
        start_time, statuses, write_count = time.monotonic(), [], 0
        while len(statuses) < len(awaited_ids) and not host.list_overdue_commands():
            for command_id, status in host.receive_completions():
                if command_id in awaited_ids:
                    statuses.append(status)
                else:
                    assert status == 0, f"a write completed with status {status:#x}"
                    write_count += 1
                    host.send_command(command_id, encode_random_write(volume_id))
        print(f"after {time.monotonic() - start_time:.1f} s, {len(statuses)} of {len(awaited_ids)} commands have "
              f"completed, with statuses {set(map(hex, statuses))}; {write_count} other writes have succeeded")
        return len(statuses) < len(awaited_ids) or any(statuses)


run_main(detect_fault)

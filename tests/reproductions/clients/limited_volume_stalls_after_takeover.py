"""After a controller failure, a volume with a limit acknowledges no write for as long as its backlog lasts.

Trigger: a volume has `volume limit --bandwidth 8MB`. An NVMe host keeps 120 random writes of 1 MiB outstanding on 4
queues, and one is acknowledged every 0.13 s. The other controller, which owns the volume, is killed.

Expected: writes are acknowledged again within 10 s. With --control no controller is killed.
"""
import random
import select
import struct
import time

from clients_support import IS_CONTROL, create_volume_on_each_controller, harness, run_cluster, run_main
from nvme_host import (
    LAST_PDU_FLAG,
    READY_TO_TRANSFER,
    WRITE,
    WRITE_DATA,
    create_association,
    encode_command,
    receive_exactly,
    receive_result,
)

WRITE_SIZE, QUEUE_COUNT, QUEUE_DEPTH = harness.MIB, 4, 30


def detect_fault():
    with run_cluster() as cluster:
        volume = create_volume_on_each_controller(cluster, size="1TiB")[1]
        host = create_association(cluster, 0, requested_queue_count=QUEUE_COUNT)
        host.write_data(volume["id"], bytes(4096))
        cluster.run_cli("volume", "limit", volume["name"], "--bandwidth", "8MB")

        def send_write(queue, command_id):
            dwords = (random.randrange(2**20) * 2048, 0, 2047)
            pdu = encode_command(WRITE, volume["id"], dwords, transfer_size=WRITE_SIZE)
            queue.sendall(pdu[:10] + struct.pack("<H", command_id) + pdu[12:])

        for queue in host.io_queues:
            for command_id in range(QUEUE_DEPTH):
                send_write(queue, command_id)
        acknowledgment_times, should_kill = [start_time := time.monotonic()], not IS_CONTROL
        while (elapsed := time.monotonic() - start_time) < 30:
            if should_kill and elapsed > 5:
                cluster.kill_nodes("controller-1")
                should_kill = False
            for queue in select.select([host.admin_queue, *host.io_queues], [], [], 0.1)[0]:
                if queue is host.admin_queue:
                    receive_result(queue)
                    host.send_event_request()
                    continue
                pdu = receive_exactly(queue, 24)
                if pdu[0] == READY_TO_TRANSFER:
                    header = struct.pack("<BBBBI", WRITE_DATA, LAST_PDU_FLAG, 24, 24, 24 + WRITE_SIZE)
                    queue.sendall(header + pdu[8:] + bytes(WRITE_SIZE))
                    continue
                command_id, status = struct.unpack("<20xHH", pdu)
                assert status == 0, f"a write failed with status {status:#x}"
                acknowledgment_times.append(time.monotonic())
                send_write(queue, command_id)
        acknowledgment_times.append(time.monotonic())
        stall_seconds = max(later - earlier for earlier, later in zip(acknowledgment_times, acknowledgment_times[1:]))
        print(
            f"write_count={len(acknowledgment_times) - 2}, "
            f"longest time without an acknowledgment: {stall_seconds:.1f} s"
        )
        return stall_seconds > 10


run_main(detect_fault)

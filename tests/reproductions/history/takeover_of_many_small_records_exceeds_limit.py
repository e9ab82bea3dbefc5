"""A takeover of a log of many small records stalls the reads of every volume in the shard for over 10 s.

Trigger: during a bucket outage, a host sends 9 million scattered 4 KiB discards, as fstrim does on a fragmented file
system. They take under 8 GB of log. The shard's owner is then killed. The write buffer has its default size.
Expected (P5, and the required 8 GB takeover): another volume of that shard is read again within 10 s.
--control sends the same discards with the bucket running. Takes 2 to 3 minutes, 6 GiB of memory, and 21 GiB of disk
in $HISTORY_ARRAY_DIRECTORY (default /var/tmp). Needs root, for a network namespace.
"""
import os
import random
import socket
import struct
import time

import nbd

from history_support import BASE_PORT, BUCKET, Array, Client, run_main

DISCARD_COUNT = 9_000_000
BATCH_SIZE = 1000
VOLUME_SIZE = 2**40
REQUEST = struct.Struct(">IHHQQI")
REQUEST_MAGIC, NBD_CMD_TRIM, REPLY_SIZE = 0x25609513, 4, 16


def send_discards(volume):
    handle = nbd.NBD()
    handle.set_request_structured_replies(False)
    handle.connect_uri(f"nbd://127.0.0.1:{BASE_PORT}/{volume}")
    with socket.socket(fileno=os.dup(handle.aio_get_fd())) as connection:
        connection.settimeout(30)
        replies = connection.makefile("rb")
        for batch_index in range(DISCARD_COUNT // BATCH_SIZE + 1):
            if batch_index < DISCARD_COUNT // BATCH_SIZE:
                offsets = (random.randrange(0, VOLUME_SIZE, 4096) for _ in range(BATCH_SIZE))
                connection.sendall(
                    b"".join(REQUEST.pack(REQUEST_MAGIC, 0, NBD_CMD_TRIM, 0, offset, 4096) for offset in offsets)
                )
            if batch_index > 0:
                assert len(replies.read(BATCH_SIZE * REPLY_SIZE)) == BATCH_SIZE * REPLY_SIZE, "the connection closed"


def detect_bug(is_control):
    os.environ.setdefault("HISTORY_ARRAY_DIRECTORY", "/var/tmp")
    settings = [
        "log.device_size=1536MiB",
        "controller.write_buffer_size=2GiB",
        "store.strip_size=8MiB",
        "controller.reserve_failover_workers=true",
    ]
    with Array(*settings) as array:
        volumes = [f"volume-{index}" for index in range(9)]  # The first and the last share shard 0.
        array.run_cli("volume", "create", *volumes, "--size", VOLUME_SIZE)
        reader = Client(volumes[-1], "read", controller_index=1, timeout=60)
        if not is_control:
            array.pause_nodes(BUCKET)
        start_time = time.monotonic()
        send_discards(volumes[0])
        status = array.get_status()
        log_bytes = sum(drive["log_used_bytes"] for drive in status["drives"])
        print(f"sent the discards in {time.monotonic() - start_time:.0f} s; all logs hold {log_bytes / 1e9:.1f} GB")
        start_time = time.monotonic()
        array.kill_nodes(owner := status["shards"][0]["owner"])
        while reader.reply_times[-1] < start_time + 1 and time.monotonic() < start_time + 60:
            time.sleep(0.2)
        stall = reader.get_longest_stall(start_time)
        print(f"longest read stall of {volumes[-1]} after {owner} was killed: {stall} s")
        for path in sorted((array.directory / "logs").glob("controller-*.log")):
            lines = path.read_text().splitlines()
            print(*[line for line in lines if "shard 0" in line or " view " in line][-6:], sep="\n")
        return stall > 10


run_main(detect_bug)

"""A collection step that meets only discarded ranges drops every run of its shard.

Trigger: store.collection_step_size is one segment. Two volumes share a shard. The second holds data. The first is
empty, and gets 150,000 discards of separate 4 KiB ranges, as from `fstrim`. There is no fault.
Expected: the second volume keeps its data.
--control sends the same discards with the default store.collection_step_size.
"""
import os
import re
import socket
import struct
import sys
import threading
import time

from field import (
    BASE_PORT,
    MIB,
    describe_status,
    find_read_failures,
    open_volume,
    run_cli,
    run_main,
    send_to_stand_in,
    start_array,
    wait_until_flushed,
    write_data,
)

DISCARD_COUNT = 150_000
STEP_SIZE = "8GiB" if "--control" in sys.argv else "5MiB"
NBD_CMD_TRIM = 4


def send_discards(volume):
    connection = socket.create_connection(("127.0.0.1", BASE_PORT), timeout=60)
    stream = connection.makefile("rb")
    stream.read(18)
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(volume)) + volume.encode())
    stream.read(10)
    requests = b"".join(
        struct.pack(">IHHQQI", 0x25609513, 0, NBD_CMD_TRIM, index, index * 8192, 4096) for index in range(DISCARD_COUNT)
    )
    threading.Thread(target=connection.sendall, args=(requests,), daemon=True).start()
    replies = stream.read(16 * DISCARD_COUNT)
    assert [error for _, error, _ in struct.iter_unpack(">IIQ", replies)] == [0] * DISCARD_COUNT


def get_bucket_size():
    _, listing = send_to_stand_in("GET", "/vdarray?list-type=2&prefix=")
    return sum(map(int, re.findall(rb"<Size>(\d+)</Size>", listing)))


def detect_fault():
    start_array(f"store.collection_step_size={STEP_SIZE}", "store.flush_age=5s")
    run_cli("volume", "create", "scratch", "ledger", "--group", "database", "--size", "4GiB")
    contents = {"ledger": os.urandom(16 * MIB)}
    write_data(open_volume("ledger"), contents["ledger"])
    wait_until_flushed()
    assert not find_read_failures(contents)
    print("bucket size before the discards:", get_bucket_size())
    for round_index in range(3):
        start_time = time.monotonic()
        send_discards("scratch")
        print(f"round {round_index}: {DISCARD_COUNT} discards in {time.monotonic() - start_time:.1f} s")
        wait_until_flushed()
        time.sleep(3)
        failures = find_read_failures(contents)
        print(f"  read failures: {failures}; bucket size: {get_bucket_size()}; {describe_status()}")
        if failures:
            time.sleep(5)
            print("bucket size 5 s later:", get_bucket_size())
            return True
    return False


run_main(detect_fault)

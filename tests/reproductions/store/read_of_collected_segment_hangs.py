"""While a drive group is down, a read whose segment is collected meanwhile never ends.

Trigger: the 7 drives of drive group 1 are down, so their blocks are read from the bucket. The volume's log is on drive
group 0. One GET is slow, and garbage collection relocates and deletes its segment first.
Expected (docs/block-map.md): the read is repeated with the new block map, and returns the data.
--control stops only 3 of the drives.
"""
import os
import sys
import threading
import time

import store_support
import field
import nbd

DATA_SIZE = 40 * field.MIB
RANGE_SIZE = 64 * 1024
is_delay_armed = threading.Event()
delayed_keys = []


def intercept_request(method, target):
    """Delays one GET of a strip until its object is deleted, for at most 12 s."""
    if method == "GET" and "/strips/" in target and "?" not in target and is_delay_armed.is_set():
        is_delay_armed.clear()
        key = target.split("/", 2)[-1]
        delayed_keys.append(key)
        store_support.wait_until(lambda: not (field.BUCKET_DIRECTORY / key.replace("/", "+")).exists(), timeout=12)
        time.sleep(0.5)


def detect_fault():
    # A small drive group gets no preference, so both receive segments.
    field.start_array("drive.data_capacity=64MiB")
    field.run_cli("cluster", "down")
    field.start_array(f"object_store.endpoint={field.start_proxy(intercept_request)}")
    field.run_cli("volume", "create", "ledger", "--size", "1GiB")
    handle = field.open_volume("ledger")
    data = os.urandom(DATA_SIZE)
    for offset in range(0, DATA_SIZE, 8 * field.MIB):
        field.write_data(handle, data[offset:offset + 8 * field.MIB], offset, timeout=60)
    field.wait_until_flushed()
    for name in field.DRIVES[7:10] if "--control" in sys.argv else field.DRIVES[7:]:
        field.run_cli("cluster", "stop-node", name)
    time.sleep(3)

    reader = field.open_volume("ledger")
    is_delay_armed.set()
    for offset in range(0, DATA_SIZE, 2 * RANGE_SIZE):
        buffer = nbd.Buffer(4096)
        reader.aio_pread(buffer, offset)
        field.poll_until(reader, lambda: delayed_keys or reader.aio_in_flight() == 0, timeout=10)
        if delayed_keys:
            break
    assert delayed_keys, "no read used the bucket"
    store_support.discard_ranges(
        handle, [(start, RANGE_SIZE) for start in range(RANGE_SIZE, DATA_SIZE, 2 * RANGE_SIZE)]
    )
    try:
        field.poll_until(reader, lambda: reader.aio_in_flight() == 0, timeout=60)
    except TimeoutError:
        is_readable = field.read_data(handle, 4096, offset) == data[offset:offset + 4096]
        print(f"the read has no reply after 60 s; a new read of the same block succeeds: {is_readable}")
        print([line for line in field.read_log("controller-0").splitlines() if "retrying read" in line][-1:])
        return True
    return bytes(buffer.to_bytearray()) != data[offset:offset + 4096]


field.run_main(detect_fault)

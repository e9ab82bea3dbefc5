"""A hand-over applies the overlapping writes of one plain NBD connection out of arrival order.

Trigger: clients of controller-1, without a generation, pipeline writes of 2 sectors, each of which rewrites the last
sector of the previous one, as a database log does. controller-0 is drained and resumed. Nothing fails.

Expected: "overlapping writes start in arrival order", so each sector holds the later of its two writes. The NBD
protocol itself promises no order. --control leaves out the drains. --kill restarts controller-0 instead.
"""
import struct
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from takeover_support import CONTROLLERS, NbdClient, run_main

SECTOR_SIZE, BATCH_SIZE, HAND_OVER_COUNT = 512, 100, 5


def make_sector(index):
    return struct.pack(">Q", index) * (SECTOR_SIZE // 8)


def find_outdated_sectors(volume_name, stop_event):
    client = NbdClient(volume_name, 1)
    outdated_indexes, indexes = [], range(1, 1 + BATCH_SIZE)
    while not stop_event.is_set():
        for index in indexes:
            client.send_request(client.WRITE, index * SECTOR_SIZE, 2 * SECTOR_SIZE, 2 * make_sector(index), index)
            time.sleep(0.0005)
        assert {client.receive_reply() for _ in indexes} == set(indexes)
        data = client.read_data(indexes.start * SECTOR_SIZE, BATCH_SIZE * SECTOR_SIZE)
        for position, index in enumerate(indexes):
            sector = data[position * SECTOR_SIZE:(position + 1) * SECTOR_SIZE]
            assert sector in (make_sector(index), make_sector(index - 1)), f"sector {index} holds neither write"
            if sector != make_sector(index):
                outdated_indexes.append(index)
        indexes = range(indexes.stop, indexes.stop + BATCH_SIZE)
    return outdated_indexes


def detect_bug(array, is_control):
    array.start()
    names = [volume["name"] for volume in array.create_volumes(8) if volume["owner"] == CONTROLLERS[0]]
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(names)) as executor:
        futures = [executor.submit(find_outdated_sectors, name, stop_event) for name in names]
        try:
            for _ in range(HAND_OVER_COUNT):
                time.sleep(2)
                if not is_control and "--kill" in sys.argv:
                    array.kill_nodes(CONTROLLERS[0])
                    array.start_nodes(CONTROLLERS[0])
                elif not is_control:
                    array.run_cli("controller", "drain", CONTROLLERS[0])
                    array.run_cli("controller", "resume", CONTROLLERS[0])
                array.wait_until_healthy()
        finally:
            stop_event.set()
    outdated_indexes = [future.result() for future in futures]
    print("sectors that hold the earlier write, by volume:", outdated_indexes)
    return any(outdated_indexes)


run_main(detect_bug)

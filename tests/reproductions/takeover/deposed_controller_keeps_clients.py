"""A deposed controller that still reaches a drive outside the catalog's drive group never closes its clients.

Trigger: controller-1 loses its links to controller-0 and to drive group 0. It keeps its links to drive group 1, or with
--one-drive only that to drive-13. controller-0 reaches all 14 drives, starts a new view and acquires every shard.

Expected: within 10 s controller-1 resets its client connections, so that the clients change paths.
--control also cuts the remaining links.
"""
import select
import sys
import time

from takeover_support import CONTROLLERS, DRIVES, NbdClient, run_main, wait_until

sys.path.insert(0, "tests/cluster")
import nvme_host  # noqa: E402

OBSERVATION_SECONDS = 40
KEEP_ALIVE_OPCODE = 0x18


def detect_bug(array, is_control):
    array.start(use_namespace=True)
    volume = next(
        volume
        for volume in array.create_volumes(4)
        if volume["owner"] == CONTROLLERS[1] and volume["log_drive_group"] == 0
    )
    client = NbdClient(volume["name"], 1)
    client.write_data(0, b"a" * 4096)
    association = nvme_host.Association(
        array.nodes[CONTROLLERS[1]]["nvme_port"], nvme_host.get_subsystem_nqn(array), nvme_host.HOST_NQN
    )
    association.write_data(volume["id"], b"b" * 4096)

    cut_drives = DRIVES if is_control else DRIVES[:13] if "--one-drive" in sys.argv else DRIVES[:7]
    array.drop_packets(CONTROLLERS[1:], CONTROLLERS[:1] + cut_drives)
    start_time = time.monotonic()
    client.send_request(client.WRITE, 4096, 4096, b"c" * 4096)
    association.io_queue.sendall(nvme_host.encode_write(volume["id"], b"d" * 4096))
    wait_until(
        lambda: all(shard["owner"] == CONTROLLERS[0] for shard in array.get_status(CONTROLLERS[0])["shards"]),
        10,
        "controller-0 owns every shard",
    )
    print(f"controller-0 owns every shard after {time.monotonic() - start_time:.1f} s")

    waiting_sockets = {client.socket: "NBD", association.io_queue: "NVMe/TCP"}
    keep_alive_count = 0
    while waiting_sockets and time.monotonic() - start_time < OBSERVATION_SECONDS:
        for readable in select.select(list(waiting_sockets), [], [], 0.5)[0]:
            print(f"{waiting_sockets.pop(readable)} write ended after {time.monotonic() - start_time:.1f} s")
        try:
            keep_alive_count += association.execute_admin_command(KEEP_ALIVE_OPCODE, (0, 0, 0))[0] == 0
        except OSError:
            pass
    print(f"without a reply or reset after {time.monotonic() - start_time:.1f} s: {list(waiting_sockets.values())}")
    print(f"successful keep-alive commands on controller-1: {keep_alive_count}")
    for controller in CONTROLLERS:
        print(array.describe_status(controller))
    return bool(waiting_sockets)


run_main(detect_bug)

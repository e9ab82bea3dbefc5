"""An NVMe write that the host abandoned overwrites its later, acknowledged write on the other path.

Trigger: the host last wrote through path B, and sends a write on path A, as it does when that path has reconnected.
It answers the notice with an Asynchronous Event Request, but link A fails again and delays that request. The host
abandons path A, retries the write on path B, and then writes newer data there. Link A delivers the delayed request.
No node fails. The host sends nothing on path A after it has abandoned it.

Expected: the block keeps the newer data. With --control, link A never delivers the delayed request.
"""
import time

from clients_support import IS_CONTROL, create_volume_on_each_controller, run_cluster, run_main
from nvme_host import ASYNC_EVENT_REQUEST, create_association, encode_command, encode_write, receive_result

BLOCKS = {name: name.encode().ljust(4096, b".") for name in ("initial", "abandoned", "newer")}


def is_newer_write_lost(cluster, volume, path_a_index):
    with create_association(cluster, path_a_index) as path_a, create_association(cluster, 1 - path_a_index) as path_b:
        path_b.write_data(volume["id"], BLOCKS["initial"])

        path_a.io_queue.sendall(encode_write(volume["id"], BLOCKS["abandoned"]))
        if path_a.wait_for_input() is path_a.admin_queue:
            receive_result(path_a.admin_queue)
        delayed_bytes = encode_command(ASYNC_EVENT_REQUEST)

        path_b.write_data(volume["id"], BLOCKS["abandoned"])
        path_b.write_data(volume["id"], BLOCKS["newer"])
        assert path_b.read_data(volume["id"], 4096, 0) == BLOCKS["newer"]

        if not IS_CONTROL:
            path_a.admin_queue.sendall(delayed_bytes)
        time.sleep(1)
    contents = [cluster.read_volume(volume["name"], 4096, controller=index) for index in (0, 1)]
    print(f"owner={volume['owner']} path_a=controller-{path_a_index}: read", [data.rstrip(b".") for data in contents])
    return contents != [BLOCKS["newer"]] * 2


def detect_fault():
    with run_cluster() as cluster:
        volumes = create_volume_on_each_controller(cluster)
        return any([is_newer_write_lost(cluster, volume, index) for volume in volumes for index in (0, 1)])


run_main(detect_fault)

"""An idle QEMU client of a deleted volume writes into the next volume of that name after its controller restarts.

Trigger: QEMU is connected and idle during `volume delete --force`, so the ESHUTDOWN reply stays unread in its socket. A
new volume gets the name and data. QEMU's controller is then restarted, and QEMU writes 1 MiB.

Expected (docs/hosts.md): QEMU does not reconnect, so the new volume keeps its data. --control has no restart.
"""
import subprocess
import time

from clients_support import IS_CONTROL, harness, run_cluster, run_main

NEW_DATA = b"n" * 4096


def detect_fault():
    with run_cluster() as cluster:
        cluster.create_volumes("data")
        port = cluster.get_node(1)["nbd_port"]
        options = f"driver=nbd,server.type=inet,server.host=127.0.0.1,server.port={port},export=data,reconnect-delay=5"
        command = ["qemu-io", "--image-opts", options]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as client:
            harness.wait_until(lambda: cluster.list_volumes()["data"]["is_attached"], "QEMU is attached")
            cluster.run_cli("volume", "delete", "data", "--force")
            cluster.create_volumes("data")
            cluster.write_volume(cluster.get_name_with_id("data"), NEW_DATA)
            time.sleep(1)
            if not IS_CONTROL:
                cluster.kill_nodes("controller-1")
                cluster.start_node("controller-1")
                cluster.wait_until_healthy()
            print(client.communicate("write -P 0x6f 0 1M\n", timeout=30)[0])
        block = cluster.read_volume(cluster.get_name_with_id("data"), len(NEW_DATA))
        print(f"the new volume starts with {block[:4]}, expected {NEW_DATA[:4]}")
        return block != NEW_DATA


run_main(detect_fault)

"""A deposition resets a revoked connection whose final reply is queued, and QEMU writes into the next volume.

Trigger: a paused QEMU has unsent replies when it is revoked. Its controller is later paused for 3 s, and resumes.
Expected: QEMU gets the final ESHUTDOWN reply, and does not reconnect. --control does not pause the controller.
"""
import contextlib
import signal
import subprocess
import time

from clients_support import IS_CONTROL, harness, run_cluster, run_main
from linux_guest import enter_network_namespace

CLIENT_COUNT = 1


def detect_fault():
    with enter_network_namespace(), run_cluster() as cluster, contextlib.ExitStack() as stack:
        # Every new connection gets a source address that needs a grant.
        harness.run_command(*"ip address add 192.0.2.5 dev lo".split())
        harness.run_command(*"ip route replace table local local 127.0.0.1 dev lo src 192.0.2.5".split())
        cluster.create_volumes("data")
        cluster.run_cli("host", "add", "db", "--address", "192.0.2.5")
        cluster.run_cli("host", "grant", "db", "data")
        cluster.write_volume("data", b"o" * (32 << 20))
        server = f"server.type=inet,server.host=127.0.0.1,server.port={cluster.get_node(0)['nbd_port']}"
        command = ["qemu-io", "--image-opts", f"driver=nbd,{server},export=data,reconnect-delay=60"]
        steps = ["aio_read 0 16M", f"sigraise {signal.SIGSTOP:d}", "write -P 1 0 4k"]
        clients = []
        for _ in range(CLIENT_COUNT):
            clients.append(stack.enter_context(subprocess.Popen(command + [f"--cmd={step}" for step in steps])))
            stack.callback(clients[-1].kill)
            harness.wait_until_stopped(clients[-1].pid)
        time.sleep(1)
        cluster.run_cli("host", "revoke", "db", "data")
        cluster.run_cli("volume", "delete", "data", "--force")
        cluster.create_volumes("data")
        cluster.run_cli("host", "grant", "db", "data")
        if not IS_CONTROL:
            cluster.pause_nodes("controller-0")
            time.sleep(3)
            cluster.resume_nodes("controller-0")
            time.sleep(1)
            cluster.wait_until_healthy()
        for client in clients:
            client.send_signal(signal.SIGCONT)
            client.wait(90)  # A refused QEMU retries for its reconnect-delay.
        log = cluster.read_log(harness.CONTROLLERS[0])
        print(*(line for line in log.splitlines() if "closing the" in line), sep="\n")
        assert "neither sends nor reads" not in log, "a client was disconnected before the deletion"
        return any(cluster.read_volume(cluster.get_name_with_id("data"), 4096))


run_main(detect_fault)

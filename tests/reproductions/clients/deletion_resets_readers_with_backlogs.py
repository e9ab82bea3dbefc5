"""A deletion resets some of a volume's QEMU clients, which then write into the next volume of that name.

Trigger: four paused QEMU processes on one worker have unsent read replies when the volume of three is deleted.
Expected: each gets the final ESHUTDOWN reply, and none reconnects. --control revokes the grant before the deletion.
"""
import contextlib
import signal
import subprocess
import time

from clients_support import IS_CONTROL, harness, run_cluster, run_main
from linux_guest import enter_network_namespace

CLIENT_VOLUMES = ["data", "data", "data", "other"]


def detect_fault():
    with enter_network_namespace(), run_cluster() as cluster, contextlib.ExitStack() as stack:
        # Every new connection gets a source address that needs a grant.
        harness.run_command(*"ip address add 192.0.2.5 dev lo".split())
        harness.run_command(*"ip route replace table local local 127.0.0.1 dev lo src 192.0.2.5".split())
        cluster.create_volumes("data", "other", group="shared")
        cluster.run_cli("host", "add", "db", "--address", "192.0.2.5")
        cluster.run_cli("host", "grant", "db", "data", "other")
        cluster.write_volume("data", b"o" * (32 << 20))
        server = f"server.type=inet,server.host=127.0.0.1,server.port={cluster.get_node(0)['nbd_port']}"
        steps = ["aio_read 0 24M", "aio_read 0 32M", f"sigraise {signal.SIGSTOP:d}", "write -P 1 0 4k"]
        clients = []
        for volume in CLIENT_VOLUMES:
            command = ["qemu-io", "--image-opts", f"driver=nbd,{server},export={volume},reconnect-delay=60"]
            clients.append(stack.enter_context(subprocess.Popen(command + [f"--cmd={step}" for step in steps])))
            stack.callback(clients[-1].kill)
            harness.wait_until_stopped(clients[-1].pid)
        time.sleep(1)
        if IS_CONTROL:
            cluster.run_cli("host", "revoke", "db", "data")
        cluster.run_cli("volume", "delete", "data", "--force")
        cluster.create_volumes("data")
        cluster.run_cli("host", "grant", "db", "data")
        for client in clients:
            client.send_signal(signal.SIGCONT)
            client.wait(60)
        log = cluster.read_log(harness.CONTROLLERS[0])
        print(*(line for line in log.splitlines() if "closing the" in line), sep="\n")
        assert "neither sends nor reads" not in log, "a client was disconnected before the deletion"
        return any(cluster.read_volume(cluster.get_name_with_id("data"), 4096))


run_main(detect_fault)

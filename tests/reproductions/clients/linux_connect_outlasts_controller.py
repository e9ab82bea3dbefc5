"""Linux waits 60 s for the completion of a Connect command whose controller has exited.

Trigger: a proxy passes the host's initialization request to controller-1, which is killed when the Connect command
arrives. The proxy then closes the connection.

Expected: `nvme connect` ends within 10 s. With --control the controller is killed before the initialization response.
Needs root.
"""
# expected-failure: strict
import socket

from clients_support import IS_CONTROL, harness, run_guest_and_cluster, run_main
from attached_guest import HOST_NQN
from linux_guest import get_gateway_address
from nvme_host import get_subsystem_nqn, receive_exactly


def detect_fault():
    with run_guest_and_cluster() as (guest, cluster), socket.create_server(("127.0.0.1", 0)) as proxy:
        proxy.settimeout(60)
        options = f"-t tcp -a {get_gateway_address(1)} -s {proxy.getsockname()[1]} -n {get_subsystem_nqn(cluster)}"
        guest.run_command(f": >/tmp/result; (nvme connect {options} -q {HOST_NQN}; echo $?) >/tmp/result 2>&1 & :")
        controller_address = ("127.0.0.1", cluster.get_node(1)["nvme_port"])
        with proxy.accept()[0] as host, socket.create_connection(controller_address) as controller:
            controller.sendall(receive_exactly(host, 128))
            if not IS_CONTROL:
                host.sendall(receive_exactly(controller, 128))
                receive_exactly(host, 72 + 1024)
            cluster.kill_nodes(harness.CONTROLLERS[1])
        try:
            harness.wait_until(lambda: guest.run_command("cat /tmp/result"), "nvme connect ends", 10, 0.5)
        except AssertionError as error:
            print(error)
            return True
    return False


run_main(detect_fault)

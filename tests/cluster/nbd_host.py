"""NBD clients with the source addresses of registered hosts. Requires the isolated_network fixture."""

import socket

import nbd

from harness import run_command

HOST_ADDRESSES = ["192.0.2.5", "192.0.2.6"]


def register_host(cluster, *volumes, name="db", addresses=HOST_ADDRESSES, options=()):
    for address in addresses:
        run_command("ip", "address", "replace", address, "dev", "lo")
    cluster.run_cli("host", "add", name, *(f"--address={address}" for address in addresses), *options)
    cluster.run_cli("host", "grant", name, *volumes)


def connect_host(cluster, export_name, controller=0, address=HOST_ADDRESSES[0]):
    """Returns a libnbd handle. Unless shutdown() is called, its connection ends without NBD_CMD_DISC."""
    server = ("127.0.0.1", cluster.get_node(controller)["nbd_port"])
    handle = nbd.NBD()
    handle.set_export_name(export_name)
    handle.connect_socket(socket.create_connection(server, source_address=(address, 0)).detach())
    return handle

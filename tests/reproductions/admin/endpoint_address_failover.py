"""One hung server among an endpoint's addresses makes the whole bucket unavailable.

Trigger: the endpoint's name has 4 addresses, as a MinIO pool with round-robin DNS has. The server at the first one
hangs: its kernel accepts connections, and it answers nothing. With --silent, the first 3 addresses drop packets
instead.
Expected: "a node tries the host's addresses in turn", so the array is healthy again within 60 s.
--control stops the first 3 servers, so that their ports refuse connections. The script runs itself in new network and
mount namespaces, for a private /etc/hosts, and so needs root.
"""
# variants: --silent
import os
import subprocess
import sys

if "IS_IN_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], os.environ | {"IS_IN_NAMESPACE": "1"}
    )

import signal  # noqa: E402
import socket  # noqa: E402
import time  # noqa: E402

import admin_support  # noqa: E402
import field  # noqa: E402

FORWARDER = """
import asyncio, sys
async def copy_stream(reader, writer):
    try:
        while data := await reader.read(65536):
            writer.write(data)
            await writer.drain()
    finally:
        writer.close()
async def forward_connection(reader, writer):
    upstream_reader, upstream_writer = await asyncio.open_connection("127.0.0.1", int(sys.argv[3]))
    await asyncio.gather(copy_stream(reader, upstream_writer), copy_stream(upstream_reader, writer),
                         return_exceptions=True)
async def run_server():
    await (await asyncio.start_server(forward_connection, sys.argv[1], int(sys.argv[2]), backlog=4096)).serve_forever()
asyncio.run(run_server())
"""


def detect_fault():
    hosts_path = field.WORK_DIRECTORY / "hosts"
    hosts_path.write_text("".join(f"127.0.0.{index} s3.test\n" for index in range(8, 12)))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
    addresses = [entry[4][0] for entry in socket.getaddrinfo("s3.test", 80, type=socket.SOCK_STREAM)]
    assert len(addresses) == 4, addresses
    servers = [
        subprocess.Popen(
            [sys.executable, "-c", FORWARDER, address, str(admin_support.PROXY_PORT), str(admin_support.STAND_IN_PORT)],
            stderr=subprocess.DEVNULL,
        )
        for address in addresses
    ]
    field.child_processes += servers
    admin_support.start_stand_in()
    time.sleep(1)
    field.start_array(f"object_store.endpoint=http://s3.test:{admin_support.PROXY_PORT}")
    field.run_cli("volume", "create", *field.VOLUMES, "--size", "1G")
    admin_support.wait_until_healthy()
    if "--control" in sys.argv:
        for server in servers[:3]:
            server.kill()
    elif "--silent" in sys.argv:
        rules = "table ip test { chain input { type filter hook input priority 0; ip daddr { %s } drop; }; }"
        subprocess.run(["nft", "-f", "-"], input=rules % ", ".join(addresses[:3]), text=True, check=True)
    else:
        servers[0].send_signal(signal.SIGSTOP)
    field.fill_volumes(length=65536)
    time.sleep(5)
    has_recovered = admin_support.wait_until(lambda: field.get_status()["health"] == "healthy", 55, interval=1)
    print(f"  {field.describe_status()[:500]}")
    return not has_recovered


field.run_main(detect_fault)

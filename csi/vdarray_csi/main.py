"""The command line of vdarray-csi."""

import argparse
import logging
import os
import signal
import socket
import sys
from pathlib import Path

from . import periodic_tasks
from .array_client import ArrayClient
from .controller_service import ControllerService
from .identity_service import IdentityService
from .node_service import NodeService
from .nvme import NvmeHost
from .server import start_server

SHUTDOWN_TIMEOUT_SECONDS = 25
MAX_SOCKET_PATH_LENGTH = 107


def parse_arguments(version: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="vdarray-csi", description="The CSI plugin of vdarray.")
    parser.add_argument("--version", action="version", version=f"%(prog)s {version}")
    parser.add_argument("role", choices=["controller", "node", "monolith"], help="Services to run; monolith runs both")
    parser.add_argument("--listen", default=os.environ.get("CSI_ENDPOINT", ""), metavar="unix://PATH",
                        help="The gRPC socket (default: $CSI_ENDPOINT)")
    parser.add_argument("--endpoints", required=True, type=lambda text: text.split(","), metavar="URL,URL",
                        help="The admin URLs of both array controllers")
    parser.add_argument("--token-file", required=True, type=Path,
                        help="An API token: administrator for the controller service, read-only for the node service")
    parser.add_argument("--ca-file", type=Path, help="The certificate to trust for https URLs")
    parser.add_argument("--node-name", default=socket.gethostname(), help="This node's name (default: the host name)")
    parser.add_argument("--nvme-directory", type=Path, default=Path("/etc/nvme"),
                        help="Has the node's hostnqn, hostid and optional vdarray.secret (default: %(default)s)")
    arguments = parser.parse_args()
    if not arguments.listen.startswith("unix:"):  # CSI has no authentication.
        parser.error(f"--listen or CSI_ENDPOINT must be unix://PATH, not {arguments.listen!r}")
    if len(arguments.listen.removeprefix("unix:").removeprefix("//").encode()) > MAX_SOCKET_PATH_LENGTH:
        parser.error(f"the path of socket {arguments.listen} is longer than {MAX_SOCKET_PATH_LENGTH} bytes")
    for endpoint in arguments.endpoints:
        if not endpoint.startswith(("http://", "https://")):
            parser.error(f"--endpoints: {endpoint!r} must start with http:// or https://")
    for path in (arguments.token_file, arguments.ca_file):
        if path and not os.access(path, os.R_OK):
            parser.error(f"cannot read {path}")
    if "/" in arguments.node_name or not arguments.node_name:
        parser.error(f"--node-name {arguments.node_name!r} must not be empty or contain a slash")
    return arguments


def run_plugin(version: str) -> None:
    arguments = parse_arguments(version)
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    client = ArrayClient(arguments.endpoints, arguments.token_file, arguments.ca_file)
    services: dict[str, object] = {"Identity": IdentityService(version)}
    if arguments.role != "node":
        services["Controller"] = ControllerService(client)
        periodic_tasks.start_periodic_task(periodic_tasks.CloneSnapshotCollector(client).delete_abandoned_snapshots,
                                           periodic_tasks.SNAPSHOT_CHECK_INTERVAL_SECONDS)
    try:
        if arguments.role != "controller":
            nvme_host = NvmeHost(arguments.nvme_directory)
            services["Node"] = NodeService(client, nvme_host, arguments.node_name)
            periodic_tasks.start_periodic_task(periodic_tasks.PathMonitor(client, nvme_host).connect_missing_paths,
                                               periodic_tasks.PATH_CHECK_INTERVAL_SECONDS)
        server = start_server(arguments.listen, services)
    except (OSError, RuntimeError) as error:
        sys.exit(f"vdarray-csi: {error}")
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: server.stop(SHUTDOWN_TIMEOUT_SECONDS))
    logging.info("serving %s on %s", ", ".join(services), arguments.listen)
    server.wait_for_termination()

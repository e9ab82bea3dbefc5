"""Grants of volumes to nodes. A node's CSI id is NAME/NQN."""

import json
import shlex

from grpc import StatusCode

from . import messages_pb2 as messages
from .array_client import ArraySession, Host
from .errors import CsiError
from .naming import OWNER_LABELS, make_array_name

# The node that uses a host. It detects machines that share an NQN, which a revocation could not fence separately.
NODE_LABEL = "csi/node"
# Grants to different hosts do not conflict on the array, but each conflicts with a change of the volume's labels. So an
# exclusive attachment sets this label, restarts, and grants only if it reads its own value. The label's host has an
# exclusive attachment for as long as it has the grant, so a shared attachment first removes an outdated label.
LAST_HOST_LABEL = "csi/last-host"


def register_node(session: ArraySession, hosts: list[Host], node_id: str) -> Host:
    """Returns the host that has the node's NQN, and adds one if there is none."""
    node_name, _, nqn = node_id.partition("/")
    if not node_name or not nqn.startswith("nqn."):
        raise CsiError(StatusCode.NOT_FOUND, f"node_id {node_id!r} does not have the form NAME/NQN")
    labels = {NODE_LABEL: node_name}
    host = next((host for host in hosts if host["nqn"] == nqn), None)
    if host is None:
        name = make_array_name(node_name)
        if any(host["name"] == name for host in hosts):  # For example, the node was reinstalled with a new NQN.
            name = make_array_name(node_id)
        body = {"name": name, "nqn": nqn, "labels": OWNER_LABELS | labels}
        new_host: Host = session.send_request("POST", "hosts", body)
        return new_host
    if NODE_LABEL not in host["labels"]:
        session.send_request("PATCH", f"hosts/{host['name']}/labels", {"labels": labels})
    elif host["labels"][NODE_LABEL] != node_name:
        raise CsiError(StatusCode.FAILED_PRECONDITION,
                       f"nodes {node_name} and {host['labels'][NODE_LABEL]} have the same NQN {nqn}; change "
                       f"/etc/nvme/hostnqn, or after a rename remove the label {NODE_LABEL} of host {host['name']}")
    return host


def parse_connect_command(command: str) -> dict[str, str]:
    """Returns the options of an `nvme connect` line under the kernel's names."""
    options = (argument.removeprefix("--").partition("=") for argument in shlex.split(command)[2:])
    return {name.replace("-", "_"): value for name, _, value in options}


def attach_volume(session: ArraySession, request: messages.Attachment) -> dict[str, str]:
    """Returns the publish context."""
    volume = session.get_volume(request.volume_id)
    name = volume["name"]
    hosts = session.list_hosts()
    host = register_node(session, hosts, request.node_id)
    granted_hosts = [other["name"] for other in hosts if name in other["volumes"]]
    is_shared = request.volume_capability.access_mode.mode == messages.VolumeCapability.MULTI_NODE_MULTI_WRITER
    last_host = volume["labels"].get(LAST_HOST_LABEL)
    if is_shared and last_host in granted_hosts:
        raise CsiError(StatusCode.ALREADY_EXISTS if last_host == host["name"] else StatusCode.FAILED_PRECONDITION,
                       f"volume {name} is attached to {last_host} with a single-node access mode")
    if not is_shared and (other_hosts := [other for other in granted_hosts if other != host["name"]]):
        raise CsiError(StatusCode.FAILED_PRECONDITION, f"volume {name} is granted to {', '.join(other_hosts)}")
    expected_host = None if is_shared else host["name"]
    if last_host != expected_host:
        session.send_request("PATCH", f"volumes/{name}/labels", {"labels": {LAST_HOST_LABEL: expected_host}})
        raise CsiError(StatusCode.ABORTED, f"another attachment of volume {name} is in progress")
    session.send_request("POST", f"hosts/{host['name']}/grant", {"volumes": [name]})
    return {"paths": json.dumps([parse_connect_command(command) for command in host["connect_commands"]])}


def detach_volume(session: ArraySession, request: messages.Detachment) -> None:
    """Fences the node, or all nodes if node_id is empty."""
    volume = session.find_volume(request.volume_id)
    if volume is None:
        return
    node_name, _, nqn = request.node_id.partition("/")
    for host in session.list_hosts():
        is_node = host["nqn"] == nqn and host["labels"].get(NODE_LABEL, node_name) == node_name
        if (nqn and is_node) or (not request.node_id and NODE_LABEL in host["labels"]):
            # Also without a listed grant: a failed revocation is stored, but has not yet stopped the host's writes.
            session.send_request("POST", f"hosts/{host['name']}/revoke", {"volumes": [volume["name"]]})

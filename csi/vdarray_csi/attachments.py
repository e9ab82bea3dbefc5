"""Grants of volumes to nodes."""

import json
import shlex

from grpc import StatusCode

from . import messages_pb2 as messages
from .array_client import ArraySession, Host, Volume
from .errors import CsiError
from .nodes import make_attachment_labels, register_node, select_detached_hosts

# Grants to different hosts do not conflict on the array, but each conflicts with a change of the volume's labels. So an
# exclusive attachment sets this label, restarts, and grants only if it reads its own value. The label's host has an
# exclusive attachment for as long as it has the grant, so a shared attachment first removes an outdated label.
LAST_HOST_LABEL = "csi/last-host"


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
    labels = make_attachment_labels(host, [other for other in hosts if name in other["volumes"]], volume["labels"])
    labels[LAST_HOST_LABEL] = None if is_shared else host["name"]
    if any(volume["labels"].get(key) != value for key, value in labels.items()):
        session.send_request("PATCH", f"volumes/{name}/labels", {"labels": labels})
        raise CsiError(StatusCode.ABORTED, f"another attachment of volume {name} is in progress")
    for other in hosts:  # A revoked host can write until its revocation is confirmed.
        if other is not host and volume["wwid"] in other.get("unconfirmed_revocations", []):
            session.send_request("POST", f"hosts/{other['name']}/revoke", {"wwids": [volume["wwid"]]})
    granted_host = session.send_request("POST", f"hosts/{host['name']}/grant", {"volumes": [name]})
    context = {"paths": json.dumps([parse_connect_command(command) for command in host["connect_commands"]])}
    if (namespace_id := granted_host.get("namespace_ids", {}).get(name, volume["id"])) != volume["id"]:
        context["namespace_id"] = str(namespace_id)  # The node can still have the device of an earlier attachment.
    return context


def find_deleted_volume(session: ArraySession, wwid: str) -> Volume | None:
    """Release 0.6 lists neither WWIDs nor labels. A WWID ends with the volume's id."""
    volumes: list[Volume] = session.send_request("GET", "deleted-volumes")
    return next((volume for volume in volumes
                 if (volume["wwid"] == wwid if "wwid" in volume else wwid.endswith(f"{volume['id']:016x}"))), None)


def make_revocation(host: Host, wwid: str, volume: Volume | None, is_deleted: bool) -> dict[str, list[str]] | None:
    """Returns None if no request is needed. Release 0.6 revokes by name, and so every volume that has had the name."""
    if "unconfirmed_revocations" in host:
        return {"wwids": [wwid]}
    if volume is None or (is_deleted and volume["name"] not in host["deleted_volumes"]):
        return None
    if is_deleted and volume["name"] in host["volumes"]:
        raise CsiError(StatusCode.UNAVAILABLE, f"host {host['name']} has another volume named {volume['name']}, which "
                       "release 0.6 would revoke too; upgrade a controller, or purge the deleted volume")
    return {"volumes": [volume["name"]]}


def detach_volume(session: ArraySession, request: messages.Detachment) -> None:
    """Fences the node, or all nodes if node_id is empty."""
    wwid = request.volume_id
    existing_volume = session.find_volume(wwid)
    volume = existing_volume or find_deleted_volume(session, wwid)  # It keeps its grants for an undelete.
    labels = volume.get("labels", {}) if volume else {}
    for host in select_detached_hosts(session.list_hosts(), labels, request.node_id):
        # Also without a listed grant: a failed revocation is stored, but has not yet stopped the host's writes.
        if body := make_revocation(host, wwid, volume, is_deleted=existing_volume is None):
            session.send_request("POST", f"hosts/{host['name']}/revoke", body)

"""Creation, expansion and deletion of volumes. A volume's CSI id is its WWID."""

import json
import re
from collections.abc import Mapping

from grpc import StatusCode

from . import messages_pb2 as messages
from .array_client import RETRYABLE_CODES, ArraySession, Snapshot, Volume
from .capabilities import get_minimum_size
from .errors import CsiError
from .naming import OWNER_LABELS, compute_digest, is_managed, make_array_name
from .snapshots import CLONE_LABEL, add_snapshot, find_snapshot_by_id, is_csi_snapshot

BLOCK_SIZE = 4096
DEFAULT_SIZE_BYTES = 2**30
MAX_SIZE_BYTES = 2**50
LIMIT_PARAMETERS = ("iops_limit", "bandwidth_limit")
KUBERNETES_PREFIX = "csi.storage.k8s.io/"
# A creation takes several requests. These labels let a repetition recognize it and complete it.
REQUEST_LABEL = "csi/request"
SIZE_LABEL = "csi/initial-size"


def check_parameters(parameters: Mapping[str, str]) -> None:
    for key, value in parameters.items():
        if key in LIMIT_PARAMETERS:
            if not re.fullmatch(r"[0-9]{1,19}", value):  # The array needs a value below 2**64.
                raise CsiError(StatusCode.INVALID_ARGUMENT,
                               f"parameter {key} is {value!r:.64}, not an unsigned integer of at most 19 digits")
        elif key != "group" and not key.startswith(KUBERNETES_PREFIX):
            raise CsiError(StatusCode.INVALID_ARGUMENT,
                           f"parameter {key!r} is not one of group, {', '.join(LIMIT_PARAMETERS)}")


def select_size(capacity_range: messages.CapacityRange, minimum_bytes: int = 0) -> int:
    """Returns the smallest size in `capacity_range` that has whole blocks and at least `minimum_bytes`."""
    required_bytes, limit_bytes = capacity_range.required_bytes, capacity_range.limit_bytes
    if required_bytes < 0 or limit_bytes < 0:
        raise CsiError(StatusCode.INVALID_ARGUMENT, "required_bytes and limit_bytes must not be negative")
    size_bytes = max(-(-required_bytes // BLOCK_SIZE) * BLOCK_SIZE, minimum_bytes)
    if size_bytes == 0:
        size_bytes = max(min(DEFAULT_SIZE_BYTES, limit_bytes or DEFAULT_SIZE_BYTES) // BLOCK_SIZE, 1) * BLOCK_SIZE
    if 0 < limit_bytes < size_bytes:
        raise CsiError(StatusCode.OUT_OF_RANGE, f"the volume needs {size_bytes} bytes, over limit_bytes {limit_bytes}")
    if size_bytes > MAX_SIZE_BYTES:
        raise CsiError(StatusCode.OUT_OF_RANGE, f"the volume needs {size_bytes} bytes, over the maximum of 1 PiB")
    return size_bytes


def select_initial_size(request: messages.VolumeCreation, source_bytes: int | None) -> int:
    """`source_bytes` is the size of the snapshot or volume to clone. A blank volume must be large enough for mkfs."""
    if source_bytes is not None:
        return select_size(request.capacity_range, source_bytes)
    minimum_bytes = max(select_size(request.capacity_range), get_minimum_size(request.volume_capabilities))
    return select_size(request.capacity_range, minimum_bytes)


def compute_request_digest(request: messages.VolumeCreation) -> str:
    source = request.volume_content_source
    parameters = sorted(item for item in request.parameters.items() if not item[0].startswith(KUBERNETES_PREFIX))
    return compute_digest(json.dumps([request.name, source.snapshot.snapshot_id, source.volume.volume_id, parameters]))


def make_clone_snapshot_name(request: messages.VolumeCreation) -> str:
    return f"csi-clone-{compute_digest(request.name)}"


def prepare_source_snapshot(session: ArraySession, request: messages.VolumeCreation) -> Snapshot | None:
    """Returns the snapshot to clone. For a source volume, it takes a temporary one."""
    source = request.volume_content_source
    if source.HasField("snapshot"):
        if snapshot := find_snapshot_by_id(session, source.snapshot.snapshot_id):
            return snapshot
        raise CsiError(StatusCode.NOT_FOUND, f"no snapshot has the id {source.snapshot.snapshot_id!r}")
    if not source.HasField("volume"):
        return None
    volume = session.get_volume(source.volume.volume_id)
    select_size(request.capacity_range, volume["size_bytes"])
    name = make_clone_snapshot_name(request)
    # The snapshot of an abandoned attempt would lack the writes since then.
    if outdated_snapshot := session.find_snapshot(volume, name):
        session.delete_snapshot(outdated_snapshot)
        raise CsiError(StatusCode.ABORTED, f"deleted the outdated snapshot {outdated_snapshot['name']}")
    labels = OWNER_LABELS | {CLONE_LABEL: make_array_name(request.name)}
    snapshot = add_snapshot(session, volume, name, labels)
    session.fetch_base_version()  # The clone request would conflict with this change.
    return snapshot


def delete_clone_snapshot(session: ArraySession, request: messages.VolumeCreation) -> None:
    """Deletes the temporary snapshot of the request's source volume, if there is one."""
    source = request.volume_content_source
    source_volume = session.find_volume(source.volume.volume_id) if source.HasField("volume") else None
    if source_volume and (snapshot := session.find_snapshot(source_volume, make_clone_snapshot_name(request))):
        session.delete_snapshot(snapshot)


def add_volume(session: ArraySession, request: messages.VolumeCreation) -> Volume:
    name = make_array_name(request.name)
    snapshot = prepare_source_snapshot(session, request)
    size_bytes = select_initial_size(request, snapshot["size_bytes"] if snapshot else None)
    labels = OWNER_LABELS | {REQUEST_LABEL: compute_request_digest(request), SIZE_LABEL: str(size_bytes)}
    labels |= {key: value for key, value in request.parameters.items() if key.startswith(KUBERNETES_PREFIX + "pvc/")}
    volume: Volume
    if snapshot:
        try:
            volume = session.send_request("POST", "clones",
                                          {"snapshot": snapshot["name"], "name": name, "labels": labels})
        except CsiError as error:
            if error.code not in RETRYABLE_CODES:  # The caller may never repeat the request.
                delete_clone_snapshot(session, request)
            raise
    else:
        group = {"group": request.parameters["group"]} if "group" in request.parameters else {}
        body = {"names": [name], "size_bytes": size_bytes, "labels": labels, **group}
        volume = session.create_object("volumes", body)
    return volume


def create_volume(session: ArraySession, request: messages.VolumeCreation) -> messages.Volume:
    name, digest = make_array_name(request.name), compute_request_digest(request)
    volumes = session.list_volumes()
    volume = (next((volume for volume in volumes if volume["name"] == name), None)
              or next((volume for volume in volumes if volume["labels"].get(REQUEST_LABEL) == digest), None)  # Renamed.
              or add_volume(session, request))
    name = volume["name"]
    if volume["labels"].get(REQUEST_LABEL) != digest:
        raise CsiError(StatusCode.ALREADY_EXISTS, f"volume {name} exists with another source, parameters or owner")
    size_bytes = max(volume["size_bytes"], int(volume["labels"][SIZE_LABEL]))
    if not request.capacity_range.required_bytes <= size_bytes <= (request.capacity_range.limit_bytes or size_bytes):
        raise CsiError(StatusCode.ALREADY_EXISTS, f"volume {name} has {size_bytes} bytes, outside capacity_range")

    delete_clone_snapshot(session, request)
    changes = {key: int(value) for key, value in request.parameters.items() if key in LIMIT_PARAMETERS}
    changes["size_bytes"] = size_bytes
    if changes := {key: value for key, value in changes.items() if volume.get(key) != value}:
        session.send_request("PATCH", f"volumes/{name}", changes)
    source = request.volume_content_source
    return messages.Volume(volume_id=volume["wwid"], capacity_bytes=size_bytes,
                           content_source=source if source.WhichOneof("type") else None)


def expand_volume(session: ArraySession, wwid: str, capacity_range: messages.CapacityRange) -> int:
    """Returns the new size in bytes."""
    volume = session.get_volume(wwid)
    size_bytes = select_size(capacity_range, volume["size_bytes"])
    if size_bytes > volume["size_bytes"]:
        session.send_request("PATCH", f"volumes/{volume['name']}", {"size_bytes": size_bytes})
    return size_bytes


def delete_volume(session: ArraySession, wwid: str) -> None:
    volume = session.find_volume(wwid)
    if volume is None:
        return
    name = volume["name"]
    if not is_managed(volume["labels"]):
        raise CsiError(StatusCode.FAILED_PRECONDITION, f"volume {name} lacks the label managed-by=csi")
    if hosts := [host["name"] for host in session.list_hosts() if name in host["volumes"]]:
        raise CsiError(StatusCode.FAILED_PRECONDITION, f"volume {name} is granted to {', '.join(hosts)}")
    snapshots = session.list_snapshots(volume)
    # The array deletes a volume's snapshots with it, but CSI snapshots must outlive their source.
    if csi_names := [snapshot["snapshot"] for snapshot in snapshots if is_csi_snapshot(snapshot)]:
        raise CsiError(StatusCode.FAILED_PRECONDITION,
                       f"volume {name} has {len(csi_names)} CSI snapshots, such as {csi_names[0]}; delete them first")
    session.delete_object(f"volumes/{name}", [volume, *snapshots], id=volume["id"])

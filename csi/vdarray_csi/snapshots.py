"""Creation, listing and deletion of snapshots. A snapshot's CSI id is WWID@NAME."""

from google.protobuf.timestamp_pb2 import Timestamp
from grpc import StatusCode

from . import messages_pb2 as messages
from .array_client import ArraySession, Snapshot, Volume
from .errors import CsiError
from .naming import OWNER_LABELS, is_managed, make_array_name

# Marks the temporary snapshot from which a volume is cloned.
CLONE_LABEL = "csi/clone"
# The array lets a volume's deletion pass a snapshot that was taken after the deletion's check, but not a change of the
# volume's labels. So a creation succeeds only after it has set this label to the id of the listed snapshot.
LAST_SNAPSHOT_LABEL = "csi/last-snapshot"


def is_csi_snapshot(snapshot: Snapshot) -> bool:
    return is_managed(snapshot["labels"]) and CLONE_LABEL not in snapshot["labels"]


def describe_snapshot(snapshot: Snapshot, wwid: str) -> messages.SnapshotEntry:
    creation_time = Timestamp()
    creation_time.FromJsonString(snapshot["creation_time"])
    return messages.SnapshotEntry(snapshot=messages.Snapshot(
        snapshot_id=f"{wwid}@{snapshot['snapshot']}", source_volume_id=wwid, size_bytes=snapshot["size_bytes"],
        creation_time=creation_time, ready_to_use=True))


def find_snapshot_by_id(session: ArraySession, snapshot_id: str) -> Snapshot | None:
    wwid, _, name = snapshot_id.partition("@")
    volume = session.find_volume(wwid)
    return session.find_snapshot(volume, name) if volume else None


def add_snapshot(session: ArraySession, volume: Volume, name: str, labels: dict[str, str]) -> Snapshot:
    body = {"name": name, "volumes": [volume["name"]], "labels": labels}
    snapshot: Snapshot = session.create_object("snapshots", body)
    return snapshot


def create_snapshot(session: ArraySession, wwid: str, csi_name: str) -> messages.SnapshotEntry:
    volume = session.get_volume(wwid)
    name = make_array_name(csi_name)
    try:
        snapshots: list[Snapshot] = session.send_request("GET", f"snapshots/{name}")
    except CsiError as error:
        if error.code != StatusCode.NOT_FOUND:
            raise
        snapshots = [add_snapshot(session, volume, name, OWNER_LABELS)]
    for snapshot in snapshots:
        if snapshot["volume"] == volume["name"] and is_csi_snapshot(snapshot):
            labels = {LAST_SNAPSHOT_LABEL: str(snapshot["id"])}
            if not labels.items() <= volume["labels"].items():
                session.send_request("PATCH", f"volumes/{volume['name']}/labels", {"labels": labels})
            return describe_snapshot(snapshot, wwid)
    raise CsiError(StatusCode.ALREADY_EXISTS, f"snapshot {snapshots[0]['name']} has another source or owner")


def delete_snapshot(session: ArraySession, snapshot_id: str) -> None:
    snapshot = find_snapshot_by_id(session, snapshot_id)
    if snapshot is None:
        return
    if not is_managed(snapshot["labels"]):
        raise CsiError(StatusCode.FAILED_PRECONDITION, f"snapshot {snapshot['name']} lacks the label managed-by=csi")
    session.delete_snapshot(snapshot)


def list_snapshots(session: ArraySession, query: messages.SnapshotQuery) -> dict[int, messages.SnapshotEntry]:
    """Returns the entries by the array's snapshot id. Only query.snapshot_id can select an unmanaged snapshot."""
    if query.snapshot_id:
        wwid = query.snapshot_id.partition("@")[0]
        snapshot = find_snapshot_by_id(session, query.snapshot_id) if query.source_volume_id in ("", wwid) else None
        return {snapshot["id"]: describe_snapshot(snapshot, wwid)} if snapshot else {}
    wwids = {volume["name"]: volume["wwid"] for volume in session.list_volumes()
             if query.source_volume_id in ("", volume["wwid"])}
    return {snapshot["id"]: describe_snapshot(snapshot, wwids[snapshot["volume"]])
            for snapshot in session.list_snapshots() if snapshot["volume"] in wwids and is_csi_snapshot(snapshot)}

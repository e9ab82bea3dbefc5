"""The CSI controller service: validates each request, and runs it as one operation on the array."""

from typing import TypeVar

from grpc import StatusCode

from . import attachments, snapshots, volumes
from . import messages_pb2 as messages
from .array_client import ArrayClient, ArraySession
from .capabilities import check_capabilities
from .errors import CsiError, require_fields
from .naming import is_managed

Entry = TypeVar("Entry")


def select_page(entries: dict[int, Entry], max_entries: int, starting_token: str) -> tuple[list[Entry], str]:
    """Returns a page and the next token. A token is an id, so deletions between pages skip no entry."""
    if max_entries < 0:
        raise CsiError(StatusCode.INVALID_ARGUMENT, f"max_entries {max_entries} is negative")
    if starting_token and not starting_token.isdecimal():
        raise CsiError(StatusCode.ABORTED, f"starting_token {starting_token!r} is not valid")
    ids = sorted(entry_id for entry_id in entries if entry_id >= int(starting_token or 0))
    entry_count = max_entries or len(ids)
    return [entries[entry_id] for entry_id in ids[:entry_count]], str(ids[entry_count]) if ids[entry_count:] else ""


class ControllerService:
    def __init__(self, client: ArrayClient) -> None:
        self._client = client

    def ControllerGetCapabilities(self, request: messages.Empty) -> messages.ControllerCapabilities:
        reply = messages.ControllerCapabilities()
        for rpc_type in messages.ControllerCapabilities.Type.values()[1:]:  # All but NONE.
            reply.capabilities.add().rpc.type = rpc_type
        return reply

    def CreateVolume(self, request: messages.VolumeCreation) -> messages.VolumeEntry:
        require_fields(name=request.name, volume_capabilities=request.volume_capabilities)
        check_capabilities(request.volume_capabilities)
        volumes.check_parameters(request.parameters)
        volume = self._client.run_operation(lambda session: volumes.create_volume(session, request))
        return messages.VolumeEntry(volume=volume)

    def DeleteVolume(self, request: messages.VolumeReference) -> messages.Empty:
        require_fields(volume_id=request.volume_id)
        self._client.run_operation(lambda session: volumes.delete_volume(session, request.volume_id))
        return messages.Empty()

    def ControllerPublishVolume(self, request: messages.Attachment) -> messages.AttachmentResult:
        require_fields(volume_id=request.volume_id, node_id=request.node_id)
        check_capabilities([request.volume_capability])
        context = self._client.run_operation(lambda session: attachments.attach_volume(session, request))
        return messages.AttachmentResult(publish_context=context)

    def ControllerUnpublishVolume(self, request: messages.Detachment) -> messages.Empty:
        require_fields(volume_id=request.volume_id)
        self._client.run_operation(lambda session: attachments.detach_volume(session, request))
        return messages.Empty()

    def ValidateVolumeCapabilities(self, request: messages.Validation) -> messages.ValidationResult:
        require_fields(volume_id=request.volume_id, volume_capabilities=request.volume_capabilities)
        self._client.run_operation(lambda session: session.get_volume(request.volume_id))
        try:
            check_capabilities(request.volume_capabilities)
            volumes.check_parameters(request.parameters)
        except CsiError as error:
            return messages.ValidationResult(message=str(error))
        return messages.ValidationResult(confirmed=messages.ValidationResult.Confirmation(
            volume_context=request.volume_context, volume_capabilities=request.volume_capabilities,
            parameters=request.parameters))

    def ListVolumes(self, request: messages.VolumeQuery) -> messages.VolumePage:
        entries = {
            volume["id"]: messages.VolumeEntry(
                volume=messages.Volume(volume_id=volume["wwid"], capacity_bytes=volume["size_bytes"]))
            for volume in self._client.run_operation(ArraySession.list_volumes) if is_managed(volume["labels"])
        }
        page, next_token = select_page(entries, request.max_entries, request.starting_token)
        return messages.VolumePage(entries=page, next_token=next_token)

    def ControllerExpandVolume(self, request: messages.Expansion) -> messages.ExpansionResult:
        require_fields(volume_id=request.volume_id, capacity_range=request.HasField("capacity_range"))
        size_bytes = self._client.run_operation(
            lambda session: volumes.expand_volume(session, request.volume_id, request.capacity_range))
        return messages.ExpansionResult(capacity_bytes=size_bytes, node_expansion_required=True)

    def CreateSnapshot(self, request: messages.SnapshotCreation) -> messages.SnapshotEntry:
        require_fields(source_volume_id=request.source_volume_id, name=request.name)
        if keys := [key for key in request.parameters if not key.startswith(volumes.KUBERNETES_PREFIX)]:
            raise CsiError(StatusCode.INVALID_ARGUMENT, f"snapshots have no parameter {keys[0]!r}")
        return self._client.run_operation(
            lambda session: snapshots.create_snapshot(session, request.source_volume_id, request.name))

    def DeleteSnapshot(self, request: messages.SnapshotReference) -> messages.Empty:
        require_fields(snapshot_id=request.snapshot_id)
        self._client.run_operation(lambda session: snapshots.delete_snapshot(session, request.snapshot_id))
        return messages.Empty()

    def ListSnapshots(self, request: messages.SnapshotQuery) -> messages.SnapshotPage:
        entries = self._client.run_operation(lambda session: snapshots.list_snapshots(session, request))
        page, next_token = select_page(entries, request.max_entries, request.starting_token)
        return messages.SnapshotPage(entries=page, next_token=next_token)

"""The CSI node service. It stores no state: each call reads the devices and mounts from the kernel."""

import json
import os
from pathlib import Path

from grpc import StatusCode

from . import device_mapper, file_systems
from . import messages_pb2 as messages
from .array_client import ArrayClient, ArraySession
from .capabilities import FILE_SYSTEM_TYPES, check_capabilities
from .errors import CsiError, require_fields
from .nvme import BlockDevice, NvmeHost, check_device, find_device, hold_device


def is_volume_blank(session: ArraySession, wwid: str) -> bool:
    contents = session.send_request("GET", f"volumes/{session.get_volume(wwid)['name']}/contents")
    if contents["wwid"] != wwid:
        raise CsiError(StatusCode.ABORTED, f"volume {wwid} was renamed during the request")
    return bool(contents["is_blank"])


def is_device_at(device: BlockDevice, path: Path) -> bool:
    """Returns whether the device file, or the file system on the device, is mounted at `path`."""
    mount = file_systems.find_mount(path)
    return mount is not None and (mount.device_number == device.read_attribute("dev") or (
        path.is_block_device() and path.stat().st_rdev == device.path.stat().st_rdev))


def get_mounted_device(wwid: str, path: Path) -> BlockDevice:
    """Returns the NVMe device of the volume, or its mapping if that is what `path` has."""
    if device := find_device(wwid):
        for candidate in (device, device_mapper.find_mapping(wwid, device)):
            if candidate and is_device_at(candidate, path):
                return candidate
    raise CsiError(StatusCode.NOT_FOUND, f"volume {wwid} is not mounted at {path}")


def has_expected_mount(device: BlockDevice, path: Path, is_read_only: bool) -> bool:
    """Returns False if `path` is no mount point, and raises ALREADY_EXISTS if it has a different mount."""
    mount = file_systems.find_mount(path)
    if mount and not (is_device_at(device, path) and mount.is_read_only == is_read_only):
        raise CsiError(StatusCode.ALREADY_EXISTS,
                       f"{path} is mounted, but not from {device.path} with readonly={is_read_only}")
    return mount is not None


def is_read_only_capability(capability: messages.VolumeCapability) -> bool:
    flags = ",".join(capability.mount.mount_flags).split(",")
    return capability.access_mode.mode == messages.VolumeCapability.SINGLE_NODE_READER_ONLY or "ro" in flags


class NodeService:
    def __init__(self, client: ArrayClient, nvme_host: NvmeHost, node_name: str) -> None:
        self._client = client
        self._nvme_host = nvme_host
        self._node_name = node_name

    def NodeGetCapabilities(self, request: messages.Empty) -> messages.NodeCapabilities:
        reply = messages.NodeCapabilities()
        for rpc_type in messages.NodeCapabilities.Type.values()[1:]:  # All but NONE.
            reply.capabilities.add().rpc.type = rpc_type
        return reply

    def NodeGetInfo(self, request: messages.Empty) -> messages.NodeInfo:
        return messages.NodeInfo(node_id=f"{self._node_name}/{self._nvme_host.nqn}")

    def NodeStageVolume(self, request: messages.Staging) -> messages.Empty:
        capability = request.volume_capability
        require_fields(volume_id=request.volume_id, staging_target_path=request.staging_target_path,
                       publish_context=request.publish_context.get("paths"))
        check_capabilities([capability])
        paths = json.loads(request.publish_context["paths"])
        self._nvme_host.connect_paths(paths)
        if namespace_id := request.publish_context.get("namespace_id"):
            self._nvme_host.remove_earlier_device(request.volume_id, int(namespace_id), paths)
        device = self._nvme_host.wait_for_device(request.volume_id)
        if capability.HasField("mount"):
            with self._nvme_host.monitor_revocation(request.volume_id), hold_device(device, request.volume_id):
                self._stage_file_system(request, device)
        return messages.Empty()

    def NodeUnstageVolume(self, request: messages.VolumePath) -> messages.Empty:
        require_fields(volume_id=request.volume_id, staging_target_path=request.path)
        with self._nvme_host.monitor_revocation(request.volume_id):
            file_systems.sync_mount(Path(request.path))
            file_systems.unmount_path(Path(request.path))
            device_mapper.remove_mappings(request.volume_id)
        return messages.Empty()

    def NodePublishVolume(self, request: messages.Publication) -> messages.Empty:
        capability = request.volume_capability
        require_fields(volume_id=request.volume_id, target_path=request.target_path,
                       staging_target_path=request.staging_target_path)
        check_capabilities([capability])
        is_block = capability.HasField("block")
        is_read_only = request.readonly or is_read_only_capability(capability)
        if is_block and is_read_only:  # A read-only mount does not prevent writes through a device file.
            raise CsiError(StatusCode.INVALID_ARGUMENT, "readonly is not supported with access type block")
        staging_path, target_path = Path(request.staging_target_path), Path(request.target_path)
        device = find_device(request.volume_id)
        if device is None or not (is_block or is_device_at(device, staging_path)):
            raise CsiError(StatusCode.FAILED_PRECONDITION, f"volume {request.volume_id} is not staged")
        if is_block and not is_device_at(device, target_path):  # Release 0.6 published the NVMe device itself.
            with hold_device(device, request.volume_id):
                device = device_mapper.map_device(request.volume_id, device)
        if not has_expected_mount(device, target_path, is_read_only):
            (target_path.parent if is_block else target_path).mkdir(parents=True, exist_ok=True)
            if is_block:
                target_path.touch()
            file_systems.bind_path(device.path if is_block else staging_path, target_path, is_read_only)
        return messages.Empty()

    def NodeUnpublishVolume(self, request: messages.VolumePath) -> messages.Empty:
        require_fields(volume_id=request.volume_id, target_path=request.path)
        path = Path(request.path)
        with self._nvme_host.monitor_revocation(request.volume_id):
            file_systems.unmount_path(path)
        if path.is_dir():
            path.rmdir()
        else:
            path.unlink(missing_ok=True)
        return messages.Empty()

    def NodeExpandVolume(self, request: messages.NodeExpansion) -> messages.NodeExpansionResult:
        require_fields(volume_id=request.volume_id, volume_path=request.volume_path)
        volume_path = Path(request.volume_path)
        get_mounted_device(request.volume_id, volume_path)
        device = self._nvme_host.wait_for_device(request.volume_id, request.capacity_range.required_bytes)
        # volume_path can be a read-only bind mount.
        path = Path(request.staging_target_path or volume_path)
        if device_mapper.find_mapping(request.volume_id, device):
            with hold_device(device, request.volume_id):
                device_mapper.map_device(request.volume_id, device)
        if not volume_path.is_block_device() and (mount := file_systems.find_mount(path)):
            with self._nvme_host.monitor_revocation(request.volume_id):
                file_systems.grow_file_system(device.path, path, mount.file_system_type)
        return messages.NodeExpansionResult(capacity_bytes=device.get_size_bytes())

    def NodeGetVolumeStats(self, request: messages.VolumePath) -> messages.VolumeStatistics:
        require_fields(volume_id=request.volume_id, volume_path=request.path)
        device = get_mounted_device(request.volume_id, Path(request.path))
        reply = messages.VolumeStatistics()
        if Path(request.path).is_block_device():
            reply.usage.add(unit=reply.BYTES, total=device.get_size_bytes())
            return reply
        usage = os.statvfs(request.path)
        reply.usage.add(unit=reply.BYTES, total=usage.f_blocks * usage.f_frsize,
                        available=usage.f_bavail * usage.f_frsize,
                        used=(usage.f_blocks - usage.f_bfree) * usage.f_frsize)
        reply.usage.add(unit=reply.INODES, total=usage.f_files, available=usage.f_favail,
                        used=usage.f_files - usage.f_ffree)
        return reply

    def _stage_file_system(self, request: messages.Staging, device: BlockDevice) -> None:
        capability = request.volume_capability
        path = Path(request.staging_target_path)
        is_read_only = is_read_only_capability(capability)
        is_mounted = has_expected_mount(device, path, is_read_only)
        mount = file_systems.find_mount(path) if is_mounted else None
        actual_type = mount.file_system_type if mount else file_systems.probe_file_system(device.path)
        actual_type = actual_type or self._format_blank_volume(request.volume_id, device, capability)
        expected_types = [capability.mount.fs_type] if capability.mount.fs_type else FILE_SYSTEM_TYPES
        if actual_type not in expected_types:
            raise CsiError(StatusCode.ALREADY_EXISTS if is_mounted else StatusCode.FAILED_PRECONDITION,
                           f"volume {request.volume_id} contains {actual_type}, not {' or '.join(expected_types)}")
        if not is_mounted:
            path.mkdir(parents=True, exist_ok=True)
            options = [*capability.mount.mount_flags, "ro" if is_read_only else "rw"]
            file_systems.mount_device(device.path, path, actual_type, options)
        if not is_read_only:  # A clone can be larger than its source.
            file_systems.grow_file_system(device.path, path, actual_type)

    def _format_blank_volume(self, wwid: str, device: BlockDevice, capability: messages.VolumeCapability) -> str:
        """Returns the type of the new file system. Only the array's current answer permits formatting."""
        if is_read_only_capability(capability):
            raise CsiError(StatusCode.FAILED_PRECONDITION, f"volume {wwid} has no file system, and is read-only")
        if not self._client.run_operation(lambda session: is_volume_blank(session, wwid)):
            raise CsiError(StatusCode.FAILED_PRECONDITION,
                           f"volume {wwid} has data, but {device.path} has no readable file system; not formatting it")
        check_device(device, wwid)
        file_system_type = capability.mount.fs_type or FILE_SYSTEM_TYPES[0]
        file_systems.format_device(device.path, file_system_type)
        return file_system_type

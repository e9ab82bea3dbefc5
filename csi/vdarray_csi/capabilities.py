"""The access types and access modes that the plugin supports."""

from collections.abc import Iterable

from grpc import StatusCode

from .errors import CsiError
from .messages_pb2 import VolumeCapability

FILE_SYSTEM_TYPES = ("ext4", "xfs")
# mkfs.ext4 omits the journal below 8 MiB, and mkfs.xfs refuses a device below 300 MiB.
MINIMUM_SIZE_BYTES = {"ext4": 16 * 2**20, "xfs": 300 * 2**20}
ACCESS_MODES = {
    "mount": (VolumeCapability.SINGLE_NODE_WRITER, VolumeCapability.SINGLE_NODE_READER_ONLY),
    "block": (VolumeCapability.SINGLE_NODE_WRITER, VolumeCapability.MULTI_NODE_MULTI_WRITER),
}


def check_capabilities(capabilities: Iterable[VolumeCapability]) -> None:
    """Raises INVALID_ARGUMENT unless all are supported."""
    for capability in capabilities:
        access_type = capability.WhichOneof("access_type")
        if access_type is None:
            raise CsiError(StatusCode.INVALID_ARGUMENT, "volume_capability needs the access type block or mount")
        if capability.access_mode.mode not in ACCESS_MODES[access_type]:
            names = " or ".join(VolumeCapability.Mode.Name(mode) for mode in ACCESS_MODES[access_type])
            raise CsiError(StatusCode.INVALID_ARGUMENT, f"access type {access_type} needs access_mode {names}")
        if capability.mount.fs_type not in ("", *FILE_SYSTEM_TYPES):
            raise CsiError(StatusCode.INVALID_ARGUMENT,
                           f"fs_type {capability.mount.fs_type!r} is not one of {', '.join(FILE_SYSTEM_TYPES)}")


def get_minimum_size(capabilities: Iterable[VolumeCapability]) -> int:
    """Returns the bytes that a volume needs to be formatted for each of `capabilities`."""
    return max((MINIMUM_SIZE_BYTES[capability.mount.fs_type or FILE_SYSTEM_TYPES[0]]
                for capability in capabilities if capability.HasField("mount")), default=0)

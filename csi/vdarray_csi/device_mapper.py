"""The linear device-mapper devices through which block volumes are published.

A published device file refers to a device number, and Linux gives the number of a revoked NVMe device to the next one.
A mapping keeps its own number and that of its NVMe device until it is removed, also across a restart of the plugin,
and fails all I/O after a revocation. It bypasses the page cache of the NVMe device, and its own is dropped at each
last close, so a process that opens a shared volume reads what other nodes have written.
"""

import contextlib
import errno
import fcntl
import struct
import time
from pathlib import Path

from grpc import StatusCode

from .errors import CsiError
from .nvme import POLL_INTERVAL_SECONDS, BlockDevice

CONTROL_DEVICE = Path("/dev/mapper/control")
REMOVAL_TIMEOUT_SECONDS = 10
# struct dm_ioctl and struct dm_target_spec of <linux/dm-ioctl.h>.
HEADER = struct.Struct("=3I3Ii3IQ128s129s7x")
TARGET = struct.Struct("=QQiI16s")
INTERFACE_VERSION = (4, 0, 0)
IOCTL_BASE = 3 << 30 | HEADER.size << 16 | 0xFD << 8
CREATE_COMMAND, REMOVE_COMMAND, RESUME_COMMAND, LOAD_COMMAND = 3, 4, 6, 9
SKIP_FREEZE_FLAG = 1 << 10
MAX_PARAMETER_SIZE = 32


def send_command(command: int, name: str, table: bytes = b"") -> None:
    """`table` is empty or has one target."""
    header = HEADER.pack(*INTERFACE_VERSION, HEADER.size + len(table), HEADER.size, bool(table), 0, SKIP_FREEZE_FLAG,
                         0, 0, 0, name.encode(), b"")
    try:
        control_device = CONTROL_DEVICE.open("r+b", buffering=0)
    except OSError as error:
        raise CsiError(StatusCode.FAILED_PRECONDITION,
                       f"block volumes need device-mapper: {error}; run `modprobe dm-mod`") from error
    with control_device:
        fcntl.ioctl(control_device, IOCTL_BASE | command, bytearray(header + table))


def list_mappings(wwid: str) -> dict[str, BlockDevice]:
    """Returns the volume's mappings by name. Those of earlier attachments remain until the volume is unstaged."""
    mappings = {}
    for directory in Path("/sys/block").glob("dm-*"):
        mapping = BlockDevice(directory.name)
        with contextlib.suppress(OSError):  # Any other mapping can be removed during the scan.
            if (name := mapping.read_attribute("dm/name")).startswith(f"vdarray-{wwid}-"):
                mappings[name] = mapping
    return mappings


def make_mapping_name(wwid: str, device: BlockDevice) -> str:
    return f"vdarray-{wwid}-{device.read_attribute('dev').replace(':', '-')}"


def find_mapping(wwid: str, device: BlockDevice) -> BlockDevice | None:
    return list_mappings(wwid).get(make_mapping_name(wwid, device))


def map_device(wwid: str, device: BlockDevice) -> BlockDevice:
    """Creates the mapping of `device`, or extends it to the size of `device`. The caller must hold `device` open."""
    name = make_mapping_name(wwid, device)
    mapping = list_mappings(wwid).get(name)
    if not mapping:
        try:
            send_command(CREATE_COMMAND, name)
        except OSError as error:
            if error.errno != errno.EBUSY:  # After an interrupted call: a mapping without a table is not in sysfs.
                raise
    sector_count = device.read_attribute("size")
    if not mapping or mapping.read_attribute("size") != sector_count or mapping.read_attribute("dm/suspended") != "0":
        parameters = f"{device.read_attribute('dev')} 0".encode().ljust(MAX_PARAMETER_SIZE, b"\0")
        send_command(LOAD_COMMAND, name, TARGET.pack(0, int(sector_count), 0, 0, b"linear") + parameters)
        send_command(RESUME_COMMAND, name)
    return list_mappings(wwid)[name]


def remove_mappings(wwid: str) -> None:
    deadline = time.monotonic() + REMOVAL_TIMEOUT_SECONDS
    while mappings := list_mappings(wwid):
        name, mapping = mappings.popitem()
        try:
            send_command(REMOVE_COMMAND, name)
        except OSError as error:
            if error.errno != errno.EBUSY:
                raise
            if time.monotonic() > deadline:
                raise CsiError(StatusCode.FAILED_PRECONDITION,
                               f"{mapping.path} of volume {wwid} is still open; stop its workload") from error
            time.sleep(POLL_INTERVAL_SECONDS)  # udev opens a device briefly after each writer closes it.

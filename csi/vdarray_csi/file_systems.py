"""File systems and mounts, through util-linux and each file system's programs."""

import dataclasses
import errno
import json
import os
import subprocess
from collections.abc import Sequence
from pathlib import Path

from grpc import StatusCode

from .errors import CsiError


@dataclasses.dataclass(frozen=True)
class Mount:
    device_number: str  # MAJOR:MINOR
    file_system_type: str
    options: list[str]  # Those of the mount point, without those of its file system.

    @property
    def is_read_only(self) -> bool:
        return "ro" in self.options


def run_program(*arguments: str | Path, allowed_status: int = 0) -> str:
    """Returns the standard output. The error omits the arguments, because mount options can hold secrets."""
    result = subprocess.run(arguments, stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace")
    if result.returncode not in (0, allowed_status):
        raise CsiError(StatusCode.INTERNAL, f"{arguments[0]} exited with {result.returncode}: {result.stderr.strip()}")
    return result.stdout


def find_mount(path: Path) -> Mount | None:
    """Returns the top mount at `path`. Does not access the file system, which can have failed."""
    output = run_program("findmnt", "--json", "--output=MAJ:MIN,FSTYPE,VFS-OPTIONS", "--mountpoint", path,
                         allowed_status=1)
    if not output:
        return None
    entry = json.loads(output)["filesystems"][-1]
    return Mount(entry["maj:min"].strip(), entry["fstype"], entry["vfs-options"].split(","))


def probe_file_system(device_path: Path) -> str:
    """Returns the type, or "". That does not prove a blank device: blkid also finds nothing after an I/O error."""
    return run_program("blkid", "--probe", "--match-tag=TYPE", "--output=value", device_path, allowed_status=2).strip()


def format_device(device_path: Path, file_system_type: str) -> None:
    """The device must be blank, so it needs no discard."""
    options = {"ext4": ["-b", "4096", "-m", "0", "-E", "nodiscard"], "xfs": ["-K"]}[file_system_type]
    run_program(f"mkfs.{file_system_type}", "-q", *options, device_path)


def is_device_claimed(device_path: Path) -> bool:
    """Returns whether the device has an exclusive holder, such as a mount in any mount namespace."""
    try:
        os.close(os.open(device_path, os.O_RDONLY | os.O_EXCL))
    except OSError as error:
        if error.errno != errno.EBUSY:
            raise
        return True
    return False


def repair_unjournaled_ext4(device_path: Path) -> None:
    """After a node's loss, such a file system can list the blocks of synced files as free."""
    lines = run_program("dumpe2fs", "-h", device_path).splitlines()
    fields = {name: value.split() for name, _, value in (line.partition(":") for line in lines)}
    if "has_journal" not in fields["Filesystem features"] and fields["Filesystem state"] != ["clean"]:
        run_program("e2fsck", "-p", device_path, allowed_status=1)  # 1: it has corrected errors.


def mount_device(device_path: Path, target_path: Path, file_system_type: str, options: Sequence[str]) -> None:
    # e2fsck refuses a file system that is still mounted elsewhere, which needs no repair.
    if file_system_type == "ext4" and "ro" not in options and not is_device_claimed(device_path):
        repair_unjournaled_ext4(device_path)
    # A clone has the UUID of its source, which XFS would refuse on the same node.
    default_option = "nouuid" if file_system_type == "xfs" else "defaults"
    run_program("mount", "-t", file_system_type, "-o", ",".join([default_option, *options]), device_path, target_path)


def bind_path(source_path: Path, target_path: Path, is_read_only: bool) -> None:
    options = ["bind"]
    if is_read_only:  # mount then remounts, which clears each flag that is not repeated, such as noexec.
        source = find_mount(source_path)
        options += [*(source.options if source else []), "ro"]
    run_program("mount", "-o", ",".join(options), source_path, target_path)


def grow_file_system(device_path: Path, mount_path: Path, file_system_type: str) -> None:
    """Does nothing if the file system already fills the device."""
    if file_system_type == "xfs":
        run_program("xfs_growfs", mount_path)
    else:
        run_program("resize2fs", device_path)


def sync_mount(path: Path) -> None:
    """Writes the file system at `path`, which umount does not while another mount namespace has it."""
    if find_mount(path):
        run_program("sync", "--file-system", path, allowed_status=1)  # 1: the device is revoked.


def unmount_path(path: Path) -> None:
    while find_mount(path):
        run_program("umount", path)

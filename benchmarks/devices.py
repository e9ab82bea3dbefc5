"""File systems other than tmpfs for some drives. Each `prepare_*` function returns arguments of `cluster up`."""

import contextlib
import json
import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from bench_session import Json, format_options

REAL_DISK_DIRECTORY = os.environ.get("VDARRAY_REAL_DISK_DIRECTORY", "/var/tmp")
BLOCK_IO_CONTROLLER = Path("/sys/fs/cgroup/blkio")  # Of cgroup v1, whose root group also throttles writeback.
IMAGE_SIZE = "12G"  # Sparse.


def run_command(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def make_path_settings(drive: str, directory: Path, has_log: bool) -> list[str]:
    return [f"--set={drive}.data_directory={directory}/data", *[f"--set={drive}.log_path={directory}/log"] * has_log]


def prepare_real_disk(drive: str, cleanup: contextlib.ExitStack, _parent_directory: Path) -> list[str]:
    directory = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="vdarray-bench-", dir=REAL_DISK_DIRECTORY))
    return make_path_settings(drive, Path(directory), has_log=True)


def prepare_log_files(drives: list[str], size: int, cleanup: contextlib.ExitStack, parent_directory: Path) -> list[str]:
    """Gives each drive a sparse log file of `size` bytes, which overrides log.device_size."""
    directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="vdarray-logs-", dir=parent_directory)))
    for drive in drives:
        with (directory / drive).open("wb") as file:
            file.truncate(size)
    return [f"--set={drive}.log_path={directory / drive}" for drive in drives]


def prepare_loop_devices(
    drives: list[str], has_log: bool, cleanup: contextlib.ExitStack, parent_directory: Path
) -> list[str]:
    """Gives each drive ext4 on a loop device. Needs root."""
    directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="vdarray-disks-", dir=parent_directory)))
    for drive in drives:
        image, mount_point = directory / f"{drive}.img", directory / drive
        run_command("mkfs.ext4", "-q", "-E", "assume_storage_prezeroed=1", image, IMAGE_SIZE)
        run_command("mount", "--mkdir", "-o", "loop,noatime,discard", image, mount_point)
        cleanup.callback(run_command, "umount", "--lazy", mount_point)
    return [setting for drive in drives for setting in make_path_settings(drive, directory / drive, has_log)]


@contextlib.contextmanager
def freeze_file_systems(mount_points: list[Path]) -> Iterator[None]:
    """Every system call that modifies one of the file systems blocks during the context."""
    with contextlib.ExitStack() as cleanup:
        for mount_point in mount_points:
            cleanup.callback(subprocess.call, ["fsfreeze", "--unfreeze", str(mount_point)])
            run_command("fsfreeze", "--freeze", mount_point)
        yield


@contextlib.contextmanager
def limit_bandwidth(mount_points: list[Path], bytes_per_second: int) -> Iterator[None]:
    """Limits the reads, and the writes, of each file system's device during the context."""
    with contextlib.ExitStack() as cleanup:
        for device in (mount_point.stat().st_dev for mount_point in mount_points):
            for operation in ("read", "write"):
                path = BLOCK_IO_CONTROLLER / f"blkio.throttle.{operation}_bps_device"
                cleanup.callback(path.write_text, f"{os.major(device)}:{os.minor(device)} 0")
                path.write_text(f"{os.major(device)}:{os.minor(device)} {bytes_per_second}")
        yield


def run_fio_writes(directory: Path, jobs: dict[str, Json]) -> Json:
    """Runs the jobs concurrently, each on a file of its own, and returns the write statistics of the first."""
    options = [option for name, job in jobs.items() for option in format_options({"name": name} | job)]
    output = run_command(
        "fio", "--output-format=json", f"--directory={directory}", "--rw=write", "--unlink=1", *options
    )
    return dict(json.loads(output)["jobs"][0]["write"])

"""The node's NVMe/TCP paths and block devices."""

import contextlib
import dataclasses
import errno
import logging
import os
import re
import socket
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from grpc import StatusCode

from .errors import CsiError
from .nvme_paths import NvmePath, find_deletable_path

FABRICS_DEVICE = Path("/dev/nvme-fabrics")
DEVICE_TIMEOUT_SECONDS = 30
POLL_INTERVAL_SECONDS = 0.05
RESCAN_POLL_INTERVAL_SECONDS = 0.5
CONNECT_RETRY_INTERVAL_SECONDS = 2
SECTOR_SIZE = 512
CONTROLLER_COUNT = 2
SUBSYSTEM_NQN_PREFIX = "nqn.2027-01.dev.vdarray:"
LOGGER = logging.getLogger(__name__)


@dataclasses.dataclass(frozen=True)
class BlockDevice:
    name: str

    @property
    def path(self) -> Path:
        return Path("/dev", self.name)

    def read_attribute(self, name: str) -> str:
        return Path("/sys/block", self.name, name).read_text().strip()

    def get_size_bytes(self) -> int:
        return int(self.read_attribute("size")) * SECTOR_SIZE


def find_device(wwid: str, minimum_bytes: int = 1) -> BlockDevice | None:
    """Returns the multipath device of the volume, if it has at least `minimum_bytes`."""
    for directory in Path("/sys/block").glob("nvme*"):
        device = BlockDevice(directory.name)
        with contextlib.suppress(OSError):  # A revocation can remove any device during the scan.
            if (re.fullmatch(r"nvme\d+n\d+", device.name) and device.read_attribute("wwid") == wwid
                    and device.get_size_bytes() >= minimum_bytes and device.path.exists()):
                return device
    return None


def check_device(device: BlockDevice, wwid: str) -> None:
    if find_device(wwid) != device:
        raise CsiError(StatusCode.NOT_FOUND, f"volume {wwid} was detached from {device.path} during the call")


@contextlib.contextmanager
def hold_device(device: BlockDevice, wwid: str) -> Iterator[None]:
    """Keeps the device open. After a revocation, the kernel would otherwise give its name to the next volume."""
    with device.path.open("rb", buffering=0):
        check_device(device, wwid)
        yield


def is_multipath_enabled() -> bool:
    directory = Path("/sys/module/nvme_core/parameters")
    if (directory / "multipath").exists():
        return (directory / "multipath").read_text().strip() == "Y"
    # A kernel that always enables multipath lacks that parameter. One without multipath lacks this one too.
    return (directory / "iopolicy").exists()


def write_connect_options(options: dict[str, str]) -> None:
    """Connects a path unless it exists. Unlike `nvme connect`, this does not show secrets to other processes."""
    try:
        with FABRICS_DEVICE.open("r+b", buffering=0) as fabrics_device:
            # A timeout gives EAGAIN, for which the file's own `write` raises no exception.
            os.write(fabrics_device.fileno(), ",".join(f"{name}={value}" for name, value in options.items()).encode())
    except OSError as error:
        if error.errno != errno.EALREADY:
            raise


class NvmeHost:
    """All volumes of an array share its paths, so a live path is never disconnected."""

    def __init__(self, config_directory: Path) -> None:
        self.nqn = (config_directory / "hostnqn").read_text().strip()
        self._host_id = (config_directory / "hostid").read_text().strip()
        self._secret_path = config_directory / "vdarray.secret"
        self._deletion_lock = threading.Lock()  # Concurrent deletions could each rely on the other's path.
        self._lock = threading.Lock()
        self._pending_paths: dict[str, dict[str, str]] = {}  # The options of each path to connect, by address.
        self._connect_errors: dict[str, str] = {}

    def connect_paths(self, paths: list[dict[str, str]]) -> None:
        """Starts to connect each path, and retries in the background while its controller is down."""
        if not FABRICS_DEVICE.exists():
            raise CsiError(StatusCode.FAILED_PRECONDITION, f"{FABRICS_DEVICE} is missing; run `modprobe nvme-tcp`")
        if not is_multipath_enabled():
            raise CsiError(StatusCode.FAILED_PRECONDITION, "failover needs the kernel option nvme_core.multipath=Y")
        self._read_secrets()  # Reports a malformed file at once.
        for path in paths:
            address = f"{path['traddr']}:{path['trsvcid']}"
            with self._lock:
                if address not in self._pending_paths:
                    threading.Thread(target=self._connect_path, args=[address], daemon=True).start()
                self._pending_paths[address] = path.copy()  # Its identity tells this request from earlier ones.

    def list_degraded_subsystems(self) -> set[str]:
        """Returns the NQNs of the arrays that this node uses with fewer than CONTROLLER_COUNT live paths."""
        with self._lock:
            nqns = {path["nqn"] for path in self._pending_paths.values()}
        live_nqns = []
        for path in map(NvmePath, Path("/sys/class/nvme").glob("nvme*")):
            with contextlib.suppress(OSError):  # Each failed connection attempt adds and removes a path.
                nqns.add(nqn := path.read_attribute("subsysnqn"))
                if path.read_attribute("state") == "live":
                    live_nqns.append(nqn)
        return {nqn for nqn in nqns if nqn.startswith(SUBSYSTEM_NQN_PREFIX) and live_nqns.count(nqn) < CONTROLLER_COUNT}

    def remove_earlier_device(self, wwid: str, namespace_id: int, paths: list[dict[str, str]]) -> None:
        """Returns once the volume has no device from before the grant of `namespace_id`. Later grants have higher ids.

        The kernel adds the new device only after that. A live path drops the old one at its next scan.
        """
        deadline = time.monotonic() + DEVICE_TIMEOUT_SECONDS
        while device := find_device(wwid):
            with contextlib.suppress(OSError):  # The kernel can remove the device at any time.
                if (device_namespace_id := int(device.read_attribute("nsid"))) >= namespace_id:
                    return
                self._delete_reconnecting_path(device, device_namespace_id, is_known_revoked=True)
            self.connect_paths(paths)
            if time.monotonic() > deadline:
                raise CsiError(StatusCode.UNAVAILABLE, f"{device.path} still belongs to an earlier attachment of "
                               f"volume {wwid} after {DEVICE_TIMEOUT_SECONDS} s")
            time.sleep(RESCAN_POLL_INTERVAL_SECONDS)

    @contextlib.contextmanager
    def monitor_revocation(self, wwid: str) -> Iterator[None]:
        """Makes the I/O of the enclosed code fail if the volume is revoked. A reconnecting path would queue it."""
        is_finished = threading.Event()

        def poll_device() -> None:
            while not is_finished.wait(RESCAN_POLL_INTERVAL_SECONDS):
                with contextlib.suppress(OSError, CsiError):  # A device or path can disappear at any time.
                    self.remove_revoked_device(wwid)

        threading.Thread(target=poll_device, daemon=True).start()
        try:
            yield
        finally:
            is_finished.set()

    def remove_revoked_device(self, wwid: str) -> None:
        """Replaces a reconnecting path that keeps the volume's device after its revocation, if there is one."""
        if device := find_device(wwid):
            self._read_secrets()  # The path could not be connected again with a malformed file.
            namespace_id = int(device.read_attribute("nsid"))
            if options := self._delete_reconnecting_path(device, namespace_id, is_known_revoked=False):
                self.connect_paths([options])

    def wait_for_device(self, wwid: str, minimum_bytes: int = 1) -> BlockDevice:
        deadline = time.monotonic() + DEVICE_TIMEOUT_SECONDS
        while not (device := find_device(wwid, minimum_bytes)):
            if time.monotonic() > deadline:
                with self._lock:
                    errors = "".join(f"; path {address}: {error}" for address, error in self._connect_errors.items())
                raise CsiError(StatusCode.NOT_FOUND, f"no NVMe device has the WWID {wwid} and at least "
                               f"{minimum_bytes} bytes after {DEVICE_TIMEOUT_SECONDS} s{errors}")
            time.sleep(POLL_INTERVAL_SECONDS)
        return device

    def _delete_reconnecting_path(self, device: BlockDevice, namespace_id: int,
                                  is_known_revoked: bool) -> dict[str, str] | None:
        """Returns the connect options of the deleted path, or None if no path can be deleted yet."""
        with self._deletion_lock:
            path = find_deletable_path(Path("/sys/block", device.name, "device").resolve(), namespace_id,
                                       is_known_revoked)
            if path is None:
                return None
            options = path.read_connect_options()
            LOGGER.info("deleting the reconnecting path %s, which keeps the outdated %s", path.directory.name,
                        device.path)
            path.delete_path()
            return options

    def _read_secrets(self) -> dict[str, str]:
        """Returns the kernel's options, or none if the file is absent or empty."""
        text = self._secret_path.read_text() if self._secret_path.exists() else ""
        secrets = re.findall(r"^(DHCHAP_SECRET|DHCHAP_CTRL_SECRET)=['\"]?([^'\"\s]+)", text, re.MULTILINE)
        if text.strip() and len(secrets) != 2:
            raise CsiError(StatusCode.FAILED_PRECONDITION,
                           f"{self._secret_path} must contain the output of one `vdarray host add-secret`")
        return {name.lower(): value for name, value in secrets}

    def _request_connection(self, path: dict[str, str]) -> None:
        # The publish context dates from the attachment, so only the file decides whether the host authenticates.
        options = {name: value for name, value in path.items() if not name.startswith("dhchap_")}
        options |= {"hostnqn": self.nqn, "hostid": self._host_id} | self._read_secrets()
        # The kernel accepts only numeric addresses.
        *first_addresses, last_address = (
            entry[4][0] for entry in socket.getaddrinfo(path["traddr"], None, type=socket.SOCK_STREAM))
        for address in first_addresses:
            with contextlib.suppress(OSError):
                return write_connect_options(options | {"traddr": address})
        write_connect_options(options | {"traddr": last_address})

    def _connect_path(self, address: str) -> None:
        while True:
            with self._lock:
                path = self._pending_paths[address]
            try:
                self._request_connection(path)
                with self._lock:
                    # A later request can follow the deletion of the path that this attempt has found.
                    if self._pending_paths[address] is not path:
                        continue
                    del self._pending_paths[address]
                    self._connect_errors.pop(address, None)
                    return
            except (OSError, CsiError, UnicodeError) as error:
                message = str(error)
                if "dhchap_secret" in path and not self._secret_path.exists():
                    message += f"; {self._secret_path} needs the output of `vdarray host add-secret`"
                with self._lock:
                    if self._connect_errors.get(address) != message:
                        LOGGER.warning("cannot connect to %s, retrying: %s", address, message)
                    self._connect_errors[address] = message
            time.sleep(CONNECT_RETRY_INTERVAL_SECONDS)

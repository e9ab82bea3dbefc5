"""The node's NVMe/TCP paths and block devices."""

import contextlib
import dataclasses
import errno
import logging
import re
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from grpc import StatusCode

from .errors import CsiError

FABRICS_DEVICE = Path("/dev/nvme-fabrics")
DEVICE_TIMEOUT_SECONDS = 30
POLL_INTERVAL_SECONDS = 0.05
CONNECT_RETRY_INTERVAL_SECONDS = 2
SECTOR_SIZE = 512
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


class NvmeHost:
    """All volumes of an array share its paths, so they are never disconnected."""

    def __init__(self, config_directory: Path) -> None:
        self.nqn = (config_directory / "hostnqn").read_text().strip()
        self._host_id = (config_directory / "hostid").read_text().strip()
        self._secret_path = config_directory / "vdarray.secret"
        self._lock = threading.Lock()
        self._pending_paths: dict[str, str] = {}  # The kernel's options of each path to connect, by address.
        self._connect_errors: dict[str, str] = {}

    def connect_paths(self, paths: list[dict[str, str]]) -> None:
        """Starts to connect each path, and retries in the background while its controller is down."""
        if not FABRICS_DEVICE.exists():
            raise CsiError(StatusCode.FAILED_PRECONDITION, f"{FABRICS_DEVICE} is missing; run `modprobe nvme-tcp`")
        if Path("/sys/module/nvme_core/parameters/multipath").read_text().strip() != "Y":
            raise CsiError(StatusCode.FAILED_PRECONDITION, "failover needs the kernel option nvme_core.multipath=Y")
        for path in paths:
            address = f"{path['traddr']}:{path['trsvcid']}"
            options = path | {"hostnqn": self.nqn, "hostid": self._host_id}
            if "dhchap_secret" in options:
                options |= self._read_secrets()
            with self._lock:
                if address not in self._pending_paths:
                    threading.Thread(target=self._connect_path, args=[address], daemon=True).start()
                self._pending_paths[address] = ",".join(f"{name}={value}" for name, value in options.items())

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

    def _read_secrets(self) -> dict[str, str]:
        text = self._secret_path.read_text() if self._secret_path.exists() else ""
        secrets = re.findall(r"^(DHCHAP_SECRET|DHCHAP_CTRL_SECRET)=['\"]?([^'\"\s]+)", text, re.MULTILINE)
        if len(secrets) != 2:
            raise CsiError(StatusCode.FAILED_PRECONDITION, f"host {self.nqn} must authenticate, but "
                           f"{self._secret_path} lacks the output of `vdarray host add-secret`")
        return {name.lower(): value for name, value in secrets}

    def _connect_path(self, address: str) -> None:
        # Unlike the arguments of `nvme connect`, a write does not show the secrets to other processes.
        while True:
            with self._lock:
                options = self._pending_paths[address]
            try:
                with FABRICS_DEVICE.open("r+b", buffering=0) as fabrics_device:
                    fabrics_device.write(options.encode())
                break
            except OSError as error:
                if error.errno == errno.EALREADY:
                    break
                with self._lock:
                    if self._connect_errors.get(address) != str(error):
                        LOGGER.warning("cannot connect to %s, retrying: %s", address, error)
                    self._connect_errors[address] = str(error)
            time.sleep(CONNECT_RETRY_INTERVAL_SECONDS)
        with self._lock:
            del self._pending_paths[address]
            self._connect_errors.pop(address, None)

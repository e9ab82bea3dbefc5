"""The kernel's paths to an array, and when one can be deleted. Linux calls a path a controller."""

import ctypes
import dataclasses
import fcntl
import struct
from collections.abc import Sequence
from pathlib import Path

# struct nvme_passthru_cmd and NVME_IOCTL_ADMIN_CMD of <linux/nvme_ioctl.h>.
ADMIN_COMMAND = struct.Struct("=B3xI16xQ4xI32x")
ADMIN_COMMAND_IOCTL = 3 << 30 | ADMIN_COMMAND.size << 16 | ord("N") << 8 | 0x41
IDENTIFY_OPCODE = 6
IDENTIFY_PAGE_SIZE = 4096
CONNECT_OPTION_ATTRIBUTES = {"transport": "transport", "nqn": "subsysnqn", "keep_alive_tmo": "kato",
                             "reconnect_delay": "reconnect_delay", "ctrl_loss_tmo": "ctrl_loss_tmo"}


@dataclasses.dataclass(frozen=True)
class NvmePath:
    directory: Path  # In sysfs.

    def read_attribute(self, name: str) -> str:
        """Returns "" if this kernel lacks the attribute."""
        return (self.directory / name).read_text().strip() if (self.directory / name).exists() else ""

    def has_grants_of(self, other: "NvmePath") -> bool:
        """A connection that predates its host's secret gets no later grant. It can have proved a removed secret."""
        return other.read_attribute("dhchap_secret") in ("", "none", self.read_attribute("dhchap_secret"))

    def list_namespace_ids(self) -> set[int]:
        """Returns those that the kernel's last scan has found. A path is live before its first scan."""
        return {int(path.read_text()) for path in self.directory.glob("nvme*n*/nsid")}

    def is_namespace_inactive(self, namespace_id: int) -> bool:
        """Sends Identify Namespace. The array can answer a request for the whole list from an outdated catalog."""
        page = ctypes.create_string_buffer(IDENTIFY_PAGE_SIZE)
        command = bytearray(ADMIN_COMMAND.pack(IDENTIFY_OPCODE, namespace_id, ctypes.addressof(page), len(page)))
        with Path("/dev", self.directory.name).open("rb", buffering=0) as device:
            status = fcntl.ioctl(device, ADMIN_COMMAND_IOCTL, command)
        return status == 0 and not any(page.raw)

    def read_connect_options(self) -> dict[str, str]:
        """Omits the host's identity and secrets."""
        address = dict(field.split("=", 1) for field in self.read_attribute("address").split(","))
        address.pop("src_addr", None)  # Not an option.
        values = {option: self.read_attribute(name) for option, name in CONNECT_OPTION_ATTRIBUTES.items()}
        return address | {option: "-1" if value == "off" else value for option, value in values.items() if value}

    def delete_path(self) -> None:
        (self.directory / "delete_controller").write_text("1")


def are_namespaces_revoked(namespace_ids: set[int], path: NvmePath, live_paths: Sequence[NvmePath]) -> bool:
    """Returns True only if a live path reports each of `namespace_ids`, which `path` has, as inactive."""
    queried_paths = [live_path for live_path in live_paths if live_path.has_grants_of(path)]
    return all(queried_paths and queried_paths[0].is_namespace_inactive(namespace_id) for namespace_id in namespace_ids)


def find_deletable_path(subsystem_directory: Path, namespace_id: int, is_known_revoked: bool) -> NvmePath | None:
    """Returns a reconnecting path that keeps the revoked `namespace_id`, and is the last path of no granted volume."""
    states = {NvmePath(path.parent): path.read_text().strip() for path in subsystem_directory.glob("nvme*/state")}
    live_paths = [path for path, state in states.items() if state == "live"]
    for path, state in states.items():
        if not live_paths or state != "connecting" or namespace_id not in (namespace_ids := path.list_namespace_ids()):
            continue
        removed_ids = namespace_ids.difference(*(live_path.list_namespace_ids() for live_path in live_paths))
        removed_ids = removed_ids - {namespace_id} if is_known_revoked else removed_ids | {namespace_id}
        if are_namespaces_revoked(removed_ids, path, live_paths) and path.read_attribute("state") == "connecting":
            return path
    return None

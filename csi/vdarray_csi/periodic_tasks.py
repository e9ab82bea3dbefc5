"""Repairs for which no CSI call arrives. Each acts only on what two consecutive runs have found."""

import logging
import threading
import time
from collections.abc import Callable

from .array_client import ArrayClient, ArraySession
from .attachments import parse_connect_command
from .errors import CsiError
from .naming import is_managed
from .nvme import NvmeHost
from .snapshots import CLONE_LABEL

PATH_CHECK_INTERVAL_SECONDS = 30
SNAPSHOT_CHECK_INTERVAL_SECONDS = 600
LOGGER = logging.getLogger(__name__)


def start_periodic_task(task: Callable[[], None], interval_seconds: float) -> None:
    def run_task() -> None:
        while True:
            time.sleep(interval_seconds)
            try:
                task()
            except (CsiError, OSError) as error:
                LOGGER.warning("%s: %s", task.__name__, error)

    threading.Thread(target=run_task, daemon=True).start()


def list_connect_commands(session: ArraySession) -> list[str]:
    return list(session.send_request("GET", "status")["connect_commands"])


class PathMonitor:
    """A publish context has the controllers' addresses at the time of its attachment, and never changes."""

    def __init__(self, client: ArrayClient, nvme_host: NvmeHost) -> None:
        self._client = client
        self._nvme_host = nvme_host
        self._degraded_nqns: set[str] = set()

    def connect_missing_paths(self) -> None:
        previous_nqns, self._degraded_nqns = self._degraded_nqns, self._nvme_host.list_degraded_subsystems()
        if nqns := previous_nqns & self._degraded_nqns:
            paths = map(parse_connect_command, self._client.run_operation(list_connect_commands))
            self._nvme_host.connect_paths([path for path in paths if path["nqn"] in nqns])


class CloneSnapshotCollector:
    """Deletes the temporary snapshots of interrupted clones. A repeated request takes a new snapshot in any case."""

    def __init__(self, client: ArrayClient) -> None:
        self._client = client
        self._snapshot_ids: set[int] = set()

    def delete_abandoned_snapshots(self) -> None:
        self._snapshot_ids = self._client.run_operation(self._delete_known_snapshots)

    def _delete_known_snapshots(self, session: ArraySession) -> set[int]:
        """Returns the ids of all temporary snapshots. Only a user locks or grants one, and that keeps it."""
        snapshots = [snapshot for snapshot in session.list_snapshots()
                     if is_managed(snapshot["labels"]) and CLONE_LABEL in snapshot["labels"]]
        granted_names = session.list_granted_names() if snapshots else set()
        for snapshot in snapshots:
            is_used = snapshot["is_attached"] or snapshot["lock_end_time"] or snapshot["name"] in granted_names
            if snapshot["id"] in self._snapshot_ids and not is_used:
                LOGGER.info("deleting the snapshot %s of an interrupted clone", snapshot["name"])
                session.delete_snapshot(snapshot)
        return {snapshot["id"] for snapshot in snapshots}

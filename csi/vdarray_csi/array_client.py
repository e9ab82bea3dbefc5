"""A client of the array's REST API, with failover between the controllers."""

import dataclasses
import random
import re
import time
import urllib.parse
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypedDict, TypeVar

import requests
from grpc import StatusCode

from .errors import CsiError

STATUS_TIMEOUT_SECONDS = 3
REQUEST_TIMEOUT_SECONDS = 20
RETRY_TIMEOUT_SECONDS = 25
MAX_RETRY_INTERVAL_SECONDS = 1.0
RETRYABLE_CODES = (StatusCode.ABORTED, StatusCode.UNAVAILABLE, StatusCode.DEADLINE_EXCEEDED)

Result = TypeVar("Result")


class Volume(TypedDict):
    name: str
    id: int
    wwid: str
    size_bytes: int
    is_attached: bool
    labels: dict[str, str]


class Snapshot(TypedDict):
    name: str  # VOLUME@SNAPSHOT
    volume: str
    snapshot: str
    id: int
    size_bytes: int
    creation_time: str
    lock_end_time: str | None
    is_attached: bool
    labels: dict[str, str]


class Host(TypedDict):
    name: str
    nqn: str
    volumes: list[str]
    deleted_volumes: list[str]
    secret_ids: list[int]
    unconfirmed_revocations: list[str]  # WWIDs. Absent in release 0.6.
    labels: dict[str, str]
    connect_commands: list[str]


@dataclasses.dataclass
class ArraySession:
    """Requests to one controller. The array refuses a change if its names have changed since `fetch_base_version`."""

    endpoint: str
    http_session: requests.Session

    def send_request(self, method: str, path: str, body: object = None,
                     timeout: float = REQUEST_TIMEOUT_SECONDS) -> Any:
        """Returns the JSON reply. A change that had already been applied raises ABORTED, so that it is read again."""
        try:
            response = self.http_session.request(method, f"{self.endpoint}/v1/{path}", json=body, timeout=timeout)
            reply = response.json()
        except requests.RequestException as error:
            raise CsiError(StatusCode.UNAVAILABLE, f"{method} {self.endpoint}/v1/{path}: {error}") from error
        if response.ok:
            return reply
        code = StatusCode.ABORTED if reply["code"] == "already_applied" else StatusCode[reply["code"].upper()]
        raise CsiError(code, reply["error"])

    def create_object(self, path: str, body: object) -> Any:
        """Returns the new object, for a request whose reply is a list."""
        if objects := self.send_request("POST", path, body):
            return objects[0]
        raise CsiError(StatusCode.ABORTED, f"the object that POST /v1/{path} created was deleted before the reply")

    def fetch_base_version(self) -> None:
        status = self.send_request("GET", "status", timeout=STATUS_TIMEOUT_SECONDS)
        if not status["has_catalog"]:
            raise CsiError(StatusCode.UNAVAILABLE, f"the catalog is unavailable on {self.endpoint}")
        self.http_session.headers["Base-Catalog-Version"] = str(status["catalog_version"])

    def list_volumes(self) -> list[Volume]:
        return list(self.send_request("GET", "volumes"))

    def find_volume(self, wwid: str) -> Volume | None:
        return next((volume for volume in self.list_volumes() if volume["wwid"] == wwid), None)

    def get_volume(self, wwid: str) -> Volume:
        if volume := self.find_volume(wwid):
            return volume
        raise CsiError(StatusCode.NOT_FOUND, f"no volume has the WWID {wwid!r}")

    def list_snapshots(self, volume: Volume | None = None) -> list[Snapshot]:
        try:
            return list(self.send_request("GET", f"snapshots?volume={volume['name']}" if volume else "snapshots"))
        except CsiError as error:
            if error.code == StatusCode.NOT_FOUND:  # The volume was deleted or renamed after it was listed.
                raise CsiError(StatusCode.ABORTED, str(error)) from error
            raise

    def find_snapshot(self, volume: Volume, name: str) -> Snapshot | None:
        return next((snapshot for snapshot in self.list_snapshots(volume) if snapshot["snapshot"] == name), None)

    def list_hosts(self) -> list[Host]:
        return list(self.send_request("GET", "hosts"))

    def list_granted_names(self) -> set[str]:
        """Returns the names of the volumes and snapshots that are granted to any host."""
        return {name for host in self.list_hosts() for name in host["volumes"]}

    def delete_object(self, path: str, affected_objects: Sequence[Volume | Snapshot], **parameters: object) -> None:
        """Deletes a volume or snapshot. The array refuses that if one of `affected_objects` has a client.

        It also refuses while one controller does not report its clients. No other machine can be a client of an
        object without a grant, so the deletion of such objects is forced unless a client is known.
        """
        granted_names = self.list_granted_names()
        if not any(entry["is_attached"] or entry["name"] in granted_names for entry in affected_objects):
            parameters["force"] = "true"
        self.send_request("DELETE", f"{path}?{urllib.parse.urlencode(parameters)}".removesuffix("?"))

    def delete_snapshot(self, snapshot: Snapshot) -> None:
        self.delete_object(f"snapshots/{snapshot['name']}", [snapshot])


class ArrayClient:
    def __init__(self, endpoints: Sequence[str], token_path: Path, ca_path: Path | None) -> None:
        self._endpoints = [endpoint.rstrip("/") for endpoint in endpoints]
        self._token_path = token_path
        self._ca_path = ca_path
        self._preferred_index = 0

    def run_operation(self, operation: Callable[[ArraySession], Result]) -> Result:
        """Runs the idempotent `operation`, and restarts it after a concurrent change or a controller failure."""
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        retry_interval = 0.01
        while True:
            index = self._preferred_index
            try:
                return self._run_attempt(self._endpoints[index], operation)
            except CsiError as error:
                if error.code not in RETRYABLE_CODES or time.monotonic() > deadline:
                    raise
                if error.code != StatusCode.ABORTED:
                    self._preferred_index = (index + 1) % len(self._endpoints)
            time.sleep(random.uniform(0, retry_interval))
            retry_interval = min(2 * retry_interval, MAX_RETRY_INTERVAL_SECONDS)

    def _read_token(self) -> str:
        token = self._token_path.read_text("utf-8-sig", errors="replace").strip()
        if not re.fullmatch(r"[ -~]+", token):  # The error of `requests` for an invalid header contains its value.
            raise CsiError(StatusCode.UNAUTHENTICATED, f"{self._token_path} must contain one line of printable ASCII")
        return token

    def _run_attempt(self, endpoint: str, operation: Callable[[ArraySession], Result]) -> Result:
        with requests.Session() as http_session:
            http_session.trust_env = False  # A proxy must not receive the token.
            http_session.verify = str(self._ca_path) if self._ca_path else True
            # Read for each attempt, so that a new token needs no restart.
            http_session.headers["Authorization"] = f"Bearer {self._read_token()}"
            # An idle connection would occupy one of the admin port's 8 threads.
            http_session.headers["Connection"] = "close"
            # The array needs 17 s to compress a list of 8,000 volumes with Brotli, and 0.1 s to send it as is.
            http_session.headers["Accept-Encoding"] = "identity"
            session = ArraySession(endpoint, http_session)
            session.fetch_base_version()
            return operation(session)

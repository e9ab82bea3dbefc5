"""Reads and writes snapshots and clones, through a random controller. Each call repeats until it succeeds."""

import asyncio
import contextlib
import itertools
import json
import random

from admin_client import RETRY_INTERVAL, run_process
from connection import RequestError
from nbd_connection import NbdConnection
from nvme_connection import NvmeConnection
from records import REGION_SIZE

BACKUP_HOST = "promise-backup"
BACKUP_HOST_NQN = "nqn.2027-01.dev.vdarray:promise-backup"
ATTEMPT_TIMEOUT = 5


class ExportClient:
    def __init__(self, controllers, subsystem_nqn):
        self._controllers = list(controllers.values())
        self._subsystem_nqn = subsystem_nqn
        self._generations = itertools.count(1)

    @contextlib.asynccontextmanager
    async def open_export(self, name, protocol="nbd"):
        controller = random.choice(self._controllers)
        address = (controller["host"], controller[f"{protocol}_port"])
        connection = (NbdConnection(address, name) if protocol == "nbd"
                      else NvmeConnection(address, self._subsystem_nqn, BACKUP_HOST_NQN, name))
        with contextlib.closing(connection):
            try:
                await connection.connect()
            except (EOFError, RequestError) as error:
                raise ConnectionError(f"{controller['name']} refused {name}: {error}") from error
            yield connection

    async def read_regions(self, name, offsets, protocols=("nbd", "nvme")):
        """Returns the data of the region at each of offsets."""
        requests = [("read", offset, REGION_SIZE, b"") for offset in offsets]
        return await self._send_requests(lambda: name, random.choice(protocols), requests)

    async def write_ranges(self, name, requests):
        """requests are disjoint (kind, offset, length, data). The generation fences those of earlier attempts."""
        await self._send_requests(lambda: f"{name}?client=backup&generation={next(self._generations)}", "nbd", requests)

    async def get_changed_ranges(self, name, base_name):
        """Returns the dirty (offset, length) ranges between the snapshots name and base_name, both VOLUME@NAME."""
        while True:
            controller = random.choice(self._controllers)
            with contextlib.suppress(TimeoutError):
                status, output, _ = await asyncio.wait_for(run_process(
                    "nbdinfo", "--json", f"--map=qemu:dirty-bitmap:{base_name.partition('@')[2]}",
                    f"nbd://{controller['host']}:{controller['nbd_port']}/{name}"), ATTEMPT_TIMEOUT)
                if status == 0:
                    return [(extent["offset"], extent["length"]) for extent in json.loads(output) if extent["type"]]
            await asyncio.sleep(RETRY_INTERVAL)

    async def _send_requests(self, get_export_name, protocol, requests):
        """Returns the replies' data, or raises the RequestError of an I/O error."""
        while True:
            with contextlib.suppress(OSError):
                async with self.open_export(get_export_name(), protocol) as connection:
                    replies = [connection.submit(*request) for request in requests]
                    return await asyncio.wait_for(asyncio.gather(*replies), ATTEMPT_TIMEOUT)
            await asyncio.sleep(RETRY_INTERVAL)

"""Takes snapshots of the loaded volumes, derives clones from them, and records each step and what it reads."""

import asyncio
import contextlib
import itertools
import math
import random

from connection import RequestError
from export_client import BACKUP_HOST
from payload import decode_payload, encode_payload
from records import BLOCK_SIZE, REGION_SIZE, ZERO_ID, Step, get_time, write_record

FIRST_WRITE_ID = 1 << 40  # Above the ids in the volumes' histories.
MAX_SNAPSHOT_COUNT = 4  # Of the loaded volumes, and of each clone.
MAX_CLONE_COUNT = 3
MAX_DEPENDENT_WRITE_COUNT = 400
MEAN_ACTION_INTERVAL = 0.15
ACTION_TIMEOUT = 180  # Above the longest outage of any scenario.


def get_volume_name(export):
    return export.partition("@")[0]


def select_regions(regions):
    """Returns the 12 most contended regions and a sample of the others, which includes the last."""
    return regions[:12] + regions[:12:-64]


class SnapshotWorkload:
    """An export is a clone or one volume's part of a snapshot. Each belongs to the instance that created it."""

    _name_indexes = itertools.count()
    _write_ids = itertools.count(FIRST_WRITE_ID)

    def __init__(self, volumes, regions, admin, client, steps_file):
        """regions maps the names of volumes to their regions."""
        self._volumes = volumes
        self._regions = {name: select_regions(volume_regions) for name, volume_regions in regions.items()}
        self._admin = admin
        self._client = client
        self._steps_file = steps_file
        self._origins = {}  # For each export, the loaded volume from which it derives.
        self._snapshots = {}  # The parts of each snapshot of loaded volumes.
        self._clones = []

    async def run(self, should_stop):
        """Runs each action once in order, then random ones until should_stop(), and then reads every export."""
        actions = [self._snapshot_volumes, self._create_clone, self._snapshot_clone, self._write_clone,
                   self._roll_back_clone, self._map_changes, self._write_clone, self._undelete_clone,
                   self._snapshot_volumes, self._map_changes, self._read_random_exports]
        try:
            for action in itertools.chain(actions, iter(lambda: random.choice(actions), None)):
                if should_stop():
                    break
                await asyncio.wait_for(action(), ACTION_TIMEOUT)
                await asyncio.sleep(random.expovariate(1 / MEAN_ACTION_INTERVAL))
            action = self._read_exports
            await asyncio.wait_for(action(self._origins), ACTION_TIMEOUT)
        except (TimeoutError, RequestError) as error:
            self._record_step("failure", action.__name__, source=repr(error))

    async def _snapshot_volumes(self):
        name = f"snapshot{next(self._name_indexes)}"
        volumes = random.sample(self._volumes, min(random.randint(2, 4), len(self._volumes)))
        parts = [f"{volume['name']}@{name}" for volume in volumes]
        writer = asyncio.create_task(self._send_dependent_writes(volumes))
        try:
            attempts = await self._admin.apply_change("snapshot", "create", name, *map(get_volume_name, parts),
                                                      creates=parts[0])
        finally:
            if not writer.cancel():
                writer.result()
        start_time = attempts[-1 if attempts[-1].is_acknowledged else 0].start_time
        for part in parts:
            self._record_step("cut", part, start_time, source=get_volume_name(part))
        self._snapshots[name] = parts
        await self._add_exports(dict(zip(parts, volumes)))
        if len(self._snapshots) > MAX_SNAPSHOT_COUNT:
            await self._delete_snapshot(self._snapshots.pop(random.choice(list(self._snapshots))))

    async def _send_dependent_writes(self, volumes):
        """Writes to volumes in turn, each time after the previous acknowledgment, until a connection fails."""
        with contextlib.suppress(OSError):
            async with contextlib.AsyncExitStack() as stack:
                connections = [await stack.enter_async_context(self._client.open_export(volume["name"]))
                               for volume in volumes]
                targets = itertools.cycle(zip(volumes, connections))
                for volume, connection in itertools.islice(targets, MAX_DEPENDENT_WRITE_COUNT):
                    offset = self._regions[volume["name"]][-1].offset + random.randrange(0, REGION_SIZE, BLOCK_SIZE)
                    extent = (offset, BLOCK_SIZE, next(self._write_ids))
                    step = Step("dependent write", volume["name"], get_time(), math.inf, extents=[extent])
                    try:
                        await connection.submit("write", offset, BLOCK_SIZE, encode_payload(volume["id"], *extent))
                        step.end_time = get_time()
                    finally:
                        write_record(self._steps_file, step)

    async def _create_clone(self):
        name = f"clone{next(self._name_indexes)}"
        source = random.choice([export for export in self._origins if "@" in export])
        await self._admin.apply_change("volume", "clone", source, name, creates=name)
        self._record_step("clone", name, source=source)
        await self._add_exports({name: self._origins[source]})
        if len(self._clones) == MAX_CLONE_COUNT:
            old_clone = random.choice(self._clones)
            await self._read_exports([old_clone])
            await self._purge_clone(old_clone)
        self._clones.append(name)

    async def _write_clone(self):
        clone = await self._choose_clone()
        volume = self._origins[clone]
        extents = [(*region.choose_range(), ZERO_ID if random.random() < 0.2 else next(self._write_ids))
                   for region in random.sample(self._regions[volume["name"]], 8)]
        await self._client.write_ranges(clone, [
            ("zero", offset, length, b"") if write_id == ZERO_ID
            else ("write", offset, length, encode_payload(volume["id"], offset, length, write_id))
            for offset, length, write_id in extents])
        self._record_step("write", clone, extents=extents)

    async def _snapshot_clone(self, clone=None):
        clone = clone or await self._choose_clone()
        name = f"snapshot{next(self._name_indexes)}"
        await self._admin.apply_change("snapshot", "create", name, clone, creates=f"{clone}@{name}")
        await self._add_clone_snapshot(f"{clone}@{name}")

    async def _roll_back_clone(self):
        clone = await self._choose_clone()
        if not self._get_snapshots(clone):
            await self._snapshot_clone(clone)
        source = random.choice(self._get_snapshots(clone))
        attempts = await self._admin.apply_change("volume", "rollback", source, "--force")
        await self._admin.clear_sessions(clone)
        if len(attempts) == 1:
            await self._add_clone_snapshot(attempts[0].output["undo_snapshots"][0])
        self._record_step("rollback", clone, source=source)
        await self._read_exports([clone])
        if len(attempts) > 1:  # A failed attempt may still take effect, and undo later writes.
            await self._purge_clone(clone)
        while len(snapshots := self._get_snapshots(clone)) > MAX_SNAPSHOT_COUNT:
            await self._delete_snapshot([random.choice(snapshots)])

    async def _undelete_clone(self):
        clone = await self._choose_clone()
        attempts = await self._admin.apply_change("volume", "delete", clone, "--force", removes=clone)
        if not attempts[0].is_acknowledged:  # It may still take effect, and delete the restored volume.
            self._remove_clone(clone)
            return
        await asyncio.sleep(random.expovariate(2))
        await self._admin.apply_change("volume", "undelete", clone, creates=clone)
        await self._admin.clear_sessions(clone)
        self._record_step("undelete", clone, source=clone)
        if snapshots := self._get_snapshots(clone):
            await self._admin.apply_change("host", "grant", BACKUP_HOST, *snapshots)
        await self._read_exports([clone, *snapshots])

    async def _map_changes(self):
        pairs = [(export, base) for export in self._origins if "@" in export
                 for base in self._get_snapshots(get_volume_name(export)) if base != export]
        if pairs:
            export, base = random.choice(pairs)
            self._record_step("map", export, source=base, extents=await self._client.get_changed_ranges(export, base))

    async def _read_random_exports(self):
        await self._read_exports(random.choices(list(self._origins), k=3))

    async def _read_exports(self, exports):
        for export in exports:
            volume, start_time = self._origins[export], get_time()
            offsets = [region.offset for region in self._regions[volume["name"]]]
            replies = await self._client.read_regions(export, offsets)
            self._record_step("read", export, start_time, source=volume["name"], extents=[
                extent for offset, data in zip(offsets, replies)
                for extent in decode_payload(volume["id"], offset, data)])

    async def _choose_clone(self):
        if not self._clones:
            await self._create_clone()
        return random.choice(self._clones)

    def _get_snapshots(self, volume_name):
        return [export for export in self._origins if export.startswith(f"{volume_name}@")]

    async def _add_clone_snapshot(self, export):
        self._record_step("snapshot", export, source=get_volume_name(export))
        await self._add_exports({export: self._origins[get_volume_name(export)]})

    async def _add_exports(self, origins):
        self._origins |= origins
        await self._admin.apply_change("host", "grant", BACKUP_HOST, *origins)
        await self._read_exports(origins)

    async def _delete_snapshot(self, parts):
        await self._read_exports(parts)
        for part in parts:
            await self._admin.apply_change("snapshot", "delete", part, "--force", removes=part)
            del self._origins[part]

    async def _purge_clone(self, clone):
        await self._admin.apply_change("volume", "delete", clone, "--force", "--purge", removes=clone)
        await self._admin.clear_sessions(clone)
        self._remove_clone(clone)

    def _remove_clone(self, clone):
        self._clones.remove(clone)
        for export in [clone, *self._get_snapshots(clone)]:
            del self._origins[export]

    def _record_step(self, kind, export, start_time=None, **fields):
        write_record(self._steps_file, Step(kind, export, start_time or get_time(), get_time(), **fields))

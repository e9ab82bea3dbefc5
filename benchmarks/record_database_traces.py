#!/usr/bin/python3
"""Records the block requests of PostgreSQL and MariaDB, from which the database mix of `vdarray bench` is derived.

Each database has its log and its data on two loop devices with ext4, so that the device identifies the stream. Needs
root, and Debian's postgresql, mariadb-server, mariadb-backup, sysbench and linux-perf. Opens no TCP port.
"""

import argparse
import collections
import contextlib
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

SECTOR_SIZE = 512
START_TIMEOUT_SECONDS = 60
RECENT_REQUEST_COUNT = 8  # A request is sequential if it continues one of this many earlier ones.
EVENT = re.compile(r"([\d.]+): +block:block_rq_(issue|complete): \d+,(\d+) (\w+) .*\(\) (\d+) \+ (\d+)")


@dataclass
class Database:
    """Shell commands. They run as `user` in the parent of the mount points `log` and `data`."""

    user: str
    initialize: str
    serve: str
    probe: str
    stop: str
    populate: str
    stages: dict[str, str]


PGBENCH = "pgbench -h $PWD postgres"
PSQL = "psql -h $PWD postgres -c"
MARIADB = "mariadb --no-defaults --socket=$PWD/socket -e"
MARIADB_PATHS = "--no-defaults --datadir=$PWD/data/db --innodb-log-group-home-dir=$PWD/log --socket=$PWD/socket"
SYSBENCH = "sysbench oltp_read_write --mysql-socket=$PWD/socket --mysql-user=mysql --tables=4 --table-size=300000"
DATABASES = {
    "postgresql": Database(
        user="postgres",
        initialize="$(pg_config --bindir)/initdb -D data/db --waldir $PWD/log/wal",
        serve="$(pg_config --bindir)/postgres -D data/db -k $PWD -h '' -c shared_buffers=256MB -c max_wal_size=2GB",
        probe=f"{PSQL} 'select 1'",
        stop="$(pg_config --bindir)/pg_ctl -D data/db stop",
        populate=f"{PGBENCH} --initialize --scale=30",
        stages={
            "one-client": f"{PGBENCH} --no-vacuum --time=10",
            "16-clients": f"{PGBENCH} --no-vacuum --client=16 --jobs=2 --time=10",
            "checkpoint": f"{PGBENCH} --no-vacuum --client=16 --time=3 && {PSQL} checkpoint",
            "backup": "pg_basebackup -h $PWD --checkpoint=fast --wal-method=none --target=blackhole",
        },
    ),
    "mariadb": Database(
        user="mysql",
        initialize=f"mariadb-install-db {MARIADB_PATHS} --auth-root-socket-user=mysql",
        serve=f"/usr/sbin/mariadbd {MARIADB_PATHS} --skip-networking --skip-innodb-buffer-pool-load-at-startup",
        probe=f"{MARIADB} 'select 1'",
        stop=f"{MARIADB} shutdown",
        populate=f"{MARIADB} 'create database sbtest' && {SYSBENCH} --threads=4 prepare",
        stages={
            "one-client": f"{SYSBENCH} --time=10 run",
            "16-clients": f"{SYSBENCH} --threads=16 --time=10 run",
            "checkpoint": f"{SYSBENCH} --threads=16 --time=3 run && "
            f"{MARIADB} 'use sbtest; flush tables sbtest1, sbtest2, sbtest3, sbtest4 for export'",
            "backup": f"mariadb-backup {MARIADB_PATHS} --user=mysql --backup --stream=xbstream",
        },
    ),
}


@dataclass
class Stream:
    """The reads or the writes of one device."""

    sizes: collections.Counter[int] = field(default_factory=collections.Counter)  # Rounded up to powers of two.
    patterns: collections.Counter[str] = field(default_factory=collections.Counter)
    queue_depths: list[int] = field(default_factory=list)
    ranges: list[range] = field(default_factory=list)
    pending_sectors: set[int] = field(default_factory=set)

    def add_request(self, sectors: range) -> None:
        recent = self.ranges[-RECENT_REQUEST_COUNT:]
        if any(sectors.start in earlier for earlier in recent):
            self.patterns["rewrite"] += 1
        else:
            self.patterns["append" if any(sectors.start == earlier.stop for earlier in recent) else "random"] += 1
        self.sizes[SECTOR_SIZE << (len(sectors) - 1).bit_length()] += 1
        self.ranges.append(sectors)
        self.pending_sectors.add(sectors.start)
        self.queue_depths.append(len(self.pending_sectors))

    def format_summary(self) -> str:
        count, depths = len(self.ranges), sorted(self.queue_depths)
        sizes = " ".join(f"{size / 1024:g}K:{number / count:.1%}" for size, number in sorted(self.sizes.items()))
        patterns = " ".join(f"{name}:{number / count:.0%}" for name, number in self.patterns.most_common())
        megabytes = sum(map(len, self.ranges)) * SECTOR_SIZE / 1e6
        return f"{count} requests, {megabytes:.0f} MB; depth {depths[count // 2]}-{depths[-1]}; {patterns}; {sizes}"


def run_command(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


@contextlib.contextmanager
def mount_loop_device(mount_point: Path, user: str) -> Iterator[int]:
    """Yields the minor number. The device has a volume's sector size, and its transfer limit over NVMe/TCP."""
    image = mount_point.with_suffix(".img")
    run_command("mkfs.ext4", "-q", "-E", "lazy_itable_init=0", image, "4G")
    mount_point.mkdir()
    run_command("mount", "-o", "loop,noatime", image, mount_point)
    try:
        shutil.chown(mount_point, user)
        minor = os.minor(mount_point.stat().st_dev)
        Path(f"/sys/dev/block/7:{minor}/queue/max_sectors_kb").write_text("1024")
        yield minor
    finally:
        run_command("umount", mount_point)


def make_shell_command(database: Database, directory: Path, script: str) -> list[str]:
    return ["runuser", "-u", database.user, "--", "sh", "-c", f"cd {directory} && ({script}) >/dev/null"]


@contextlib.contextmanager
def run_server(database: Database, directory: Path) -> Iterator[None]:
    """The server starts with none of its data in the page cache."""
    os.sync()
    for path in filter(Path.is_file, (directory / "data").rglob("*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    with subprocess.Popen(make_shell_command(database, directory, database.serve)):
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while subprocess.run(make_shell_command(database, directory, database.probe), capture_output=True).returncode:
            if time.monotonic() > deadline:
                raise SystemExit(f"{database.serve!r} did not accept a connection within {START_TIMEOUT_SECONDS} s")
            time.sleep(0.2)
        try:
            yield
        finally:
            run_command(*make_shell_command(database, directory, database.stop))


def record_trace(command: list[str], minors: list[int], data_path: Path) -> str:
    device_filter = " || ".join(f"dev == {7 << 20 | minor}" for minor in minors)
    events = [f"--event=block:block_rq_{name}" for name in ("issue", "complete")]
    options = [option for event in events for option in (event, f"--filter={device_filter}")]
    run_command("perf", "record", "--quiet", "--all-cpus", f"--output={data_path}", *options, "--", *command)
    return run_command("perf", "script", f"--input={data_path}", "--fields=time,event,trace")


def parse_streams(trace: str, device_names: dict[int, str]) -> dict[str, Stream]:
    streams: dict[str, Stream] = collections.defaultdict(Stream)
    for _, event, minor, flags, sector, sector_count in EVENT.findall(trace):
        if int(sector_count) == 0 or not set("RW") & set(flags):
            continue
        stream = streams[f"{device_names[int(minor)]} {'writes' if 'W' in flags else 'reads'}"]
        if event == "issue":
            stream.add_request(range(int(sector), int(sector) + int(sector_count)))
        else:
            stream.pending_sectors.discard(int(sector))
    return streams


def record_database(name: str, output_directory: Path) -> None:
    database = DATABASES[name]
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
        shutil.chown(directory, database.user)
        device_names = {
            cleanup.enter_context(mount_loop_device(directory / role, database.user)): role for role in ("log", "data")
        }
        run_command(*make_shell_command(database, directory, database.initialize))
        with run_server(database, directory):
            run_command(*make_shell_command(database, directory, database.populate))
        for stage, script in database.stages.items():
            with run_server(database, directory):
                command = make_shell_command(database, directory, script)
                trace = record_trace(command, list(device_names), directory / "perf.data")
            (output_directory / f"{name}-{stage}.txt").write_text(trace)
            for stream_name, stream in sorted(parse_streams(trace, device_names).items()):
                print(f"{name} {stage}, {stream_name}: {stream.format_summary()}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("databases", nargs="+", choices=DATABASES)
    parser.add_argument("--output-directory", type=Path, required=True, help="receives one trace per stage")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for name in arguments.databases:
        record_database(name, arguments.output_directory)


if __name__ == "__main__":
    main()

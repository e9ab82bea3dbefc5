"""PostgreSQL on array volumes loses no confirmed commit, and recovers from a snapshot.

`make ledger-test` runs this; `make test` does not.

The server runs in the guest. pgbench runs outside it, so its log of confirmed commits survives the guest's power cut,
which discards every cache above the array.
"""

import collections
import concurrent.futures
import os
import subprocess
import time
from datetime import datetime

import pytest

from attached_guest import HOST_NAME, AttachedGuest, create_granted_volumes, register_guest
from guest_image import build_guest_image
from harness import CONTROLLERS, DRIVES, run_command, wait_until
from recovery import replace_nodes, run_restore, select_volumes, set_config_values, verify_bucket
from replica import destroy_region, parse_time

POSTGRESQL_PACKAGES = ["postgresql-15", "postgresql-client-15", "libpq5", "libicu72", "libxml2"]
CLIENT_COUNT = 4
COMMITS_PER_PHASE = 1500
AS_POSTGRES = "setpriv --reuid=100 --regid=100 --clear-groups"
SERVER_SETTINGS = "-c listen_addresses=0.0.0.0 -c unix_socket_directories=/tmp -c jit=off -c checkpoint_timeout=30s"
# pgbench's TPC-B transaction, with each client's transaction number in the history row.
TRANSACTION = r"""
\set number :number + 1
\set aid random(1, 100000)
\set tid random(1, 10)
\set delta random(-5000, 5000)
BEGIN;
UPDATE pgbench_accounts SET abalance = abalance + :delta WHERE aid = :aid;
UPDATE pgbench_tellers SET tbalance = tbalance + :delta WHERE tid = :tid;
UPDATE pgbench_branches SET bbalance = bbalance + :delta;
INSERT INTO pgbench_history (tid, bid, aid, delta, filler) VALUES (:tid, 1, :aid, :delta, :client_id || ' ' || :number);
END;
"""


class Database:
    """PostgreSQL's client programs, run on the host."""

    def __init__(self, image, port):
        self.port = port
        self._program_directory = image.package_directory / "usr/lib/postgresql/15/bin"
        library_path = str(image.package_directory / "usr/lib/x86_64-linux-gnu")
        self._environment = dict(os.environ, LD_LIBRARY_PATH=library_path)
        self._environment.update(PGHOST="127.0.0.1", PGPORT=str(port), PGUSER="postgres", PGDATABASE="postgres")

    def run_program(self, name, *arguments):
        return run_command(self._program_directory / name, *arguments, env=self._environment, timeout=300).stdout

    def run_query(self, query):
        return self.run_program("psql", "--no-psqlrc", "--no-align", "--tuples-only", "--command", query).splitlines()

    def start_pgbench(self, directory):
        (directory / "transaction.sql").write_text(TRANSACTION)
        options = [f"--client={CLIENT_COUNT}", "--time=500", "--define=number=0", "--file=transaction.sql", "--log"]
        command = [self._program_directory / "pgbench", "--no-vacuum", *options]
        return subprocess.Popen(command, cwd=directory, env=self._environment)

    def wait_for_commits(self, commit_count=COMMITS_PER_PHASE):
        def count_commits():
            return int(self.run_query("SELECT count(*) FROM pgbench_history")[0])

        target = count_commits() + commit_count
        wait_until(lambda: count_commits() >= target, f"{target} transactions have committed", timeout=120, interval=1)


def start_server(guest, database):
    options = f"-p {database.port} {SERVER_SETTINGS}"
    guest.run_command(f"{AS_POSTGRES} pg_ctl start -D /mnt/data -l /tmp/server.log -o '{options}'")
    assert database.run_query("SELECT current_setting('fsync'), current_setting('synchronous_commit')") == ["on|on"]


def mount_devices(guest, devices):
    """Mounts the device of the data, and that of the log if there is one."""
    for device, directory in zip(devices, ["/mnt", "/wal"]):
        guest.run_command(f"mkdir -p {directory} && mount -t ext4 {device} {directory} && chown 100 {directory}")


def create_database(guest, *devices):
    for device in devices:
        guest.run_command(f"mkfs.ext4 -q {device}")
    mount_devices(guest, devices)
    log_option = "--waldir=/wal/log" if len(devices) > 1 else ""
    guest.run_command(f"{AS_POSTGRES} initdb -D /mnt/data {log_option} --data-checksums --no-locale --auth=trust")
    guest.run_command("echo 'host all all samenet trust' >>/mnt/data/pg_hba.conf && sync")


def read_confirmed_commits(directory, end_time=float("inf")):
    """Returns '<client> <transaction number>' for each commit in pgbench's log before the Unix time end_time."""
    counts = collections.Counter()
    commits = set()
    for line in next(directory.glob("pgbench_log.*")).read_text().splitlines():
        client, *_, seconds, microseconds = line.split()
        counts[client] += 1
        if int(seconds) + int(microseconds) / 1e6 < end_time:
            commits.add(f"{client} {counts[client]}")
    return commits


def read_stored_commits(database):
    return set(database.run_query("SELECT trim(filler) FROM pgbench_history"))


def check_ledger(database, directory, end_time=float("inf")):
    confirmed_commits = read_confirmed_commits(directory, end_time)
    stored_commits = read_stored_commits(database)
    print(f"{len(confirmed_commits)} commits were confirmed, and {len(stored_commits)} are stored")
    assert confirmed_commits and not confirmed_commits - stored_commits
    assert len(stored_commits - read_confirmed_commits(directory)) <= CLIENT_COUNT
    check_balances_and_indexes(database)


def check_balances_and_indexes(database):
    columns = {"accounts": "abalance", "tellers": "tbalance", "branches": "bbalance", "history": "delta"}
    totals = [database.run_query(f"SELECT sum({column}) FROM pgbench_{table}")[0] for table, column in columns.items()]
    assert len(set(totals)) == 1, totals
    database.run_program("pg_amcheck", "--install-missing", "--heapallindexed")


@pytest.fixture(scope="module")
def image(tmp_path_factory):
    """Module scope makes the download precede isolated_network."""
    return build_guest_image(tmp_path_factory.mktemp("guest"), extra_packages=POSTGRESQL_PACKAGES)


@pytest.mark.usefixtures("isolated_network")
def test_confirmed_commits_survive_the_loss_of_a_controller_and_two_drives(image, make_cluster):
    cluster = make_cluster().start({"store.flush_age": "5s"})
    register_guest(cluster)
    create_granted_volumes(cluster, "ledger", size="4GiB")
    volume = cluster.list_volumes()["ledger"]
    log_drive_group = volume["shard"] // len(CONTROLLERS) % 2
    lost_drives = [name for name in DRIVES if cluster.get_node(name)["group"] == log_drive_group][:2]
    database = Database(image, cluster.base_port + 99)

    with AttachedGuest(image, cluster) as guest:
        guest.connect_paths()
        guest.forward_port(database.port)
        create_database(guest, guest.wait_for_device("ledger"))
        start_server(guest, database)
        database.run_program("pgbench", "--initialize", "--init-steps=dtGvp")
        with database.start_pgbench(cluster.scratch_directory) as pgbench:
            try:
                database.wait_for_commits()
                cluster.kill_nodes(volume["owner"], *lost_drives)
                database.wait_for_commits()
                assert pgbench.poll() is None
            finally:
                guest.cut_power()
        guest.assert_no_io_errors()

    # The drives come back blank, so nothing that only they held can return.
    for name in lost_drives:
        cluster.start_node(name, wipe=True)
    cluster.start_node(volume["owner"])
    cluster.wait_until_healthy()
    with AttachedGuest(image, cluster) as guest:
        guest.connect_paths()
        guest.forward_port(database.port)
        device = guest.wait_for_device("ledger")
        guest.run_command(f"mount -t ext4 {device} /mnt && rm /mnt/data/postmaster.pid")
        start_server(guest, database)
        check_ledger(database, cluster.scratch_directory)
        guest.run_command(f"{AS_POSTGRES} pg_ctl stop -D /mnt/data && umount /mnt && e2fsck -fn {device}")
        print(guest.run_command(f"mount -t ext4 {device} /mnt && pg_checksums --check -D /mnt/data"))
        guest.assert_no_io_errors()


def stop_server(guest):
    guest.run_command(f"{AS_POSTGRES} pg_ctl stop -D /mnt/data && umount /mnt /wal")


def check_recovery(guest, database, volume_names):
    """Starts the database on the volumes of a snapshot, checks it, and returns its commits."""
    devices = [guest.wait_for_device(name) for name in volume_names]
    mount_devices(guest, devices)
    guest.run_command("rm /mnt/data/postmaster.pid")
    start_server(guest, database)
    commits = read_stored_commits(database)
    check_balances_and_indexes(database)
    stop_server(guest)
    for device in devices:
        guest.run_command(f"e2fsck -fn {device}")
    return commits


@pytest.mark.usefixtures("isolated_network")
def test_clone_and_rollback_recover_a_dropped_table(image, make_cluster):
    cluster = make_cluster().start({"store.flush_age": "5s"})
    register_guest(cluster)
    names, clone_names = ["data", "wal"], ["data-clone", "wal-clone"]
    create_granted_volumes(cluster, *names, size="4GiB")
    assert {volume["owner"] for volume in cluster.list_volumes().values()} == set(CONTROLLERS)
    database = Database(image, cluster.base_port + 99)

    with AttachedGuest(image, cluster) as guest:
        guest.connect_paths()
        guest.forward_port(database.port)
        create_database(guest, *map(guest.wait_for_device, names))
        start_server(guest, database)
        database.run_program("pgbench", "--initialize", "--init-steps=dtGvp")
        with database.start_pgbench(cluster.scratch_directory) as pgbench:
            try:
                database.wait_for_commits(500)
                # The checkpoint makes the database write to both volumes during the snapshot.
                with concurrent.futures.ThreadPoolExecutor() as executor:
                    checkpoint = executor.submit(database.run_query, "CHECKPOINT")
                    earlier_commits = read_stored_commits(database)
                    cluster.run_cli("snapshot", "create", "live", *names)
                    checkpoint.result()
                assert pgbench.poll() is None
                database.run_query("DROP TABLE pgbench_accounts")
            finally:
                pgbench.kill()
        stop_server(guest)

        for name, clone_name in zip(names, clone_names):
            cluster.run_cli("volume", "clone", f"{name}@live", clone_name)
        cluster.run_cli("host", "grant", HOST_NAME, *clone_names)
        cloned_commits = check_recovery(guest, database, clone_names)
        print(f"{len(earlier_commits)} commits preceded the snapshot, which has {len(cloned_commits)}")
        assert earlier_commits <= cloned_commits

        cluster.run_cli("host", "revoke", HOST_NAME, *names)
        cluster.run_cli("volume", "rollback", "data@live", "wal@live")
        wait_until(lambda: not any(map(guest.find_paths, names)), "the revoked volumes have disappeared")
        cluster.run_cli("host", "grant", HOST_NAME, *names)
        assert check_recovery(guest, database, names) == cloned_commits
        guest.assert_no_io_errors()


def restart_server(guest, database):
    """Starts the database on the volumes `data` and `wal`, after a crash."""
    guest.run_command(f"mkdir /wal && mount -t ext4 {guest.wait_for_device('wal')} /wal")
    guest.run_command(f"mount -t ext4 {guest.wait_for_device('data')} /mnt && rm /mnt/data/postmaster.pid")
    start_server(guest, database)


def get_instant(report):
    return min(datetime.fromisoformat(volume["restore_point"]).timestamp() for volume in report["volumes"])


@pytest.mark.usefixtures("isolated_network")
def test_a_database_on_two_shards_starts_from_a_restore_after_the_loss_of_all_nodes(image, make_cluster):
    cluster = make_cluster().start()
    register_guest(cluster)
    create_granted_volumes(cluster, "data", "wal", size="4GiB")
    assert len({volume["shard"] for volume in cluster.list_volumes().values()}) == 2
    database = Database(image, cluster.base_port + 99)

    with AttachedGuest(image, cluster) as guest:
        guest.connect_paths()
        guest.forward_port(database.port)
        create_database(guest, guest.wait_for_device("data"), guest.wait_for_device("wal"))
        start_server(guest, database)
        database.run_program("pgbench", "--initialize", "--init-steps=dtGvp")
        with database.start_pgbench(cluster.scratch_directory) as pgbench:
            try:
                database.wait_for_commits()
                start_time = time.time()

                # Each checkpoint makes the data volume depend on the latest part of the WAL.
                def run_checkpoint():
                    database.run_query("CHECKPOINT")
                    return get_instant(verify_bucket(cluster, "--quick")) > start_time

                wait_until(run_checkpoint, "the bucket has a restore point with the commits")
                assert pgbench.poll() is None
                loss_time = time.time()
                cluster.stop()
            finally:
                guest.cut_power()

    report = run_restore(replace_nodes(cluster))
    assert select_volumes(report, "complete") == ["data", "wal"]
    with AttachedGuest(image, cluster.start()) as guest:
        guest.connect_paths()
        guest.forward_port(database.port)
        restart_server(guest, database)
        check_ledger(database, cluster.scratch_directory, get_instant(report))
        print(guest.run_command(f"{AS_POSTGRES} pg_ctl stop -D /mnt/data && pg_checksums --check -D /mnt/data"))
        guest.assert_no_io_errors()
    print(f"the restore point was {loss_time - get_instant(report):.1f} s old")
    assert loss_time - get_instant(report) <= 10


@pytest.mark.usefixtures("isolated_network")
def test_a_database_starts_from_the_replica_after_the_loss_of_all_nodes_and_the_bucket(image, make_cluster):
    cluster = make_cluster().start(has_replica=True)
    register_guest(cluster)
    create_granted_volumes(cluster, "data", "wal", size="4GiB")
    database = Database(image, cluster.base_port + 98)  # The last port is that of the replica.

    with AttachedGuest(image, cluster) as guest:
        guest.connect_paths()
        guest.forward_port(database.port)
        create_database(guest, guest.wait_for_device("data"), guest.wait_for_device("wal"))
        start_server(guest, database)
        database.run_program("pgbench", "--initialize", "--init-steps=dtGvp")
        with database.start_pgbench(cluster.scratch_directory) as pgbench:
            try:
                database.wait_for_commits(500)
                start_time = time.time()
                lags = []

                def run_checkpoint():
                    database.run_query("CHECKPOINT")
                    replica = cluster.get_status()["replica"]
                    lags.append(replica["lag_seconds"])
                    return replica if parse_time(replica["restore_point"]) > start_time else None

                reported_instant = wait_until(run_checkpoint, "the replica has the commits")["restore_point"]
                # The loss comes late in the interval between two copies.
                cluster.wait_for_status(lambda status: status["replica"]["lag_seconds"] > 8, "the next copy is due")
                assert pgbench.poll() is None
                loss_time = time.time()
                cluster.stop()
            finally:
                guest.cut_power()

    set_config_values(cluster, "drive", {"refill_max_rate": "1KiB"})  # The copy then takes hours, as in a large array.
    restore_start_time = time.time()
    report = run_restore(destroy_region(cluster))
    assert report["source_bucket"] == "replica" and select_volumes(report, "complete") == ["data", "wal"]
    assert get_instant(report) >= parse_time(reported_instant)
    cluster.start()
    service_time = time.time()
    with AttachedGuest(image, cluster) as guest:
        guest.connect_paths()
        guest.forward_port(database.port)
        restart_server(guest, database)
        database_time = time.time()
        check_ledger(database, cluster.scratch_directory, get_instant(report))
        assert cluster.get_status()["restore"]["is_source_needed"]
        print(guest.run_command(f"{AS_POSTGRES} pg_ctl stop -D /mnt/data && pg_checksums --check -D /mnt/data"))
        guest.assert_no_io_errors()
    print(f"RPO {loss_time - get_instant(report):.1f} s; highest reported lag {max(lags):.1f} s")
    print(f"RTO {service_time - restore_start_time:.1f} s; PostgreSQL after {database_time - restore_start_time:.1f} s")
    assert loss_time - get_instant(report) <= 60

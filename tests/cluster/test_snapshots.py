"""Snapshots, clones and rollback, as a database administrator and a backup tool use them."""

import concurrent.futures
import errno
import json
import os
import random
import re
import threading

import nbd
import pytest

import nvme_host
from harness import KIB, MIB, REPOSITORY, run_command, run_vdarray, wait_until

SIZE = 4 * MIB


def create_filled_volumes(cluster, *names):
    cluster.create_volumes(*names, size=SIZE)
    return overwrite_volumes(cluster, *names)


def overwrite_volumes(cluster, *names):
    contents = {name: os.urandom(SIZE) for name in names}
    for name, data in contents.items():
        cluster.write_volume(name, data)
    return contents


def read_volumes(cluster, names, suffix=""):
    return {name: cluster.read_volume(name + suffix, SIZE, controller=index % 2) for index, name in enumerate(names)}


def list_snapshots(cluster, *volumes):
    return {snapshot["name"]: snapshot for snapshot in cluster.run_json("snapshot", "list", *volumes)}


def test_snapshot_across_controllers_has_a_prefix_of_dependent_writes(shared_cluster):
    names = [f"chain-{index}" for index in range(4)]
    assert len({volume["owner"] for volume in shared_cluster.create_volumes(*names)}) == 2
    is_done = threading.Event()
    acknowledged = [0]

    def write_counters():
        handles = [nbd.NBD() for _ in names]
        for index, handle in enumerate(handles):
            handle.connect_uri(shared_cluster.get_nbd_uri(names[index], index // 2))
        while not is_done.is_set():
            for handle in handles:
                handle.pwrite((acknowledged[0] + 1).to_bytes(512), 0)
            acknowledged[0] += 1

    with concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(write_counters)
        try:
            wait_until(lambda: acknowledged[0] or writer.done(), "the writer runs")
            for index in range(20):
                lower_bound = acknowledged[0]
                run_vdarray("snapshot", "create", f"s{index}", *names, "--token-file",
                            shared_cluster.directory / "admin.token", "--endpoint",
                            shared_cluster.get_admin_url(index % 2))
                upper_bound = acknowledged[0] + 1
                counters = [int.from_bytes(shared_cluster.read_volume(f"{name}@s{index}", 512)) for name in names]
                assert counters == sorted(counters, reverse=True) and counters[0] - counters[-1] <= 1
                assert lower_bound <= counters[-1] and counters[0] <= upper_bound
        finally:
            is_done.set()
        writer.result()


def test_clone_is_independent_and_outlives_its_source(shared_cluster):
    original = create_filled_volumes(shared_cluster, "source")["source"]
    shared_cluster.run_cli("snapshot", "create", "base", "source")
    assert shared_cluster.run_json("volume", "clone", "source@base", "staging")["origin"] == "source@base"
    change = os.urandom(512)
    shared_cluster.write_volume("staging", change, 512)
    assert shared_cluster.read_volume("source", SIZE) == original
    overwrite_volumes(shared_cluster, "source")
    shared_cluster.run_cli("snapshot", "delete", "source@base")
    shared_cluster.run_cli("volume", "delete", "source", "--purge")
    assert shared_cluster.read_volume("staging", SIZE, controller=1) == original[:512] + change + original[KIB:]


def test_rollback_needs_force_while_attached_and_can_be_undone(shared_cluster):
    old_contents = create_filled_volumes(shared_cluster, "data", "wal")
    shared_cluster.run_cli("snapshot", "create", "good", "data", "wal")
    shared_cluster.run_cli("volume", "resize", "data", "--size", 2 * SIZE)
    new_contents = overwrite_volumes(shared_cluster, "data", "wal")
    with shared_cluster.open_volume("wal") as handle:
        assert "wal is attached" in shared_cluster.get_cli_error("volume", "rollback", "data@good", "wal@good")
        result = shared_cluster.run_json("volume", "rollback", "data@good", "wal@good", "--force")
        with pytest.raises(nbd.Error):
            handle.pwrite(bytes(4 * KIB), 0)
    with pytest.raises(nbd.Error, match="policy"):
        shared_cluster.write_volume("wal", bytes(4 * KIB))
    shared_cluster.run_cli("host", "clear-sessions", "127.0.0.1", "wal")
    assert read_volumes(shared_cluster, old_contents) == old_contents
    assert shared_cluster.list_volumes()["data"]["size_bytes"] == SIZE

    shared_cluster.run_cli("volume", "rollback", *result["undo_snapshots"])
    assert read_volumes(shared_cluster, old_contents) == new_contents
    assert shared_cluster.list_volumes()["data"]["size_bytes"] == 2 * SIZE
    assert read_volumes(shared_cluster, old_contents, "@good") == old_contents
    assert "not rolled back: wal" in shared_cluster.run_cli("volume", "rollback", "data@good").stdout


def test_snapshot_is_read_only_over_nbd_and_its_deletion_needs_force_while_attached(shared_cluster):
    data = create_filled_volumes(shared_cluster, "protected")["protected"]
    shared_cluster.run_cli("snapshot", "create", "s", "protected")
    with shared_cluster.open_volume("protected@s", controller=1) as handle:
        assert handle.is_read_only()
        handle.set_strict_mode(0)
        for mutate in [lambda: handle.pwrite(bytes(512), 0), lambda: handle.trim(SIZE, 0), lambda: handle.zero(512, 0)]:
            with pytest.raises(nbd.Error) as error:
                mutate()
            assert error.value.errnum == errno.EPERM
        assert handle.pread(SIZE, 0) == data
        assert "protected@s is attached" in shared_cluster.get_cli_error("snapshot", "delete", "s", "protected")
        shared_cluster.run_cli("snapshot", "delete", "protected@s", "--force")
        wait_until(lambda: not is_readable(handle), "the connection ends")
    assert not list_snapshots(shared_cluster, "protected")


def is_readable(handle):
    try:
        return bool(handle.pread(512, 0))
    except nbd.Error:
        return False


def test_nvme_host_reads_a_granted_snapshot_and_a_rolled_back_volume(shared_cluster):
    data = create_filled_volumes(shared_cluster, "exported")["exported"]
    volume_id = shared_cluster.list_volumes()["exported"]["id"]
    shared_cluster.run_cli("snapshot", "create", "s", "exported")
    shared_cluster.run_cli("host", "add", "backup", "--nqn", nvme_host.HOST_NQN)
    host = shared_cluster.run_json("host", "grant", "backup", "exported", "exported@s")
    assert host["volumes"] == ["exported", "exported@s"]
    namespace_id = list_snapshots(shared_cluster, "exported")["exported@s"]["namespace_id"]
    with nvme_host.create_association(shared_cluster, 1) as association:
        association.write_data(volume_id, bytes(4 * KIB))
        assert association.read_data(namespace_id, 64 * KIB, 0) == data[:64 * KIB]
        with pytest.raises(AssertionError, match="status 0x8040"):  # Namespace is Write Protected.
            association.write_data(namespace_id, bytes(4 * KIB))
        assert list_snapshots(shared_cluster, "exported")["exported@s"]["is_attached"]
        shared_cluster.run_cli("volume", "rollback", "exported@s", "--force")
        rolled_back_id = nvme_host.get_namespace_id(shared_cluster, "backup", "exported")
        assert association.read_data(rolled_back_id, 64 * KIB, 0) == data[:64 * KIB]


def test_documented_incremental_backup_follows_resizes_and_rollbacks(shared_cluster):
    volume, directory = "resized-ledger", shared_cluster.scratch_directory
    blocks = re.findall(r"(?s)```sh\n(.*?)```", (REPOSITORY / "docs/snapshots.md").read_text())
    script = next(block for block in blocks if "dirty-bitmap" in block).replace("ledger-data", volume)
    script = script.replace("CONTROLLER:10809", f"127.0.0.1:{shared_cluster.get_node(0)['nbd_port']}")

    def update_and_check_image(day_index, size):
        base, target = f"day-{day_index - 1}", f"day-{day_index}"
        shared_cluster.run_cli("snapshot", "create", target, volume)
        run_command("bash", "-e", "-c", script.replace("monday", base).replace("tuesday", target), cwd=directory,
                    env=os.environ | {"PATH": "/usr/bin:" + os.environ["PATH"]})  # nbdsh needs the system's Python.
        is_equal = (directory / f"{volume}.img").read_bytes() == shared_cluster.read_volume(f"{volume}@{target}", size)
        assert is_equal, f"the image differs from snapshot {target}"

    create_filled_volumes(shared_cluster, volume)
    shared_cluster.run_cli("snapshot", "create", "day-0", volume)
    (directory / f"{volume}.img").write_bytes(shared_cluster.read_volume(f"{volume}@day-0", SIZE))
    shared_cluster.run_cli("volume", "resize", volume, "--size", 2 * SIZE)
    shared_cluster.write_volume(volume, os.urandom(MIB), SIZE)
    update_and_check_image(1, 2 * SIZE)
    shared_cluster.run_cli("volume", "rollback", f"{volume}@day-0", "--force")
    update_and_check_image(2, SIZE)
    shared_cluster.run_cli("volume", "resize", volume, "--size", 2 * SIZE)
    update_and_check_image(3, 2 * SIZE)


def test_incremental_copy_equals_the_full_one(shared_cluster):
    create_filled_volumes(shared_cluster, "backed-up")
    shared_cluster.run_cli("snapshot", "create", "monday", "backed-up")
    generator = random.Random(1)
    changed_blocks = set()
    with shared_cluster.open_volume("backed-up") as handle:
        for _ in range(40):
            offset, length = 512 * generator.randrange(SIZE // 512 - 64), 512 * generator.randint(1, 64)
            handle.pwrite(os.urandom(length), offset) if generator.random() < 0.7 else handle.trim(length, offset)
            changed_blocks.update(range(offset // 4096, (offset + length + 4095) // 4096))
    shared_cluster.run_cli("snapshot", "create", "tuesday", "backed-up")
    overwrite_volumes(shared_cluster, "backed-up")

    incremental_path, full_path = (shared_cluster.scratch_directory / name for name in ["incremental", "full"])
    uri, context = shared_cluster.get_nbd_uri("backed-up@tuesday"), "qemu:dirty-bitmap:monday"
    run_command("nbdcopy", shared_cluster.get_nbd_uri("backed-up@monday"), incremental_path)
    run_command("nbdcopy", uri, full_path)
    assert context in run_command("nbdinfo", uri).stdout
    extents = json.loads(run_command("nbdinfo", f"--map={context}", "--json", uri).stdout)
    copied_blocks = set()
    with incremental_path.open("r+b") as file:
        for offset, length in [(extent["offset"], extent["length"]) for extent in extents if extent["type"] == 1]:
            os.pwrite(file.fileno(), shared_cluster.read_volume("backed-up@tuesday", length, offset), offset)
            copied_blocks.update(range(offset // 4096, (offset + length) // 4096))
    assert incremental_path.read_bytes() == full_path.read_bytes()
    assert copied_blocks == changed_blocks

    handle, states = nbd.NBD(), {}
    for name in ["base:allocation", context, "qemu:dirty-bitmap:tuesday", "qemu:dirty-bitmap:absent"]:
        handle.add_meta_context(name)
    handle.connect_uri(uri)
    handle.block_status(SIZE, 0, lambda name, offset, entries, error: states.update({name: set(entries[1::2])}))
    handle.shutdown()
    assert states == {"base:allocation": {0, 3}, context: {0, 1}, "qemu:dirty-bitmap:tuesday": {0}}


@pytest.fixture(scope="module")
def mistake_cluster(shared_cluster):
    shared_cluster.create_volumes("a", "b")
    for name in "ab":
        shared_cluster.run_cli("snapshot", "create", "twice", name)
    return shared_cluster


@pytest.mark.parametrize(
    "command, expected_text",
    [
        ("snapshot create a", "give either one or more volumes, or --all"),
        ("snapshot create s a absent", '"absent" does not exist'),
        ("snapshot create twice a", "a@twice already exists"),
        ("snapshot create a@s", "vdarray snapshot create s a"),
        ("snapshot create 12:00 a", '"12:00" is not valid'),
        ("snapshot list absent", '"absent" does not exist'),
        ("snapshot delete twice", "a@twice and b@twice are separate snapshots"),
        ("snapshot delete a@twice b", "VOLUME@SNAPSHOT"),
        ("snapshot delete a@twice b@absent", '"b@absent" does not exist'),
        ("snapshot schedule often a --every 10ms --keep 1", "whole number of seconds"),
        ("snapshot schedule daily a --every 1d --keep 0", "cannot keep 0"),
        ("snapshot unschedule absent", '"absent" does not exist'),
        ("volume clone a copy", "VOLUME@SNAPSHOT"),
        ("volume clone a@twice b", '"b" already exists'),
        ("volume rollback a@twice b@absent", "`vdarray snapshot list b`"),
        ("volume rollback a@twice a@twice", "listed twice"),
        ("volume delete a@twice", "is a snapshot"),
        ("volume rename a b", '"b" already exists'),
        ("volume undelete a", "no deleted volume"),
        ("volume purge a", "no deleted volume"),
    ],
)
def test_a_mistake_is_explained_and_changes_nothing(mistake_cluster, command, expected_text):
    assert expected_text in mistake_cluster.get_cli_error(*command.split())
    assert list(list_snapshots(mistake_cluster, "a", "b")) == ["a@twice", "b@twice"]


def test_snapshot_clone_and_rollback_of_a_volume_group(shared_cluster):
    names = ["bank-data", "bank-wal"]
    shared_cluster.create_volumes(*names, size=SIZE, group="bank")
    expected = overwrite_volumes(shared_cluster, *names)
    parts = shared_cluster.run_json("snapshot", "create", "opening", "--group", "bank")
    assert [part["volume"] for part in parts] == names
    assert list(list_snapshots(shared_cluster, "--group", "bank")) == [f"{name}@opening" for name in names]
    overwrite_volumes(shared_cluster, *names)

    clones = shared_cluster.run_json("volume", "clone", "opening", "trial", "--group", "bank")
    assert [(clone["name"], clone["group"]) for clone in clones] == [(f"trial-{name}", "trial") for name in names]
    assert {name: shared_cluster.read_volume(f"trial-{name}", SIZE) for name in names} == expected
    assert "has volumes" in shared_cluster.get_cli_error("volume", "clone", "opening", "bank", "--group", "bank")
    shared_cluster.run_cli("volume", "rollback", "opening", "--group", "bank")
    assert read_volumes(shared_cluster, names) == expected

    shared_cluster.create_volumes("bank-index", size=SIZE, group="bank")
    assert "lacks some volumes" in shared_cluster.get_cli_error("volume", "rollback", "opening", "--group", "bank")
    assert "has no volumes" in shared_cluster.get_cli_error("snapshot", "create", "x", "--group", "absent")


def test_schedule_follows_a_volume_group_and_its_replacement_keeps_their_snapshots(shared_cluster):
    shared_cluster.create_volumes("shop-data", size=SIZE, group="shop")
    shared_cluster.create_volumes("orders", size=SIZE)
    command = ["snapshot", "schedule", "frequent", "--every", "1s", "--keep", "1"]
    shared_cluster.run_cli(*command, "--group", "shop")
    shared_cluster.run_cli(*command, "--group", "shop")
    shared_cluster.create_volumes("shop-wal", size=SIZE, group="shop")
    wait_until(lambda: list_snapshots(shared_cluster, "shop-wal"), "the new member has a snapshot")
    assert not list_snapshots(shared_cluster, "orders")

    assert "--replace" in shared_cluster.get_cli_error(*command, "orders")
    shared_cluster.run_cli(*command, "orders", "--replace")
    first_names = wait_until(lambda: list_snapshots(shared_cluster, "orders"), "orders has a snapshot").keys()
    wait_until(lambda: not first_names & list_snapshots(shared_cluster, "orders").keys(), "that snapshot has expired")
    shared_cluster.run_cli("snapshot", "unschedule", "frequent")
    assert list_snapshots(shared_cluster, "shop-data") and list_snapshots(shared_cluster, "shop-wal")


def test_snapshots_of_400_named_volumes_are_listed_and_deleted_in_one_change(cluster):
    names = [f"{index:03}".rjust(63, "v") for index in range(400)]
    cluster.create_volumes(*names, size=SIZE)
    cluster.run_cli("snapshot", "create", "nightly", "--all")
    assert list(list_snapshots(cluster, *names)) == [f"{name}@nightly" for name in names]
    initial_version = cluster.get_status()["catalog_version"]
    cluster.run_cli("snapshot", "delete", "nightly", *names[1:])
    assert cluster.get_status()["catalog_version"] - initial_version < 40
    assert list(list_snapshots(cluster)) == [f"{names[0]}@nightly"]

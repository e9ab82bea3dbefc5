"""Space is reclaimed after discards and overwrites, and a full array stays usable."""

import errno
import os
import random
import re
import time

import nbd
import pytest

from checked_load import run_checked_load, wait_until_balanced, wait_until_sole_owner
from harness import CONTROLLERS, DRIVES, KIB, MIB, OBJECT_STORE, wait_until
from recovery import set_config_values
from slot_file import list_local_strips

DRIVE_CAPACITY = 32 * MIB
STORED_BLOCK_SIZE = 4128  # Encrypted and incompressible.
ARRAY_CAPACITY = 12 * DRIVE_CAPACITY
SMALL_ARRAY = {"drive.data_capacity": DRIVE_CAPACITY, "store.strip_size": "128KiB", "store.flush_age": "200ms"}
PARITY_FACTOR = 14 / 12


def measure_directory(path):
    size = 0
    for parent, _, names in os.walk(path):
        for name in names:
            try:
                size += os.stat(os.path.join(parent, name)).st_blocks * 512
            except FileNotFoundError:
                continue
    return size


def measure_space(cluster):
    """Returns the bytes on all local disks, and in the bucket."""
    nodes = cluster.get_nodes()
    local_size = sum(measure_directory(nodes[name]["data_directory"]) for name in DRIVES)
    return local_size, measure_directory(nodes[OBJECT_STORE]["data_directory"])


def wait_until_space_at_most(cluster, data_size):
    limit = data_size * PARITY_FACTOR + 2 * MIB
    wait_until(lambda: max(measure_space(cluster)) <= limit, f"local disks and bucket hold at most {limit:.0f} bytes")


def write_and_flush(cluster, volume, data):
    cluster.write_volume(volume, data)
    cluster.wait_until_flushed()
    assert min(measure_space(cluster)) >= len(data) * PARITY_FACTOR


def has_problem(status, pattern):
    return any(re.search(pattern, problem["description"]) for problem in status["problems"])


def test_discard_zeroing_and_deletion_free_space(make_cluster):
    cluster = make_cluster().start({"store.flush_age": "200ms"})
    cluster.create_volumes("data")
    expected = bytearray(os.urandom(64 * MIB))
    write_and_flush(cluster, "data", expected)

    # Every segment stays half live, so only relocation can free this space.
    with cluster.open_volume("data") as handle:
        for offset in range(0, len(expected), 128 * KIB):
            handle.trim(64 * KIB, offset)
            expected[offset:offset + 64 * KIB] = bytes(64 * KIB)
    wait_until_space_at_most(cluster, 36 * MIB)

    with cluster.open_volume("data", controller=1) as handle:
        handle.zero(48 * MIB, 512)
        expected[512:512 + 48 * MIB] = bytes(48 * MIB)
    wait_until_space_at_most(cluster, 10 * MIB)
    assert cluster.read_volume("data", len(expected)) == expected

    cluster.run_cli("volume", "delete", "data", "--force", "--purge")
    wait_until_space_at_most(cluster, 0)


def test_discard_of_ten_terabytes_leaves_other_volumes_alone(make_cluster):
    cluster = make_cluster().start({"store.flush_age": "200ms"})
    cluster.create_volumes("huge", "neighbor", size="10TB", group="one-shard")
    data = os.urandom(MIB)
    offsets = range(0, 10**13 - MIB, 2**39)
    cluster.write_volume("neighbor", data)
    for offset in offsets:
        cluster.write_volume("huge", data, offset)
    cluster.wait_until_flushed()

    with run_checked_load(cluster), cluster.open_volume("huge") as handle:
        for offset in range(0, 10**13, 2**31):
            handle.trim(min(2**31, 10**13 - offset), offset)
        assert all(handle.pread(MIB, offset) == bytes(MIB) for offset in offsets)
    assert cluster.read_volume("neighbor", MIB) == data


def test_overwrites_run_at_three_quarters_fill(make_cluster):
    cluster = make_cluster().start(SMALL_ARRAY)
    cluster.create_volumes("data")
    expected = bytearray(os.urandom(ARRAY_CAPACITY * 3 // 4))
    write_and_flush(cluster, "data", expected)

    generator = random.Random(1)
    with cluster.open_volume("data") as handle:
        for _ in range(ARRAY_CAPACITY // (64 * KIB)):
            offset = generator.randrange(len(expected) // (64 * KIB)) * 64 * KIB
            expected[offset:offset + 64 * KIB] = data = generator.randbytes(64 * KIB)
            handle.pwrite(data, offset)
    wait_until_space_at_most(cluster, ARRAY_CAPACITY)
    assert cluster.read_volume("data", len(expected), controller=1) == expected
    cluster.wait_until_healthy()


@pytest.mark.parametrize("shares", [[1], [0.57, 0.04, 0.02, 0.37]], ids=["one-volume", "uneven-volumes"])
def test_any_mix_of_volumes_fills_the_drive_groups_evenly(make_cluster, shares):
    cluster = make_cluster().start(SMALL_ARRAY)
    contents = {}
    for index, share in enumerate(shares):
        name = f"volume-{index}"
        contents[name] = os.urandom(int(0.81 * share * ARRAY_CAPACITY) // MIB * MIB)
        cluster.create_volumes(name)
        cluster.write_volume(name, contents[name])
    capacity = cluster.wait_until_flushed()["capacity"]
    assert capacity["total_bytes"] == ARRAY_CAPACITY
    assert capacity["is_low"]

    disks = [list_local_strips(cluster, [name]).values() for name in DRIVES]
    fills = [sum(strip.size for strip in strips) / DRIVE_CAPACITY for strips in disks]
    assert max(fills) - min(fills) < 0.03
    expected_sizes = {name: (len(data), len(data) // 4096 * STORED_BLOCK_SIZE) for name, data in contents.items()}

    def get_volume_sizes():
        volumes = cluster.list_volumes()
        return {name: (volume["allocated_bytes"], volume["stored_bytes"]) for name, volume in volumes.items()}

    wait_until(lambda: get_volume_sizes() == expected_sizes, "each volume reports its size")
    for name, data in contents.items():
        assert cluster.read_volume(name, len(data)) == data


def test_volume_stays_usable_while_another_drive_group_is_down(make_cluster):
    cluster = make_cluster().start(SMALL_ARRAY)
    cluster.create_volumes("data")
    assert cluster.list_volumes()["data"]["shard"] == 0  # Its log is on drive group 0.
    data = os.urandom(32 * MIB)
    write_and_flush(cluster, "data", data)

    def get_used_bytes():
        return [drive_group["used_bytes"] for drive_group in cluster.get_status()["capacity"]["drive_groups"]]

    initial_bytes = get_used_bytes()
    assert min(initial_bytes) > len(data) / 3
    cluster.kill_nodes(*DRIVES[7:])
    assert cluster.read_volume("data", len(data)) == data
    cluster.write_volume("data", data, len(data))
    wait_until(lambda: cluster.get_status()["shards"][0]["unflushed_bytes"] == 0, "the volume is flushed")
    assert get_used_bytes()[1] <= initial_bytes[1]

    for name in DRIVES[7:]:
        cluster.start_node(name)
    wait_until(lambda: get_used_bytes()[1] > 0.9 * len(data), "the drive groups are equally full")
    cluster.wait_until_healthy()
    assert cluster.read_volume("data", 2 * len(data)) == 2 * data


def fill_volume(cluster, volume, data):
    """Appends data repeatedly until it is refused. Returns the bytes written, and whether status warned first."""
    has_warned = False
    with cluster.open_volume(volume) as handle:
        for offset in range(0, 2 * ARRAY_CAPACITY, len(data)):
            try:
                handle.pwrite(data, offset)
            except nbd.Error as error:
                assert error.errnum == errno.ENOSPC
                return offset, has_warned
            if offset >= 0.7 * ARRAY_CAPACITY:
                has_warned |= has_problem(cluster.wait_until_flushed(), r"is \d+% full")
    pytest.fail(f"{2 * ARRAY_CAPACITY} bytes were accepted")


def is_write_accepted(cluster, volume):
    try:
        cluster.write_volume(volume, bytes(4 * KIB))
    except nbd.Error as error:
        assert error.errnum == errno.ENOSPC
        return False
    return True


@pytest.mark.parametrize("remedy", ["discard", "delete"])
def test_full_array_refuses_writes_until_space_is_freed(make_cluster, remedy):
    cluster = make_cluster().start(SMALL_ARRAY)
    cluster.create_volumes("filler", "probe", group="one-shard")
    data = os.urandom(4 * MIB)
    size, has_warned = fill_volume(cluster, "filler", data)
    assert has_warned
    assert 0.8 * ARRAY_CAPACITY <= size <= ARRAY_CAPACITY
    assert has_problem(cluster.wait_until_flushed(), "is full")

    owner = cluster.list_volumes()["filler"]["owner"]
    survivor = next(name for name in CONTROLLERS if name != owner)
    cluster.kill_nodes(owner)
    wait_until_sole_owner(cluster, survivor)
    assert cluster.read_volume("filler", len(data), controller=survivor) == data
    cluster.stop()
    cluster.start()
    cluster.wait_for_status(lambda status: has_problem(status, "is full"), "the restarted array is full")
    assert not is_write_accepted(cluster, "probe")
    assert cluster.read_volume("filler", size) == data * (size // len(data))

    if remedy == "discard":
        with cluster.open_volume("filler") as handle:
            handle.trim(size // 2, 0)
    else:
        cluster.run_cli("volume", "delete", "filler", "--force")
    wait_until(lambda: is_write_accepted(cluster, "probe"), "writes resume")
    wait_until_balanced(cluster)


def test_deleted_volumes_are_purged_only_as_needed_and_before_any_refusal(make_cluster):
    cluster = make_cluster().start(SMALL_ARRAY)
    cluster.create_volumes("older", "newer", "growing")
    data = os.urandom(ARRAY_CAPACITY // 4)
    for name in ["older", "newer"]:
        cluster.write_volume(name, data)
        cluster.run_cli("volume", "delete", name)
    cluster.write_volume("growing", data)
    assert cluster.wait_until_flushed()["capacity"]["deleted_volume_count"] == 2

    def write_and_check_reclaimed():
        cluster.write_volume("growing", data[:4 * KIB])
        capacity = cluster.get_status()["capacity"]
        return capacity["deleted_volume_count"] <= len(kept_names) and capacity["live_bytes"] < 3.1 * len(data)

    for index, kept_names in [(1, ["newer"]), (2, [])]:
        cluster.write_volume("growing", data, index * len(data))
        wait_until(write_and_check_reclaimed, "the space of a deleted volume is reclaimed", interval=0.01)
        assert [volume["name"] for volume in cluster.run_json("volume", "list", "--deleted")] == kept_names
    assert "because the array is nearly full: older" in cluster.run_cli("events").stdout
    assert cluster.read_volume("growing", 3 * len(data)) == 3 * data


def test_mistyped_capacity_of_one_drive_purges_no_deleted_volume(make_cluster):
    cluster = make_cluster().start(SMALL_ARRAY | {"drive.data_capacity": "16GiB"}, drive_count=7)
    cluster.create_volumes("deleted")
    data = os.urandom(96 * MIB)
    cluster.write_volume("deleted", data)
    cluster.run_cli("volume", "delete", "deleted")

    def restart_drive(capacity):
        cluster.kill_nodes(DRIVES[0])
        set_config_values(cluster, "drive", {"data_capacity": capacity})
        cluster.start_node(DRIVES[0])

    restart_drive("16MiB")
    cluster.wait_for_status(lambda status: status["shards"][0]["is_full"], "the array counts as full")
    time.sleep(3.5)  # A new leader purges nothing for 3 s.
    restart_drive("16GiB")
    cluster.run_cli("volume", "undelete", "deleted")
    assert cluster.read_volume("deleted", len(data)) == data


def test_space_of_a_snapshot_is_shown_and_is_freed_on_a_full_array(make_cluster):
    cluster = make_cluster().start(SMALL_ARRAY)
    cluster.create_volumes("data")
    old_data = os.urandom(ARRAY_CAPACITY // 4)
    cluster.write_volume("data", old_data)
    cluster.run_cli("snapshot", "create", "old", "data")
    fill_volume(cluster, "data", os.urandom(4 * MIB))
    stored_size = len(old_data) // 4096 * STORED_BLOCK_SIZE
    wait_until(lambda: cluster.run_json("snapshot", "list")[0]["exclusive_bytes"] == stored_size, "its size shows")
    cluster.wait_for_status(lambda status: status["capacity"]["snapshot_bytes"] == stored_size, "status has its size")
    assert cluster.read_volume("data@old", len(old_data)) == old_data
    cluster.run_cli("snapshot", "create", "full", "data")
    cluster.run_cli("snapshot", "delete", "data@old")
    wait_until(lambda: is_write_accepted(cluster, "data"), "writes resume")
    wait_until_space_at_most(cluster, 0.75 * ARRAY_CAPACITY)

"""A shard whose block map is lost stalls no other, and recovers when its objects return."""

import os
import shutil

import pytest

from harness import DRIVES, MIB, OBJECT_STORE, wait_until
from slot_file import list_local_strips


@pytest.fixture
def damaged_array(make_cluster):
    """A stopped array without any strip, the former contents of its volume "ledger", and the removed objects."""
    cluster = make_cluster().start({"store.flush_age": "200ms"})
    cluster.create_volumes("ledger", "other")
    expected = bytearray(os.urandom(4 * MIB))
    cluster.write_volume("ledger", expected)
    cluster.wait_until_flushed()
    cluster.stop()
    objects = {path: path.read_bytes() for path in (cluster.directory / OBJECT_STORE).glob("*+strips+*")}
    assert objects
    for path in objects:
        path.unlink()
    for name in DRIVES:
        shutil.rmtree(cluster.directory / name / "data")
    return cluster, expected, objects


def test_deleting_the_volumes_of_a_lost_footer_frees_their_space(damaged_array):
    cluster = damaged_array[0].start()
    cluster.run_cli("volume", "delete", "ledger", "--purge")
    cluster.wait_for_status(lambda status: status["capacity"]["used_bytes"] < MIB, "the space is free", timeout=15)
    cluster.wait_until_healthy()


def test_strips_above_a_lost_footer_are_refilled_and_uploaded_again(damaged_array):
    cluster = damaged_array[0].start()
    cluster.write_volume("ledger", os.urandom(64 * 1024))
    cluster.wait_until_flushed()
    cluster.stop()
    paths = list((cluster.directory / OBJECT_STORE).glob("*+strips+*"))
    expected_names = {path.name.replace("+", "-") for path in paths}
    paths[0].unlink()
    for name in DRIVES:
        shutil.rmtree(cluster.directory / name / "data")
    cluster.start()
    wait_until(lambda: paths[0].exists() and expected_names <= set(list_local_strips(cluster)),
               "each new strip has both copies", 30)


def test_a_hold_with_a_lost_footer_is_partial(damaged_array):
    cluster = damaged_array[0].start()
    assert "is partial" in cluster.get_cli_error("array", "hold", "nightly", "--timeout", "30s")


def test_a_partial_hold_waits_for_the_strips_above_a_lost_footer(damaged_array):
    cluster = damaged_array[0].start()
    # Collection would replace a segment that is mostly padding, and the hold would then not need it.
    cluster.write_volume("ledger", os.urandom(2 * MIB))
    array_id = cluster.wait_until_flushed()["array_id"]
    cluster.stop()
    path = max((cluster.directory / OBJECT_STORE).glob("*+strips+*"), key=lambda strip: strip.stat().st_size)
    path.unlink()
    cluster.start_node(OBJECT_STORE)
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/strips/0"}])
    cluster.start().wait_for_status(lambda status: status["redundancy"]["unreadable_volumes"], "the loss is known")
    assert "still pending" in cluster.get_cli_error("array", "hold", "nightly", "--timeout", "4s")
    cluster.set_bucket_denials([])
    wait_until(lambda: cluster.run_json("array", "holds")[0]["state"] == "partial", "the hold is partial")
    assert path.exists()


def test_volume_without_any_strip_stalls_no_other_and_stays_reported(damaged_array):
    cluster, expected, objects = damaged_array
    for first_offset in [0, 512]:
        cluster.start()
        with cluster.open_volume("ledger") as handle:
            for offset in range(first_offset, len(expected), MIB // 4):
                expected[offset:offset + 512] = sector = os.urandom(512)
                handle.pwrite(sector, offset)
        cluster.write_volume("other", os.urandom(MIB))
        cluster.wait_until_flushed()
        cluster.wait_for_status(lambda status: status["redundancy"]["unreadable_volumes"] == ["ledger"],
                                "the volume is named")
        for options in [[], ["--bucket-only"]]:
            result = cluster.run_cli("array", "verify", *options, check=False)
            assert result.returncode == 1 and "ledger" in result.stderr
        cluster.stop()

    for path, data in objects.items():
        path.write_bytes(data)
    cluster.start().wait_until_healthy()
    assert cluster.read_volume("ledger", len(expected)) == expected

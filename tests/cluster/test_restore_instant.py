"""A restore gives all volumes one instant, with default settings and without a volume group."""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import nbd
import pytest

from harness import GIB, KIB, MIB, wait_until
from recovery import (
    VOLUMES, get_restore_error, list_objects, replace_nodes, run_restore, select_volumes, start_filled_cluster,
    verify_bucket, verify_volumes, wait_until_restorable, write_volumes,
)
from test_backups import deny_catalog_uploads
from test_holds import list_strip_names, wait_until_collected, wait_until_holds_are_active

BLOCK_SIZE = 4 * KIB
MAX_AGE_SECONDS = 10


def write_counters(cluster):
    """Sends each write after the acknowledgment of the previous one, until the array stops."""
    handles = [nbd.NBD() for _ in VOLUMES]
    for handle, volume in zip(handles, VOLUMES):
        handle.connect_uri(cluster.get_nbd_uri(volume))
    for counter in itertools.count(1):
        for handle in handles:
            handle.pwrite(counter.to_bytes(BLOCK_SIZE, "little"), 0)
        if counter <= 64:  # The first volume's shard flushes before the others.
            handles[0].pwrite(os.urandom(MIB), counter * MIB)


def get_first_restore_time(report):
    times = [datetime.fromisoformat(volume["restore_point"]).timestamp() for volume in report["volumes"]]
    return times[0] if times else 0


def test_a_restore_has_a_prefix_of_the_writes_to_all_shards(cluster):
    cluster.create_volumes(*VOLUMES)
    assert len({volume["shard"] for volume in cluster.list_volumes().values()}) == len(VOLUMES)
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_counters, cluster)
        try:
            wait_until(lambda: any(cluster.read_volume(VOLUMES[-1], BLOCK_SIZE)), "every volume is written")
            start_time = time.time()
            wait_until(lambda: get_first_restore_time(verify_bucket(cluster, "--quick")) > start_time,
                       "the bucket has writes of the first volume")
        finally:
            loss_time = time.time()
            cluster.stop()
        with pytest.raises(nbd.Error):
            writer.result()

    report = run_restore(replace_nodes(cluster))
    cluster.start()
    counters = [int.from_bytes(cluster.read_volume(volume, BLOCK_SIZE), "little") for volume in VOLUMES]
    assert select_volumes(report, "complete") == VOLUMES
    assert counters == sorted(counters, reverse=True) and counters[0] - 1 <= counters[-1] > 0, counters
    assert {volume["restore_point"] for volume in report["volumes"]} == {report["instant"]}
    assert get_first_restore_time(report) > max(start_time, loss_time - MAX_AGE_SECONDS)


def test_a_restore_ignores_the_deletion_and_resize_that_follow_the_last_manifest(make_cluster):
    cluster, array_id, contents = start_filled_cluster(make_cluster)
    wait_until_restorable(cluster)
    old_strips = list_strip_names(cluster, array_id)
    deny_catalog_uploads(cluster, array_id)
    cluster.run_cli("volume", "resize", VOLUMES[1], "--size", "2GiB")
    cluster.write_volume(VOLUMES[1], os.urandom(BLOCK_SIZE), GIB)
    write_volumes(cluster)
    cluster.run_cli("volume", "delete", VOLUMES[0], "--force", "--purge")
    wait_until_collected(cluster, old_strips)
    assert select_volumes(run_restore(replace_nodes(cluster)), "complete") == VOLUMES
    verify_volumes(cluster.start(), contents)
    assert cluster.list_volumes()[VOLUMES[1]]["size_bytes"] == GIB
    cluster.run_cli("volume", "resize", VOLUMES[1], "--size", "2GiB")
    assert not any(cluster.read_volume(VOLUMES[1], BLOCK_SIZE, GIB))


def test_a_restore_advises_the_newest_shards_if_the_manifest_lacks_collected_strips(make_cluster):
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    wait_until_restorable(cluster)
    old_strips, old_paths = list_strip_names(cluster, array_id), list_objects(cluster, f"{array_id}/strips/")
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/points/"}])
    contents = write_volumes(cluster)
    wait_until_collected(cluster, old_strips)
    wait_until_restorable(cluster)
    cluster.stop()
    for path in old_paths:
        path.unlink()
    assert "--newest-shards" in get_restore_error(replace_nodes(cluster))
    run_restore(cluster, "--newest-shards")
    verify_volumes(cluster.start(), contents)


def test_a_hold_that_is_taken_again_has_its_purged_volumes_with_their_names_and_snapshots(make_cluster):
    cluster, array_id, old_contents = start_filled_cluster(make_cluster)
    cluster.run_cli("snapshot", "create", "old", "--all")
    cluster.run_cli("volume", "clone", f"{VOLUMES[2]}@old", "clone")
    contents = write_volumes(cluster)
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/holds/"}])
    assert "still pending" in cluster.get_cli_error("array", "hold", "nightly", "--timeout", "10ms")
    for volume in ["clone", VOLUMES[1]]:
        cluster.run_cli("volume", "delete", volume, "--force", "--purge")
    cluster.run_cli("volume", "rename", VOLUMES[0], VOLUMES[1])
    cluster.stop()
    wait_until_holds_are_active(cluster.start())
    run_restore(replace_nodes(cluster), "--hold", "nightly")
    contents[f"{VOLUMES[1]}-2"], contents[VOLUMES[1]] = contents[VOLUMES[1]], contents.pop(VOLUMES[0])
    contents |= {"clone": old_contents[VOLUMES[2]], f"{VOLUMES[1]}-2@old": old_contents[VOLUMES[1]]}
    verify_volumes(cluster.start(), contents)

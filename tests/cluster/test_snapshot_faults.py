"""Snapshots, schedules and deleted volumes survive failures and restores."""

import os

from harness import CONTROLLERS, DRIVES, wait_until
from recovery import (
    VOLUMES,
    replace_nodes,
    run_restore,
    start_filled_cluster,
    verify_volumes,
    wait_until_restorable,
    write_volumes,
)


def add_suffix(contents, suffix):
    return {name + suffix: data for name, data in contents.items()}


def list_snapshot_names(cluster):
    return sorted({snapshot["snapshot"] for snapshot in cluster.run_json("snapshot", "list")})


def test_snapshots_and_schedules_survive_failures(make_cluster):
    cluster = make_cluster().start()
    cluster.create_volumes(*VOLUMES)
    contents = write_volumes(cluster, waits_for_flush=False)
    cluster.run_cli("snapshot", "schedule", "often", "--all", "--every", "1s", "--keep", "2")
    cluster.run_cli("snapshot", "create", "manual", "--all")
    old_names = list_snapshot_names(cluster)
    leader = next(node["name"] for node in cluster.get_status()["controllers"] if node["is_leader"])
    cluster.kill_nodes(leader, *DRIVES[7:9])

    def has_replaced_scheduled_snapshots():
        names = list_snapshot_names(cluster)
        return len(names) == 3 and set(names) & set(old_names) == {"manual"}

    cluster.wait_for_status(lambda status: all(shard["owner"] for shard in status["shards"]), "the takeover has ended")
    wait_until(has_replaced_scheduled_snapshots, "the new leader has taken two snapshots and deleted the older ones")

    cluster.kill_nodes(DRIVES[9])
    status = cluster.wait_for_health("stalled")
    volumes = cluster.list_volumes()
    serving = [name for name in VOLUMES if status["shards"][volumes[name]["shard"]]["log_drive_group"] == 0]
    assert "was not taken" in cluster.get_cli_error("snapshot", "create", "stalled", "--all")
    cluster.run_cli("snapshot", "create", "stalled", *serving)

    cluster.stop()
    cluster.start()
    verify_volumes(cluster, write_volumes(cluster, waits_for_flush=False) | add_suffix(contents, "@manual"))
    old_names = list_snapshot_names(cluster)
    wait_until(lambda: set(list_snapshot_names(cluster)) - set(old_names), "the schedule resumes after the restart")


def test_restore_has_every_snapshot_that_reached_the_bucket_and_no_other(make_cluster):
    cluster, array_id, first_contents = start_filled_cluster(make_cluster)
    cloned, rolled_back, deleted, lagging = VOLUMES[:4]
    cluster.run_cli("snapshot", "create", "first", "--all")
    second_contents = write_volumes(cluster)
    cluster.run_cli("volume", "clone", f"{cloned}@first", "clone")
    change = os.urandom(512)
    cluster.write_volume("clone", change)
    (undo_name,) = cluster.run_json("volume", "rollback", f"{rolled_back}@first")["undo_snapshots"]
    cluster.run_cli("volume", "delete", deleted)
    wait_until_restorable(cluster)

    shard = cluster.list_volumes()[lagging]["shard"]
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/roots/{shard:04x}/"}])
    cluster.write_volume(lagging, os.urandom(512))
    cluster.run_cli("snapshot", "create", "late", "--all")
    cluster.run_cli("volume", "clone", f"{lagging}@late", "late-clone")
    cluster.run_cli("snapshot", "create", "last", cloned)
    snapshot_count = cluster.get_status()["capacity"]["snapshot_count"]
    cluster.run_cli("snapshot", "delete", "last")
    cluster.wait_for_status(lambda status: status["capacity"]["snapshot_count"] < snapshot_count,
                            "the removal of a snapshot shows that the catalog is in the bucket")
    cluster.kill_nodes(*CONTROLLERS)

    report = run_restore(replace_nodes(cluster), "--newest-shards")
    assert (report["omitted_snapshots"], report["omitted_volumes"]) == (["late"], ["late-clone"])
    cluster.start().run_cli("volume", "undelete", deleted)
    assert list_snapshot_names(cluster) == ["first", undo_name.partition("@")[2]]
    heads = second_contents | {rolled_back: first_contents[rolled_back], "clone": change + first_contents[cloned][512:]}
    cluster.run_cli("snapshot", "create", "late", "--all")
    snapshots = add_suffix(first_contents, "@first") | add_suffix(heads, "@late")
    verify_volumes(cluster, write_volumes(cluster) | snapshots | {undo_name: second_contents[rolled_back]})

"""Controllers that have refused old copies of the log devices."""

import os
import shutil

from harness import CONTROLLERS, DRIVES, MIB, OBJECT_STORE, run_vdarray


def test_refusing_controller_exits_when_its_drives_are_restored(cluster):
    cluster.stop()
    for name in DRIVES:
        shutil.copy(cluster.get_node(name)["log_path"], cluster.scratch_directory / name)
    cluster.start().create_volumes("later")
    cluster.run_cli("array", "hold", "copied")  # Returns once the bucket has the volume.
    cluster.wait_until_healthy()
    cluster.kill_nodes(*CONTROLLERS, *DRIVES)
    for name in DRIVES:
        shutil.move(cluster.scratch_directory / name, cluster.get_node(name)["log_path"])
        cluster.start_node(name)
    cluster.start_node("controller-0")
    cluster.wait_for_status(lambda status: "newer data" in str(status["problems"]), "the log devices are refused")

    cluster.kill_nodes(*DRIVES)
    cluster.allow_exit("controller-0")
    for name in DRIVES:
        cluster.start_node(name, wipe=True)
    run_vdarray("array", "restore", "--replace-source", "--hold", "copied", "--config", cluster.config_path)
    cluster.wait_for_exit("controller-0")
    assert "belong to another array" in cluster.read_log("controller-0")


def test_clone_after_the_forced_takeover_of_an_old_catalog_has_no_data_of_a_lost_clone(cluster):
    volume = cluster.create_volumes("other", "ledger")[1]
    assert cluster.get_status()["shards"][volume["shard"]]["log_drive_group"] == 1
    cluster.wait_for_status(lambda status: status["object_store"]["lag_seconds"] == 0, "the bucket has the volumes")
    cluster.kill_nodes(OBJECT_STORE)
    log_paths = [cluster.get_node(name)["log_path"] for name in DRIVES[:7]]
    for path in log_paths:
        shutil.copy(path, f"{path}.old")
    cluster.run_cli("snapshot", "create", "lost", "ledger")
    cluster.run_cli("volume", "clone", "ledger@lost", "lost-clone")
    cluster.write_volume("lost-clone", os.urandom(2 * MIB))
    expected = os.urandom(MIB) + bytes(MIB)
    cluster.write_volume("ledger", expected[:MIB])
    cluster.kill_nodes(*CONTROLLERS, *DRIVES)
    for path in log_paths:
        os.rename(f"{path}.old", path)
    for name in [OBJECT_STORE, *DRIVES, *CONTROLLERS]:
        cluster.start_node(name)
    cluster.wait_for_status(lambda status: status["can_force_takeover"] and "copies" in str(status["problems"]),
                            "the copies are refused")
    cluster.run_cli("controller", "force-takeover", "--accept-data-loss")
    cluster.wait_until_healthy()

    assert list(cluster.list_volumes()) == ["other", "ledger"]
    cluster.run_cli("snapshot", "create", "new", "ledger")
    cluster.run_cli("volume", "clone", "ledger@new", "new-clone")
    for name in ("ledger", "ledger@new", "new-clone"):
        assert cluster.read_volume(name, 2 * MIB) == expected, name

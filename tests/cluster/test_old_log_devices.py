"""Controllers that have refused old copies of the log devices."""

import shutil

from harness import CONTROLLERS, DRIVES, run_vdarray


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

"""Spares that replace drives without a command."""

import os
from pathlib import Path

from checked_load import run_checked_load
from harness import CONTROLLERS, DRIVES, MIB, OBJECT_STORE, run_vdarray, wait_until

SETTINGS = {"drive.spare_timeout": "1s", "store.flush_age": "200ms", "log.device_size": "32MiB"}


def list_drive_names(status):
    return [drive["name"] for drive in status["drives"]]


def wait_until_replaced(cluster, *names):
    def is_replaced(status):
        return status["health"] == "healthy" and not set(names) & set(list_drive_names(status))

    return cluster.wait_for_status(is_replaced, f"spares have replaced {names}")


def wait_for_spare_count(cluster, expected_count):
    return cluster.wait_for_status(
        lambda status: status["available_spare_count"] == expected_count, f"{expected_count} spares are available"
    )


def wait_for_event(cluster, text):
    wait_until(lambda: text in cluster.run_cli("events").stdout, f"an event has {text!r}")


def test_array_outlives_every_original_drive(make_cluster):
    cluster = make_cluster(port_block_count=2).start(SETTINGS, spare_count=len(DRIVES))
    config_text = cluster.config_path.read_text()
    cluster.create_volumes(*[f"vol{index}" for index in range(4)])
    with run_checked_load(cluster):
        for slots in [(0,), (1, 2), (3, 4), (5, 6)]:
            names = [DRIVES[first_index + slot] for first_index in (0, 7) for slot in slots]
            cluster.kill_nodes(*names)
            wait_until_replaced(cluster, *names)
        for name in CONTROLLERS:
            cluster.kill_nodes(name)
            cluster.start_node(name)
            cluster.wait_until_healthy()
    expected_data = cluster.read_volume("vol0", 8 * MIB)
    spares = list_drive_names(cluster.get_status())
    cluster.stop()
    for name in [OBJECT_STORE, *CONTROLLERS, *spares]:
        cluster.start_node(name)
    status = cluster.wait_until_healthy()
    assert "no spare is left" in [problem["description"] for problem in status["problems"]]
    assert cluster.read_volume("vol0", 8 * MIB) == expected_data

    cluster.stop()
    cluster.start()
    assert list_drive_names(wait_for_spare_count(cluster, len(DRIVES))) == spares
    assert cluster.read_volume("vol0", 8 * MIB) == expected_data
    assert cluster.config_path.read_text() == config_text


def test_paused_drive_becomes_a_spare_and_replaces_another(make_cluster):
    cluster = make_cluster(port_block_count=2).start(SETTINGS, spare_count=1)
    assert cluster.get_node("spare-00")["role"] == "drive"
    assert cluster.get_metrics(0)["vdarray_array_available_spares"] == 1
    assert "1 available" in cluster.run_cli("status").stdout
    cluster.create_volumes("vol0", "vol1", "vol2", "vol3")
    with run_checked_load(cluster):
        cluster.pause_nodes("drive-03")
        assert list_drive_names(wait_until_replaced(cluster, "drive-03"))[3] == "spare-00"
        assert cluster.get_metrics(0)["vdarray_array_available_spares"] == 0
        wait_for_event(cluster, "spare-00 replaces drive-03; spares left: 0")
        assert "spare-00 is down" not in cluster.run_cli("events").stdout
        cluster.resume_nodes("drive-03")
        wait_for_spare_count(cluster, 1)
        assert not list(Path(cluster.get_node("drive-03")["data_directory"]).glob("*-slots-*"))
        wait_for_event(cluster, "drive-03 is available as a spare")
        cluster.kill_nodes("drive-09")
        assert list_drive_names(wait_until_replaced(cluster, "drive-09"))[9] == "drive-03"


def test_drives_with_failed_devices_are_replaced(make_cluster):
    cluster = make_cluster(port_block_count=2).start(SETTINGS, spare_count=2)
    with run_checked_load(cluster):
        cluster.run_cli("array", "maintenance", "start", "--duration", "1h")
        cluster.kill_nodes("drive-10")
        [slot_file] = Path(cluster.get_node("drive-10")["data_directory"]).glob("*-slots-*")
        slot_file.unlink()
        slot_file.mkdir()
        cluster.start_node("drive-10")
        cluster.wait_for_status(
            lambda status: "drive-10 cannot write to its local disk" in str(status["problems"]), "the disk has failed"
        )
        cluster.run_cli("array", "maintenance", "end")
        cluster.allow_exit("drive-02")
        os.unlink(cluster.get_node("drive-02")["log_path"])
        wait_until_replaced(cluster, "drive-02", "drive-10")
        wait_for_event(cluster, "drive-10 cannot serve as a spare")


def test_maintenance_defers_replacement_until_it_ends_or_expires(make_cluster):
    cluster = make_cluster(port_block_count=2).start(SETTINGS, spare_count=2)
    assert "--duration" in cluster.get_cli_error("array", "maintenance", "start")
    assert "7 days" in cluster.get_cli_error("array", "maintenance", "start", "--duration", "169h")
    cluster.run_cli("array", "maintenance", "start", "--duration", "1h")
    cluster.kill_nodes("drive-01", "controller-0")
    cluster.start_node("controller-0")
    wait_for_event(cluster, "the array is degraded")  # After 5 s.
    status = cluster.get_status()
    assert list_drive_names(status) == DRIVES and 3500 < status["maintenance_remaining_seconds"] < 3600
    assert "No spare replaces it: maintenance is announced" in str(status["problems"])
    cluster.run_cli("array", "maintenance", "end")
    wait_until_replaced(cluster, "drive-01")

    cluster.run_cli("array", "maintenance", "start", "--duration", "3s")
    cluster.kill_nodes("drive-02")
    status = cluster.wait_for_status(lambda status: "drive-02" not in list_drive_names(status), "drive-02 is replaced")
    assert status["maintenance_remaining_seconds"] == 0


def test_added_spare_works_with_expansion_replacement_and_secret_rotation(make_cluster):
    cluster = make_cluster(port_block_count=2).start(SETTINGS)
    cluster.create_volumes("vol0")
    data = os.urandom(4 * MIB)
    cluster.write_volume("vol0", data)
    cluster.start(spare_count=2)
    assert "has 2 spares" in cluster.get_cli_error("cluster", "up", "--spare-count=1")
    (cluster.directory / "array.secret").write_text(os.urandom(32).hex())
    cluster.run_cli("array", "rotate-secret")
    cluster.run_cli("drive", "can-stop", "spare-00")
    cluster.kill_nodes("drive-05")
    wait_until_replaced(cluster, "drive-05")
    for name in ["drive-05", "spare-00", "spare-01"]:
        assert cluster.run_json("array", "upgrade", "check", name)["can_proceed"]

    cluster.run_cli("array", "maintenance", "start", "--duration", "1h")
    assert "refilled" in cluster.run_cli("drive", "replace", "spare-00").stdout
    assert "available as a spare" in cluster.run_cli("drive", "replace", "drive-05").stdout
    cluster.start(drive_count=21, spare_count=3)
    assert cluster.run_json("array", "expand")["added_drive_count"] == 7
    cluster.wait_until_healthy()
    assert list_drive_names(wait_for_spare_count(cluster, 3))[5] == "spare-00"
    assert cluster.read_volume("vol0", len(data)) == data


def test_restore_uses_the_drives_of_the_configuration_file(make_cluster):
    cluster = make_cluster(port_block_count=2).start(SETTINGS, spare_count=1)
    cluster.create_volumes("vol0")
    cluster.kill_nodes("drive-00")
    wait_until_replaced(cluster, "drive-00")
    data = os.urandom(MIB)
    cluster.write_volume("vol0", data)
    cluster.run_cli("array", "hold", "backup")
    cluster.stop()
    cluster.start_node(OBJECT_STORE)
    for name in DRIVES:
        cluster.start_node(name, wipe=True)
    cluster.start_node("spare-00")
    arguments = ["array", "restore", "--replace-source", "--hold", "backup", "--config", cluster.config_path]
    assert "spare-00 is in use as a drive" in run_vdarray(*arguments, check=False).stderr
    cluster.kill_nodes("spare-00")
    run_vdarray(*arguments)

    cluster.start()  # spare-00 still has slot 0 of the source.
    assert list_drive_names(cluster.wait_until_healthy()) == DRIVES
    cluster.run_cli("drive", "replace", "spare-00")
    cluster.kill_nodes("drive-08")
    wait_until_replaced(cluster, "drive-08")
    assert cluster.read_volume("vol0", len(data)) == data
